// Orders whose outcome the page has not heard. Closing a dialog does not stop one, so every view names them.

import { h } from "./dom.js";
import { redraw } from "./state.js";
import { button } from "./widgets.js";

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
