// One item of the history in full, with the ways to amend it. It follows the item while it is open.

import { openDialog } from "../dialog.js";
import { h } from "../dom.js";
import { amount, change, count, dateTime } from "../format.js";
import { amendment } from "../orders.js";
import { review } from "../review.js";
import { canTrade, itemFeed } from "../state.js";
import { Task } from "../task.js";
import { badge, blockTag, button, copyable, facts, unknown } from "../widgets.js";
import { askChange } from "./quotes.js";
import { describeState, FINAL_DEPTH, timeOf, titleOf } from "./states.js";

/** @param {Activity} item */
export function inspect(item) {
  const [feed, task] = [itemFeed(item), new Task()];
  const content = () =>
    feed.value ? [details(feed.value), task.problem(), actions(feed, task)] : unknown(feed);
  openDialog(titleOf(item), content, [feed]);
}

/** @param {Activity} item */
function details(item) {
  const { tone, label, meaning } = describeState(item);
  const unknownFee = item.coin === null ? "unknown" : "part of the base coin";
  return [
    h("p", {}, badge(tone, label), " ", meaning),
    facts([
      ["Time", dateTime(timeOf(item))],
      ["Listed", item.traded_at !== null && dateTime(item.time)],
      ["Tokens", change(item.tokens, "token")],
      ["Base coin", change(item.coin, "coin")],
      ["Network fee", item.fee === null ? unknownFee : amount(item.fee, "coin")],
      ["To", item.to && h("code", {}, item.to)],
      ["Ends", item.state === "negotiating" && item.expires !== null && dateTime(item.expires)],
      ["Belongs to", item.quote !== null && item.quote !== item.id && `quote #${item.quote}`],
      ["Smallest part", item.live && amount(item.live.least, "token")],
      ["Takers pay at least", item.live && `${item.live.least_fee_rate} units a virtual byte`],
      ["Left for your own fees", item.live && amount(item.live.fee_budget, "coin")],
      ["In", item.block && blockTag(item.block)],
      ["Depth", item.depth !== null && depth(item.depth)],
      ["A provider says", item.refusal && h("bdi", {}, item.refusal.reason)],
      ["Transaction", item.txid && copyable("transaction id", item.txid)],
      ["Offer", item.state === "signed" && item.offer?.text && copyable("offer", item.offer.text)],
    ]),
  ];
}

/**
 * @param {import("../state.js").Feed<Activity>} feed
 * @param {Task} task
 */
function actions(feed, task) {
  if (!feed.value || feed.value.kind === "receive") return null;
  const item = feed.value;
  const { state, offer } = item;
  const isOpening = state === "signed" && offer?.open === false;
  const canBump =
    isOpening || (["pending", "reorged", "cancelling"].includes(state) && item.paused === null);
  const isStuck = state === "cancelling" && (item.refusal !== null || item.paused !== null);
  const canCancel = isStuck || ["negotiating", "signed", "pending", "reorged"].includes(state);
  const amend = (/** @type {string} */ label, /** @type {"cancel" | "bump"} */ verb) =>
    button(label, () => task.run(() => review(amendment(verb, feed))), {
      key: verb,
      // Withdrawing a quote signs nothing.
      disabled: !canTrade() && state !== "negotiating",
    });
  return h(
    "div.actions",
    { key: "amend" },
    canBump && amend("Raise the fee", "bump"),
    state === "negotiating" &&
      button("Change", () => askChange(item, feed), { key: "change", disabled: !canTrade() }),
    canCancel && amend("Cancel", "cancel"),
  );
}

/** @param {number} blocks */
export function depth(blocks) {
  if (blocks >= FINAL_DEPTH) return h("span.depth", {}, count(blocks, "block"));
  const pips = Array.from({ length: FINAL_DEPTH }, (_, index) => h(index < blocks ? "i.on" : "i"));
  return h("span.depth", {}, pips, `${blocks} of ${FINAL_DEPTH}`);
}
