// Prices of the swaps on the chain, one point for each block, with their volume.

import { h, svg } from "../dom.js";
import { amount, count, dateTime, unitPrice } from "../format.js";
import { feeds } from "../state.js";
import { card, unknown } from "../widgets.js";

/** Where prices and volumes are drawn, in percent of the height from the top. */
const [PRICE_TOP, PRICE_BOTTOM, VOLUME_TOP] = [8, 76, 84];
/** Half a volume bar's width, in percent. It is also the margin at each end. */
const BAR = 0.5;

/** @typedef {{ height: number, time: number, tokens: bigint, price: bigint, unit: number }} Point */

/**
 * Weighting by volume keeps a one-token trade from moving its block's price.
 * @param {Trade[]} trades Newest first.
 * @returns {Point[]} Oldest first.
 */
function byBlock(trades) {
  /** @type {Map<number, Point>} */
  const points = new Map();
  for (const { block, time, tokens, price } of trades) {
    const point = points.get(block.height) ?? {
      height: block.height,
      time,
      tokens: 0n,
      price: 0n,
      unit: 0,
    };
    point.tokens += BigInt(tokens);
    point.price += BigInt(price);
    point.unit = Number(point.price) / Number(point.tokens);
    points.set(block.height, point);
  }
  return [...points.values()].reverse();
}

export function chart() {
  const shown = feeds.trades.value;
  if (!shown) return card("Price", null, unknown(feeds.trades));
  const points = byBlock(shown.trades);
  if (points.length === 0) {
    return card(
      "Price",
      null,
      h(
        "p.empty",
        {},
        shown.complete ? "No swaps in the blocks that this node holds." : "Reading recent blocks…",
      ),
    );
  }
  const [first, last] = [points[0], points[points.length - 1]];
  const percent = (last.unit / first.unit - 1) * 100;
  const move = `${percent < 0 ? "−" : "+"}${Math.abs(percent).toFixed(2)}%`;
  return card(
    "Price",
    `${count(shown.trades.length, "swap")} on the chain`,
    h(
      "p.figure",
      {},
      unitPrice(last.unit),
      " ",
      h("small", {}, "coin per KST"),
      " ",
      Number.isFinite(percent) &&
        points.length > 1 &&
        h(percent < 0 ? "small.loss" : "small.gain", {}, move),
    ),
    plot(points),
    h(
      "p.hint.ends",
      {},
      [first, last].map((point) => h("span", {}, `block ${point.height}, ${dateTime(point.time)}`)),
    ),
  );
}

/**
 * Everything is placed in percent, so the picture fits any width without being drawn again.
 * @param {Point[]} points
 */
function plot(points) {
  const units = points.map((point) => point.unit);
  const [low, high] = [Math.min(...units), Math.max(...units)];
  const most = Math.max(...points.map((point) => Number(point.tokens)));
  const [start, end] = [points[0].height, points[points.length - 1].height];
  const x = (/** @type {Point} */ { height }) =>
    end === start ? 50 : BAR + ((height - start) / (end - start)) * (100 - 2 * BAR);
  const y = (/** @type {number} */ unit) =>
    PRICE_TOP + (high === low ? 0.5 : (high - unit) / (high - low)) * (PRICE_BOTTOM - PRICE_TOP);

  const line = points.map((point) => `${x(point)},${y(point.unit)}`).join(" ");
  const area = `${x(points[0])},100 ${line} ${x(points[points.length - 1])},100`;
  const levels = [...new Set([high, (high + low) / 2, low])];
  const mark = (/** @type {Point} */ point) => {
    const height = (Number(point.tokens) / most) * (100 - VOLUME_TOP);
    const left = `${x(point) - BAR}%`;
    return svg(
      "g.point",
      {},
      svg(
        "title",
        {},
        `Block ${point.height}: ${amount(point.tokens, "token")} at ${unitPrice(point.unit)}`,
      ),
      svg("rect.reach", { x: left, width: `${2 * BAR}%`, height: "100%" }),
      svg("rect.volume", {
        x: left,
        y: `${100 - height}%`,
        width: `${2 * BAR}%`,
        height: `${height}%`,
      }),
      svg("circle", { cx: `${x(point)}%`, cy: `${y(point.unit)}%`, r: 3.5 }),
    );
  };
  return svg(
    "svg.chart",
    {
      role: "img",
      "aria-label": `Prices from ${unitPrice(low)} to ${unitPrice(high)} coin per KST`,
    },
    levels.map((unit) => [
      svg("line.level", { x2: "100%", y1: `${y(unit)}%`, y2: `${y(unit)}%` }),
      svg("text", { x: "100%", dx: 8, y: `${y(unit)}%`, dy: 4 }, unitPrice(unit)),
    ]),
    svg(
      "svg",
      { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": true },
      svg("polygon.area", { points: area }),
      svg("polyline.line", { points: line }),
    ),
    points.map(mark),
  );
}
