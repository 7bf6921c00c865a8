// The form for a ladder: evenly spaced live quotes that replace the last ladder in one step.

import { post, readAmount } from "../api.js";
import { openDialog } from "../dialog.js";
import { h } from "../dom.js";
import { amount, duration } from "../format.js";
import { crossing, feeBudget, UNDER_WAY } from "../orders.js";
import { requireAllowed } from "../pairing.js";
import { review } from "../review.js";
import { canTrade } from "../state.js";
import { Task } from "../task.js";
import { button, field, form, submitButton } from "../widgets.js";
import { lifetimeField } from "./fields.js";

/** @typedef {{ side: Side, tokens: Units, price: Units }} Rung */

const PATH = "/v1/market/quotes/ladder";

export function ladderButton() {
  return button("Set a ladder", askLadder, { class: "small", disabled: !canTrade() });
}

function askLadder() {
  const task = new Task();
  const preview = async (/** @type {import("./fields.js").Values} */ values) =>
    review(ladderOrder(await readRungs(values), Number(values["ladder-seconds"])));
  const optional = { inputmode: "decimal", required: false, placeholder: "None" };
  const content = () =>
    form(
      "ladder",
      task,
      preview,
      field("Lowest ask", "ask", optional, "coin per KST"),
      field("Highest bid", "bid", optional, "coin per KST"),
      field("Step between quotes", "step", { inputmode: "decimal" }, "coin per KST"),
      field("Quotes on each side", "count", { inputmode: "numeric" }),
      field("Size of each", "size", { inputmode: "numeric" }, "KST"),
      lifetimeField("ladder-seconds"),
      h("p.hint", {}, "This replaces your last ladder. Your other quotes stay as they are."),
      task.problem(),
      submitButton("Preview", task, canTrade()),
    );
  openDialog("Set a ladder", content, []);
}

/**
 * @param {import("./fields.js").Values} values
 * @returns {Promise<Rung[]>}
 */
async function readRungs({ ask, bid, step, count, size }) {
  if (!/^[1-9]\d?$/.test(count.trim()))
    throw new Error("The number of quotes must be a whole number from 1 to 64.");
  const [tokens, gap] = [await readAmount(size, "token"), BigInt(await readAmount(step, "coin"))];
  if (gap === 0n && Number(count) > 1) throw new Error("The step must be above zero.");
  /** @type {[Side, string, bigint][]} */
  const sides = [
    ["sell", ask, gap],
    ["buy", bid, -gap],
  ];
  const rungs = [];
  for (const [side, typed, change] of sides.filter(([, typed]) => typed.trim())) {
    const best = BigInt(await readAmount(typed, "coin"));
    for (let nth = 0n; nth < BigInt(count); nth++) {
      const each = best + nth * change;
      if (each <= 0n)
        throw new Error("Every price must be above zero. Take fewer or smaller steps.");
      rungs.push({ side, tokens, price: String(each * BigInt(tokens)) });
    }
  }
  if (rungs.length === 0) throw new Error("Name the lowest ask, the highest bid, or both.");
  return rungs;
}

/**
 * @param {Rung[]} quotes
 * @param {number} seconds
 * @returns {import("../review.js").Order}
 */
function ladderOrder(quotes, seconds) {
  return async () => {
    for (const rung of quotes) requireAllowed(rung.side, rung);
    /** @type {Preview} */
    const preview = await post(PATH, { quotes, seconds, dry_run: true });
    const onTop = "These amounts come on top of all that your ladders have traded so far.";
    return {
      title: `A ladder of ${counted(quotes)}`,
      path: PATH,
      body: {
        quotes,
        seconds,
        fills: preview.fills,
        ...feeBudget(preview),
        ...crossing(preview),
      },
      key: preview.key,
      terms: [
        ["You sell up to", describeSide(quotes, "sell")],
        ["You buy up to", describeSide(quotes, "buy")],
        ["Network fee", "paid by the taker"],
        ["Your own fees, at most", amount(preview.fee_budget ?? "0", "coin")],
        ["Lasts", duration(seconds)],
      ],
      warnings: [Boolean(preview.fills) && onTop, ...preview.warnings, UNDER_WAY],
      crosses: preview.crosses,
      summary: `${counted(quotes)}, after ${preview.fills} fills`,
      receipt: () => ({ title: "Ladder set", items: [] }),
      unlockS: seconds,
    };
  };
}

/** @param {Rung[]} quotes */
function counted({ length }) {
  return `${length} ${length === 1 ? "quote" : "quotes"}`;
}

/**
 * @param {Rung[]} quotes
 * @param {Side} side
 */
function describeSide(quotes, side) {
  const rungs = quotes.filter((rung) => rung.side === side);
  const sum = (/** @type {"tokens" | "price"} */ leg) =>
    rungs.reduce((total, rung) => total + BigInt(rung[leg]), 0n);
  const each = (/** @type {Rung} */ { tokens, price }) =>
    amount(BigInt(price) / BigInt(tokens), "coin");
  return (
    rungs.length > 0 &&
    `${amount(sum("tokens"), "token")} for ${amount(sum("price"), "coin")}, ` +
      `from ${each(rungs[0])} to ${each(rungs[rungs.length - 1])} per KST`
  );
}
