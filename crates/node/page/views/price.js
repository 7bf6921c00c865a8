// The last price, the last day, the chart with its ranges, and the list of swaps.

import { openDialog } from "../dialog.js";
import { h } from "../dom.js";
import { alignedCoin, amount, dateTime, decimal, unitPrice } from "../format.js";
import { Feed, feeds, RANGES, state } from "../state.js";
import { badge, button, card, segments, table, unknown } from "../widgets.js";
import { chart } from "./chart.js";
import { rateButton, worth } from "./rate.js";

const SWAP_ROWS = 12;

export function price() {
  const [ticker, shown] = [feeds.ticker.value, feeds.candles.value];
  const labels = Object.fromEntries(Object.keys(RANGES).map((name) => [name, name]));
  const ranges = segments("Range", labels, state.range ?? "1D", (range) => {
    state.range = range;
    void feeds.candles.refresh();
  });
  return card(
    "Price",
    ranges,
    ticker && headline(ticker),
    shown?.candles.length ? chart(shown) : h("div.chart", {}, unknown(feeds.candles)),
    h(
      "div.actions",
      { key: "more" },
      h("div.legend.hint", {}, shown && legend(shown)),
      button("Latest swaps", showSwaps, { class: "small" }),
      rateButton(),
    ),
  );
}

/** @param {Ticker} ticker */
function headline({ last, day, change_percent: percent, complete }) {
  const figure = (/** @type {string} */ name, /** @type {Child} */ value) =>
    h(
      "div",
      {},
      h("dt", {}, name),
      h("dd", {}, day.state === "unknown" ? "Unknown" : value || "None"),
    );
  const isUnverified = last?.state === "unverified" || day.state === "unverified";
  return h(
    "div.ticker",
    { key: "ticker" },
    h(
      "div",
      {},
      last
        ? h("p.figure", {}, unitPrice(last.unit_price), " ", h("small", {}, "coin per KST"))
        : h("p.figure.unknown", {}, complete ? "No swap is known" : "Unknown"),
      h(
        "p.hint",
        {},
        last && [worth(last.unit_price), `Last swap ${dateTime(last.time)} `],
        isUnverified && badge("warn", "Unverified"),
      ),
    ),
    h(
      "dl",
      {},
      figure("24 h change", percent !== null && move(percent)),
      figure("24 h high", day.high !== null && unitPrice(day.high)),
      figure("24 h low", day.low !== null && unitPrice(day.low)),
      figure("24 h volume", day.tokens !== null && amount(day.tokens, "token")),
    ),
  );
}

/** @param {number} percent */
function move(percent) {
  const [tone, sign] = percent < 0 ? ["loss", "−"] : ["gain", "+"];
  return h(`span.${tone}`, {}, `${sign}${Math.abs(percent).toFixed(2)}%`);
}

/** @param {Candles} shown */
function legend({ candles, reported_by: providers, complete }) {
  const line = (/** @type {Trust} */ trust, /** @type {Child} */ text) =>
    candles.some(({ state }) => state === trust) && h("p", {}, h(`i.${trust}`), text);
  return [
    line("unverified", [
      "Unverified: the word of ",
      h("bdi", {}, providers.join(" and ")),
      ", for blocks that this node lacks.",
    ]),
    line(
      "unknown",
      complete
        ? "Unknown: neither this node nor a provider has given these blocks."
        : "Not read yet.",
    ),
  ];
}

function showSwaps() {
  /** The `before` of each page on the way to the one shown. @type {string[]} */
  let trail = [];
  /** @type {Feed<Trades>} */
  const feed = new Feed(
    () =>
      `/v1/market/trades?limit=${SWAP_ROWS}${trail.length > 0 ? `&before=${trail.at(-1)}` : ""}`,
  );
  const go = (/** @type {string[]} */ to) => {
    trail = to;
    return feed.refresh();
  };
  const row = (/** @type {Trade} */ trade) =>
    h(
      "tr",
      {},
      h("td.muted", {}, dateTime(trade.time)),
      h("td.number", {}, unitPrice(trade.unit_price)),
      h("td.number", {}, decimal(trade.tokens, "token")),
      h("td.number", {}, alignedCoin(trade.price)),
    );
  const list = (/** @type {Trades} */ { trades, lacks_below: below }) => [
    trades.length > 0
      ? table("Swaps", ["Time", ">Coin per KST", ">KST", ">Total coin"], trades.map(row))
      : h("p.empty", {}, "No swaps in the blocks that were read."),
    below !== null && h("p.hint", {}, `This node lacks the blocks below ${below}.`),
  ];
  const content = () => {
    const next = feed.value?.next;
    return [
      h("div.swaps", {}, feed.value ? list(feed.value) : unknown(feed)),
      h(
        "div.actions",
        {},
        button("Newer", () => go(trail.slice(0, -1)), { disabled: trail.length === 0 }),
        button("Older", () => next && next !== trail.at(-1) && go([...trail, next]), {
          disabled: !next,
        }),
      ),
    ];
  };
  openDialog("Latest swaps", content, [feed]);
  void feed.refresh();
}
