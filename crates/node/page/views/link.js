// Payment links: asking for a payment with one, and reading one that is to be paid.

import { post, readAmount } from "../api.js";
import { h, svg } from "../dom.js";
import { redraw } from "../state.js";
import { Task } from "../task.js";
import { button, choice, copyable, field, form, note, submitButton } from "../widgets.js";
import { resumeForm } from "./resume.js";

const task = new Task();
/**
 * The newest link of each wallet that has answered at this page's address, with what it was made from.
 * @type {Map<string, PaymentLink & { index: number, values: Record<string, string> }>}
 */
const byWallet = new Map();
/** Rises with each change of the form, which outdates a link that is still being made. */
let edits = 0;

/** @param {string} text */
export function isLink(text) {
  return text.includes(":");
}

/**
 * @param {string} to
 * @returns {Promise<PaymentLink>}
 */
export function readLink(to) {
  return post("/v1/wallet/link", { to });
}

/**
 * What a link says of itself, which anyone can have written.
 * @param {PaymentLink} link
 * @returns {[string, Child][]}
 */
export function claims({ label, message }) {
  return [
    ["Payee, says the link", label && h("bdi.label", {}, label)],
    ["For, says the link", message && h("bdi.label", {}, message)],
  ];
}

/** @param {string} wallet */
export function requestForm(wallet) {
  const make = async (/** @type {Record<string, string>} */ values) => {
    if (byWallet.has(wallet)) return;
    const editsBefore = edits;
    const only = /** @type {Asset} */ (values.asset);
    const amount = values.asked.trim() ? await readAmount(values.asked, only) : undefined;
    if (amount === "0") throw new Error("The amount must be above zero.");
    const linkTo = (/** @type {Addresses} */ addresses) =>
      post("/v1/wallet/link", {
        to: addresses[`${only}_address`],
        amount,
        message: values.message,
      });
    // A link that the node refuses must not use up an address, so it is tried on the usual one, if there is one.
    await post("/v1/wallet/receive", {}).then(linkTo, () => {});
    if (edits !== editsBefore) return;
    const fresh = await post("/v1/wallet/receive", { fresh: true, only, label: values.payer });
    const link = { ...(await linkTo(fresh)), index: fresh[`${only}_index`], values };
    if (edits === editsBefore) byWallet.set(wallet, link);
  };
  const made = byWallet.get(wallet);
  // A link stands only beside the values that it was made from. While it does, the form makes no other.
  const forget = (/** @type {{ target: HTMLInputElement }} */ { target }) => {
    edits++;
    if (!byWallet.delete(wallet)) return;
    // A value that is set outlasts the attribute from which it came.
    for (const control of target.form?.elements ?? []) {
      if (control.matches("input, select"))
        Reflect.set(control, "value", Reflect.get(control, "value"));
    }
    redraw();
  };
  const optional = (/** @type {string} */ name) => ({ required: false, value: made?.values[name] });
  return h(
    "details",
    { key: "request", oninput: forget },
    h("summary", {}, "Ask for a payment with a link or a QR code"),
    form(
      "request",
      task,
      make,
      choice(
        "To be paid in",
        "asset",
        { token: "KST", coin: "Base coin" },
        { chosen: made?.values.asset },
      ),
      field("Amount to ask for (optional)", "asked", {
        inputmode: "decimal",
        ...optional("asked"),
      }),
      field("Message to the payer (optional)", "message", optional("message")),
      field("Your own label (optional)", "payer", optional("payer")),
      task.problem(),
      !made && submitButton("Make a link", task),
      made && [
        made.qr
          ? qrCode(made.qr, "QR code of the payment link")
          : note("This link is too long for a QR code."),
        copyable("payment link", made.link),
        h(
          "p.hint",
          {},
          `This link’s address has index ${made.index}. Keep that with your invoice.`,
        ),
        button("Ask for another payment", forget),
      ],
    ),
    resumeForm("resume-link", task),
  );
}

/**
 * @param {string[]} rows
 * @param {string} label
 */
export function qrCode(rows, label) {
  const runs = rows.flatMap((row, y) =>
    [...row.matchAll(/1+/g)].map(
      ({ 0: { length }, index }) => `M${index} ${y}h${length}v1h-${length}z`,
    ),
  );
  const viewBox = `0 0 ${rows.length} ${rows.length}`;
  const attributes = { viewBox, role: "img", "aria-label": label };
  return svg("svg.qr", attributes, svg("path", { d: runs.join("") }));
}
