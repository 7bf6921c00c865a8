// Locking, backing up and rescanning the wallet, beside its quotes and outputs.

import { get, post, readNumber } from "../api.js";
import { h, saveFile } from "../dom.js";
import { dateTime, sentence } from "../format.js";
import { confirmedBalance, feeds, foundNothing, state } from "../state.js";
import { Task } from "../task.js";
import { refresh } from "../watch.js";
import {
  badge,
  card,
  choice,
  copyButton,
  field,
  form,
  heightField,
  note,
  segments,
  submitButton,
  unknown,
  whileKnown,
} from "../widgets.js";
import { batchCard } from "./batch.js";
import { pairingCard } from "./devices.js";
import { labelsCard } from "./labels.js";
import { notificationsCard } from "./news.js";
import { outputsCard } from "./outputs.js";
import { quotesCard } from "./quotes.js";
import { extensionFields, readExtension, seedCard } from "./seed.js";
import { unsignedCard } from "./unsigned.js";
import { wordsForm } from "./welcome.js";

const UNLOCK_TIMES = { 900: "15 minutes", 3600: "1 hour", always: "Until the node stops" };
const RETRIES = { extension: "Another extension", words: "Other words" };

const [locking, saving, rescanning, declaring] = Array.from({ length: 4 }, () => new Task());
let retrying = new Task();
/** @type {keyof typeof RETRIES} */
let retryWith = "extension";

export function walletView() {
  const info = state.unreachable ? undefined : feeds.wallet.value;
  return h(
    "div.stack.narrow",
    {},
    !info && card("Wallet", null, unknown(feeds.wallet)),
    whileKnown(info, cards),
  );
}

/** @param {WalletInfo} info */
function cards(info) {
  const [first, second] = [lock(info), seedCard(info)];
  const urgentFirst = info.words_backed_up ? [first, second] : [second, first];
  return [
    whileKnown(feeds.recent.value && confirmedBalance(), () => foundNothing() && retry(info)),
    info.watch_only ? unsignedCard() : [urgentFirst, quotesCard()],
    outputsCard(),
    batchCard(),
    notificationsCard(),
    pairingCard(),
    backup(info),
    labelsCard(),
    descriptorsCard(info),
    !info.takes_bare_keys && otherCopies(info.other_copy),
    rescan(info),
  ];
}

/**
 * @param {string} path
 * @param {object} [body]
 */
async function call(path, body) {
  await post(path, body);
  await refresh();
}

/** @param {string | null} sign Why the wallet may have another copy. */
function otherCopies(sign) {
  return card(
    "Other copies",
    null,
    form(
      "only-copy",
      declaring,
      () => call("/v1/wallet/only-copy"),
      h(
        "p",
        {},
        `${sign ? `${sentence(sign)} ` : ""}The wallet refuses new idempotency keys that a bot or a script makes up, such as rent-march, because no copy of it would know which have been used. Orders from this page are not affected.`,
      ),
      h(
        "p.hint",
        {},
        "Confirm this only if no other copy will run, all orders of earlier copies show in the history here, and this disk is never copied or rolled back. Otherwise a repeated order can be paid twice.",
      ),
      declaring.problem(),
      submitButton("This is the only copy", declaring),
    ),
  );
}

/** @param {WalletInfo} info */
function lock({ encrypted, locked, held, locks_at: locksAt }) {
  if (!encrypted) {
    return card(
      "Lock",
      badge("warn", "No passphrase"),
      h("p", {}, "Anyone who can read this node’s folder can spend from the wallet."),
    );
  }
  if (!locked) {
    const timer = locksAt ? dateTime(locksAt) : "the node stops";
    const end = held ? "a command or a swap has finished" : timer;
    return card(
      "Lock",
      badge("good", "Unlocked"),
      form(
        "lock",
        locking,
        () => call("/v1/wallet/lock"),
        h("p", {}, `It stays unlocked until ${end}.`),
        h(
          "p.hint",
          {},
          "A locked wallet still receives, and its standing offers stay open. Its live quotes are paused.",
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
      "lock",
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
function descriptorsCard({ descriptors, old_descriptors: areOld, watch_only: isWatched }) {
  const advice = isWatched
    ? "Take this wallet’s descriptors from where its keys are."
    : "Unlock this wallet once to copy its descriptors.";
  return card(
    "Descriptors",
    areOld ? h("p", {}, advice) : copyButton("descriptors", descriptors.join("\n")),
    h(
      "p",
      {},
      "With these, another node can watch this wallet. Whoever has them sees all of its balances and history, and can spend nothing.",
    ),
  );
}

/** @param {WalletInfo} info */
function backup({ encrypted, watch_only: isWatchOnly }) {
  const save = async () =>
    saveFile("kestrel-wallet.backup", (await get("/v1/wallet/backup")).backup);
  const secrecy = isWatchOnly
    ? "This one has no private keys."
    : encrypted
      ? "All of it is under your passphrase."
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
function rescan({ scanned, gaps, rescanning_from: from }) {
  return card(
    "Search",
    `up to block ${scanned}`,
    from === null && gaps.map((gap) => note(sentence(gap))),
    form(
      "rescan",
      rescanning,
      async ({ height }) =>
        call("/v1/wallet/rescan", { from_height: await readNumber(height, "height") }),
      h(
        "p",
        {},
        "If a payment seems to be missing, the wallet can search the chain again. Trading is off meanwhile.",
      ),
      heightField(),
      rescanning.problem(),
      submitButton("Search again", rescanning),
    ),
  );
}

/** @param {WalletInfo} info */
function retry(info) {
  const choose = (/** @type {keyof typeof RETRIES} */ chosen) => {
    [retryWith, retrying] = [chosen, new Task()];
  };
  return card(
    "Nothing found",
    (info.rescanning_from !== null || info.gaps.length > 0) &&
      "so far; the search may yet find base coin",
    h(
      "p",
      {},
      "Words in the wrong order can give an empty wallet. So does a missing or mistyped BIP39 extension, which other wallets call a passphrase or a 13th word. You can try again: the addresses change, and the empty wallet is kept as a backup in the node’s folder.",
    ),
    segments("Try again with", RETRIES, retryWith, choose),
    retryWith === "words" ? wordsForm(retrying, true) : extensionForm(info),
  );
}

/** @param {WalletInfo} info */
function extensionForm({ encrypted, has_extension: hasExtension }) {
  const submit = async (/** @type {Record<string, string>} */ values) =>
    call("/v1/wallet/extension", {
      passphrase: values.own ?? "",
      extension: readExtension(values),
    });
  return form(
    "retry",
    retrying,
    submit,
    hasExtension &&
      note(
        "The extension that you tried last stays in force, although it found nothing. To go back to the words alone, restore again with none.",
      ),
    extensionFields(),
    encrypted && field("This wallet’s passphrase", "own", { type: "password" }),
    retrying.problem(),
    submitButton("Restore again", retrying),
  );
}
