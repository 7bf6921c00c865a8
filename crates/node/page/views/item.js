// One item of the history in full, with the ways to amend it. It follows the item while it is open.

import { get, readNumber } from "../api.js";
import { openDialog } from "../dialog.js";
import { h } from "../dom.js";
import { amount, change, count, dateTime } from "../format.js";
import { orderCancellation } from "../limit-orders.js";
import { amendment } from "../orders.js";
import { isRemote, mayTrade } from "../pairing.js";
import { review } from "../review.js";
import { canTrade, itemFeed } from "../state.js";
import { Task } from "../task.js";
import {
  badge,
  blockTag,
  button,
  copyable,
  facts,
  field,
  form,
  unknown,
  whileKnown,
} from "../widgets.js";
import { payeeList } from "./batch.js";
import { itemLabelForm, labelled } from "./labels.js";
import { askChange } from "./quotes.js";
import { describeState, FINAL_DEPTH, figures, movedLegs, timeOf, titleOf } from "./states.js";

/** @param {Activity} item */
export function inspect(item) {
  const [feed, task, labelling] = [itemFeed(item), new Task(), new Task()];
  const content = () => [
    feed.value ? details(feed.value, task) : unknown(feed),
    task.problem(),
    whileKnown(feed.value, () => [
      actions(feed, task),
      !isRemote && itemLabelForm(feed, labelling),
    ]),
  ];
  openDialog(titleOf(item), content, [feed]);
}

/**
 * @param {Activity} item
 * @param {Task} task
 */
function details(item, task) {
  const link = (/** @type {number} */ id) => [
    button(
      `item #${id}`,
      () => task.run(async () => inspect(await get(`/v1/wallet/history/${id}`))),
      { class: "link" },
    ),
    " ",
  ];
  const { tone, label, meaning } = describeState(item);
  const [{ tokens, coin }, { fee }, { order, offer }] = [movedLegs(item), figures(item), item];
  const unknownFee = item.coin === null ? "unknown" : "part of the base coin";
  return [
    h("p", {}, badge(tone, label), " ", meaning),
    facts([
      ["Time", dateTime(timeOf(item))],
      ["Listed", item.traded_at !== null && dateTime(item.time)],
      ["Tokens", tokenLeg(tokens, item.claimed_tokens)],
      ["Base coin", change(coin, "coin")],
      ["Of that, carrying the tokens", item.carriers !== "0" && amount(item.carriers, "coin")],
      ["Network fee", fee === null ? unknownFee : amount(fee, "coin")],
      ["Fee if it is mined", item.fee_if_mined && amount(item.fee_if_mined, "coin")],
      ...(order ? progress(order) : []),
      ["Parts", order?.parts.map(link)],
      ["Part of", typeof item.part_of === "number" && link(item.part_of)],
      ["Raises the fee of", item.raises !== null && link(item.raises)],
      ["Fee raised by", item.raised_by.length > 0 && item.raised_by.map(link)],
      ["Label", item.label && h("bdi.label", {}, item.label)],
      ["To", item.to && labelled(item.to, item.to_label)],
      ["Pays", payeeList(item.payees)],
      [
        "One order with",
        item.batch.length > 1 && item.batch.filter((id) => id !== item.id).map(link),
      ],
      ["Received", item.received.length > 0 && item.received.map(deposit)],
      ["Ends", item.state === "negotiating" && item.expires !== null && dateTime(item.expires)],
      ...(offer?.ends && item.state === "signed" ? ending(offer.ends, offer.end_held_by ?? 0) : []),
      ...(order?.ends && order.end_held_by !== null ? ending(order.ends, order.end_held_by) : []),
      ["Belongs to", item.quote !== null && item.quote !== item.id && `quote #${item.quote}`],
      ["Smallest part", item.live && amount(item.live.least, "token")],
      ["Takers pay at least", item.live && `${item.live.least_fee_rate} units a virtual byte`],
      ["Left for your own fees", item.live && amount(item.live.fee_budget, "coin")],
      ["In", item.block && blockTag(item.block)],
      ["Depth", item.depth !== null && depth(item.depth)],
      [
        "Certified",
        item.block && !item.certified && "Not yet. Most providers have not signed its block.",
      ],
      ["A provider says", item.refusal && h("bdi", {}, item.refusal.reason)],
      ["Fee to outbid", item.refusal?.fee_to_beat && amount(item.refusal.fee_to_beat, "coin")],
      ["Fee rate that does", item.refusal?.fee_rate_needed?.toString()],
      ["Transaction", item.txid && copyable("transaction id", item.txid)],
      ["Paid by", item.payee_paid_by && copyable("transaction id", item.payee_paid_by)],
      ["Offer", item.state === "signed" && item.offer?.text && copyable("offer", item.offer.text)],
    ]),
  ];
}

/**
 * A leg of tokens, or else what is claimed for it.
 * @param {Units | null} proved
 * @param {Units | null} claimed
 */
export function tokenLeg(proved, claimed) {
  const leg = change(proved, "token");
  return proved === null && claimed ? [leg, " (claims ", change(claimed, "token"), ")"] : leg;
}

/** @param {Deposit} deposit */
export function deposit({ address, label, tokens, claimed_tokens: claimed, coin }) {
  const sum = tokens === "0" ? change(coin, "coin") : tokenLeg(tokens, claimed);
  return h("div", {}, sum, " at ", labelled(address, label));
}

/**
 * @param {LimitOrder} order
 * @returns {[string, Child][]}
 */
function progress({ traded, confirmed, price, resting, listed, unplaced, ends }) {
  const some = (/** @type {Units} */ tokens) => tokens !== "0" && amount(tokens, "token");
  return [
    ["Traded", some(traded)],
    ["Traded for", traded !== "0" && price !== null && amount(price, "coin")],
    ["Of that, in blocks", traded !== confirmed && amount(confirmed, "token")],
    ["In the book", some(listed)],
    ["Not in the book just now", some(String(BigInt(resting) - BigInt(listed)))],
    ["Yet to be placed", some(unplaced)],
    ["Lasts until", resting !== "0" && ends !== null && dateTime(ends)],
  ];
}

/**
 * @param {number} ends
 * @param {number} holders
 * @returns {[string, Child][]}
 */
function ending(ends, holders) {
  return [
    ["Providers cancel it", `about 7 blocks after ${dateTime(ends)}, unless your node has`],
    [
      "Cancellation held by",
      holders > 0 ? count(holders, "provider") : "none that has said so yet",
    ],
  ];
}

/**
 * @param {import("../state.js").Feed<Activity>} feed
 * @param {Task} task
 */
function actions(feed, task) {
  if (!feed.value || feed.value.kind === "receive") return null;
  const item = feed.value;
  if (isRemote && !(mayTrade() && ["buy", "sell"].includes(item.kind))) return null;
  const { state, offer } = item;
  if (item.order) {
    const cancel = () => task.run(() => review(orderCancellation(item, feed)));
    const disabled = !canTrade() && item.order.standing;
    return state === "negotiating" && h("div.actions", {}, button("Cancel", cancel, { disabled }));
  }
  const isOpening = state === "signed" && offer?.open === false;
  const isUnmined = ["pending", "reorged", "cancelling"].includes(state) && item.paused === null;
  const canBump = !isRemote && (isOpening || isUnmined);
  const isStuck = state === "cancelling" && (item.refusal !== null || item.paused !== null);
  const canCancel = isStuck || ["negotiating", "signed", "pending", "reorged"].includes(state);
  const raise = async (/** @type {Record<string, string>} */ { "new-rate": rate }) =>
    review(amendment("bump", feed, await readNumber(rate, "fee_rate")));
  const cancel = () => task.run(() => review(amendment("cancel", feed)));
  const optional = {
    inputmode: "decimal",
    required: false,
    placeholder: "A step up, or the estimate",
  };
  return form(
    "amend",
    task,
    raise,
    canBump && field("New fee rate, in units a virtual byte (optional)", "new-rate", optional),
    h(
      "div.actions",
      { key: "amend" },
      canBump && h("button", { key: "bump", disabled: !canTrade() }, "Raise the fee"),
      state === "negotiating" &&
        !item.part_of &&
        button("Change", () => askChange(item, feed), { key: "change", disabled: !canTrade() }),
      // Withdrawing a quote signs nothing.
      canCancel &&
        button("Cancel", cancel, {
          key: "cancel",
          disabled: !canTrade() && state !== "negotiating",
        }),
    ),
  );
}

/** @param {number} blocks */
export function depth(blocks) {
  if (blocks >= FINAL_DEPTH) return h("span.depth", {}, count(blocks, "block"));
  const pips = Array.from({ length: FINAL_DEPTH }, (_, index) => h(index < blocks ? "i.on" : "i"));
  return h("span.depth", {}, pips, `${blocks} of ${FINAL_DEPTH}`);
}
