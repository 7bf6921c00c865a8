// Limit orders: how one is previewed and placed, and how it is cancelled.

import { post, Refusal } from "./api.js";
import { h } from "./dom.js";
import { amount, count } from "./format.js";
import { crossing, feeRate, lifetime, UNDER_WAY, walletOrder } from "./orders.js";
import { requireAllowed } from "./pairing.js";
import { leftOut, limitReceipt } from "./receipts.js";
import { priceTerm, titleOf } from "./views/states.js";
import { blockTag } from "./widgets.js";

/**
 * The node holds it to its limit and to the preview's fees, whichever rows it gets.
 * @param {Side} side
 * @param {{ tokens: Units, limit: Units, fee_rate?: number, rest: { kind: string, seconds?: number } }} order
 * @returns {import("./review.js").Order}
 */
export function limitOrder(side, order) {
  return async () => {
    requireAllowed(side, { tokens: order.tokens, price: order.limit });
    const path = `/v1/market/${side}`;
    const { plan, crosses, body } = await preview(path, order);
    const { rest } = plan;
    const bound = side === "buy" ? "at most" : "at least";
    const form = rest.kind === "live" ? "a live quote" : count(rest.lots, "standing lot");
    return {
      title: `Limit order to ${side} ${amount(order.tokens, "token")}`,
      path,
      crosses,
      body: { ...body, fee_rate: plan.fee_rate, max_fee: plan.max_fee },
      key: plan.key,
      terms: [
        [
          `You ${side === "buy" ? "pay" : "get"} ${bound}`,
          h("strong", {}, amount(order.limit, "coin")),
        ],
        priceTerm(plan),
        ["At once", plan.tokens === "0" ? "nothing" : exchange(plan)],
        ["Left in the book", rest.tokens === "0" ? "nothing" : `${exchange(rest)}, as ${form}`],
        ["Lasts", lifetime(order.rest.seconds)],
        ["Network fee", `about ${amount(BigInt(plan.fee) + BigInt(rest.fee), "coin")}`],
        ["More, if it runs out unsold", rest.ending_fee !== "0" && amount(rest.ending_fee, "coin")],
        ["Fee at most", amount(plan.max_fee, "coin")],
        ["Fee rate", feeRate(plan.fee_rate)],
        ["Checked at", blockTag(plan.block)],
      ],
      warnings: [...plan.warnings, ...plan.skipped.map(leftOut)],
      summary: `${amount(order.tokens, "token")} for ${bound} ${amount(order.limit, "coin")}`,
      receipt: limitReceipt,
      unlockS: rest.kind === "live" ? order.rest.seconds : undefined,
    };
  };
}

/**
 * The node refuses even the preview of a rest that would cross the book, unless that is allowed.
 * @param {string} path
 * @param {{ rest: object }} order
 * @returns {Promise<{ plan: Traded & { rest: Resting }, crosses: boolean, body: object }>}
 */
async function preview(path, order, crosses = false) {
  const body = { ...order, rest: { ...order.rest, ...crossing({ crosses }) } };
  try {
    return { plan: await post(path, { ...body, dry_run: true }), crosses, body };
  } catch (cause) {
    if (crosses || !(cause instanceof Refusal && cause.code === "crossed")) throw cause;
    return preview(path, order, true);
  }
}

/**
 * @param {Activity} item
 * @param {import("./state.js").Feed<Activity>} subject
 * @returns {import("./review.js").Order}
 */
export function orderCancellation(item, subject) {
  return async () => {
    const path = `/v1/wallet/history/${item.id}/cancel`;
    const plan = await walletOrder(`Cancel ${titleOf(item)}`, path, {})();
    const { fee } = plan.preview;
    return {
      ...plan,
      terms: [["Fee to cancel", fee === "0" ? "none" : amount(fee, "coin")]],
      warnings: [
        "What the order has traded stays traded.",
        item.order?.standing ? "A buyer may still be quicker than a cancellation." : UNDER_WAY,
        ...plan.warnings,
      ],
      subject,
      unsigned: fee === "0" ? "Cancel the order" : undefined,
    };
  };
}

/** @param {{ tokens: Units, price: Units }} part */
function exchange({ tokens, price }) {
  return `${amount(tokens, "token")} for ${amount(price, "coin")}`;
}
