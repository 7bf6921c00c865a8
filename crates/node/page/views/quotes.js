// The wallet's live quotes: their settings, changing one, and withdrawing all.

import { readAmount, readNumber } from "../api.js";
import { openDialog } from "../dialog.js";
import { h } from "../dom.js";
import { quoteChange, withdrawalOfAll } from "../orders.js";
import { isRemote } from "../pairing.js";
import { review, reviewFromButton } from "../review.js";
import { canTrade } from "../state.js";
import { Task } from "../task.js";
import { button, card, facts, field, form, submitButton, unknown } from "../widgets.js";
import { priceField, readLot } from "./fields.js";
import { ladderButton } from "./ladder.js";
import { legs, titleOf } from "./states.js";

/** @typedef {import("./fields.js").Values} Values */

export function quoteSettings() {
  const optional = (/** @type {string} */ placeholder) => ({
    inputmode: "decimal",
    required: false,
    placeholder,
  });
  return h(
    "details",
    { key: "settings" },
    h("summary", {}, "Takers and fees"),
    h(
      "div.stack",
      {},
      field("Smallest part", "least", optional("Any"), "KST"),
      field(
        "Least fee rate that takers pay",
        "least-rate",
        optional("Half the providers’ estimate"),
      ),
      !isRemote &&
        field(
          "Most to spend on splitting and cancelling",
          "budget",
          optional("Shown in the preview"),
          "coin",
        ),
    ),
  );
}

/** @param {Values} values */
export async function readQuoteSettings({ least, "least-rate": rate, budget = "" }) {
  return {
    least: least.trim() ? await readAmount(least, "token") : undefined,
    least_fee_rate: await readNumber(rate, "fee_rate"),
    fee_budget: budget.trim() ? await readAmount(budget, "coin") : undefined,
  };
}

/**
 * Asks for a quote's new amount and price, and follows the quote meanwhile.
 * @param {Activity} quote
 * @param {import("../state.js").Feed<Activity>} feed
 */
export function askChange(quote, feed) {
  const task = new Task();
  const preview = async (/** @type {Values} */ { amount, rate: price, basis }) => {
    const keepsAmount = !amount.trim();
    const left = ((feed.value ?? quote).tokens ?? "").replace("-", "");
    const lot = await readLot({ tokens: keepsAmount ? left : amount, price, basis });
    await review(
      quoteChange(quote, feed, keepsAmount ? { price: lot.price, per: lot.tokens } : lot),
    );
  };
  const content = () =>
    form(
      "change",
      task,
      preview,
      feed.value ? facts(legs(feed.value)) : unknown(feed),
      priceField("Price", true, "rate"),
      field(
        "New amount (optional)",
        "amount",
        { inputmode: "numeric", required: false, placeholder: "What is left" },
        "KST",
      ),
      h("p.hint", {}, "The quote will trade a new amount from then on, whatever has been filled."),
      task.problem(),
      submitButton("Preview", task, canTrade()),
    );
  openDialog(`Change ${titleOf(quote)}`, content, [feed]);
}

export function quotesCard() {
  return card(
    "Live quotes",
    ladderButton(),
    h(
      "p",
      {},
      "You can end all of your live quotes in one step, for free. Standing offers stay open.",
    ),
    button("Withdraw all", () => reviewFromButton(withdrawalOfAll)),
  );
}
