// What the page knows. Views are functions of it, and whoever changes it calls `redraw`.

import { get, Refusal } from "./api.js";
import { mayTrade } from "./pairing.js";

const BOOK_ROWS = 8;
const HISTORY_ROWS = 25;
const RECENT_ROWS = 6;
/** Open orders are picked from so many items that are not yet final. */
const OPEN_ITEMS = 100;

/** The candles of each of the chart's ranges. @type {Record<string, string>} */
export const RANGES = {
  "1H": "interval=1m&limit=60",
  "1D": "interval=15m&limit=96",
  "1W": "interval=1h&limit=168",
  "1M": "interval=4h&limit=180",
  "6M": "interval=1d&limit=183",
  All: "interval=1w&limit=1000",
};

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

  /**
   * @param {() => string} path
   * @param {(value: T) => boolean} [turnBack] For a list in pages. If the answer is past the last
   *   page, it moves the state to an earlier one and says so.
   */
  constructor(path, turnBack) {
    this.path = path;
    /** @type {((value: any) => boolean) | undefined} */
    this.turnBack = turnBack;
  }

  /** Why there is no value. The welcome explains a missing wallet, so here that is out of date. */
  get cause() {
    return this.error?.code === "no_wallet" ? undefined : this.error?.message;
  }

  /** @returns {Promise<void>} */
  async refresh() {
    const asking = ++this.#asked;
    let value, error;
    try {
      value = await get(this.path());
    } catch (cause) {
      error = cause instanceof Refusal ? cause : new Refusal("failed", String(cause));
    }
    if (asking !== this.#asked) return;
    if (value && this.turnBack?.(value)) return this.refresh();
    [this.value, this.error] = [value, error];
    redraw();
  }

  /**
   * Takes an answer that came with another call, in place of any that is on its way.
   * @param {T} value
   */
  set(value) {
    this.clear();
    this.value = value;
  }

  /** Forgets the answer, and any that is on its way. */
  clear() {
    this.#asked++;
    this.value = this.error = undefined;
  }
}

export const state = {
  view: "trade",
  /** Rises whenever the trader goes to a view. */
  visit: 0,
  /** Absent while the node has not answered lately. @type {Status | undefined} */
  status: undefined,
  unreachable: false,
  /** The chart's, once the trader or the token's age has chosen it. @type {string | undefined} */
  range: undefined,
  /** From zero. */
  bookPage: 0,
  /** The `before` of each history page on the way to the one shown. @type {number[]} */
  historyTrail: [],
  historyOpenOnly: false,
};

export const feeds = {
  /** @type {Feed<WalletInfo>} */
  wallet: new Feed(() => "/v1/wallet"),
  /** @type {Feed<Balance>} */
  balance: new Feed(() => "/v1/wallet/balance"),
  /** @type {Feed<News>} */
  news: new Feed(() => "/v1/wallet/news"),
  /** @type {Feed<Outputs>} */
  outputs: new Feed(() => "/v1/wallet/outputs"),
  /** @type {Feed<Activities>} */
  recent: new Feed(() => `/v1/wallet/history?by_trade=true&fold=true&limit=${RECENT_ROWS}`),
  /** @type {Feed<Activities>} */
  open: new Feed(() => `/v1/wallet/history?open=true&fold=true&limit=${OPEN_ITEMS}`),
  /** @type {Feed<Activities>} */
  history: new Feed(
    () => {
      const before = state.historyTrail.length > 0 ? `&before=${state.historyTrail.at(-1)}` : "";
      return `/v1/wallet/history?by_trade=true&fold=true&limit=${HISTORY_ROWS}&open=${state.historyOpenOnly}${before}`;
    },
    ({ items }) => items.length === 0 && state.historyTrail.pop() !== undefined,
  ),
  /** @type {Feed<{ items: Activity[], orders: Activity[] }>} */
  quotes: new Feed(() => "/v1/market/quotes"),
  /** @type {Feed<{ orders: UnsignedOrder[] }>} */
  unsigned: new Feed(() => "/v1/wallet/unsigned"),
  /** @type {Feed<Book>} */
  book: new Feed(
    () => `/v1/market/book?limit=${BOOK_ROWS}&offset=${state.bookPage * BOOK_ROWS}`,
    (book) => {
      const asked = state.bookPage;
      state.bookPage = Math.min(asked, pagesOf(book) - 1);
      return state.bookPage < asked;
    },
  ),
  /** @type {Feed<Ticker>} */
  ticker: new Feed(() => "/v1/market/ticker"),
  /** @type {Feed<Candles>} */
  candles: new Feed(
    () => `/v1/market/candles?${RANGES[state.range ?? "1D"]}`,
    ({ candles, synced }) => {
      const isNewToken = !state.range && synced && candles.length <= 4;
      if (isNewToken) state.range = "1H";
      return isNewToken;
    },
  ),
  /** @type {Feed<Providers>} */
  providers: new Feed(() => "/v1/providers"),
};

/**
 * Follows one item, whichever list it came from and however long that list holds it.
 * @param {Activity} item
 * @returns {Feed<Activity>}
 */
export function itemFeed(item) {
  const feed = new Feed(() => `/v1/wallet/history/${item.id}`);
  feed.set(item);
  return feed;
}

/** @param {Book} book */
export function pagesOf({ ask_count, bid_count }) {
  return Math.ceil(Math.max(1, ask_count, bid_count) / BOOK_ROWS);
}

export function isSynced() {
  return state.status?.state === "synced";
}

/** The balance, only while the node confirms it. */
export function confirmedBalance() {
  return isSynced() ? feeds.balance.value : undefined;
}

/** Whether a restore has found no tokens and no history, as it does with a wrong BIP39 extension. */
export function foundNothing() {
  const isEmpty =
    feeds.recent.value?.items.length === 0 && confirmedBalance()?.tokens.total === "0";
  return isEmpty && feeds.wallet.value?.restored && !isWatchOnly();
}

export function isWatchOnly() {
  return feeds.wallet.value?.watch_only === true;
}

/** The tokens are known during a search of the chain too, but nothing is signed until it ends. */
export function canTrade() {
  return (
    mayTrade() && confirmedBalance() !== undefined && feeds.wallet.value?.rescanning_from === null
  );
}
