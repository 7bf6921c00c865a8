// Calls to the node, and the token that they need.

import { isRemote, noteReply, savedPairing, savePairing } from "./pairing.js";

const READ_TIMEOUT_MS = 10_000;
/** Longer than any swap negotiation. */
const ORDER_TIMEOUT_MS = 120_000;

export class Refusal extends Error {
  /**
   * @param {string} code The node's stable code, or `unreachable`.
   * @param {string} message
   */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/**
 * The API token that a link from `kestrel page` has given, and the address of the node that it was first used with. Another
 * program may take the port once the node stops, so the token is neither sent nor stored. Calls carry a
 * session token made from it, which holds for one run of the node.
 * @typedef {{ token: string, address?: string }} Link
 */

/** @type {Link | undefined} */
let link;

/** Calls wait for this, so that the page does not ask for a link while it opens one. */
let opening = Promise.resolve();

/**
 * Opens the wallet with a link that holds a single-use code, or the API token itself. A link that is refused
 * leaves the tab's session as it was.
 * @param {string} text
 * @returns {Promise<void> | undefined} Nothing if the text is no such link.
 */
export function openLink(text) {
  const [, kind, secret] = /#(code|token)=([0-9a-f]+)/i.exec(text) ?? [];
  // Neither may cross the network.
  if (!secret || isRemote) return undefined;
  const opened = (kind === "token" ? Promise.resolve(secret) : redeem(secret)).then((token) => {
    link = { token };
    sessionStorage.removeItem("session");
  });
  opening = opened.catch(() => undefined);
  return opened;
}

/**
 * @param {string} code
 * @returns {Promise<string>}
 */
async function redeem(code) {
  return JSON.parse(await send("/v1/session", { body: { code }, timeoutMs: READ_TIMEOUT_MS }))
    .token;
}

/** @param {string} text A link from `kestrel pair`. */
export async function pair(text) {
  const code = /#pair=([0-9a-f]+)/.exec(text)?.[1];
  if (!code) throw new Error("That is no link from “kestrel pair”.");
  const options = { body: { code }, timeoutMs: READ_TIMEOUT_MS, token: null };
  const paired = send("/v1/pair", options).then((reply) => savePairing(JSON.parse(reply)));
  opening = paired.catch(() => undefined);
  await paired;
}

/** It is another after each restart of the node, but for a paired device's. */
export function sessionToken() {
  return isRemote ? (savedPairing()?.token ?? null) : sessionStorage.getItem("session");
}

/** @param {Link} from */
async function joinSession(from) {
  const { run, address } = JSON.parse(await send("/v1/session", { timeoutMs: READ_TIMEOUT_MS }));
  // With the first address, a program on this port can't get a token for a node that has moved elsewhere.
  from.address ??= address;
  const bytes = (/** @type {string} */ text) => new TextEncoder().encode(text);
  const hmac = { name: "HMAC", hash: "SHA-256" };
  const key = await crypto.subtle.importKey("raw", bytes(from.token), hmac, false, ["sign"]);
  const tag = await crypto.subtle.sign(hmac, key, bytes(`${run} ${from.address}`));
  const digits = [...new Uint8Array(tag)].map((byte) => byte.toString(16).padStart(2, "0"));
  if (from !== link) return;
  sessionStorage.setItem("session", digits.join(""));
}

/** @typedef {{ body?: object, key?: string, timeoutMs: number, token?: string | null }} Options */

/**
 * @param {string} path
 * @param {Options} options
 */
async function call(path, options) {
  await opening;
  try {
    return await send(path, options);
  } catch (cause) {
    if (!link || !(cause instanceof Refusal && cause.code === "bad_token")) throw cause;
    await joinSession(link);
    return send(path, options);
  }
}

/**
 * @param {string} path
 * @param {Options} options
 * @returns {Promise<string>}
 */
async function send(path, { body, key, timeoutMs, token = sessionToken() }) {
  let response, text;
  try {
    response = await fetch(path, {
      method: body ? "POST" : "GET",
      headers: {
        ...(token && { Authorization: `Bearer ${token}` }),
        ...(body && { "Content-Type": "application/json" }),
        ...(key && { "Idempotency-Key": key }),
      },
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(timeoutMs),
    });
    text = await response.text();
  } catch {
    throw new Refusal("unreachable", "the node does not answer");
  }
  noteReply(token, response.status);
  if (response.ok) return text;
  if (response.headers.get("Content-Type") !== "application/json") {
    throw new Refusal("failed", `the node answered with HTTP status ${response.status}`);
  }
  const { code, message } = JSON.parse(text);
  throw new Refusal(code, message);
}

/**
 * @param {string} path
 * @returns {Promise<any>}
 */
export async function get(path, timeoutMs = READ_TIMEOUT_MS) {
  return JSON.parse(await call(path, { timeoutMs }));
}

/** @param {string} path */
export function getText(path) {
  return call(path, { timeoutMs: ORDER_TIMEOUT_MS });
}

/**
 * @param {string} path
 * @param {object} body
 * @param {string} [key] With it, repeating the call does nothing more.
 * @returns {Promise<any>}
 */
export async function post(path, body = {}, key = undefined) {
  return JSON.parse(await call(path, { body, key, timeoutMs: ORDER_TIMEOUT_MS }));
}

/**
 * Has the node read a typed amount, so that the page and the commands agree on every spelling.
 * @param {string} text
 * @param {Asset} asset
 * @returns {Promise<Units>}
 */
export async function readAmount(text, asset) {
  return (await get(`/v1/amount?${new URLSearchParams({ text, asset })}`)).units;
}

/**
 * The same for a number that may be left out.
 * @param {string} text
 * @param {"fee_rate" | "height"} kind
 * @returns {Promise<number | undefined>}
 */
export async function readNumber(text, kind) {
  if (!text.trim()) return undefined;
  return (await get(`/v1/number?${new URLSearchParams({ text, kind })}`)).number;
}
