// What a page on the node's TLS address has in place of the owner's token: a scoped one, from a pairing.

import { amount } from "./format.js";

/** Loopback has no TLS. */
export const isRemote = location.protocol === "https:";

/** @typedef {Grant & { token: string }} Paired */

/** The node has refused the token at the last call that it answered. */
let isRefused = false;

/**
 * The browser keeps it for this host and port, where a stranger would show another certificate.
 * @returns {Paired | undefined}
 */
export function savedPairing() {
  try {
    return JSON.parse(localStorage.getItem("pairing") ?? "");
  } catch {
    return undefined;
  }
}

/** @param {Paired | undefined} paired */
export function savePairing(paired) {
  isRefused = false;
  if (paired) localStorage.setItem("pairing", JSON.stringify(paired));
  else localStorage.removeItem("pairing");
}

/**
 * @param {string | null} token That of a call to which the node has replied.
 * @param {number} status
 */
export function noteReply(token, status) {
  if (isRemote && token === savedPairing()?.token) isRefused = status === 401;
}

export function needsPairing() {
  return isRemote && (isRefused || !savedPairing());
}

/** Whether the page's token is one that trades. The node decides; this only keeps vain buttons off the page. */
export function mayTrade() {
  return !isRemote || savedPairing()?.scope === "trade";
}

/**
 * The worst total at which the page's token may trade so many tokens, if it has one.
 * @param {Side} side
 * @param {Units} tokens
 */
export function worstAllowed(side, tokens) {
  const bounds = isRemote ? savedPairing()?.bounds : undefined;
  const price = side === "buy" ? bounds?.buy_at_most : bounds?.sell_at_least;
  if (!price) return undefined;
  const per = BigInt(bounds?.per ?? 1);
  return (BigInt(price) * BigInt(tokens) + (side === "buy" ? 0n : per - 1n)) / per;
}

/**
 * Ends a preview whose order the page's token can't place for its price. The node previews for any token.
 * @param {Side} side
 * @param {{ tokens: Units, price: Units }} lot
 */
export function requireAllowed(side, { tokens, price }) {
  if (!isRemote || BigInt(tokens) === 0n) return;
  const worst = worstAllowed(side, tokens);
  if (worst === undefined) throw new Error(`This device’s token can’t ${side}.`);
  if (side === "buy" ? BigInt(price) > worst : BigInt(price) < worst) {
    const bound = `${side === "buy" ? "over" : "under"} ${amount(worst, "coin")}`;
    throw new Error(`This device’s token can’t ${side} ${amount(tokens, "token")} for ${bound}.`);
  }
}
