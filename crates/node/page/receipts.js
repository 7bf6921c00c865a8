// What became of each kind of order. A receipt is read from the order's items as they stand at each drawing,
// so that it stays true through blocks, forks and refusals.

import { closeDialog, openDialog } from "./dialog.js";
import { h } from "./dom.js";
import { amount, change, sentence } from "./format.js";
import { Feed, itemFeed } from "./state.js";
import { describeState, legs, movedLegs, sideLegs, titleOf } from "./views/states.js";
import { badge, button, facts, note, unknown } from "./widgets.js";

const GONE = "The rest was no longer to be had on the terms that you confirmed.";

/**
 * @typedef {object} Receipt
 * @property {string | ((items: Activity[]) => string)} title
 * @property {Activity[]} items
 * @property {(items: Activity[], raises: (Units | null)[]) => [string, Child][]} [terms] It also gets the fees
 *   of the children that pay for the parts of a list.
 * @property {(items: Activity[]) => string[]} [notes]
 * @property {[string, () => unknown]} [remedy] A button for what the order has left undone.
 */

/** By the last word of the order's path, which is also an unsigned order's `action`. @type {Record<string, string>} */
const TITLES = {
  send: "Payment sent",
  "send-many": "Payments sent",
  split: "Split sent",
  merge: "Merge sent",
};

const SENT = ["pending", "confirmed", "final", "reorged"];

/**
 * The receipt for one of the wallet's own orders, whoever has signed it.
 * @param {string} action
 * @param {Activity} placed The node's reply.
 * @param {Activity} [before] The item that an amendment was previewed for.
 * @returns {Receipt}
 */
export function walletReceipt(action, placed, before) {
  const title = (/** @type {Activity[]} */ items) => {
    const item = items.find(({ id }) => id === placed.id) ?? placed;
    if (action === "cancel") return cancellationOutcome(item);
    if (action === "bump") return bumpOutcome(item, placed, before);
    return failure(items) ?? TITLES[action] ?? "Order placed";
  };
  return { title, items: [placed], terms: total };
}

/** @param {Activity} item */
function hasFailed({ state }) {
  return state === "conflicted" || state === "cancelled";
}

/** @param {Activity[]} items Those of one order. */
function failure(items) {
  if (items.every(hasFailed)) return "The order did not go through";
  if (items.some(hasFailed)) return "A part of the order did not go through";
  const isRefused = items.some(({ refusal }) => refusal?.of === "order");
  return isRefused ? "Providers refuse the order" : undefined;
}

/** @param {Activity} item */
function cancellationOutcome({ state, offer, order, refusal }) {
  if (order && state !== "cancelling") return "Order ended";
  if (state === "conflicted") return "Another transaction ended it first";
  if (refusal?.of === "cancellation") return "Providers refuse the cancellation";
  if (state !== "confirmed" && state !== "final") return "Cancellation sent";
  return offer ? "A buyer took it first" : "It went through before the cancellation";
}

/**
 * @param {Activity} item
 * @param {Activity} placed
 * @param {Activity} [before]
 */
function bumpOutcome(item, placed, before) {
  const isOfCancellation = (before ?? placed).state === "cancelling";
  const isCancelled = item.state === "cancelling" || item.state === "cancelled";
  if (item.refusal) return "Providers refuse the higher fee";
  if (isOfCancellation && !isCancelled) return cancellationOutcome(item);
  if (!isOfCancellation && hasFailed(item)) return "The order did not go through";
  const version = (/** @type {Activity | undefined} */ it) =>
    it?.offer && !isOfCancellation ? it.offer.outpoint : it?.txid;
  const isRaised = version(item) === version(placed) && version(item) !== version(before);
  return isRaised || !(item.block || item.offer?.open)
    ? "Fee raised"
    : "It was mined at another fee";
}

/**
 * What the items of one order move together, if there are several. One that has failed may still have paid a fee.
 * @param {Activity[]} items
 * @param {(Units | null)[]} raises
 * @returns {[string, Child][]}
 */
function total(items, raises) {
  if (items.length < 2) return [];
  const live = items.filter((item) => !hasFailed(item));
  const sum = (/** @type {(Units | null)[]} */ all) =>
    all.includes(null) ? null : String(all.reduce((sum, it) => sum + BigInt(it ?? 0), 0n));
  const moved = (/** @type {"tokens" | "coin" | "carriers"} */ leg) =>
    sum(live.map((item) => item[leg]));
  const all = legs({ tokens: moved("tokens"), coin: moved("coin"), carriers: moved("carriers") });
  const fee = sum([...items.map((item) => item.fee), ...raises]);
  /** @type {[string, Child][]} */
  const lines = [...all, ["Network fees", fee !== "0" && change(fee && `-${fee}`, "coin")]];
  return lines.map(([name, value]) => [`${name}, in all`, value]);
}

/**
 * A swap that is undecided when the node replies can still go either way, so the receipt goes by its items.
 * @param {Side} side
 * @param {bigint} planned
 * @param {Traded} done
 * @returns {Receipt}
 */
export function tradeReceipt(side, planned, { fills, skipped }) {
  const stateOf = (/** @type {Activity} */ { state, refusal }) =>
    refusal?.of === "order" ? "refused" : state;
  const tally = (/** @type {Activity[]} */ items) => {
    const sum = (/** @type {"tokens" | "price"} */ leg, /** @type {string[]} */ states) =>
      fills
        .filter((_, at) => states.includes(stateOf(items[at])))
        .reduce((total, fill) => total + BigInt(fill[leg] ?? 0), 0n);
    const undecided = sum("tokens", ["signed", "cancelling", "refused"]);
    return { traded: sum("tokens", SENT), price: sum("price", SENT), undecided };
  };
  return {
    items: fills.flatMap(({ item }) => item ?? []),
    title: (items) => {
      const { traded, undecided } = tally(items);
      return undecided > 0n ? "Undecided" : traded > 0n ? "Order placed" : "No swap went through";
    },
    terms: (items) => {
      const { traded, price } = tally(items);
      const total = { tokens: String(traded), price: String(price) };
      return traded > 0n && fills.length > 1 && fills.every((fill) => fill.price !== null)
        ? sideLegs(side, { ...total, unit_price: Number(price) / Number(traded) })
        : [];
    },
    notes: (items) => {
      const { traded, undecided } = tally(items);
      if (traded === planned) return [];
      const sent = items.filter((item) => SENT.includes(stateOf(item)));
      const isOvertaken = (/** @type {string} */ cause) =>
        sent.some(({ id }) => new RegExp(`\\bitem ${id}\\b`).test(cause));
      const causes = skipped.filter((cause) => !isOvertaken(cause)).map(leftOut);
      return [
        undecided > 0n
          ? `The swap for ${amount(undecided, "token")} may still go through. Order it again only once it reads Cancelled or Conflicted.`
          : `Only ${amount(traded, "token")} of ${amount(planned, "token")} was traded.`,
        ...(causes.length > 0 || sent.length < items.length ? causes : [GONE]),
      ];
    },
  };
}

/**
 * The order goes on by itself, and its item says what it waits for now. So the reply's causes are left out.
 * @param {{ order: Activity }} done
 * @returns {Receipt}
 */
export function limitReceipt({ order }) {
  const title = (/** @type {Activity[]} */ [item]) =>
    hasFailed(item) ? "Order ended" : "Order placed";
  return { title, items: [order] };
}

/**
 * @param {Activity} quote
 * @returns {Receipt}
 */
export function withdrawalReceipt(quote) {
  const title = quote.state === "cancelled" ? "Quote withdrawn" : "The quote was taken first";
  return { title, items: [quote] };
}

/** @param {string} cause Why a row was passed over, or the order stopped short. */
export function leftOut(cause) {
  return sentence(`left out: ${cause}`);
}

/** @param {Receipt} receipt */
export function showReceipt({ title, items, terms, notes, remedy }) {
  const followed = items.flatMap((item) =>
    item.batch?.length > 1 ? item.batch.map((id) => partFeed(item, id)) : [itemFeed(item)],
  );
  let known = followed.map((feed) => feed.value);
  const current = () => {
    known = followed.map((feed, at) => feed.value ?? known[at]);
    return known.filter((item) => item !== undefined);
  };
  const watched = [...followed];
  /** @type {Map<number, Feed<Activity>>} */
  const children = new Map();
  const feeOfChild = (/** @type {number} */ id) => {
    const feed = children.get(id) ?? numberedFeed(id);
    if (!children.has(id)) watched.push(feed);
    children.set(id, feed);
    return feed.value?.fee ?? null;
  };
  const raises = () =>
    current().flatMap((item) => (item.batch?.length > 1 ? item.raised_by.map(feeOfChild) : []));
  const content = () => [
    facts((current().length === followed.length && terms?.(current(), raises())) || []),
    followed.map(progress),
    notes?.(current()).map((text) => note(text)),
    remedy && button(...remedy),
    button("Done", closeDialog, { key: "done", class: "primary", autofocus: true }),
  ];
  openDialog(typeof title === "string" ? title : () => title(current()), content, watched);
}

/**
 * Follows one item of a list of payments, of which the node's reply has only the `given` one.
 * @param {Activity} given
 * @param {number} id
 * @returns {Feed<Activity>}
 */
function partFeed(given, id) {
  return id === given.id ? itemFeed(given) : numberedFeed(id);
}

/**
 * @param {number} id
 * @returns {Feed<Activity>}
 */
function numberedFeed(id) {
  return new Feed(() => `/v1/wallet/history/${id}`);
}

/**
 * An item of the history as it stands now.
 * @param {Feed<Activity>} feed
 */
export function progress(feed) {
  if (!feed.value) return unknown(feed);
  const { tone, label, meaning } = describeState(feed.value);
  const { to, fee, state } = feed.value;
  const hasCancellationFee =
    ["cancelling", "cancelled"].includes(state) && fee !== null && fee !== "0";
  return h(
    "div.note.plain.item",
    {},
    h("p", {}, h("strong", {}, titleOf(feed.value)), " ", badge(tone, label)),
    facts([
      ...legs(movedLegs(feed.value)),
      ["To", to && h("code", {}, to)],
      ["Fees, with the cancellation", hasCancellationFee && amount(fee, "coin")],
    ]),
    h("p.hint", {}, meaning),
  );
}
