// Each kind of order: how the node previews it, what the trader is shown, and what is then placed.

import { post } from "./api.js";
import { h } from "./dom.js";
import { amount, change, duration, sentence, unitPrice } from "./format.js";
import { legs, titleOf } from "./views/states.js";
import { blockTag } from "./widgets.js";

/** @typedef {import("./review.js").Order} Order */

const UNDER_WAY =
  "A swap that is under way may still complete at the old price, within 15 seconds.";

/**
 * One of the wallet's own orders. The node holds it to what the preview showed.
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
    return {
      title,
      path,
      body: { ...body, fee_rate: preview.fee_rate, agreed: preview.agreed },
      terms: [
        ...legs(preview),
        priceTerm(preview),
        ["To", preview.to && h("code", {}, preview.to)],
        ["Network fee", amount(preview.fee, "coin")],
        ["Fee rate", `${preview.fee_rate} units a virtual byte`],
        ["Checked at", blockTag(preview.block)],
      ],
      warnings: preview.warnings,
      summary: summarise(preview),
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
    warnings: [UNDER_WAY],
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
 * A trade with the book. It is placed with the preview's limit and fee. If the chosen row has gone by then,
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
    return {
      title: `${side === "buy" ? "Buy" : "Sell"} ${amount(planned, "token")}`,
      path,
      body: {
        ...order,
        tokens: plan.tokens,
        limit: String(limit),
        fee_rate: plan.fee_rate,
        max_fee: plan.max_fee,
      },
      terms: [
        ...sideLegs(side, plan),
        [
          side === "buy" ? "If the book moves, at most" : "If the book moves, at least",
          limit !== BigInt(plan.price) && amount(limit, "coin"),
        ],
        ["Swaps", plan.fills.length > 1 && String(plan.fills.length)],
        ["Network fee", `${plan.max_fee === plan.fee ? "" : "about "}${amount(plan.fee, "coin")}`],
        ["Fee at most", plan.max_fee !== plan.fee && amount(plan.max_fee, "coin")],
        ["Checked at", blockTag(plan.block)],
      ],
      warnings: [
        ...plan.warnings,
        planned < asked &&
          `Only ${amount(planned, "token")} of the ${amount(asked, "token")} that you asked for can be traded now.`,
        ...plan.skipped.map(leftOut),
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
    notes: [...(traded < planned ? [shortfall] : []), ...done.skipped.map(leftOut)],
  };
}

/**
 * @param {{ side: Side, tokens: Units, price: Units, seconds: number }} quote
 * @returns {Order}
 */
export function liveQuote(quote) {
  return async () => {
    const path = "/v1/market/quotes";
    /** @type {Preview} */
    const preview = await post(path, { ...quote, dry_run: true });
    return {
      title: `Quote to ${quote.side} ${amount(quote.tokens, "token")}`,
      path,
      body: { ...quote, fee_budget: preview.fee_budget },
      terms: [...quoteTerms(preview), ["Lasts", duration(quote.seconds)]],
      warnings: preview.warnings,
      summary: summarise(preview),
      receipt: (item) => ({ title: "Quote posted", items: [item] }),
      unlockS: quote.seconds,
    };
  };
}

/**
 * A new amount and price for a live quote. It takes effect in one step.
 * @param {Activity} quote
 * @param {{ tokens: Units, price: Units }} lot
 * @returns {Order}
 */
export function quoteChange(quote, lot) {
  return async () => {
    const path = `/v1/market/quotes/${quote.id}/change`;
    /** @type {Preview} */
    const preview = await post(path, { ...lot, dry_run: true });
    return {
      title: `Change ${titleOf(quote)}`,
      path,
      body: lot,
      terms: quoteTerms(preview),
      warnings: [...preview.warnings, UNDER_WAY],
      summary: summarise(preview),
      receipt: (item) => ({ title: "Quote changed", items: [item] }),
    };
  };
}

/** @type {Order} */
export const withdrawalOfAll = async () => ({
  title: "Withdraw all live quotes",
  path: "/v1/market/quotes/withdraw",
  body: {},
  terms: [["Network fee", "none"]],
  warnings: [UNDER_WAY],
  summary: "no fee",
  receipt: ({ items }) => ({
    title: items.length > 0 ? "Quotes withdrawn" : "No quote was open",
    items,
  }),
  unsigned: "Withdraw them",
});

/**
 * @param {Preview} preview
 * @returns {[string, Child][]}
 */
function quoteTerms(preview) {
  const budget = preview.fee_budget ?? "0";
  return [
    ...legs(preview),
    priceTerm(preview),
    ["Network fee", "paid by the taker"],
    ["Fees for splitting, at most", budget !== "0" && amount(budget, "coin")],
  ];
}

/**
 * @param {Side} side
 * @param {Traded} traded
 * @returns {[string, Child][]}
 */
function sideLegs(side, traded) {
  const { tokens, price } = traded;
  const signed =
    side === "buy" ? { tokens, coin: `-${price}` } : { tokens: `-${tokens}`, coin: price };
  return [...legs(signed), priceTerm(traded)];
}

/**
 * @param {Advice} advice
 * @returns {[string, Child]}
 */
function priceTerm({ unit_price: units }) {
  return ["Price", units !== null && `${unitPrice(units)} coin per KST`];
}

/** @param {Preview} preview */
function summarise({ tokens, coin, fee }) {
  const parts = [
    tokens !== "0" && change(tokens, "token"),
    coin !== "0" && change(coin, "coin"),
    `a fee of ${amount(fee, "coin")}`,
  ];
  return parts.filter(Boolean).join(", ");
}

/** @param {string} cause Why a row was passed over, or the order stopped short. */
function leftOut(cause) {
  return sentence(`left out: ${cause}`);
}
