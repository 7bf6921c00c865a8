// What a history item and each of its states is called, and what that means for the trader's money.

import { h } from "../dom.js";
import { amount, change, sentence, unitPrice } from "../format.js";

export const FINAL_DEPTH = 6;

/** @type {Record<Activity["kind"], string>} */
const KINDS = {
  receive: "Receive",
  send: "Send",
  buy: "Buy",
  sell: "Sell",
  reattach: "Reattach",
  detach: "Detach",
  unknown: "Unknown",
  order: "Limit order",
};

const PURPOSES = {
  split: "Split",
  merge: "Merge",
  migration: "Move of older funds",
  bump: "Fee raise",
  sweep: "Sweep of deposits",
};

/** @typedef {{ tone: import("../widgets.js").Tone, label: string, meaning: string }} Description */

/** @type {Record<Activity["state"], Description>} */
const STATES = {
  negotiating: {
    tone: "plain",
    label: "Quoted",
    meaning: "Others can take it while your node is online and unlocked.",
  },
  signed: {
    tone: "warn",
    label: "Signed",
    meaning: "You have signed, and the other side can complete it until you cancel.",
  },
  pending: {
    tone: "warn",
    label: "Pending",
    meaning: "It is sent, and nothing moves until it is in a block.",
  },
  confirmed: {
    tone: "good",
    label: "Confirmed",
    meaning: `It is in a block, and final once most providers have signed ${FINAL_DEPTH} more on top.`,
  },
  final: {
    tone: "good",
    label: "Final",
    meaning: `It is in a block with ${FINAL_DEPTH} or more on top.`,
  },
  reorged: {
    tone: "bad",
    label: "Reorged",
    meaning: "A reorganisation removed its block. It may confirm again.",
  },
  conflicted: {
    tone: "bad",
    label: "Conflicted",
    meaning: "Another transaction spent one of its inputs, so nothing moved.",
  },
  cancelling: {
    tone: "warn",
    label: "Cancelling",
    meaning:
      "Its cancellation is not yet in a block. Until then it can go through, unless another transaction has ended it.",
  },
  cancelled: {
    tone: "plain",
    label: "Cancelled",
    meaning: "Nothing was paid or traded, but for any fee.",
  },
};

/** @type {Description} */
const RAN_OUT = {
  tone: "plain",
  label: "Ran out",
  meaning: "Nobody took it before its end, so providers cancelled it. Its reserve paid for that.",
};

/** @type {Description} */
const PAID_INSTEAD = {
  tone: "warn",
  label: "Replaced, payee paid",
  meaning:
    "Another transaction of this wallet has taken its place and pays the same. Pay again only if you meant to pay twice.",
};

/** By what it is that most providers refuse. @type {Record<"order" | "bump" | "cancellation", Description>} */
const REFUSALS = {
  order: {
    tone: "bad",
    label: "Refused",
    meaning:
      "Most providers that answered refuse its transaction, but it could confirm until you cancel it.",
  },
  bump: {
    tone: "warn",
    label: "At its old fee",
    meaning: "Providers refuse the higher fee. It is still on its way at the earlier one.",
  },
  cancellation: {
    tone: "bad",
    label: "Cancellation refused",
    meaning: "Providers refuse the cancellation, so it may well go through.",
  },
};

/**
 * @param {Activity} item
 * @param {LimitOrder} order
 * @returns {Description}
 */
function describeOrder({ state, paused, refusal, ran_out: ranOut }, { tokens, traded }) {
  const progress = `It has traded ${amount(traded, "token")} of ${amount(tokens, "token")}.`;
  if (refusal) {
    const refused = REFUSALS[refusal.of];
    return { ...refused, meaning: `${progress} ${refused.meaning}` };
  }
  if (state !== "negotiating") {
    const { tone, label } = ranOut && state === "cancelled" ? RAN_OUT : STATES[state];
    const isPartial = traded !== "0" && traded !== tokens && state !== "cancelling";
    const meaning = ranOut ? `${progress} The rest has run out.` : progress;
    return { tone, label: isPartial ? `${label} in part` : label, meaning };
  }
  return paused === null
    ? { tone: "plain", label: traded === "0" ? "Open" : "Open, part traded", meaning: progress }
    : { tone: "warn", label: "Paused", meaning: `${progress} The rest waits, because ${paused}.` };
}

/**
 * An item's legs and fee. Those of a limit order are what was ordered, and the fees of its parts.
 * @param {Activity} item
 * @returns {Pick<Activity, "tokens" | "coin" | "fee">}
 */
export function figures(item) {
  if (!item.order) return item;
  const { side, tokens, limit, fee } = item.order;
  return side === "buy"
    ? { tokens, coin: `-${limit}`, fee }
    : { tokens: `-${tokens}`, coin: limit, fee };
}

/**
 * An item's legs for a column or a receipt. A limit order that has traded and ended shows what it has moved.
 * @param {Activity} item
 */
export function movedLegs(item) {
  const { order, state } = item;
  if (!order || state === "negotiating" || order.traded === "0") return figures(item);
  const { side, traded, price } = order;
  return side === "buy"
    ? { tokens: traded, coin: price && `-${price}` }
    : { tokens: `-${traded}`, coin: price };
}

/**
 * @param {Activity} item
 * @returns {Description}
 */
export function describeState(item) {
  const { state, offer, refusal, paused, expires, txid, live, order } = item;
  if (item.stuck) {
    const remedy = item.stuck.remedy === "bump" ? "Raise the fee of" : "Cancel";
    const meaning = `The last ${item.stuck.blocks} blocks have left it out. ${remedy} item #${item.stuck.item}, or wait for fees to fall.`;
    return { tone: "warn", label: "Stuck", meaning };
  }
  if (order) return describeOrder(item, order);
  if (item.ran_out) return RAN_OUT;
  if (item.payee_paid_by) return PAID_INSTEAD;
  if (paused !== null && (state === "cancelled" || state === "conflicted"))
    return { ...STATES[state], meaning: sentence(paused) };
  if (paused !== null && state !== "negotiating") {
    const usual = refusal ? REFUSALS[refusal.of] : STATES[state];
    return { ...usual, meaning: `It can still go through, because ${paused}.` };
  }
  if (refusal) return REFUSALS[refusal.of];
  if (paused !== null) {
    const after = live?.needs_resume ? "" : " It goes on by itself after that.";
    const meaning = `Nobody can take it now, because ${paused}.${after}`;
    return { tone: "warn", label: "Paused", meaning };
  }
  if (state === "cancelled" && expires !== null && txid === null) {
    const meaning =
      "The quote has run out or was withdrawn. Any part that was taken before is an item of its own.";
    return { tone: "plain", label: "Ended", meaning };
  }
  if (state !== "signed" || !offer) return STATES[state];
  const until = offer.ends ? "providers cancel it after its end, or you do" : "you cancel it";
  return offer.open
    ? { tone: "plain", label: "On offer", meaning: `Anyone can take it until ${until}.` }
    : { tone: "warn", label: "Opening", meaning: "It opens to buyers with the next block." };
}

/** @param {Activity} item */
export function titleOf(item) {
  const { kind, id, to, quote, purpose, order } = item;
  if (order) return `${KINDS.order} to ${order.side} #${id}`;
  if (purpose) return `${PURPOSES[purpose]}${quote === null ? "" : " for a quote"} #${id}`;
  if (kind !== "send" || !isInternal(item)) return `${KINDS[kind]} #${id}`;
  return `${to ? "Send to yourself" : "Move within the wallet"} #${id}`;
}

/**
 * A sale takes over the item of its offer or quote, whose `time` is that of the listing.
 * @param {Activity} item
 */
export function timeOf({ traded_at: tradedAt, time }) {
  return tradedAt ?? time;
}

/**
 * Whether nothing but a fee enters or leaves the wallet.
 * @param {{ tokens: Units | null, coin: Units | null }} order
 */
export function isInternal({ tokens, coin }) {
  return tokens === "0" && coin === "0";
}

/**
 * @param {{ tokens: Units | null, coin: Units | null, carriers?: Units | null }} order
 * @returns {[string, Child][]}
 */
export function legs({ tokens, coin, carriers }) {
  const carried = coin === null ? 0n : BigInt(carriers ?? 0);
  const rest = coin && String(BigInt(coin) + carried);
  return [
    ["Tokens", tokens !== "0" && h("strong", {}, change(tokens, "token"))],
    ["Base coin", rest !== "0" && h("strong", {}, change(rest, "coin"))],
    ["Coin that carries the tokens", carried > 0n && amount(-carried, "coin")],
  ];
}

/**
 * @param {Side} side
 * @param {Pick<Traded, "tokens" | "price" | "unit_price">} traded
 * @returns {[string, Child][]}
 */
export function sideLegs(side, traded) {
  const { tokens, price } = traded;
  const signed =
    side === "buy" ? { tokens, coin: `-${price}` } : { tokens: `-${tokens}`, coin: price };
  return [...legs(signed), priceTerm(traded)];
}

/**
 * @param {Pick<Advice, "unit_price">} advice
 * @returns {[string, Child]}
 */
export function priceTerm({ unit_price: units }) {
  return ["Price", units !== null && `${unitPrice(units)} coin per KST`];
}
