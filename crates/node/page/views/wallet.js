// Locking, backing up and rescanning the wallet.

import { get, post } from "../api.js";
import { h, saveFile } from "../dom.js";
import { sentence } from "../format.js";
import { feeds } from "../state.js";
import { refresh } from "../watch.js";
import { badge, card, choice, field, form, submitButton, Task, unknown } from "../widgets.js";

const UNLOCK_TIMES = { 900: "15 minutes", 3600: "1 hour", always: "Until the node stops" };

const [locking, saving, rescanning] = [new Task(), new Task(), new Task()];

export function walletView() {
  const info = feeds.wallet.value;
  if (!info) return card("Wallet", null, unknown(feeds.wallet));
  return h("div.stack.narrow", {}, lock(info), backup(info), rescan(info));
}

/**
 * @param {string} path
 * @param {object} [body]
 */
async function call(path, body) {
  await post(path, body);
  await refresh();
}

/** @param {WalletInfo} info */
function lock({ encrypted, locked }) {
  if (!encrypted) {
    return card(
      "Lock",
      badge("warn", "No passphrase"),
      h("p", {}, "Anyone who can read this node’s folder can spend from the wallet."),
    );
  }
  if (!locked) {
    return card(
      "Lock",
      badge("good", "Unlocked"),
      form(
        "lock",
        locking,
        () => call("/v1/wallet/lock"),
        h(
          "p",
          {},
          "A locked wallet still receives, and its standing offers stay open. Its live quotes can’t be filled.",
        ),
        locking.problem(),
        submitButton("Lock now", locking),
      ),
    );
  }
  const unlock = (/** @type {Record<string, string>} */ { secret, time }) =>
    call("/v1/wallet/unlock", {
      passphrase: secret,
      seconds: time === "always" ? undefined : Number(time),
    });
  return card(
    "Lock",
    badge("plain", "Locked"),
    form(
      "unlock",
      locking,
      unlock,
      field("Passphrase", "secret", { type: "password" }),
      choice("Stay unlocked", "time", UNLOCK_TIMES),
      locking.problem(),
      submitButton("Unlock", locking),
    ),
  );
}

/** @param {WalletInfo} info */
function backup({ encrypted }) {
  const save = async () =>
    saveFile("kestrel-wallet.backup", (await get("/v1/wallet/backup")).backup);
  const secrecy = encrypted
    ? "The keys in it are under your passphrase; the history is not."
    : "Whoever has it can spend from the wallet.";
  return card(
    "Backup",
    null,
    form(
      "backup",
      saving,
      save,
      h(
        "p",
        {},
        `Your seed words restore your money. A backup file also restores the history and your signed offers in full. ${secrecy}`,
      ),
      saving.problem(),
      submitButton("Download a backup", saving),
    ),
  );
}

/** @param {WalletInfo} info */
function rescan({ scanned, gaps }) {
  return card(
    "Search",
    `up to block ${scanned}`,
    gaps.map((gap) => h("p.note.warn", {}, sentence(gap))),
    form(
      "rescan",
      rescanning,
      () => call("/v1/wallet/rescan"),
      h(
        "p",
        {},
        "If a payment seems to be missing, the wallet can search the whole chain again. Trading is off meanwhile.",
      ),
      rescanning.problem(),
      submitButton("Search again", rescanning),
    ),
  );
}
