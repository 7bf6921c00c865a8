// Amounts, blocks and times in words. Amounts never pass through a `number`, except for prices to look at.

const COIN_DECIMALS = 8;
/** A narrow space reads the same in every country, which a comma does not. */
const GROUP_MARK = "\u202f";
/** The end of a block's hash tells blocks apart; its start is mostly zeros. */
const SHORT_HASH = 8;
/** From this share of a power of ten, five figures round up to that power. */
const ROUNDS_UP = 0.999995;

export const ASSET_NAMES = { token: "KST", coin: "coin" };

/** @param {string | number | bigint} whole */
export function grouped(whole) {
  return String(whole).replace(/\B(?=(\d{3})+$)/g, GROUP_MARK);
}

/**
 * In whole tokens or coins, with no needless zeros.
 * @param {Units | bigint} units
 * @param {Asset} asset
 */
export function decimal(units, asset) {
  const value = BigInt(units);
  const places = asset === "coin" ? COIN_DECIMALS : 0;
  const digits = String(value < 0n ? -value : value).padStart(places + 1, "0");
  const point = digits.length - places;
  const fraction = digits.slice(point).replace(/0+$/, "");
  return `${value < 0n ? "−" : ""}${grouped(digits.slice(0, point))}${fraction && "."}${fraction}`;
}

/**
 * @param {Units | bigint} units
 * @param {Asset} asset
 */
export function amount(units, asset) {
  return `${decimal(units, asset)} ${ASSET_NAMES[asset]}`;
}

/**
 * Coin with all its decimals, for a column in which the points line up.
 * @param {Units} units
 */
export function alignedCoin(units) {
  const [whole, fraction = ""] = decimal(units, "coin").split(".");
  return `${whole}.${fraction.padEnd(COIN_DECIMALS, "0")}`;
}

/**
 * A leg of a trade, with its sign.
 * @param {Units | null} units
 * @param {Asset} asset
 */
export function change(units, asset) {
  if (units === null) return "unknown";
  return `${BigInt(units) > 0n ? "+" : ""}${amount(units, asset)}`;
}

/**
 * Coin for one token, to the base unit and to at least five figures, as the commands give it.
 * @param {number} units
 */
export function unitPrice(units) {
  const extra = units > 0 ? Math.max(0, 4 - Math.floor(Math.log10(units / ROUNDS_UP))) : 0;
  return (units / 10 ** COIN_DECIMALS).toFixed(COIN_DECIMALS + extra);
}

/**
 * A sum in the trader's currency, to four figures and at least to the cent.
 * @param {number} sum
 */
export function money(sum) {
  const places = sum > 0 ? Math.min(30, Math.max(2, 3 - Math.floor(Math.log10(sum)))) : 2;
  return sum.toFixed(places).replace(/^\d+/, grouped);
}

/** @param {Block} block */
export function shortHash(block) {
  return `…${block.hash.slice(-SHORT_HASH)}`;
}

/**
 * @param {number} number
 * @param {string} noun
 */
export function count(number, noun) {
  return `${grouped(number)} ${noun}${number === 1 ? "" : "s"}`;
}

const DATE_TIME = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

/** @param {number} unixSeconds */
export function dateTime(unixSeconds) {
  return DATE_TIME.format(unixSeconds * 1000);
}

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 90) return `${Math.round(seconds)} s`;
  if (seconds < 90 * 60) return `${Math.round(seconds / 60)} min`;
  if (seconds < 48 * 3600) return `${Math.round(seconds / 3600)} h`;
  return `${Math.round(seconds / 86_400)} days`;
}

/**
 * The node's messages are clauses.
 * @param {string} clause
 */
export function sentence(clause) {
  return clause.charAt(0).toUpperCase() + clause.slice(1) + (clause.endsWith(".") ? "" : ".");
}
