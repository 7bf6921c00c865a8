// Builds elements, and brings the document into line with them. No string is ever parsed as markup.

const HANDLERS = /** @type {const} */ ([
  "onclick",
  "onsubmit",
  "oninput",
  "onkeydown",
  "onpointerdown",
  "onpointermove",
  "onpointerleave",
]);

/**
 * `key` gives an element its identity among its siblings, so that it keeps its focus and its input.
 * @typedef {Record<string, string | number | boolean | undefined | ((event: any) => unknown)>} Attributes
 */

/**
 * An HTML element, from a tag with classes such as `p.note.small`.
 * @param {string} selector
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function h(selector, attributes = {}, ...children) {
  return build("http://www.w3.org/1999/xhtml", selector, attributes, children);
}

/** @type {typeof h} */
export function svg(selector, attributes = {}, ...children) {
  return build("http://www.w3.org/2000/svg", selector, attributes, children);
}

/**
 * @param {string} namespace
 * @param {string} selector
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
function build(namespace, selector, { key, ...attributes }, children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElementNS(namespace, tag);
  if (classes.length > 0) element.classList.add(...classes);
  for (const [name, value] of Object.entries({ ...attributes, "data-key": key })) {
    if (typeof value === "function") Reflect.set(element, name, value);
    else if (value === undefined) continue;
    else if (typeof value !== "boolean" || name.startsWith("aria-")) {
      element.setAttribute(name, String(value));
    } else element.toggleAttribute(name, value);
  }
  element.append(...nodes(children));
  return element;
}

/**
 * @param {Child} child
 * @returns {Node[]}
 */
function nodes(child) {
  if (Array.isArray(child)) return child.flatMap(nodes);
  return [child instanceof Node ? child : new Text(child || "")];
}

/**
 * Makes `parent` hold `children`, changing only what differs.
 * @param {Element} parent
 * @param {Child} children
 */
export function patch(parent, children) {
  const [old, wanted] = [identify([...parent.childNodes]), identify(nodes(children))];
  for (const [id, node] of old) if (!wanted.has(id)) parent.removeChild(node);
  let place = parent.firstChild;
  for (const [id, node] of wanted) {
    const kept = old.get(id);
    if (kept) update(kept, node);
    if (kept && kept === place) place = place.nextSibling;
    else parent.insertBefore(kept ?? node, place);
  }
}

/**
 * Runs `draw`. If that removes the element with the focus, the nearest part around it that can take
 * the focus gets it, so that the keyboard does not start again from the top of the page.
 * @param {() => void} draw
 */
export function keepingFocus(draw) {
  const path = [];
  for (let at = document.activeElement; at; at = at.parentElement) path.push(at);
  draw();
  if (path[0]?.isConnected !== false) return;
  const heir = path.find((element) => element.isConnected && element.hasAttribute("tabindex"));
  if (heir instanceof HTMLElement) heir.focus({ preventScroll: true });
}

/** @param {Node[]} siblings */
function identify(siblings) {
  let position = 0;
  /** @type {Map<string, Node>} */
  const byId = new Map();
  for (const node of siblings) {
    const key = node instanceof Element ? node.getAttribute("data-key") : null;
    byId.set(`${node.nodeName} ${key === null ? position++ : `key ${key}`}`, node);
  }
  return byId;
}

/**
 * @param {Node} kept
 * @param {Node} model
 */
function update(kept, model) {
  if (!(kept instanceof Element && model instanceof Element)) {
    if (kept.nodeValue !== model.nodeValue) kept.nodeValue = model.nodeValue;
    return;
  }
  // Whether a `details` is open is the reader's choice.
  for (const name of kept.getAttributeNames()) {
    if (name !== "open" && !model.hasAttribute(name)) kept.removeAttribute(name);
  }
  for (const { name, value } of model.attributes) {
    if (kept.getAttribute(name) !== value) kept.setAttribute(name, value);
  }
  for (const handler of HANDLERS) Reflect.set(kept, handler, Reflect.get(model, handler));
  // What is hidden stays as it was, with all that was typed in it.
  if (!model.hasAttribute("hidden")) patch(kept, [...model.childNodes]);
}

/**
 * Hands text to the browser as a download.
 * @param {string} name
 * @param {string} text
 */
export function saveFile(name, text) {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(new Blob([text]));
  link.download = name;
  link.click();
  URL.revokeObjectURL(link.href);
}

/**
 * Unlike `file.text()`, this honours a byte-order mark, and so reads what PowerShell saves.
 * @param {File} file
 * @returns {Promise<string>}
 */
export function readText(file) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(/** @type {string} */ (reader.result));
    reader.onerror = () => reject(new Error(`${file.name} can't be read.`));
    reader.readAsText(file);
  });
}
