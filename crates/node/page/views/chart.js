// Candles and their volumes. Everything is placed in percent, so the picture fits any width without being drawn again.

import { h, svg } from "../dom.js";
import { amount, count, unitPrice } from "../format.js";
import { redraw } from "../state.js";

/** Where prices and volumes are drawn, in percent of the height from the top. */
const [PRICE_TOP, PRICE_BOTTOM, VOLUME_TOP] = [5, 76, 82];
/** A young token's few candles are no wider than if there were this many. */
const LEAST_SLOTS = 30;
/** A candle's body takes this share of its slot. */
const BODY = 0.7;
/** Anyone can swap one token at any price, so the scale leaves out what is this factor beyond all candles' usual prices. */
const REACH = 1.5;
const KEY_STEPS = {
  ArrowLeft: -1,
  ArrowDown: -1,
  ArrowRight: 1,
  ArrowUp: 1,
  PageDown: -10,
  PageUp: 10,
  Home: -Infinity,
  End: Infinity,
};

/** @typedef {Candle & Record<"open" | "high" | "low" | "close", number>} Busy A candle that has swaps. */

/** The time of the candle that the trader points at. @type {number | undefined} */
let pointedAt;

/** @param {number | undefined} time */
function point(time) {
  if (time === pointedAt) return;
  pointedAt = time;
  redraw();
}

/** @type {(candle: Candle) => candle is Busy} */
const isBusy = (candle) => candle.close !== null;

/** @param {Candles} shown */
export function chart({ candles, interval, complete }) {
  const busy = candles.filter(isBusy);
  const pointed = candles.findIndex(({ time }) => time === pointedAt);
  const told =
    pointed >= 0
      ? pointed
      : Math.max(0, candles.lastIndexOf(busy.at(-1) ?? candles[candles.length - 1]));
  const width = 100 / Math.max(LEAST_SLOTS, candles.length);
  /** The left edge of a candle's slot. */
  const x = (/** @type {number} */ index) => 100 - (candles.length - index) * width;
  const scale = scaleOf(busy);
  const most = Math.max(...busy.map(({ tokens }) => Number(tokens)));
  const [when, tick] = clocks(interval, candles);

  const choose = (/** @type {number} */ index) =>
    point(candles[Math.min(candles.length - 1, Math.max(0, index))].time);
  const follow = (/** @type {PointerEvent & { currentTarget: Element }} */ event) => {
    const { left, width: pixels } = event.currentTarget.getBoundingClientRect();
    choose(Math.floor((((event.clientX - left) / pixels) * 100 - x(0)) / width));
  };
  const onkeydown = (/** @type {KeyboardEvent} */ event) => {
    if (!Object.hasOwn(KEY_STEPS, event.key)) return;
    event.preventDefault();
    choose(told + Reflect.get(KEY_STEPS, event.key));
  };
  const facts = describe(candles[told], complete);
  const slider = {
    key: "plot",
    role: "slider",
    tabindex: 0,
    "aria-label": "Candle",
    "aria-valuemin": 0,
    "aria-valuemax": candles.length - 1,
    "aria-valuenow": told,
    "aria-valuetext": [when(candles[told].time), ...facts.map((it) => it.join(" ").trim())].join(
      ", ",
    ),
    onkeydown,
    onpointermove: follow,
    onpointerdown: follow,
    onpointerleave: (/** @type {PointerEvent} */ it) =>
      it.pointerType === "mouse" && point(undefined),
  };
  const isTick = (/** @type {number} */ index) =>
    [12.5, 37.5, 62.5, 87.5].some((at) => x(index) <= at && at < x(index + 1)) ||
    (candles.length < 4 && index === 0);
  const summary =
    busy.length > 0
      ? `Prices from ${unitPrice(Math.min(...busy.map((it) => it.low)))} to ${unitPrice(Math.max(...busy.map((it) => it.high)))} coin per KST`
      : "No prices";
  return h(
    "div.chart",
    { key: "chart" },
    h(
      "p.readout",
      { "aria-hidden": true },
      h("strong", {}, when(candles[told].time)),
      facts.map(([name, value]) => h("span", {}, h("span.muted", {}, name), " ", value)),
    ),
    h(
      "div.plot",
      {},
      svg(
        "svg",
        { role: "img", "aria-label": summary },
        svg(
          "pattern",
          {
            id: "hatch",
            width: 7,
            height: 7,
            patternUnits: "userSpaceOnUse",
            patternTransform: "rotate(45)",
          },
          svg("path.level", { d: "M1 0v7" }),
        ),
        svg(
          "g",
          {},
          doubts(candles).map(({ state, from, to }) =>
            svg(`rect.${state}`, box(x(from), 0, (to - from) * width, 100)),
          ),
        ),
        svg(
          "g",
          {},
          scale.levels.map((price) =>
            svg("line.level", { x2: "100%", y1: `${scale.y(price)}%`, y2: `${scale.y(price)}%` }),
          ),
        ),
        svg("g", {}, pointed >= 0 && svg("rect.pointed", box(x(pointed), 0, width, 100))),
        svg(
          "g",
          {},
          candles.map(
            (candle, index) => isBusy(candle) && mark(candle, x(index), width, scale.y, most),
          ),
        ),
        svg(
          "g.prices",
          {},
          scale.levels.map((price) =>
            svg("text", { x: "100%", y: `${scale.y(price)}%` }, unitPrice(price)),
          ),
        ),
        svg(
          "g.times",
          {},
          candles.map(
            ({ time }, index) =>
              isTick(index) &&
              svg("text", { x: `${x(index + 0.5)}%`, y: "100%", dy: 16 }, tick(time)),
          ),
        ),
        busy.length === 0 &&
          svg("text.nothing", { x: "50%", y: "45%" }, nothing(candles, complete)),
      ),
      h("div", slider),
    ),
  );
}

/** @type {(x: number, y: number, width: number, height: number) => Record<string, string>} */
const box = (x, y, width, height) => ({
  x: `${x}%`,
  y: `${y}%`,
  width: `${width}%`,
  height: `${height}%`,
});

/**
 * A rise is hollow and a fall is filled, so that neither rests on its colour.
 * @param {Busy} candle
 * @param {number} left
 * @param {number} width
 * @param {(price: number) => number} y
 * @param {number} most The largest volume.
 */
function mark({ open, high, low, close, tokens }, left, width, y, most) {
  const [middle, edge] = [`${left + width / 2}%`, left + (width * (1 - BODY)) / 2];
  const [top, bottom] = [y(Math.max(open, close)), y(Math.min(open, close))];
  const volume = Math.max(0.5, (Number(tokens) / most) * (100 - VOLUME_TOP));
  return svg(
    close < open ? "g.candle.loss" : "g.candle.gain",
    {},
    svg("line", { x1: middle, x2: middle, y1: `${y(high)}%`, y2: `${y(low)}%` }),
    svg("rect.body", box(edge, top, width * BODY, Math.max(0.2, bottom - top))),
    svg("rect.volume", box(edge, 100 - volume, width * BODY, volume)),
  );
}

/** @param {Busy[]} candles */
function scaleOf(candles) {
  // One swap can set a candle's open, its close or its mean, but hardly two of them.
  const usual = candles.map(
    ({ open, close, coin, tokens }) =>
      [open, close, Number(coin) / Number(tokens)].sort((a, b) => a - b)[1],
  );
  const [least, most] = [Math.min(...usual) / REACH, Math.max(...usual) * REACH];
  const all = [...usual, ...candles.flatMap((it) => [it.open, it.high, it.low, it.close])];
  const prices = all.filter((price) => least <= price && price <= most);
  let [low, high] = [Math.min(...prices), Math.max(...prices)];
  if (high < low * 1.002) [low, high] = [low * 0.999, high * 1.001];
  const power = 10 ** Math.floor(Math.log10((high - low) / 5));
  const step = power * ([1, 2, 5].find((it) => (high - low) / (it * power) <= 5) ?? 10);
  const first = Math.ceil(low / step);
  const length = candles.length > 0 ? Math.floor(high / step) - first + 1 : 0;
  return {
    levels: Array.from({ length }, (_, index) => (first + index) * step),
    y: (/** @type {number} */ price) => {
      const y = PRICE_TOP + ((high - price) / (high - low)) * (PRICE_BOTTOM - PRICE_TOP);
      return Math.min(VOLUME_TOP, Math.max(0, y));
    },
  };
}

/**
 * The runs of candles that the node has not verified.
 * @param {Candle[]} candles
 */
function doubts(candles) {
  /** @type {{ state: Trust, from: number, to: number }[]} */
  const runs = [];
  candles.forEach(({ state }, index) => {
    if (runs.at(-1)?.state === state) runs[runs.length - 1].to++;
    else runs.push({ state, from: index, to: index + 1 });
  });
  return runs.filter(({ state }) => state !== "verified");
}

/**
 * @param {Candle} candle
 * @param {boolean} complete
 * @returns {[string, string][]}
 */
function describe(candle, complete) {
  if (candle.state === "unknown") return [["", complete ? "Unknown" : "Not read yet"]];
  /** @type {[string, string][]} */
  const doubt = candle.state === "unverified" ? [["", "Unverified"]] : [];
  if (!isBusy(candle)) return [["", "No swaps"], ...doubt];
  return [
    ["Open", unitPrice(candle.open)],
    ["High", unitPrice(candle.high)],
    ["Low", unitPrice(candle.low)],
    ["Close", unitPrice(candle.close)],
    ["", `${amount(candle.tokens ?? "0", "token")} in ${count(candle.trades ?? 0, "swap")}`],
    ...doubt,
  ];
}

/**
 * @param {Candle[]} candles
 * @param {boolean} complete
 */
function nothing(candles, complete) {
  if (!complete) return "Reading blocks…";
  return candles.some(({ state }) => state === "unknown")
    ? "No swaps are known"
    : "No swaps in this time";
}

/**
 * A candle's time in full, and for the axis. Days and weeks are those of UTC, and keep its dates.
 * @param {string} interval
 * @param {Candle[]} candles
 */
function clocks(interval, candles) {
  const days = (candles[candles.length - 1].time - candles[0].time) / 86_400;
  /** @type {Intl.DateTimeFormatOptions[]} */
  const [full, short] = /[dw]/.test(interval)
    ? [
        { dateStyle: "medium", timeZone: "UTC" },
        {
          month: "short",
          timeZone: "UTC",
          ...(days > 200 ? { year: "numeric" } : { day: "numeric" }),
        },
      ]
    : [
        { dateStyle: "medium", timeStyle: "short" },
        days > 2 ? { month: "short", day: "numeric" } : { timeStyle: "short" },
      ];
  return [full, short].map(
    (options) => (/** @type {number} */ time) =>
      new Date(time * 1000).toLocaleString(undefined, options),
  );
}
