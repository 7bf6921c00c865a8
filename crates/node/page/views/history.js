// Payments and swaps with their depth, a page at a time.

import { getText } from "../api.js";
import { h, saveFile } from "../dom.js";
import { change, dateTime, sentence } from "../format.js";
import { feeds, state } from "../state.js";
import { Task } from "../task.js";
import { badge, blockTag, button, card, segments, table, unknown } from "../widgets.js";
import { depth, inspect, tokenLeg } from "./item.js";
import { caption } from "./labels.js";
import { describeState, movedLegs, timeOf, titleOf } from "./states.js";

const CSV_NOTE =
  "The CSV has every item, oldest first, with times in UTC, and a row for each payee of a list. It counts only what has moved on the chain, so open and failed items have amounts of 0 there.";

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
    h("p.hint", { key: "csv" }, CSV_NOTE),
    h(
      "div.actions",
      { key: "pager" },
      h("span.hint", {}, `Page ${trail.length + 1}`),
      button("Newer", () => go(trail.slice(0, -1)), { disabled: trail.length === 0 }),
      button("Older", () => next !== null && next !== trail.at(-1) && go([...trail, next]), {
        disabled: next === null,
      }),
    ),
  );
}

/** @param {import("../state.js").Feed<Activities>} feed */
function items(feed) {
  if (!feed.value) return unknown(feed);
  const { block, incomplete_from: from, incomplete, items } = feed.value;
  const gap =
    from !== null &&
    h("p.hint", {}, `Items from block ${from} on may be missing. ${sentence(incomplete ?? "")}`);
  if (items.length === 0) {
    return [h("p.empty", {}, gap ? "Nothing found so far." : "Nothing here yet."), gap];
  }
  const newestFirst = [...items].sort((one, other) => timeOf(other) - timeOf(one));
  const headings = ["Item", "Time", ">Tokens", ">Base coin", "State", "Depth"];
  return h(
    "div.history",
    {},
    table("Items", headings, newestFirst.map(line)),
    block && h("p.hint", {}, "As of ", blockTag(block)),
    gap,
    !gap && feed.value.unknown && h("p.hint", {}, feed.value.unknown),
  );
}

/** @param {Activity} item */
function line(item) {
  const { tone, label } = describeState(item);
  const hasMoved = item.state === "confirmed" || item.state === "final";
  const { tokens, coin } = movedLegs(item);
  const leg = (/** @type {Child} */ text) =>
    h(hasMoved ? "td.number" : "td.number.muted", {}, text);
  return h(
    "tr",
    { key: item.id },
    h(
      "td",
      {},
      button(titleOf(item), () => inspect(item), { class: "link" }),
      caption(item),
    ),
    h("td.muted", {}, dateTime(timeOf(item))),
    leg(tokens !== "0" && tokenLeg(tokens, item.claimed_tokens)),
    leg(coin !== "0" && change(coin, "coin")),
    h("td", {}, badge(tone, label)),
    h("td", {}, hasMoved && item.depth !== null && depth(item.depth)),
  );
}
