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
  const cause = suspects.find((it) => it && Date.now() < it.at + RECOVERY_MS)?.what;
  const stalled = Math.round(waitedMs() - readings[0]);
  mkdirSync("out/page", { recursive: true });
  const time = new Date().toISOString();
  appendFileSync(LOG, `${time} ${cause ?? "no upset"}, stalled ${stalled} ms: ${url} ${lapse}\n`);
  return cause !== undefined || stalled >= STALL_MS;
}
