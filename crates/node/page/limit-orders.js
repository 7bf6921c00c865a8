// Limit orders: how one is previewed and placed, and how it is cancelled.

import { post } from "./api.js";
import { h } from "./dom.js";
import { amount, count, dateTime } from "./format.js";
import { feeRate, leftOut, priceTerm, UNDER_WAY, walletOrder } from "./orders.js";
import { titleOf } from "./views/states.js";
import { blockTag } from "./widgets.js";

/**
 * The node holds it to its limit and to the preview's fees, whichever rows it gets.
 * @param {Side} side
 * @param {{ tokens: Units, limit: Units, fee_rate?: number, rest: { kind: string, seconds?: number } }} order
 * @returns {import("./review.js").Order}
 */
export function limitOrder(side, order) {
  return async () => {
    const path = `/v1/market/${side}`;
    /** @type {Traded & { rest: Resting }} */
    const plan = await post(path, { ...order, dry_run: true });
    const { rest } = plan;
    const form = rest.kind === "live" ? "a live quote" : count(rest.lots, "standing lot");
    return {
      title: `Limit order to ${side} ${amount(order.tokens, "token")}`,
      path,
      body: { ...order, fee_rate: plan.fee_rate, max_fee: plan.max_fee },
      key: plan.key,
      terms: [
        [
          side === "buy" ? "You pay at most" : "You get at least",
          h("strong", {}, amount(order.limit, "coin")),
        ],
        priceTerm(plan),
        ["At once", plan.tokens === "0" ? "nothing" : exchange(plan)],
        ["Left in the book", rest.tokens === "0" ? "nothing" : `${exchange(rest)}, as ${form}`],
        ["Until", rest.ends === null ? "you cancel it" : dateTime(rest.ends)],
        ["Network fee", `about ${amount(BigInt(plan.fee) + BigInt(rest.fee), "coin")}`],
        ["Fee at most", amount(plan.max_fee, "coin")],
        ["Fee rate", feeRate(plan.fee_rate)],
        ["Checked at", blockTag(plan.block)],
      ],
      warnings: [...plan.warnings, ...plan.skipped.map(leftOut)],
      summary: `${exchange(plan)} at once`,
      receipt: (done) => ({
        title: "Order placed",
        items: [done.order],
        notes: () => done.skipped.map(leftOut),
      }),
      unlockS: rest.kind === "live" ? order.rest.seconds : undefined,
    };
  };
}

/**
 * @param {Activity} item
 * @param {import("./state.js").Feed<Activity>} subject
 * @returns {import("./review.js").Order}
 */
export function orderCancellation(item, subject) {
  return async () => {
    const path = `/v1/wallet/history/${item.id}/cancel`;
    const done = (/** @type {Activity[]} */ [{ state }]) =>
      state === "cancelling" ? "Cancellation sent" : "Order ended";
    const plan = await walletOrder(`Cancel ${titleOf(item)}`, path, {}, done)();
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
