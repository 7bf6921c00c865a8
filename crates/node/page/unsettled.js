// Orders whose outcome the page has not heard. Closing a dialog does not stop one, so every view names them.

import { post, Refusal } from "./api.js";
import { h } from "./dom.js";
import { redraw } from "./state.js";
import { problem } from "./task.js";
import { button } from "./widgets.js";

/** The failures after which the order may be placed all the same. */
const UNCERTAIN = ["unreachable", "failed", "stopping", "in_progress", "outcome_unknown"];

const IN_DOUBT =
  "This order may or may not be placed. Confirming again here is safe: it is placed only once. If you close this, look at the history before ordering again.";

/**
 * @typedef {object} Unsettled
 * @property {string} title
 * @property {boolean} isUnderWay Whether the node's reply may still come. Otherwise the order is in doubt.
 * @property {() => void} [show] Opens its dialog, which a reload loses.
 */

/** @type {string[]} */
const fromBeforeReload = JSON.parse(sessionStorage.getItem("unsettled") ?? "[]");
/** @type {Set<Unsettled>} */
const orders = new Set(fromBeforeReload.map((title) => ({ title, isUnderWay: false })));

/**
 * @param {Unsettled} order
 * @param {boolean} isUnsettled
 */
export function track(order, isUnsettled) {
  if (isUnsettled) orders.add(order);
  else orders.delete(order);
  const titles = [...orders].map(({ title }) => title);
  if (titles.length > 0) sessionStorage.setItem("unsettled", JSON.stringify(titles));
  else sessionStorage.removeItem("unsettled");
  redraw();
}

/** The tries to place one order. Once one has left it in doubt, only a success ends the doubt. */
export class Attempt {
  isUnderWay = false;
  isInDoubt = false;

  /**
   * @param {string} title
   * @param {() => void} show Opens the order's dialog.
   */
  constructor(title, show) {
    this.title = title;
    this.show = show;
  }

  /** @param {() => Promise<any>} work It places the order with {@link post}. */
  async run(work) {
    this.isUnderWay = true;
    track(this, true);
    try {
      const reply = await work();
      this.isInDoubt = false;
      return reply;
    } finally {
      this.isUnderWay = false;
      track(this, this.isInDoubt);
    }
  }

  /**
   * @param {string} path
   * @param {object} body
   * @param {string} [key]
   */
  post(path, body, key) {
    return post(path, body, key).catch((cause) => {
      this.isInDoubt ||= !(cause instanceof Refusal) || UNCERTAIN.includes(cause.code);
      throw cause;
    });
  }

  doubt() {
    return this.isInDoubt && problem(IN_DOUBT, "doubt");
  }
}

export function isAnyUnderWay() {
  return [...orders].some(({ isUnderWay }) => isUnderWay);
}

export function unsettledOrders() {
  return [...orders].map((order) => {
    const { title, isUnderWay, show } = order;
    const [label, advice] = isUnderWay
      ? ["Under way", "Its receipt will open here."]
      : ["In doubt", "Look for it in the history before you order again."];
    return h(
      "section.alarm.warn",
      { "aria-label": `${label}: ${title}` },
      h(
        "p",
        { role: "status" },
        h("strong", {}, `An order is ${label.toLowerCase()}: ${title}.`),
        ` ${advice} `,
        show && button("Show it", show, { class: "small" }),
        " ",
        !isUnderWay && button("Dismiss", () => track(order, false), { class: "small" }),
      ),
    );
  });
}
