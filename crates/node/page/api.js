// Calls to the node, and the token that they need.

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
 * Keeps the token of a link from `kestrel page`, for this tab only.
 * @param {string} link
 * @returns {boolean} Whether the link had one.
 */
export function adoptToken(link) {
  const token = /#token=([0-9a-f]+)/i.exec(link)?.[1];
  if (token) sessionStorage.setItem("token", token);
  return token !== undefined;
}

/**
 * @param {string} path
 * @param {{ body?: object, key?: string, timeoutMs: number }} options
 * @returns {Promise<string>}
 */
async function call(path, { body, key, timeoutMs }) {
  const token = sessionStorage.getItem("token");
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
