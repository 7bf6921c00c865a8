// Keeps the state current while the page is in sight, and the news at all times.

import { get } from "./api.js";
import { dialogFeeds } from "./dialog.js";
import { isRemote, needsPairing } from "./pairing.js";
import { feeds, isSynced, redraw, state } from "./state.js";

/** The node answers at once when its state or block changes, and after this long otherwise. */
const BEAT_S = 1;
/** A node that is silent for this long counts as unreachable, even if its socket is open. */
const SILENCE_MS = 4_000;
/** How often the news is asked for, unless the history shows that there is an event. */
const NEWS_MS = 10_000;

/** @type {Record<string, import("./state.js").Feed<unknown>[]>} */
const FEEDS_OF_VIEW = {
  trade: [feeds.recent, feeds.open, feeds.book],
  history: [feeds.history],
  network: [feeds.providers],
  wallet: isRemote ? [feeds.recent] : [feeds.recent, feeds.outputs, feeds.unsigned],
};

/** All that the present view and its dialog show, but for the wallet's own description. */
function inSight() {
  return [feeds.balance, feeds.quotes, ...(FEEDS_OF_VIEW[state.view] ?? []), ...dialogFeeds()];
}

let isPricing = false;

/** Prices change only with a block. Nothing waits for them, since they may wait for a provider. */
async function refreshPrices() {
  if (isPricing || state.view !== "trade") return;
  const { ticker, candles } = feeds;
  const isFinal = (
    /** @type {PriceBasis | undefined} */ it,
    /** @type {Candle | undefined} */ sum,
  ) =>
    it?.complete &&
    it.synced &&
    it.block.hash === state.status?.block.hash &&
    sum?.state !== "unknown";
  isPricing = true;
  await Promise.all([
    isFinal(ticker.value, ticker.value?.day) || ticker.refresh(),
    isFinal(candles.value, candles.value?.total) || candles.refresh(),
  ]);
  isPricing = false;
}

export async function refresh() {
  void refreshPrices();
  await Promise.all([feeds.wallet, ...inSight()].map((feed) => feed.refresh()));
  const cursor = (feeds.recent.value ?? feeds.history.value)?.cursor;
  if (cursor && cursor !== feeds.news.value?.cursor) await feeds.news.refresh();
}

export async function watchNews() {
  for (;;) {
    await feeds.news.refresh();
    await new Promise((wake) => setTimeout(wake, NEWS_MS));
  }
}

/** @param {Status | undefined} status */
function accept(status) {
  const wasSynced = isSynced();
  state.status = status;
  if (isSynced() !== wasSynced) feeds.balance.clear();
  redraw();
}

export async function watch() {
  let refreshing = false;
  for (;;) {
    if (document.hidden) {
      // What was true when the page went out of sight must not greet the trader on return.
      accept(undefined);
      await new Promise((wake) => addEventListener("visibilitychange", wake, { once: true }));
    }
    const cursor = state.status?.cursor;
    const wait = cursor ? `?wait=${BEAT_S}&after=${encodeURIComponent(cursor)}` : "";
    /** @type {Status | undefined} */
    const status = await get(`/v1/status${wait}`, SILENCE_MS).catch(() => undefined);
    state.unreachable = !status && !needsPairing();
    // What a dead node last said is no longer known to hold.
    if (!status) for (const feed of [...inSight(), feeds.ticker, feeds.candles]) feed.clear();
    accept(status);
    if (!status) await new Promise((wake) => setTimeout(wake, BEAT_S * 1000));
    else if (!refreshing) {
      // Not awaited, so that a slow wallet can't delay the news that the node is unsynced.
      refreshing = true;
      void refresh().finally(() => (refreshing = false));
    }
  }
}
