// A watch-only wallet's orders, on their way to an outside signer and back.

import { post } from "../api.js";
import { openDialog } from "../dialog.js";
import { h, readText, saveFile } from "../dom.js";
import { amount, sentence } from "../format.js";
import { isRemote } from "../pairing.js";
import { showReceipt, walletReceipt } from "../receipts.js";
import { canTrade, Feed, feeds } from "../state.js";
import { Task } from "../task.js";
import { Attempt } from "../unsettled.js";
import { refresh } from "../watch.js";
import {
  badge,
  button,
  card,
  copyButton,
  facts,
  field,
  form,
  note,
  submitButton,
  unknown,
} from "../widgets.js";
import { payeeList } from "./batch.js";
import { legs } from "./states.js";

/** How a binary PSBT starts, in hex. */
const MAGIC = "70736274ff";
const FILE_MIB = 1;

const UNPLACED =
  "Nothing is placed yet, unless your signer has sent it: the wallet sees that only once it is mined.";
const GONE = "This order no longer waits: it has been placed, discarded or replaced.";
const ON_COMPUTER =
  "Nothing is placed yet. Have it signed from the Wallet view on the node’s computer.";
const CHECK_FIRST = "Check the history before you order it again.";

const discarding = new Task();

/** @param {UnsignedOrder} order */
export function showUnsigned(order) {
  const { unsigned, psbts } = order;
  const task = new Task();
  const title = `Unsigned order ${unsigned}: ${order.title}`;
  // A scoped token can neither list such orders nor hand in a signature.
  if (isRemote) return openDialog(title, () => [terms(order), note(ON_COMPUTER)]);
  /** The Wallet view's list may be older than the order. @type {typeof feeds.unsigned} */
  const list = new Feed(feeds.unsigned.path);
  list.set({ orders: [order] });
  const show = () => openDialog(title, content, [list]);
  const attempt = new Attempt(title, show);
  let isCrossed = false;
  const submit = async (
    /** @type {Record<string, string>} */ values,
    /** @type {HTMLFormElement} */ element,
  ) => {
    const files = /** @type {File[]} */ (new FormData(element).getAll("files"));
    const signed = [values.signed, ...(await Promise.all(files.map(readPsbt)))];
    const body = { psbts: signed, unsigned, allow_crossing: Boolean(values.crossing) };
    const place = () => attempt.post("/v1/wallet/signed", body);
    const item = await attempt.run(place).catch((cause) => {
      show();
      isCrossed ||= cause.code === "crossed";
      throw cause;
    });
    showReceipt(walletReceipt(order.action, item));
    void refresh();
  };
  const part = (/** @type {string} */ psbt, /** @type {number} */ at) => {
    const name = psbts.length > 1 ? `PSBT ${at + 1}` : "PSBT";
    const save = () => saveFile(`order-${unsigned}-${at + 1}.psbt`, `${psbt}\n`);
    return h(
      "p",
      {},
      button(`Download ${name}`, save, { class: "small" }),
      " ",
      copyButton(name, psbt),
    );
  };
  const standing = () => {
    if (!list.value) return [unknown(list), psbts.map(part)];
    const waiting = list.value.orders.find((it) => it.unsigned === unsigned);
    if (!waiting) return note(`${GONE} ${CHECK_FIRST}`);
    const { stale } = waiting;
    return [
      stale && note(`${sentence(`this order is stale: ${stale}`)} ${CHECK_FIRST}`),
      h(
        "p",
        {},
        !stale && !attempt.isInDoubt && !attempt.isUnderWay && `${UNPLACED} `,
        `Have your signer sign ${psbts.length > 1 ? "each of these" : "this"}, for example with `,
        h("code", {}, "kestrel signer sign"),
        ". You can close this, and open it again from the Wallet view.",
      ),
      psbts.map(part),
    ];
  };
  const content = () =>
    form(
      "signed",
      task,
      submit,
      terms(order),
      h("div.stack", {}, standing()),
      field("Signed files", "files", { type: "file", multiple: true, required: false }),
      field("Or paste what the signer gave", "signed", {
        tag: "textarea",
        rows: 3,
        required: false,
      }),
      isCrossed &&
        h(
          "label.check",
          {},
          h("input", { type: "checkbox", name: "crossing" }),
          "List at this price, even if the book has a better one",
        ),
      task.problem(),
      attempt.doubt(),
      submitButton("Place the order", task, canTrade()),
    );
  show();
}

/** @param {UnsignedOrder} order */
function terms(order) {
  return facts([
    ...legs(order),
    ["To", order.to && h("code", {}, order.to)],
    ["Pays", payeeList(order.payees)],
    ["Network fee", amount(order.fee, "coin")],
  ]);
}

/**
 * A file's text, or the hex of a binary PSBT.
 * @param {File} file
 */
async function readPsbt(file) {
  if (file.size > FILE_MIB * 2 ** 20)
    throw new Error(`${file.name} is over ${FILE_MIB} MiB, and so is no PSBT.`);
  const bytes = new Uint8Array(await file.arrayBuffer());
  const hex = Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
  return hex.startsWith(MAGIC) ? hex : readText(file);
}

export function unsignedCard() {
  const orders = feeds.unsigned.value?.orders;
  const line = (/** @type {UnsignedOrder} */ order) => {
    const { unsigned, title, stale } = order;
    const discard = () =>
      discarding.run(async () =>
        feeds.unsigned.set(await post(`/v1/wallet/unsigned/${unsigned}/discard`)),
      );
    const action = (/** @type {string} */ verb, /** @type {() => unknown} */ act) =>
      button(verb, act, { class: "small", "aria-label": `${verb} unsigned order ${unsigned}` });
    return h(
      "div.item",
      { key: unsigned },
      h(
        "div.listing",
        {},
        h("strong", {}, `${unsigned}: ${title}`),
        stale && badge("warn", "Stale"),
        action("Open", () => showUnsigned(order)),
        action("Discard", discard),
      ),
      terms(order),
    );
  };
  return card(
    "Unsigned orders",
    badge("plain", "Watch-only"),
    h("p", {}, "This computer has no private keys, so each order waits here for your signer."),
    orders ? orders.map(line) : unknown(feeds.unsigned),
    orders?.length === 0
      ? h("p.empty", {}, "No order waits for a signature.")
      : h("p.hint", {}, "Discarding an order does not undo a signature that is already made."),
    discarding.problem(),
  );
}
