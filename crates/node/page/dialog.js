// The one modal dialog. The browser traps the focus in it, and gives it back afterwards.

import { h, patch } from "./dom.js";
import { button } from "./widgets.js";

const element = /** @type {HTMLDialogElement} */ (document.querySelector("dialog"));

/** @type {{ title: string, content: () => Child } | undefined} */
let shown;

/**
 * Replaces whatever dialog is open.
 * @param {string} title
 * @param {() => Child} content It is called whenever the state changes, and makes new elements each time.
 */
export function openDialog(title, content) {
  if (element.open && shown?.content === content) return;
  element.close();
  element.replaceChildren();
  shown = { title, content };
  drawDialog();
  element.showModal();
}

export function closeDialog() {
  element.close();
}

// A typed passphrase must not stay in the document.
element.addEventListener("close", () => {
  if (element.open) return;
  shown = undefined;
  element.replaceChildren();
});

export function drawDialog() {
  if (!shown) return;
  const close = button("✕", closeDialog, { class: "quiet", "aria-label": "Close" });
  const head = h("header", {}, h("h2", { id: "dialog-title" }, shown.title), close);
  patch(element, [head, h("div.stack", {}, shown.content())]);
}
