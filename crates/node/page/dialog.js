// The one modal dialog. The browser traps the focus in it, and gives it back afterwards.

import { h, patch } from "./dom.js";
import { button } from "./widgets.js";

/** Longer than the gap in a double click, which systems set at 500 ms. */
const SETTLE_MS = 700;

const element = /** @type {HTMLDialogElement} */ (document.querySelector("dialog"));

/** @typedef {import("./state.js").Feed<unknown>} Feed */
/** @typedef {string | (() => string)} Title A function gives one that follows the state. */

/** @type {{ title: Title, content: () => Child, feeds: Feed[] } | undefined} */
let shown;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let settling;

/**
 * Replaces whatever dialog is open.
 * @param {Title} title
 * @param {() => Child} content It is called whenever the state changes, and makes new elements each time.
 * @param {Feed[]} feeds What the dialog shows. They are kept current for as long as it is open.
 */
export function openDialog(title, content, feeds = []) {
  if (element.open && shown?.content === content) return;
  element.close();
  element.replaceChildren();
  shown = { title, content, feeds };
  drawDialog();
  settle();
  element.showModal();
  // The browser scrolls to a field that takes the focus, and so past the terms above it.
  element.scrollTop = 0;
}

export function closeDialog() {
  element.close();
}

export function dialogFeeds() {
  return shown?.feeds ?? [];
}

/** A dialog can open under the pointer, so it takes no click until the clicking has paused. */
function settle() {
  element.classList.add("settling");
  clearTimeout(settling);
  settling = setTimeout(() => element.classList.remove("settling"), SETTLE_MS);
}

element.addEventListener("mousedown", (event) => {
  if (!element.classList.contains("settling")) return;
  // The press would otherwise take the focus from the field that has it.
  event.preventDefault();
  settle();
});

// A typed passphrase must not stay in the document.
element.addEventListener("close", () => {
  if (element.open) return;
  shown = undefined;
  element.replaceChildren();
});

export function drawDialog() {
  if (!shown) return;
  const close = button("✕", closeDialog, { class: "quiet", "aria-label": "Close" });
  const title = typeof shown.title === "string" ? shown.title : shown.title();
  const head = h("header", {}, h("h2", { id: "dialog-title" }, title), close);
  patch(element, [head, h("div.stack", {}, shown.content())]);
}
