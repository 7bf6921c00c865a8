// Fills and deposits that the trader has yet to see: a banner, a count in the title, and the browser's notifications.

import { post } from "../api.js";
import { h } from "../dom.js";
import { dateTime } from "../format.js";
import { isRemote } from "../pairing.js";
import { Setting } from "../setting.js";
import { feeds, redraw, state } from "../state.js";
import { Task } from "../task.js";
import { badge, button, card } from "../widgets.js";
import { inspect } from "./item.js";
import { caption } from "./labels.js";
import { timeOf } from "./states.js";

const BANNER_LINES = 4;
/** @type {Notice["what"][]} */
const SETBACKS = ["spent", "undone", "failed", "stuck"];
/** The notices whose item's time is not that of the news, and what it is instead. @type {Record<string, string>} */
const EARLIER = { ran_out: "Listed ", undone: "From ", failed: "From ", stuck: "From " };

/** @type {Setting<boolean>} */
const isWanted = new Setting("notify", (it) => it === true);
/** The owner's place in the news is not a paired device's to move. @type {Setting<string[]>} */
const dismissedHere = new Setting("dismissed", (it) => isRemote && Array.isArray(it));
const [dismissing, allowing] = [new Task(), new Task()];
/** The notices of the last reply. There are none before the first. @type {Set<string> | undefined} */
let known;
/** Whether the banner has more than its first lines. */
let isUnfolded = false;

const tag = (/** @type {Notice} */ { item, what }) => `${item.id} ${what}`;

function unseen() {
  return feeds.news.value?.notices.filter((it) => !dismissedHere.value?.includes(tag(it))) ?? [];
}

export function newsBanner() {
  const [news, notices] = [feeds.news.value, unseen()];
  if (news && notices.length === 0) isUnfolded = false;
  if (!news || notices.length === 0 || state.unreachable) return null;
  const { cursor, more, incomplete } = news;
  const dismiss = () =>
    isRemote
      ? dismissedHere.set(news.notices.map(tag))
      : dismissing.run(async () => feeds.news.set(await post("/v1/wallet/news/seen", { cursor })));
  const line = (/** @type {Notice} */ { what, text, item }) =>
    h(
      SETBACKS.includes(what) ? "div.notice.setback" : "div.notice",
      { key: item.id },
      h(
        "div",
        {},
        button(text, () => inspect(item), { class: "link" }),
        caption(item),
      ),
      h("span.hint", {}, EARLIER[what], dateTime(timeOf(item))),
    );
  const setbacks = notices.filter(({ what }) => SETBACKS.includes(what));
  const all = [...setbacks, ...notices.filter((it) => !setbacks.includes(it))];
  const shown = isUnfolded ? all : all.slice(0, Math.max(BANNER_LINES, setbacks.length));
  const unfold = () => {
    isUnfolded = true;
    redraw();
  };
  const dismissButton = button("Dismiss", dismiss, { class: "small" });
  return h(
    "div.news",
    {},
    card(
      "While you were away",
      // Dismissing clears all notices, so it waits until all are in sight, and no double click reaches it.
      shown.length < all.length
        ? button(`Show all ${all.length}`, unfold, { class: "small", key: "unfold" })
        : !isUnfolded && dismissButton,
      h("div", { role: "log" }, shown.map(line)),
      more && h("p.hint", {}, "There is older news too. Look for it in the history."),
      isUnfolded && h("div.actions", {}, dismissButton),
      incomplete && h("p.hint", {}, `There may be more. ${incomplete}`),
      dismissing.problem(),
    ),
  );
}

/** What goes before the page's title. */
export function titleBadge() {
  const [notices, more] = [unseen(), feeds.news.value?.more];
  return notices.length > 0 ? `(${notices.length}${more ? "+" : ""}) ` : "";
}

function isOn() {
  return Boolean(isWanted.value) && globalThis.Notification?.permission === "granted";
}

/** Notifies of what has come since the last reply, unless the trader is looking at the page. */
export function notify() {
  const notices = feeds.news.value?.notices;
  if (!notices) return;
  const fresh = notices.filter((notice) => known && !known.has(tag(notice)));
  known = new Set(notices.map(tag));
  // A notice that has given way to another is news again if it returns.
  const dismissed = dismissedHere.value?.filter((it) => known?.has(it));
  if (dismissed?.length !== dismissedHere.value?.length) dismissedHere.set(dismissed);
  if (fresh.length === 0 || !isOn() || document.hasFocus()) return;
  const body = fresh[0].text + (fresh.length > 1 ? ` And ${fresh.length - 1} more.` : "");
  // With a tag, several tabs give one notification.
  new Notification("Kestrel", { body, tag: tag(fresh[0]) }).onclick = () => focus();
}

export function notificationsCard() {
  const turnOn = async () => {
    if ((await globalThis.Notification?.requestPermission()) !== "granted") {
      throw new Error(
        "This browser does not allow the page to notify you. Its settings for this site can change that.",
      );
    }
    isWanted.set(true);
  };
  return card(
    "Notifications",
    isOn() ? badge("good", "On") : badge("plain", "Off"),
    h(
      "p",
      {},
      "While this page is open in the background, your browser can tell you of each fill and deposit. Whoever sees your screen sees their amounts.",
    ),
    allowing.problem(),
    isOn()
      ? button("Stop notifying me", () => isWanted.set(undefined), { key: "switch" })
      : button("Notify me", () => allowing.run(turnOn), { key: "switch" }),
  );
}
