// What the page knows. Views are functions of it, and whoever changes it calls `redraw`.

import { get, Refusal } from "./api.js";

export const BOOK_ROWS = 8;
const HISTORY_ROWS = 25;
const RECENT_ROWS = 6;
const CHART_TRADES = 500;

export const changes = new EventTarget();

export function redraw() {
  changes.dispatchEvent(new Event("change"));
}

/**
 * The newest answer to one question. Without a value, the answer is unknown.
 * @template T
 */
export class Feed {
  /** @type {T | undefined} */
  value;
  /** @type {Refusal | undefined} */
  error;
  #asked = 0;

  /** @param {() => string} path */
  constructor(path) {
    this.path = path;
  }

  async refresh() {
    const asking = ++this.#asked;
    let value, error;
    try {
      value = await get(this.path());
    } catch (cause) {
      error = cause instanceof Refusal ? cause : new Refusal("failed", String(cause));
    }
    if (asking !== this.#asked) return;
    [this.value, this.error] = [value, error];
    redraw();
  }

  /** Forgets the answer, and any that is on its way. */
  clear() {
    this.#asked++;
    this.value = this.error = undefined;
  }
}

export const state = {
  view: "trade",
  /** Absent while the node has not answered lately. @type {Status | undefined} */
  status: undefined,
  unreachable: false,
  /** Where the present catch-up began. @type {{ height: number, atMs: number } | undefined} */
  catchUp: undefined,
  bookOffset: 0,
  /** The `before` of each history page on the way to the one shown. @type {number[]} */
  historyTrail: [],
  historyOpenOnly: false,
};

export const feeds = {
  /** @type {Feed<WalletInfo>} */
  wallet: new Feed(() => "/v1/wallet"),
  /** @type {Feed<Balance>} */
  balance: new Feed(() => "/v1/wallet/balance"),
  /** @type {Feed<Activities>} */
  recent: new Feed(() => `/v1/wallet/history?limit=${RECENT_ROWS}`),
  /** @type {Feed<Activities>} */
  history: new Feed(() => {
    const before = state.historyTrail.length > 0 ? `&before=${state.historyTrail.at(-1)}` : "";
    return `/v1/wallet/history?limit=${HISTORY_ROWS}&open=${state.historyOpenOnly}${before}`;
  }),
  /** @type {Feed<Book>} */
  book: new Feed(() => `/v1/market/book?limit=${BOOK_ROWS}&offset=${state.bookOffset}`),
  /** @type {Feed<Trades>} */
  trades: new Feed(() => `/v1/market/trades?limit=${CHART_TRADES}`),
  /** @type {Feed<Providers>} */
  providers: new Feed(() => "/v1/providers"),
};

export function isSynced() {
  return state.status?.state === "synced";
}

/** The balance, only while the node confirms it. */
export function confirmedBalance() {
  return isSynced() ? feeds.balance.value : undefined;
}

/** The node gives a balance exactly when its wallet is ready to sign. */
export function canTrade() {
  return confirmedBalance() !== undefined;
}
