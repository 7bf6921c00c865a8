// The one way to a signature: a preview, the trader's consent, and a call that is safe to repeat.

import { post, Refusal } from "./api.js";
import { closeDialog, openDialog } from "./dialog.js";
import { h } from "./dom.js";
import { amount, change, count, duration, grouped, sentence, unitPrice } from "./format.js";
import { canTrade, feeds } from "./state.js";
import { describeState } from "./views/states.js";
import { refresh } from "./watch.js";
import { blockTag, button, facts, field, form, submitButton, Task } from "./widgets.js";

/** How long a passphrase that was given for an order keeps the wallet unlocked. */
const UNLOCK_S = 15 * 60;
/** A price this much worse than the median of the latest swaps is likely a slip of the keys. */
const [ODD_PRICE_SHARE, LATEST_SWAPS] = [0.1, 25];

const SILENCE =
  "The node did not answer, so this order may or may not be placed. Confirming again here is safe: it is placed only once. If you close this, look at the history before ordering again.";

/**
 * @typedef {object} Order
 * @property {string} title
 * @property {string} path
 * @property {object} body
 * @property {[string, Child][]} terms
 * @property {(string | false | null)[]} warnings
 * @property {(reply: any) => Child} receipt
 * @property {number} [unlockS]
 */

/**
 * Previews one of the wallet's own orders, and places it at the previewed fee rate.
 * @param {string} title
 * @param {string} path
 * @param {object} body
 */
export async function reviewOrder(title, path, body) {
  /** @type {Preview} */
  const preview = await post(path, { ...body, dry_run: true });
  const isSwap = BigInt(preview.tokens) * BigInt(preview.coin) < 0n;
  review({
    title,
    path,
    body: { ...body, fee_rate: preview.fee_rate || undefined },
    terms: [
      ...legs(preview.tokens, preview.coin),
      ["Price", isSwap && rate(preview.coin, preview.tokens)],
      ["To", preview.to && h("code", {}, preview.to)],
      ["Network fee", amount(preview.fee, "coin")],
      ["Checked at", blockTag(preview.block)],
    ],
    warnings: [
      isSwap &&
        oddPrice(BigInt(preview.tokens) > 0n ? "buy" : "sell", {
          tokens: preview.tokens,
          price: preview.coin,
        }),
      preview.warning,
    ],
    receipt: itemReceipt,
  });
}

/**
 * Previews a trade with the book, and places it with the preview's limit.
 * @param {Side} side
 * @param {{ tokens: Units, limit?: Units, row?: string, fee_rate?: number }} order
 */
export async function reviewTrade(side, order) {
  const path = `/v1/market/${side}`;
  /** @type {Traded} */
  const plan = await post(path, { ...order, dry_run: true });
  // Only what was shown may be traded, however the book changes meanwhile.
  const [planned, asked] = [BigInt(plan.tokens), BigInt(order.tokens)];
  const roundUp = side === "buy" ? asked - 1n : 0n;
  const limit = (BigInt(plan.limit) * planned + roundUp) / asked;
  review({
    title: `${side === "buy" ? "Buy" : "Sell"} ${amount(planned, "token")}`,
    path,
    body: { ...order, tokens: plan.tokens, limit: String(limit) },
    terms: [
      ...sideLegs(side, plan),
      [
        side === "buy" ? "If the book moves, at most" : "If the book moves, at least",
        limit !== BigInt(plan.price) && amount(limit, "coin"),
      ],
      ["Network fee", `about ${amount(plan.fee, "coin")}, for ${count(plan.fills.length, "swap")}`],
      ["Checked at", blockTag(plan.block)],
    ],
    warnings: [
      planned < asked &&
        `The book fills only ${amount(planned, "token")} of the ${amount(asked, "token")} that you asked for.`,
      oddPrice(side, plan),
      plan.warning,
    ],
    receipt: (/** @type {Traded} */ done) => [
      BigInt(done.tokens) > 0n && facts(sideLegs(side, done)),
      BigInt(done.tokens) < planned &&
        note(`Only ${amount(done.tokens, "token")} of ${amount(planned, "token")} was traded.`),
      done.fills.map(({ item }) => item && progress(item)),
      done.skipped.map((cause) => note(sentence(cause))),
    ],
  });
}

/** @param {{ side: Side, tokens: Units, price: Units, seconds: number }} quote */
export function reviewQuote(quote) {
  review({
    title: `Quote to ${quote.side} ${amount(quote.tokens, "token")}`,
    path: "/v1/market/quotes",
    body: quote,
    terms: [
      ...sideLegs(quote.side, quote),
      ["Network fee", "paid by the taker"],
      ["Lasts", duration(quote.seconds)],
    ],
    warnings: [
      oddPrice(quote.side, quote),
      "Others can take any part at this price, and your node signs without asking again. It must stay online and unlocked for that.",
    ],
    receipt: itemReceipt,
    unlockS: Math.max(UNLOCK_S, quote.seconds),
  });
}

/** @param {Order} order */
function review({ title, path, body, terms, warnings, receipt, unlockS = UNLOCK_S }) {
  const [key, task] = [crypto.randomUUID(), new Task()];

  /** @param {Record<string, string>} values */
  const place = async ({ passphrase }) => {
    if (passphrase !== undefined) await post("/v1/wallet/unlock", { passphrase, seconds: unlockS });
    try {
      const reply = await post(path, body, key);
      openDialog("Order placed", () => [
        receipt(reply),
        button("Done", closeDialog, { class: "primary", autofocus: true }),
      ]);
    } catch (cause) {
      // The trader may have closed the dialog while waiting, and must still learn of this.
      openDialog(title, content);
      throw cause instanceof Refusal && cause.code === "unreachable" ? new Error(SILENCE) : cause;
    } finally {
      void refresh();
    }
  };

  /** @returns {Child} */
  const content = () =>
    form(
      "review",
      task,
      place,
      facts(terms),
      warnings.map((warning) => warning && note(warning)),
      feeds.wallet.value?.locked &&
        field(`Passphrase (unlocks for ${duration(unlockS)})`, "passphrase", {
          autofocus: true,
          type: "password",
        }),
      task.problem(),
      !canTrade() && h("p.note.bad", { role: "alert" }, "Trading is off until the node is synced."),
      submitButton("Confirm and sign", task, canTrade()),
    );
  openDialog(title, content);
}

/**
 * @param {Units | null} tokens
 * @param {Units | null} coin
 * @returns {[string, Child][]}
 */
function legs(tokens, coin) {
  return [
    ["Tokens", tokens !== "0" && h("strong", {}, change(tokens, "token"))],
    ["Base coin", coin !== "0" && h("strong", {}, change(coin, "coin"))],
  ];
}

/**
 * @param {Side} side
 * @param {{ tokens: Units, price: Units }} terms
 * @returns {[string, Child][]}
 */
function sideLegs(side, { tokens, price }) {
  const both = side === "buy" ? legs(tokens, `-${price}`) : legs(`-${tokens}`, price);
  return [...both, ["Price", rate(price, tokens)]];
}

/**
 * @param {Units} coin
 * @param {Units} tokens
 */
function rate(coin, tokens) {
  return `${unitPrice(Math.abs(Number(coin) / Number(tokens)))} coin per KST`;
}

/**
 * @param {Side} side
 * @param {{ tokens: Units, price: Units }} terms
 */
function oddPrice(side, { tokens, price }) {
  const latest = (feeds.trades.value?.trades ?? []).slice(0, LATEST_SWAPS);
  if (latest.length === 0) return null;
  const usual = latest.map((trade) => trade.unit_price).sort((a, b) => a - b)[latest.length >> 1];
  const excess = Math.abs(Number(price) / Number(tokens)) / usual - 1;
  const loss = side === "buy" ? excess : -excess;
  const comparison = `${grouped(Math.round(loss * 100))}% ${side === "buy" ? "above" : "below"}`;
  return (
    loss > ODD_PRICE_SHARE &&
    `Check the price: it is ${comparison} that of recent swaps, ${unitPrice(usual)} coin per KST.`
  );
}

/** @param {Activity} item */
function itemReceipt(item) {
  const isWithdrawn = item.state === "cancelling" || item.state === "cancelled";
  return [!isWithdrawn && facts(legs(item.tokens, item.coin)), progress(item)];
}

/** @param {Activity} item */
function progress(item) {
  return h("p", {}, `Item ${item.id} in your history. ${describeState(item).meaning}`);
}

/** @param {string} text */
function note(text) {
  return h("p.note.warn", {}, text);
}
