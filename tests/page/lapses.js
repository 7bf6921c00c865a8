// Judges the refusals and the late replies that the tests wait out, so that a node's own lapse fails its test.

import { appendFileSync, existsSync, mkdirSync, readFileSync } from "node:fs";

const LOG = "out/page/lapses.log";

/** How long a node may need after a start, a restore, a burst of blocks or a stall. */
const RECOVERY_MS = 30_000;

/** The machine has stalled if processes waited this long for a core or the disk in that time. */
const STALL_MS = 3_000;

/** Linux's counts of that waiting. Other systems measure no stall. */
const PRESSURES = ["/proc/pressure/cpu", "/proc/pressure/io"].filter(existsSync);

/** The last thing that a test did to each node, by its origin. @type {Map<string, { what: string, at: number }>} */
const upsets = new Map();

/** A node says so while it takes in blocks that are over 2 ahead of its own, as when tests mine side by side. */
const NEW_BLOCKS = /fetching and checking blocks|to confirm the newest blocks/;

/** How long that may take. */
const BURST_MS = 5_000;

/** When each node's last spell of that began, by its origin. @type {Map<string, number>} */
const bursts = new Map();

/**
 * @param {string} origin
 * @param {string} lapse
 */
function isBriefBurst(origin, lapse) {
  if (!NEW_BLOCKS.test(lapse)) return false;
  const last = bursts.get(origin) ?? 0;
  const began = Date.now() < last + 2 * BURST_MS ? last : Date.now();
  bursts.set(origin, began);
  return Date.now() < began + BURST_MS;
}

function waitedMs() {
  const totals = PRESSURES.map((file) =>
    Number(/total=(\d+)/.exec(readFileSync(file, "utf8"))?.[1]),
  );
  return totals.reduce((sum, microseconds) => sum + microseconds / 1_000, 0);
}

/** One reading a second, oldest first. */
const readings = [waitedMs()];
setInterval(
  () => readings.push(waitedMs()) > RECOVERY_MS / 1_000 && readings.shift(),
  1_000,
).unref();

/**
 * Notes something after which a node may rightly refuse for a while.
 * @param {string} origin
 * @param {string} what
 */
export function upset(origin, what) {
  upsets.set(origin, { what, at: Date.now() });
}

/**
 * The same for a call that makes a wallet search the chain anew.
 * @param {string} method
 * @param {string} url
 */
export function noteCall(method, url) {
  const { origin, pathname } = new URL(url);
  const searches = /^\/v1\/wallet(\/(restore|extension|watch|rescan))?$/.test(pathname);
  if (method === "POST" && searches) upset(origin, pathname);
}

/**
 * Logs a lapse, and says whether an upset or a measured stall explains it.
 * @param {string} url
 * @param {string} lapse
 */
export function isExplained(url, lapse) {
  // A maker that can't be reached is another node.
  const suspects = lapse.includes("no_match")
    ? [...upsets.values()]
    : [upsets.get(new URL(url).origin)];
  const recent = suspects.find((it) => it && Date.now() < it.at + RECOVERY_MS)?.what;
  const cause = recent ?? (isBriefBurst(new URL(url).origin, lapse) ? "a burst" : undefined);
  const stalled = Math.round(waitedMs() - readings[0]);
  mkdirSync("out/page", { recursive: true });
  const time = new Date().toISOString();
  appendFileSync(LOG, `${time} ${cause ?? "no upset"}, stalled ${stalled} ms: ${url} ${lapse}\n`);
  return cause !== undefined || stalled >= STALL_MS;
}
