// Payments and swaps with their depth, a page at a time.

import { getText } from "../api.js";
import { openDialog } from "../dialog.js";
import { h, saveFile } from "../dom.js";
import { amount, change, count, dateTime, grouped } from "../format.js";
import { reviewOrder } from "../orders.js";
import { canTrade, feeds, state } from "../state.js";
import {
  badge,
  blockTag,
  button,
  card,
  copyable,
  facts,
  segments,
  table,
  Task,
  unknown,
} from "../widgets.js";
import { describeState, FINAL_DEPTH } from "./states.js";

/** @typedef {import("../state.js").Feed<Activities>} HistoryFeed */

const KINDS = {
  receive: "Receive",
  send: "Send",
  buy: "Buy",
  sell: "Sell",
  reattach: "Reattach",
  detach: "Detach",
};

const exporting = new Task();

export function recentHistory() {
  return card("Recent activity", h("a", { href: "#history" }, "Full history"), items(feeds.recent));
}

export function fullHistory() {
  const { historyTrail: trail } = state;
  const next = feeds.history.value?.next ?? null;
  const go = (/** @type {number[]} */ to) => {
    state.historyTrail = to;
    return feeds.history.refresh();
  };
  const filter = segments(
    "Show",
    { all: "All", open: "Open" },
    state.historyOpenOnly ? "open" : "all",
    (value) => {
      state.historyOpenOnly = value === "open";
      void go([]);
    },
  );
  const save = async () => saveFile("kestrel-history.csv", await getText("/v1/wallet/history.csv"));
  return card(
    "History",
    [filter, button(exporting.busy ? "Exporting…" : "Export CSV", () => exporting.run(save))],
    exporting.problem(),
    items(feeds.history),
    h(
      "div.actions",
      { key: "pager" },
      button("Newer", () => go(trail.slice(0, -1)), { disabled: trail.length === 0 }),
      button("Older", () => next !== null && next !== trail.at(-1) && go([...trail, next]), {
        disabled: next === null,
      }),
    ),
  );
}

/** @param {HistoryFeed} feed */
function items(feed) {
  if (!feed.value) return unknown(feed);
  const { block, incomplete_from: from, items } = feed.value;
  if (items.length === 0) {
    const searching = from !== null || feeds.wallet.value?.rescanning_from !== null;
    return h("p.empty", {}, searching ? "Nothing found so far." : "Nothing here yet.");
  }
  const headings = ["Item", "Time", ">Tokens", ">Base coin", "State", "Depth"];
  return h(
    "div.history",
    {},
    table(
      "Items",
      headings,
      items.map((item) => line(feed, item)),
    ),
    block && h("p.hint", {}, "As of ", blockTag(block)),
    from === null
      ? null
      : h("p.hint", {}, `Still searching. Items from block ${grouped(from)} on may be missing.`),
  );
}

/**
 * @param {HistoryFeed} feed
 * @param {Activity} item
 */
function line(feed, item) {
  const { tone, label } = describeState(item);
  const hasMoved = item.state === "confirmed" || item.state === "final";
  const leg = (/** @type {Units | null} */ units, /** @type {Asset} */ asset) =>
    h(hasMoved ? "td.number" : "td.number.muted", {}, units !== "0" && change(units, asset));
  return h(
    "tr",
    { key: item.id },
    h(
      "td",
      {},
      button(title(item), () => inspect(feed, item), { class: "link" }),
    ),
    h("td.muted", {}, dateTime(item.time)),
    leg(item.tokens, "token"),
    leg(item.coin, "coin"),
    h("td", {}, badge(tone, label)),
    h("td", {}, hasMoved && item.depth !== null && depth(item.depth)),
  );
}

/** @param {Activity} item */
function title(item) {
  return `${KINDS[item.kind]} #${item.id}`;
}

/** @param {number} blocks */
function depth(blocks) {
  if (blocks >= FINAL_DEPTH) return h("span.depth", {}, count(blocks, "block"));
  const pips = Array.from({ length: FINAL_DEPTH }, (_, index) => h(index < blocks ? "i.on" : "i"));
  return h("span.depth", {}, pips, `${blocks} of ${FINAL_DEPTH}`);
}

/**
 * @param {HistoryFeed} feed
 * @param {Activity} item
 */
function inspect(feed, item) {
  const task = new Task();
  const amend = (/** @type {string} */ label, /** @type {string} */ verb) => {
    const preview = () =>
      reviewOrder(`${label}: ${title(item)}`, `/v1/wallet/history/${item.id}/${verb}`, {});
    return button(label, () => task.run(preview), { key: verb, disabled: !canTrade() });
  };
  openDialog(title(item), () => {
    item = feed.value?.items.find(({ id }) => id === item.id) ?? item;
    const { tone, label, meaning } = describeState(item);
    const isOpening = item.state === "signed" && item.offer?.open === false;
    const canBump = isOpening || ["pending", "reorged", "cancelling"].includes(item.state);
    const canCancel = ["negotiating", "signed", "pending", "reorged"].includes(item.state);
    const unknownFee = item.coin === null ? "unknown" : "part of the base coin";
    return [
      h("p", {}, badge(tone, label), " ", meaning),
      facts([
        ["Time", dateTime(item.time)],
        ["Tokens", change(item.tokens, "token")],
        ["Base coin", change(item.coin, "coin")],
        ["Network fee", item.fee === null ? unknownFee : amount(item.fee, "coin")],
        ["To", item.to && h("code", {}, item.to)],
        ["Ends", item.expires !== null && dateTime(item.expires)],
        ["In", item.block && blockTag(item.block)],
        ["Depth", item.depth !== null && depth(item.depth)],
        ["A provider says", item.rejected && h("bdi", {}, item.rejected)],
        ["Transaction", item.txid && copyable("transaction id", item.txid)],
        [
          "Offer",
          item.state === "signed" && item.offer?.text && copyable("offer", item.offer.text),
        ],
      ]),
      task.problem(),
      item.kind !== "receive" &&
        h(
          "div.actions",
          { key: "amend" },
          canBump && amend("Raise the fee", "bump"),
          canCancel && amend("Cancel", "cancel"),
        ),
    ];
  });
}
