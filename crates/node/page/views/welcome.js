// What comes before trading: the token, and a new or restored wallet.

import { openLink, post } from "../api.js";
import { h, readText } from "../dom.js";
import { isRemote } from "../pairing.js";
import { feeds } from "../state.js";
import { Task } from "../task.js";
import { refresh } from "../watch.js";
import { card, field, form, segments, submitButton } from "../widgets.js";
import { extensionFields, readExtension, seedStep, showSeed } from "./seed.js";

/** @typedef {Record<string, string>} Values */

const WAYS = {
  create: "New wallet",
  words: "From seed words",
  file: "From a backup",
  watch: "Watch only",
};
/** A browser may have no room for a longer text, and would then read an empty one. */
const BACKUP_MIB = 256;

/** @type {keyof typeof WAYS} */
let way = "create";
let task = new Task();

/** Empty once nothing stands in the way of trading. */
export function welcome() {
  const code = feeds.wallet.error?.code;
  const step = seedStep() ?? (code === "bad_token" ? askLink() : code === "no_wallet" && setUp());
  return step && h("div.stack.narrow", { key: "welcome" }, step);
}

function askLink() {
  const enter = async (/** @type {Values} */ { link }) => {
    await openLink(link);
    await refresh();
    if (feeds.wallet.error?.code === "bad_token") throw new Error("That is not this node’s link.");
  };
  return card(
    "Open the wallet",
    null,
    h(
      "p",
      {},
      "So that nobody else on this computer can use your wallet, the page needs a link from this node. Each link works once, so a new tab needs a new one. Run ",
      h("code", {}, "kestrel page"),
      " in a terminal, and open the link or paste it here.",
    ),
    form(
      "link",
      task,
      enter,
      field("Link", "link", { type: "password" }),
      task.problem(),
      submitButton("Open", task),
    ),
  );
}

function setUp() {
  if (isRemote)
    return card("No wallet yet", null, h("p", {}, "Make or restore one on the node’s computer."));
  const choose = (/** @type {keyof typeof WAYS} */ chosen) => {
    [way, task] = [chosen, new Task()];
  };
  return card(
    "Welcome to Kestrel",
    null,
    h(
      "p",
      {},
      "Hold KST and swap it for base coin with other traders. Your keys stay on this computer, and your node checks every balance itself.",
    ),
    segments("Wallet", WAYS, way, choose),
    { create: createForm, words: wordsForm, file: fileForm, watch: watchForm }[way](task),
  );
}

function passphraseFields() {
  const attributes = { type: "password", autocomplete: "new-password" };
  return [
    field("Choose a passphrase", "chosen", attributes),
    field("Repeat it", "repeated", attributes),
    h(
      "p.hint",
      {},
      "It encrypts the keys on this computer. If you forget it, only the seed words get the wallet back.",
    ),
  ];
}

/** @param {Values} values */
function readPassphrase({ chosen, repeated }) {
  if (chosen !== repeated) throw new Error("The two passphrases differ.");
  return chosen;
}

/** @param {Task} task */
function createForm(task) {
  const create = async (/** @type {Values} */ values) => {
    showSeed(await post("/v1/wallet", { passphrase: readPassphrase(values) }));
    await refresh();
  };
  return form(
    "create",
    task,
    create,
    passphraseFields(),
    task.problem(),
    submitButton("Create the wallet", task),
  );
}

/** @param {object} body */
async function restore(body) {
  await post("/v1/wallet/restore", body);
  await refresh();
}

/**
 * @param {Task} task
 * @param {boolean} replace Whether it takes the place of a restore that found nothing.
 */
export function wordsForm(task, replace = false) {
  const submit = async (/** @type {Values} */ values) =>
    restore({
      words: values.words,
      extension: readExtension(values) || undefined,
      passphrase: readPassphrase(values),
      replace,
    });
  return form(
    "words",
    task,
    submit,
    field("Seed words", "words", { tag: "textarea", rows: 3, "data-secret": true }),
    h("details", {}, h("summary", {}, "The words came from another wallet"), extensionFields()),
    passphraseFields(),
    task.problem(),
    submitButton("Restore", task),
  );
}

/** @param {Task} task */
function fileForm(task) {
  const submit = async (
    /** @type {Values} */ { secret },
    /** @type {HTMLFormElement} */ element,
  ) => {
    const file = /** @type {File} */ (new FormData(element).get("file"));
    if (file.size > BACKUP_MIB * 2 ** 20) {
      throw new Error(
        `That file is over ${BACKUP_MIB} MiB, which is too large for this page. Use "kestrel wallet restore FILE".`,
      );
    }
    await restore({ backup: await readText(file), passphrase: secret });
  };
  return form(
    "file",
    task,
    submit,
    field("Backup file", "file", { type: "file" }),
    field("Its passphrase, if it has one", "secret", { type: "password", required: false }),
    task.problem(),
    submitButton("Restore", task),
  );
}

/** @param {Task} task */
function watchForm(task) {
  const submit = async (/** @type {Values} */ { descriptors }) => {
    await post("/v1/wallet/watch", { descriptors });
    await refresh();
  };
  return form(
    "watch",
    task,
    submit,
    field("Descriptors", "descriptors", { tag: "textarea", rows: 5, placeholder: "tr([…" }),
    h(
      "p.hint",
      {},
      "Paste all five, from the other node’s Wallet view or from “kestrel signer descriptors”. The private keys stay where they are, and sign each order as a PSBT.",
    ),
    task.problem(),
    submitButton("Watch this wallet", task),
  );
}
