// Pairing: the owner's card that shows a code, and what a device shows before and after it has one.

import { pair, post } from "../api.js";
import { h } from "../dom.js";
import { amount, duration } from "../format.js";
import { mayTrade, savedPairing, savePairing } from "../pairing.js";
import { feeds, redraw, state } from "../state.js";
import { Task } from "../task.js";
import { refresh } from "../watch.js";
import { button, card, copyable, facts, field, form, note, submitButton } from "../widgets.js";
import { qrCode } from "./link.js";
import { quotesCard } from "./quotes.js";

const [inviting, joining] = [new Task(), new Task()];
/** @type {(Pairing & { name: string, visit: number }) | undefined} */
let shown;

export function pairingCard() {
  const invite = async (/** @type {Record<string, string>} */ { device: name }) => {
    shown = undefined;
    shown = {
      visit: state.visit,
      name,
      ...(await post("/v1/tokens/pair", { name, scope: "read" })),
    };
  };
  return card(
    "Phones",
    null,
    form(
      "invite",
      inviting,
      invite,
      h(
        "p",
        {},
        "A paired phone shows your balances, your history and the market, and can spend nothing. “kestrel pair” can also let it trade.",
      ),
      field("Name for the phone", "device", { placeholder: "my-phone" }),
      inviting.problem(),
      submitButton("Show a pairing code", inviting),
    ),
    shown?.visit === state.visit && [
      qrCode(shown.qr, "QR code that pairs a phone"),
      copyable("pairing link", shown.link),
      h(
        "p",
        {},
        `It works once, within ${duration(shown.seconds)}. If the phone warns of the certificate, view that, and go on only if its SHA-256 fingerprint is `,
        h("code", {}, shown.fingerprint),
        ".",
      ),
      h("p.hint", {}, `“kestrel access revoke ${shown.name}” ends the pairing.`),
    ],
  );
}

/** @param {string} link */
async function join(link) {
  await pair(link);
  await refresh();
}

/** @param {string} link */
export function followPairingLink(link) {
  return joining.run(() => join(link));
}

/** A link that fails leaves an earlier pairing as it was, and must not seem to have replaced it. */
export function pairingProblem() {
  return joining.problem();
}

export function askPairing() {
  return card(
    "Pair this device",
    null,
    savedPairing() && note("The node no longer takes this device’s token."),
    h(
      "p",
      {},
      "Run ",
      h("code", {}, "kestrel pair NAME"),
      " on the node’s computer. Scan the QR code, or paste its link here.",
    ),
    form(
      "pair",
      joining,
      ({ link }) => join(link),
      field("Link", "link", { type: "password" }),
      joining.problem(),
      submitButton("Pair", joining),
    ),
  );
}

/** It takes the place of the Wallet view, all of which is the owner's. */
export function deviceView() {
  const { name, bounds } = savedPairing() ?? {};
  const price = (/** @type {Units | null | undefined} */ units) =>
    units && `${amount(units, "coin")} for ${amount(bounds?.per ?? "1", "token")}`;
  const info = feeds.wallet.value;
  const forget = () => {
    savePairing(undefined);
    redraw();
  };
  const device = card(
    "This device",
    name,
    facts([
      ["It can", mayTrade() ? "read and trade" : "only read"],
      ["Buys for at most", price(bounds?.buy_at_most)],
      ["Sells for at least", price(bounds?.sell_at_least)],
      ["Fees a day", bounds && amount(bounds.daily_fees, "coin")],
      ["The wallet is", info && (info.locked ? "locked" : "unlocked")],
    ]),
    h("p", {}, "Payments, addresses, the lock, seed words and backups are on the node’s computer."),
    button("Forget the pairing", forget),
    h("p.hint", {}, `The token itself ends with “kestrel access revoke ${name}”.`),
  );
  return h("div.stack.narrow", {}, device, mayTrade() && quotesCard());
}
