// Each kind of order: how the node previews it, what the trader is shown, and what is then placed.

import { get, post } from "./api.js";
import { h } from "./dom.js";
import { amount, change, dateTime, duration } from "./format.js";
import { isRemote, requireAllowed, worstAllowed } from "./pairing.js";
import { leftOut, tradeReceipt, walletReceipt, withdrawalReceipt } from "./receipts.js";
import { isInternal, legs, priceTerm, sideLegs, titleOf } from "./views/states.js";
import { blockTag } from "./widgets.js";

/** @typedef {import("./review.js").Order} Order */

/** The wallet's own orders that trade. @type {Record<string, Side>} */
const SIDES = { "/v1/wallet/take": "buy", "/v1/wallet/sell": "sell" };

export const UNDER_WAY =
  "A swap that is under way may still complete at the old price, within 15 seconds.";

/**
 * One of the wallet's own orders. The node holds it to what the preview showed.
 * @param {string} title
 * @param {string} path
 * @param {object} body
 * @param {[string, Child][]} moved What the order moves, for when it all stays in the wallet.
 * @returns {() => Promise<import("./review.js").Plan & { preview: Preview }>}
 */
export function walletOrder(title, path, body, moved = []) {
  return async () => {
    /** @type {Preview} */
    const preview = await post(path, { ...body, dry_run: true });
    const side = SIDES[path];
    const size = (/** @type {Units} */ leg) => leg.replace("-", "");
    if (side) requireAllowed(side, { tokens: size(preview.tokens), price: size(preview.coin) });
    /** @type {[string, Child][]} */
    const internal = [...moved, ["Leaves your wallet", "only the fee"]];
    return {
      title,
      path,
      body: { ...body, fee_rate: preview.fee_rate, agreed: preview.agreed, ...crossing(preview) },
      key: preview.key,
      terms: [
        ...(isInternal(preview) ? internal : legs(preview)),
        priceTerm(preview),
        ["To", preview.to && h("code", {}, preview.to)],
        ["Network fee", amount(preview.fee, "coin")],
        ["Fee rate", feeRate(preview.fee_rate)],
        ["Checked at", blockTag(preview.block)],
      ],
      warnings: preview.warnings,
      crosses: preview.crosses,
      summary: summarise(preview),
      receipt: (item) => walletReceipt(path.slice(path.lastIndexOf("/") + 1), item),
      preview,
    };
  };
}

/**
 * A cancellation of an item, or a higher fee for it. The item is shown in place of the order's legs.
 * @param {"cancel" | "bump"} verb
 * @param {import("./state.js").Feed<Activity>} subject
 * @param {number} [namedRate]
 * @returns {Order}
 */
export function amendment(verb, subject, namedRate) {
  return async () => {
    /** @type {Activity} */
    const item = subject.value ?? (await get(subject.path()));
    if (item.state === "negotiating") return withdrawal(item, subject);
    const [action, newFee] =
      verb === "cancel"
        ? ["Cancel", "Fee to cancel"]
        : ["Raise the fee of", "Fee of the new transaction"];
    const path = `/v1/wallet/history/${item.id}/${verb}`;
    const plan = await walletOrder(`${action} ${titleOf(item)}`, path, { fee_rate: namedRate })();
    const { fee, fee_rate: rate, total_fee: total, block } = plan.preview;
    // What stays of the earlier fees includes those of children, which are items of their own.
    const [own, kept] = [BigInt(item.fee ?? 0), total ? BigInt(total) - BigInt(fee) : undefined];
    const soFar = kept !== undefined && kept > own ? kept : own;
    const replaced = soFar - (kept ?? soFar);
    /** @type {[string, Child][]} */
    const terms = [
      ["Fee so far", soFar > 0n && amount(soFar, "coin")],
      ["Of that, replaced", replaced > 0n && amount(-replaced, "coin")],
      [newFee, amount(fee, "coin")],
      ["Fees in all, afterwards", h("strong", {}, total ? amount(total, "coin") : "unknown")],
      ["Fee rate", feeRate(rate)],
      ["Checked at", blockTag(block)],
    ];
    return { ...plan, terms, subject, receipt: (placed) => walletReceipt(verb, placed, item) };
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
    receipt: withdrawalReceipt,
    subject,
    unsigned: "Withdraw the quote",
  };
}

/** @param {Side} side */
const boundLabel = (side) =>
  `If prices move, ${side === "buy" ? "you pay at most" : "you get at least"}`;

/**
 * A preview allows for prices that move. That allowance must not take a paired device past its token's price.
 * @param {Side} side
 * @param {{ tokens: Units, limit?: Units }} order
 * @returns {Promise<Traded>}
 */
async function previewWithinBounds(side, order) {
  const preview = (limit = order.limit) =>
    post(`/v1/market/${side}`, { ...order, limit, dry_run: true });
  const plan = await preview();
  const worst = worstAllowed(side, order.tokens);
  if (worst === undefined) return plan;
  const isPast = (/** @type {Units} */ total, tokens = order.tokens) => {
    const over = BigInt(total) * BigInt(order.tokens) - worst * BigInt(tokens);
    return side === "buy" ? over > 0n : over < 0n;
  };
  return isPast(plan.limit) && !isPast(plan.price, plan.tokens) ? preview(String(worst)) : plan;
}

/**
 * A trade with the book. The node holds it to the preview's bound and fee. If the chosen row has gone by
 * then, the new preview is of the best that the book has.
 * @param {Side} side
 * @param {{ tokens: Units, limit?: Units, fee_rate?: number }} wish
 * @param {{ row: string, fee_rate?: number }} [choice] One row, and the fee rate that its maker wants.
 * @returns {Order}
 */
export function marketOrder(side, wish, choice) {
  return async (isRenewal) => {
    const path = `/v1/market/${side}`;
    const order = isRenewal ? wish : { ...wish, ...choice };
    const plan = await previewWithinBounds(side, order);
    requireAllowed(side, plan);
    const [planned, asked] = [BigInt(plan.tokens), BigInt(order.tokens)];
    const roundUp = side === "buy" ? asked - 1n : 0n;
    const limit = (BigInt(plan.limit) * planned + roundUp) / asked;
    const body = {
      ...order,
      tokens: plan.tokens,
      limit: String(limit),
      fee_rate: plan.fee_rate,
      max_fee: plan.max_fee,
      agreed: plan.agreed,
    };
    // A key is for the amount that its preview asked for.
    /** @type {Traded} */
    const { key } = planned < asked ? await post(path, { ...body, dry_run: true }) : plan;
    return {
      title: `${side === "buy" ? "Buy" : "Sell"} ${amount(planned, "token")}`,
      path,
      body,
      key,
      terms: [
        ...sideLegs(side, plan),
        [
          boundLabel(side),
          plan.bound !== null && plan.bound !== plan.price && amount(plan.bound, "coin"),
        ],
        ["Swaps", plan.fills.length > 1 && String(plan.fills.length)],
        ["Network fee", `${plan.max_fee === plan.fee ? "" : "about "}${amount(plan.fee, "coin")}`],
        ["Fee at most", plan.max_fee !== plan.fee && amount(plan.max_fee, "coin")],
        ["Fee rate", feeRate(plan.fee_rate)],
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
 * A trade with the book that the node holds to its limit and the preview's fee, whichever rows it gets.
 * @param {Side} side
 * @param {{ tokens: Units, limit: Units, fee_rate?: number }} wish
 * @returns {Order}
 */
export function anyRowOrder(side, wish) {
  return async (isRenewal) => {
    const plan = await marketOrder(side, wish)(isRenewal);
    const body = { .../** @type {{ limit: Units }} */ (plan.body), agreed: [] };
    const label = `If others are quicker, ${side === "buy" ? "you pay at most" : "you get at least"}`;
    /** @type {[string, Child][]} */
    const terms = [
      ...plan.terms.filter(([name]) => name !== boundLabel(side)),
      [label, h("strong", {}, amount(body.limit, "coin"))],
    ];
    return { ...plan, body, terms };
  };
}

/**
 * @param {{ side: Side, tokens: Units, price: Units, seconds: number, least?: Units, least_fee_rate?: number }} quote
 * @returns {Order}
 */
export function liveQuote(quote) {
  return async () => {
    requireAllowed(quote.side, quote);
    const path = "/v1/market/quotes";
    /** @type {Preview} */
    const preview = await post(path, { ...quote, dry_run: true });
    return {
      title: `Quote to ${quote.side} ${amount(quote.tokens, "token")}`,
      path,
      body: { ...quote, ...feeBudget(preview), ...crossing(preview) },
      key: preview.key,
      terms: [...quoteTerms(preview, quote), ["Lasts", duration(quote.seconds)]],
      warnings: preview.warnings,
      crosses: preview.crosses,
      summary: summarise(preview),
      receipt: (item) => ({ title: "Quote posted", items: [item] }),
      unlockS: quote.seconds,
    };
  };
}

/**
 * A new price for a live quote, and perhaps a new amount. It takes effect in one step. The node refuses a
 * new amount if the quote has traded since the preview.
 * @param {Activity} quote
 * @param {import("./state.js").Feed<Activity>} subject
 * @param {{ price: Units, per: Units } | { price: Units, tokens: Units }} lot
 * @returns {Order}
 */
export function quoteChange(quote, subject, lot) {
  return async () => {
    const tokens = "per" in lot ? lot.per : lot.tokens;
    requireAllowed(quote.kind === "buy" ? "buy" : "sell", { tokens, price: lot.price });
    const path = `/v1/market/quotes/${quote.id}/change`;
    /** @type {Preview} */
    const preview = await post(path, { ...lot, dry_run: true });
    await subject.refresh();
    const { expires, live } = subject.value?.live ? subject.value : quote;
    const left = preview.tokens.replace("-", "");
    const least = live && BigInt(live.least) > BigInt(left) ? left : live?.least;
    const onTop = `These ${amount(left, "token")} come on top of all that the quote has traded so far.`;
    return {
      title: `Change ${titleOf(quote)}`,
      path,
      body: { ...lot, fills: preview.fills, ...crossing(preview) },
      key: preview.key,
      terms: [
        ...quoteTerms(preview, { ...live, least }),
        ["Ends", expires !== null && dateTime(expires)],
      ],
      warnings: [
        "tokens" in lot && Boolean(preview.fills) && onTop,
        ...preview.warnings,
        UNDER_WAY,
      ],
      crosses: preview.crosses,
      summary: summarise(preview),
      receipt: (item) => ({ title: "Quote changed", items: [item] }),
      subject,
      unlocksAfter: true,
      unlockS: Math.ceil((expires ?? 0) - Date.now() / 1000),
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
 * @param {{ least?: Units, least_fee_rate?: number }} settings
 * @returns {[string, Child][]}
 */
function quoteTerms(preview, { least, least_fee_rate: rate }) {
  const budget = preview.fee_budget ?? "0";
  return [
    ...legs(preview),
    priceTerm(preview),
    ["Smallest part", least ? amount(least, "token") : "any"],
    ["Network fee", "paid by the taker"],
    ["Takers pay at least", rate ? feeRate(rate) : "half the providers’ estimate"],
    ["Your own fees, at most", budget !== "0" && amount(budget, "coin")],
  ];
}

/**
 * Holds a quote to its preview's budget. A scoped token may name none, and gets the usual one.
 * @param {Pick<Preview, "fee_budget">} preview
 */
export function feeBudget({ fee_budget }) {
  return isRemote ? {} : { fee_budget };
}

/**
 * What an order's body needs if the trader is to agree to a price that the book beats.
 * @param {Pick<Preview, "crosses">} preview
 */
export function crossing({ crosses }) {
  return crosses ? { allow_crossing: true } : {};
}

/**
 * An order's time begins when it is signed, so a preview can't name its end.
 * @param {number} [seconds]
 */
export function lifetime(seconds) {
  return seconds ? `${duration(seconds)} from when you confirm` : "until you cancel it";
}

/** @param {number} rate */
export function feeRate(rate) {
  return `${rate} units a virtual byte`;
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
