// The wallet's outputs, and the orders that split and merge them.

import { h } from "../dom.js";
import { alignedCoin, count, decimal } from "../format.js";
import { walletOrder } from "../orders.js";
import { review, reviewFromButton } from "../review.js";
import { canTrade, feeds, isSynced, redraw } from "../state.js";
import { Task } from "../task.js";
import { button, card, field, form, segments, submitButton, table, unknown } from "../widgets.js";
import { labelled } from "./labels.js";

const ROWS = 15;
const ASSETS = { tokens: "KST", coin: "Coin" };
/** @type {Record<Output["state"], string>} */
const STATES = {
  spendable: "Spendable",
  swappable: "For trades only",
  waiting: "Waiting",
  offered: "On offer",
  maturing: "Maturing",
  stranded: "On a token address",
};

/** @type {keyof typeof ASSETS} */
let asset = "tokens";
/** How many of the largest outputs are shown. */
let rows = ROWS;
const splitting = new Task();

function showMore() {
  rows *= 4;
  redraw();
}

export function outputsCard() {
  const all = isSynced() ? feeds.outputs.value?.outputs : undefined;
  const split = (/** @type {Record<string, string>} */ { parts }) => {
    if (!/^\d{1,4}$/.test(parts.trim()))
      throw new Error("the parts are a whole number, such as 12");
    const body = { asset, parts: Number(parts) };
    return review(
      walletOrder(`Split an output into ${body.parts}`, "/v1/wallet/outputs/split", body, [
        ["Splits", `your largest output of ${ASSETS[asset]}`],
      ]),
    );
  };
  const merge = () =>
    reviewFromButton(
      walletOrder("Merge outputs", "/v1/wallet/outputs/merge", { asset }, [
        ["Joins", `your outputs of ${ASSETS[asset]}`],
      ]),
    );
  return card(
    "Outputs",
    segments("Asset", ASSETS, asset, (value) => ([asset, rows] = [value, ROWS])),
    all ? list(all) : unknown(feeds.outputs),
    form(
      "split",
      splitting,
      split,
      field("Parts to split the largest into", "parts", { inputmode: "numeric" }),
      splitting.problem(),
      h(
        "div.actions",
        {},
        button("Merge all", merge, { disabled: !canTrade() }),
        submitButton("Split", splitting, canTrade()),
      ),
    ),
  );
}

/** @param {Output[]} all */
function list(all) {
  const incomplete = feeds.outputs.value?.incomplete;
  const outputs = all.filter(({ tokens }) => (tokens !== "0") === (asset === "tokens"));
  return [
    outputs.length > 0 &&
      h(
        "div.outputs",
        {},
        table("Outputs", [">KST", ">Base coin", "State"], outputs.slice(0, rows).map(line)),
      ),
    h(
      "p.hint",
      {},
      count(outputs.length, "output"),
      outputs.length > rows && `, of which these are the largest ${rows}`,
      ".",
      incomplete && ` This list may be wrong. ${incomplete}`,
    ),
    outputs.length > rows && button("Show more outputs", showMore, { key: "more" }),
  ];
}

/** @param {Output} output */
function line({ outpoint, address, label, tokens, coin, confirmed, state }) {
  return h(
    "tr",
    { key: outpoint, title: outpoint },
    h("td.number", {}, decimal(tokens, "token")),
    h("td.number", {}, alignedCoin(coin)),
    h(
      "td",
      {},
      STATES[state],
      !confirmed && h("span.hint", {}, ", unconfirmed"),
      h("div.muted", { title: address }, labelled(`…${address.slice(-6)}`, label)),
    ),
  );
}
