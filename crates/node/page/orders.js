// Each kind of order: how the node previews it, what the trader is shown, and what is then placed.

import { post } from "./api.js";
import { h } from "./dom.js";
import { amount, count, duration, grouped, sentence, unitPrice } from "./format.js";
import { feeds } from "./state.js";
import { legs, titleOf } from "./views/states.js";
import { blockTag } from "./widgets.js";

/** @typedef {import("./review.js").Order} Order */

/** A price this much worse than the median of the latest swaps is likely a slip of the keys. */
const [ODD_PRICE_SHARE, LATEST_SWAPS] = [0.1, 25];

/**
 * One of the wallet's own orders. It is placed at the previewed fee rate.
 * @param {string} title
 * @param {string} path
 * @param {object} body
 * @param {string} done The receipt's title.
 * @returns {Order}
 */
export function walletOrder(title, path, body, done = "Order placed") {
  return async () => {
    /** @type {Preview} */
    const preview = await post(path, { ...body, dry_run: true });
    const isSwap = BigInt(preview.tokens) * BigInt(preview.coin) < 0n;
    return {
      title,
      path,
      body: { ...body, fee_rate: preview.fee_rate || undefined },
      terms: [
        ...legs(preview),
        ["Price", isSwap && rate(preview.coin, preview.tokens)],
        ["To", preview.to && h("code", {}, preview.to)],
        ["Network fee", amount(preview.fee, "coin")],
        ["Fee rate", `${preview.fee_rate} units a virtual byte`],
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
      summary: `a fee of ${amount(preview.fee, "coin")}`,
      receipt: (item) => ({ title: done, items: [item] }),
    };
  };
}

/**
 * A cancellation of an item, or a higher fee for it. The item is shown in place of the order's legs.
 * @param {"cancel" | "bump"} verb
 * @param {import("./state.js").Feed<Activity>} subject
 * @returns {Order}
 */
export function amendment(verb, subject) {
  return async (isRenewal) => {
    const item = subject.value;
    if (!item) throw subject.error ?? new Error("the node does not answer");
    if (item.state === "negotiating") return withdrawal(item, subject);
    const [action, done, newFee] =
      verb === "cancel"
        ? ["Cancel", "Cancellation sent", "Fee to cancel"]
        : ["Raise the fee of", "Fee raised", "New fee"];
    const path = `/v1/wallet/history/${item.id}/${verb}`;
    const plan = await walletOrder(`${action} ${titleOf(item)}`, path, {}, done)(isRenewal);
    const term = Object.fromEntries(plan.terms);
    /** @type {[string, Child][]} */
    const terms = [
      ["Fee so far", item.fee !== null && item.fee !== "0" && amount(item.fee, "coin")],
      [newFee, term["Network fee"]],
      ["Fee rate", term["Fee rate"]],
      ["Checked at", term["Checked at"]],
    ];
    return { ...plan, terms, subject };
  };
}

/**
 * Ends a live quote. A cancellation would go on to race a swap that has just filled it, for a fee.
 * @param {Activity} quote
 * @param {import("./state.js").Feed<Activity>} subject
 * @returns {import("./review.js").Plan}
 */
function withdrawal(quote, subject) {
  return {
    title: `Withdraw ${titleOf(quote)}`,
    path: `/v1/market/quotes/${quote.id}/withdraw`,
    body: {},
    terms: [["Network fee", "none"]],
    warnings: [],
    summary: "no fee",
    receipt: (item) => ({
      title: item.state === "cancelled" ? "Quote withdrawn" : "The quote was taken first",
      items: [item],
    }),
    subject,
    unsigned: "Withdraw the quote",
  };
}

/**
 * A trade with the book. It is placed with the preview's limit. If the chosen row has gone by then,
 * the new preview is of the best that the book has.
 * @param {Side} side
 * @param {{ tokens: Units, limit?: Units, row?: string, fee_rate?: number }} wish
 * @returns {Order}
 */
export function marketOrder(side, wish) {
  return async (isRenewal) => {
    const path = `/v1/market/${side}`;
    const order = isRenewal ? { ...wish, row: undefined } : wish;
    /** @type {Traded} */
    const plan = await post(path, { ...order, dry_run: true });
    // Only what was shown may be traded, however the book changes meanwhile.
    const [planned, asked] = [BigInt(plan.tokens), BigInt(order.tokens)];
    const roundUp = side === "buy" ? asked - 1n : 0n;
    const limit = (BigInt(plan.limit) * planned + roundUp) / asked;
    const swaps = count(plan.fills.length, "swap");
    return {
      title: `${side === "buy" ? "Buy" : "Sell"} ${amount(planned, "token")}`,
      path,
      body: { ...order, tokens: plan.tokens, limit: String(limit) },
      terms: [
        ...sideLegs(side, plan),
        [
          side === "buy" ? "If the book moves, at most" : "If the book moves, at least",
          limit !== BigInt(plan.price) && amount(limit, "coin"),
        ],
        ["Network fee", `about ${amount(plan.fee, "coin")}, for ${swaps}`],
        ["Checked at", blockTag(plan.block)],
      ],
      warnings: [
        planned < asked &&
          `The book fills only ${amount(planned, "token")} of the ${amount(asked, "token")} that you asked for.`,
        oddPrice(side, plan),
        plan.warning,
      ],
      summary: `${amount(planned, "token")} for ${amount(plan.price, "coin")}`,
      receipt: (done) => tradeReceipt(side, planned, done),
    };
  };
}

/**
 * @param {Side} side
 * @param {bigint} planned
 * @param {Traded} done
 * @returns {import("./review.js").Receipt}
 */
function tradeReceipt(side, planned, done) {
  const traded = BigInt(done.tokens);
  const shortfall = `Only ${amount(traded, "token")} of ${amount(planned, "token")} was traded.`;
  return {
    title: traded > 0n ? "Order placed" : "No swap went through",
    terms: traded > 0n && done.fills.length > 1 ? sideLegs(side, done) : [],
    items: done.fills.flatMap(({ item }) => item ?? []),
    notes: [...(traded < planned ? [shortfall] : []), ...done.skipped.map(sentence)],
  };
}

/**
 * @param {{ side: Side, tokens: Units, price: Units, seconds: number }} quote
 * @returns {Order}
 */
export function liveQuote(quote) {
  return async () => ({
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
    summary: `${amount(quote.tokens, "token")} for ${amount(quote.price, "coin")}`,
    receipt: (item) => ({ title: "Quote posted", items: [item] }),
    unlockS: quote.seconds,
  });
}

/**
 * @param {Side} side
 * @param {{ tokens: Units, price: Units }} terms
 * @returns {[string, Child][]}
 */
function sideLegs(side, { tokens, price }) {
  const signed =
    side === "buy" ? { tokens, coin: `-${price}` } : { tokens: `-${tokens}`, coin: price };
  return [...legs(signed), ["Price", rate(price, tokens)]];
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
