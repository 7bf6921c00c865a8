// The small parts that views share.

import { h } from "./dom.js";
import { count, shortHash } from "./format.js";
import { redraw, state } from "./state.js";

/** @typedef {import("./dom.js").Attributes} Attributes */
/** @typedef {import("./task.js").Task} Task */
/** @typedef {"good" | "warn" | "bad" | "plain"} Tone */

const COPIED_MS = 2_000;

/**
 * @param {string} key
 * @param {Task} task
 * @param {(values: Record<string, string>, form: HTMLFormElement) => Promise<unknown> | void} submit
 * @param {Child[]} children
 */
export function form(key, task, submit, ...children) {
  /** @param {SubmitEvent & { target: HTMLFormElement }} event */
  const onsubmit = (event) => {
    event.preventDefault();
    const values = [...new FormData(event.target)].map(([name, value]) => [name, String(value)]);
    return task.run(async () => {
      await submit(Object.fromEntries(values), event.target);
      eraseSecrets(event.target);
    });
  };
  const oninput = () => task.dismiss();
  const element = h("form.stack", { key, onsubmit, oninput, "aria-busy": task.busy }, children);
  // A dialog's form and one behind it may have fields of the same name.
  for (const name of ["id", "for"]) {
    for (const part of element.querySelectorAll(`[${name}^="field-"]`)) {
      part.setAttribute(name, `${key}-${part.getAttribute(name)}`);
    }
  }
  return element;
}

/**
 * Empties the fields for passphrases and seed words, which would let a passer-by use them again.
 * @param {ParentNode} within
 */
export function eraseSecrets(within) {
  for (const control of within.querySelectorAll("[type=password], [data-secret]")) {
    Reflect.set(control, "value", "");
  }
}

/**
 * A labelled control. Spelling checkers are off because some send what is typed to a server.
 * @param {string} label
 * @param {string} name
 * @param {Attributes & { tag?: string }} attributes
 * @param {Child} [after] Beside the control, such as its unit.
 */
export function field(label, name, { tag = "input", ...attributes } = {}, after = undefined) {
  const id = `field-${name}`;
  const verbatim = { autocomplete: "off", autocapitalize: "off", spellcheck: "false" };
  const usual = { id, name, required: true, ...verbatim };
  return h(
    "div.field",
    { key: name },
    h("label", { for: id }, label),
    h("div.control", {}, h(tag, { ...usual, ...attributes }), after),
  );
}

/**
 * @param {Attributes} attributes
 * @param {Record<string, string>} options Labels by value.
 * @param {string} [chosen]
 */
export function select(attributes, options, chosen = undefined) {
  const option = (/** @type {[string, string]} */ [value, label]) =>
    h("option", { value, selected: value === chosen }, label);
  return h("select", attributes, Object.entries(options).map(option));
}

/**
 * @param {string} label
 * @param {string} name
 * @param {Record<string, string>} options
 * @param {Attributes & { chosen?: string }} attributes
 */
export function choice(label, name, options, { chosen, ...attributes } = {}) {
  const id = `field-${name}`;
  const control = select({ id, name, ...attributes }, options, chosen);
  return h("div.field", { key: name }, h("label", { for: id }, label), control);
}

/**
 * @param {string} label
 * @param {(event: any) => unknown} onclick
 * @param {Attributes} attributes
 */
export function button(label, onclick, attributes = {}) {
  return h("button", { type: "button", onclick, ...attributes }, label);
}

/**
 * @param {string} label
 * @param {Task} task
 */
export function submitButton(label, task, enabled = true) {
  // A `disabled` button would lose the keyboard's focus whenever trading is off for a moment.
  // Enter in a field also clicks this button, and the task ignores a press while it is busy.
  const onclick = (/** @type {Event} */ event) => enabled || event.preventDefault();
  const attributes = { key: "submit", onclick, "aria-disabled": task.busy || !enabled };
  const selector = enabled ? "button.primary" : "button.primary.off";
  return h(selector, attributes, task.busy ? "Working…" : label);
}

/**
 * @template {string} T
 * @param {string} label
 * @param {Record<T, string>} options
 * @param {T} chosen
 * @param {(value: T) => void} choose
 */
export function segments(label, options, chosen, choose) {
  const segment = (/** @type {T} */ value) => {
    const onclick = () => {
      choose(value);
      redraw();
    };
    return button(options[value], onclick, { "aria-pressed": value === chosen });
  };
  const values = /** @type {T[]} */ (Object.keys(options));
  return h("div.segments", { role: "group", "aria-label": label }, values.map(segment));
}

let copied = "";

/**
 * A long value, in full, with a button that copies it.
 * @param {string} name
 * @param {string} text
 */
export function copyable(name, text) {
  const parts = [h("code", {}, text), copyButton(name, text)];
  return h("div.copyable", { role: "group", "aria-label": name }, parts);
}

/**
 * @param {string} name
 * @param {string} text
 */
export function copyButton(name, text) {
  const mark = (/** @type {string} */ value) => {
    copied = value;
    redraw();
  };
  const copy = async () => {
    await navigator.clipboard.writeText(text);
    mark(text);
    setTimeout(() => mark(""), COPIED_MS);
  };
  const label = copied === text ? "Copied" : "Copy";
  return button(label, copy, {
    class: "small",
    "aria-label": `${label} the ${name}`,
  });
}

/**
 * @param {string} title
 * @param {Child} aside
 * @param {Child[]} children
 */
export function card(title, aside, ...children) {
  const head = h("header", {}, h("h2", {}, title), h("div.aside", {}, aside));
  return h("section.card", { key: title, "aria-label": title, tabindex: -1 }, head, children);
}

/**
 * @param {string} label
 * @param {string[]} headings A heading that starts with `>` is aligned right.
 * @param {Child} rows
 */
export function table(label, headings, rows) {
  const heading = (/** @type {string} */ text) =>
    h(text.startsWith(">") ? "th.number" : "th", { scope: "col" }, text.replace(/^>/, ""));
  const head = h("thead", {}, h("tr", {}, headings.map(heading)));
  return h("table", { "aria-label": label }, head, h("tbody", {}, rows));
}

/** @param {[string, Child][]} pairs Those without a value are left out. */
export function facts(pairs) {
  const shown = pairs.filter(([, value]) => value);
  const pair = (/** @type {[string, Child]} */ [name, value]) =>
    h("div", { key: name }, h("dt", {}, name), h("dd", {}, value));
  return h("dl.facts", {}, shown.map(pair));
}

/**
 * @param {Tone} tone
 * @param {string} text
 */
export function badge(tone, text) {
  return h(`span.badge.${tone}`, {}, text);
}

/**
 * @param {Child} text
 * @param {Attributes} attributes
 */
export function note(text, attributes = {}) {
  return h("p.note.warn", attributes, text);
}

/** @param {string[]} providers The names of those that a figure waits for. */
export function waitingFor(providers = []) {
  const whom = `${count(providers.length, "provider")}:`;
  return providers.length > 0 && h("p", {}, `Waiting for ${whom} ${providers.join(", ")}.`);
}

/** Where a search of the chain begins. `readNumber` reads it. */
export function heightField() {
  const attributes = { inputmode: "numeric", required: false, placeholder: "The token’s genesis" };
  return field("First block to search (optional)", "height", attributes);
}

/** @param {Block} block */
export function blockTag(block) {
  return h(
    "span.block",
    { title: block.hash },
    `block ${block.height} `,
    h("code", {}, shortHash(block)),
  );
}

/**
 * Forms that rest on a value. While it is unknown they are hidden and not removed, so that what was typed stays.
 * @template T
 * @param {T | undefined} value
 * @param {(value: T) => Child} draw
 */
export function whileKnown(value, draw) {
  return h("div.known", { key: "known", hidden: !value }, value ? draw(value) : null);
}

/**
 * Stands where a feed's value would, and says why there is none.
 * @param {import("./state.js").Feed<unknown>} feed
 */
export function unknown(feed) {
  const cause = feed.cause ?? (state.unreachable && "the node does not answer");
  return h("p.empty", {}, cause ? `Unknown: ${cause}.` : "Loading…");
}
