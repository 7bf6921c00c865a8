// Draws the view that the address names, whenever the state changes.

import { openLink, sessionToken } from "./api.js";
import { closeDialog, drawDialog } from "./dialog.js";
import { h, keepingFocus, patch } from "./dom.js";
import { isRemote, mayTrade, needsPairing } from "./pairing.js";
import { changes, feeds, isSynced, redraw, state } from "./state.js";
import { unsettledOrders } from "./unsettled.js";
import { balance } from "./views/balance.js";
import { book } from "./views/book.js";
import { askPairing, deviceView, followPairingLink, pairingProblem } from "./views/devices.js";
import { alarm, condition, masthead, updateNotice } from "./views/frame.js";
import { fullHistory, recentHistory } from "./views/history.js";
import { network } from "./views/network.js";
import { newsBanner, notify, titleBadge } from "./views/news.js";
import { openOrders } from "./views/open-orders.js";
import { ownQuotes, resumeReminder } from "./views/own-quotes.js";
import { price } from "./views/price.js";
import { oldOfferReminder, orderReminder, stuckReminder } from "./views/reminders.js";
import { forgetSeed, seedReminder } from "./views/seed.js";
import { ticket } from "./views/ticket.js";
import { walletView } from "./views/wallet.js";
import { welcome } from "./views/welcome.js";
import { refresh, watch, watchNews } from "./watch.js";
import { eraseSecrets } from "./widgets.js";

/** @type {Record<string, () => Child>} */
const VIEWS = {
  trade: () =>
    h(
      "div.desk",
      {},
      h("div.stack", {}, balance(), mayTrade() && ticket()),
      h("div.stack", {}, price(), book(), openOrders(), ownQuotes(), recentHistory()),
    ),
  history: fullHistory,
  network,
  wallet: isRemote ? deviceView : walletView,
};

const app = /** @type {Element} */ (document.getElementById("app"));

let last = { session: sessionToken(), locked: true };

/** No secret stays on the page once the wallet has locked or the node has restarted. */
function guardSecrets() {
  const { value, error } = feeds.wallet;
  const session = error?.code === "bad_token" ? null : sessionToken();
  const locked = error?.code !== "no_wallet" && (value?.locked ?? last.locked);
  if ((last.session && session !== last.session) || (locked && !last.locked)) {
    forgetSeed();
    // The form for a new link is then all that is drawn, and a late refusal must not empty it.
    if (!needsPairing()) eraseSecrets(app);
  }
  // No dialog works without a session, and one would hide the form that asks for the link.
  // A paired device's dialog holds no secret, and is all that says what became of its order.
  if (last.session && !session && !isRemote) closeDialog();
  last = { session, locked };
}

function draw() {
  guardSecrets();
  if (needsPairing()) {
    // Without a token not even the node's state is known.
    patch(app, [h("main.stack.narrow", { key: "pair" }, h("h1", {}, "Kestrel"), askPairing())]);
    drawDialog();
    document.title = "Kestrel";
    return;
  }
  // The network is public. All else waits for the token and a wallet.
  const content = (state.view !== "network" && welcome()) || VIEWS[state.view]();
  const reminder = state.view !== "wallet" && seedReminder();
  const attributes = { key: state.view, tabindex: -1, class: isSynced() ? "stack" : "stack stale" };
  const top = h(
    "div.top",
    {},
    masthead(Object.keys(VIEWS)),
    alarm(),
    unsettledOrders(),
    updateNotice(),
  );
  // The content is known by its place among the siblings that have no key. A reminder with a key
  // would shift that place as it came or went, and all that was typed would be lost.
  patch(app, [
    top,
    h(
      "main",
      attributes,
      pairingProblem(),
      reminder,
      resumeReminder(),
      orderReminder(),
      stuckReminder(),
      oldOfferReminder(),
      newsBanner(),
      content,
    ),
  ]);
  drawDialog();
  document.title = `${isSynced() || document.hidden ? titleBadge() : `${condition().label} · `}Kestrel`;
  notify();
}

function route() {
  const isPairing = isRemote && location.hash.startsWith("#pair=");
  if (isPairing) void followPairingLink(location.hash);
  if (isPairing || openLink(location.hash)) history.replaceState(null, "", "/");
  const name = location.hash.slice(1);
  // An older page or a filter would hide a new payment from a trader who comes to look for it.
  if (state.view === "history") Object.assign(state, { historyTrail: [], historyOpenOnly: false });
  state.view = Object.hasOwn(VIEWS, name) ? name : "trade";
  state.visit++;
  closeDialog();
  forgetSeed();
  // Only the view in sight is kept current, so what the others last showed is out of date.
  const { recent, open, book, providers, outputs, unsigned } = feeds;
  for (const feed of [recent, open, feeds.history, book, providers, outputs, unsigned])
    feed.clear();
  redraw();
  void refresh();
}

changes.addEventListener("change", () => keepingFocus(draw));
addEventListener("hashchange", route);
route();
void watch();
void watchNews();
