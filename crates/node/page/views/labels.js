// The owner's labels for addresses and items.

import { getText, post } from "../api.js";
import { h, readText, saveFile } from "../dom.js";
import { Task } from "../task.js";
import { button, card, field, form } from "../widgets.js";

const FILE_MIB = 8;

const task = new Task();
let outcome = "";

/**
 * @param {string} address
 * @param {string | null} label
 */
export function labelled(address, label) {
  return [h("code", {}, address), label && [" ", h("bdi.label", {}, label)]];
}

/**
 * An item's own label, or else those of the addresses that it pays.
 * @param {Activity} item
 */
export function caption({ label, to_label: payee, received }) {
  const labels = new Set([...received.map((deposit) => deposit.label), payee].filter(Boolean));
  const text = label ?? [...labels].join(", ");
  return text && h("div.muted", {}, h("bdi.label", {}, text));
}

/**
 * @param {import("../state.js").Feed<Activity>} feed
 * @param {Task} saving
 */
export function itemLabelForm(feed, saving) {
  const save = async (/** @type {Record<string, string>} */ { "item-label": label }) => {
    await post("/v1/wallet/labels", { item: feed.value?.id, label });
    await feed.refresh();
  };
  const attributes = { required: false, value: feed.value?.label ?? "" };
  return h(
    "details",
    { key: "label" },
    h("summary", {}, "Edit the label"),
    form(
      "item-label",
      saving,
      save,
      field("Label of this item", "item-label", attributes),
      saving.problem(),
      h("button", {}, "Save the label"),
    ),
  );
}

export function labelsCard() {
  const save = async (/** @type {Record<string, string>} */ { address, label }) => {
    outcome = "";
    const kept = await post("/v1/wallet/labels", { address, label });
    outcome = kept.label ? "The label is saved." : "The label is removed.";
  };
  const download = async () =>
    saveFile("kestrel-labels.jsonl", await getText("/v1/wallet/labels.jsonl"));
  const oninput = (/** @type {{ target: HTMLInputElement }} */ { target }) =>
    task.run(() => importFrom(target));
  return card(
    "Labels",
    button("Export labels", () => task.run(download)),
    h("p", {}, "A backup file restores your labels, and your seed words do not."),
    form(
      "label",
      task,
      save,
      field("Address to label", "address"),
      field("Label", "label", { required: false, placeholder: "None" }),
      h("button", {}, "Save the label"),
    ),
    field("Import a BIP329 file", "labels", { type: "file", required: false, oninput }),
    task.problem(),
    outcome && h("p.hint", { role: "status" }, outcome),
  );
}

/** @param {HTMLInputElement} input */
async function importFrom(input) {
  const file = input.files?.[0];
  // The same file can then be chosen again.
  [input.value, outcome] = ["", ""];
  if (!file) return;
  if (file.size > FILE_MIB * 2 ** 20) throw new Error(`That file is over ${FILE_MIB} MiB.`);
  const bip329 = await readText(file);
  const { imported, conflicting, skipped } = await post("/v1/wallet/labels/import", { bip329 });
  outcome = `Imported: ${imported}. Left out, since the wallet has another label: ${conflicting}. Not for this wallet: ${skipped}.`;
}
