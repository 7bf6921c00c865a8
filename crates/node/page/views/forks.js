// The picture of the chain's last blocks and its forks, with each provider under the block that it signs.

import { h, svg } from "../dom.js";
import { count, shortHash } from "../format.js";
import { forkOf, standingOf } from "./standings.js";

/** Sizes in pixels. */
const [COLUMN, BLOCK_WIDTH, BLOCK_HEIGHT, CHIP, HEAD, LANE_GAP] = [136, 84, 34, 24, 30, 26];
const CHIPS_ACROSS = 4;
/** Blocks of the best chain that are always drawn. Older ones are drawn only if they matter. */
const NEWEST_BLOCKS = 4;

/** @typedef {{ height: number, hash?: string, providers: Provider[] }} Stop */
/** @typedef {{ from?: number, stops: Stop[] }} Lane `from` is the height at which a fork leaves. */

/**
 * The best chain first. Tips say nothing of their ancestors, so each forked tip has a lane of its own.
 * @param {Providers} report
 * @returns {Lane[]}
 */
function lanesOf({ state, block, target, providers }) {
  /** @type {Map<number, Stop>} */
  const best = new Map();
  /** @type {Map<string, Lane>} */
  const forks = new Map();
  const onBest = (/** @type {number} */ height) => {
    const stop = best.get(height) ?? { height, providers: [] };
    best.set(height, stop);
    return stop;
  };
  for (const provider of providers.filter(isPlaced)) {
    const [tip, from] = [/** @type {Block} */ (provider.tip), forkOf(provider)];
    if (from === undefined) {
      Object.assign(onBest(tip.height), tip).providers.push(provider);
    } else {
      onBest(from);
      const lane = forks.get(tip.hash) ?? { from, stops: [{ ...tip, providers: [] }] };
      forks.set(tip.hash, lane);
      lane.stops[0].providers.push(provider);
    }
  }
  // An unsynced node's own block may be on a branch that has been abandoned.
  for (const known of state === "synced" ? [target, block] : [target]) {
    if (!forks.has(known.hash)) onBest(known.height).hash ??= known.hash;
  }
  for (let back = 0; back < Math.min(NEWEST_BLOCKS, target.height + 1); back++)
    onBest(target.height - back);
  // Later forks go nearer the best chain, so that no lines cross.
  const branches = [...forks.values()].sort((a, b) => (b.from ?? 0) - (a.from ?? 0));
  return [{ stops: [...best.values()].sort((a, b) => a.height - b.height) }, ...branches];
}

/** @param {Provider} provider */
function isPlaced({ tip, fork_height }) {
  return tip !== null && fork_height !== null;
}

/** @param {Providers} report */
export function forks(report) {
  const lanes = lanesOf(report);
  const heights = [...new Set(lanes.flatMap(({ stops }) => stops.map((stop) => stop.height)))].sort(
    (a, b) => a - b,
  );
  const x = (/** @type {number} */ height) => (heights.indexOf(height) + 0.5) * COLUMN;
  const bestY = HEAD + BLOCK_HEIGHT / 2;
  const disputed = new Set(
    report.providers.flatMap(({ dissents }) => dissents.map((block) => block.hash)),
  );

  let y = bestY;
  const [links, blocks] = /** @type {Child[][]} */ ([[], []]);
  for (const { from, stops } of lanes) {
    let previous = from;
    for (const stop of stops) {
      if (previous !== undefined) {
        links.push(link(x(previous), bestY, x(stop.height), y, stop.height - previous - 1));
      }
      const isOwn = stop.hash === report.block.hash;
      blocks.push(drawStop(stop, x(stop.height), y, isOwn, disputed.has(stop.hash ?? "")));
      previous = stop.height;
    }
    const rows = Math.max(...stops.map((stop) => Math.ceil(stop.providers.length / CHIPS_ACROSS)));
    y += BLOCK_HEIGHT + rows * CHIP + LANE_GAP;
  }

  const [width, height] = [heights.length * COLUMN, y - BLOCK_HEIGHT / 2 - LANE_GAP / 2];
  const label = `The best chain and ${count(lanes.length - 1, "fork")}. The table of providers says the same.`;
  const unplaced = report.providers.filter((provider) => !isPlaced(provider));
  return [
    h(
      "div.forks",
      { tabindex: 0, role: "group", "aria-label": "Picture" },
      svg("svg", { width, height, role: "img", "aria-label": label }, links, blocks),
    ),
    unplaced.length > 0 &&
      h("p.hint.chips", {}, "On no chain that this node knows: ", unplaced.map(loneChip)),
  ];
}

/**
 * @param {number} fromX
 * @param {number} fromY
 * @param {number} toX
 * @param {number} toY
 * @param {number} skipped Blocks between the two that are not drawn.
 */
function link(fromX, fromY, toX, toY, skipped) {
  const d = `M${fromX} ${fromY}H${fromX + COLUMN / 2 - 12}V${toY}H${toX}`;
  return svg(
    toY === fromY ? "g.link" : "g.link.fork",
    {},
    svg(skipped > 0 ? "path.gap" : "path", { d }),
    skipped > 0 && svg("text", { x: toX - BLOCK_WIDTH / 2 - 4, y: toY - 6 }, `+${skipped}`),
  );
}

/**
 * @param {Stop} stop
 * @param {number} x
 * @param {number} y
 * @param {boolean} isOwn
 * @param {boolean} isDisputed
 */
function drawStop({ height, hash, providers }, x, y, isOwn, isDisputed) {
  const across = Math.min(providers.length, CHIPS_ACROSS);
  const place = (/** @type {Provider} */ provider, /** @type {number} */ index) =>
    chip(
      provider,
      ((index % across) - (across - 1) / 2) * CHIP,
      BLOCK_HEIGHT / 2 + (Math.floor(index / across) + 0.7) * CHIP,
    );
  return svg(
    `g.stop${isOwn ? ".own" : ""}${isDisputed ? ".disputed" : ""}`,
    { transform: `translate(${x} ${y})` },
    svg("rect", {
      x: -BLOCK_WIDTH / 2,
      y: -BLOCK_HEIGHT / 2,
      width: BLOCK_WIDTH,
      height: BLOCK_HEIGHT,
      rx: 7,
    }),
    svg("text.height", { y: hash ? -2 : 4 }, String(height)),
    hash && svg("text.hash", { y: 11 }, shortHash({ height, hash })),
    (isOwn || isDisputed) &&
      svg("text.flag", { y: -BLOCK_HEIGHT / 2 - 7 }, isDisputed ? "disputed" : "this node"),
    providers.map(place),
  );
}

/**
 * Shape tells the standing as well as colour does: a liar's chip is square.
 * @param {Provider} provider
 * @param {number} x
 * @param {number} y
 */
function chip(provider, x, y) {
  const { tone } = standingOf(provider);
  const side = CHIP - 3;
  return svg(
    `g.chip.${tone}`,
    { transform: `translate(${x} ${y})` },
    svg("title", {}, `${provider.name}: ${provider.reason}`),
    svg("rect", {
      x: -side / 2,
      y: -side / 2,
      width: side,
      height: side,
      rx: tone === "bad" ? 3 : side / 2,
    }),
    svg("text", { y: 4 }, String(provider.id)),
  );
}

/** @param {Provider} provider */
export function loneChip(provider) {
  return svg("svg", { width: CHIP, height: CHIP }, chip(provider, CHIP / 2, CHIP / 2));
}
