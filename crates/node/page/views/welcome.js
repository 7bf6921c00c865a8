// What comes before trading: the token, a new or restored wallet, and writing down the seed.

import { adoptToken, post } from "../api.js";
import { h } from "../dom.js";
import { feeds, redraw } from "../state.js";
import { refresh } from "../watch.js";
import { button, card, field, form, segments, submitButton, Task } from "../widgets.js";

/** @typedef {Record<string, string>} Values */

const WAYS = { create: "New wallet", words: "From seed words", file: "From a backup" };
/** Words that the trader must give back, to show that the seed is written down. */
const CHECKED_WORDS = 3;

/** @type {keyof typeof WAYS} */
let way = "create";
let task = new Task();
/** The node gives the words once. @type {{ words: string[], asked: number[], hidden: boolean } | undefined} */
let seed;

addEventListener("beforeunload", (event) => {
  if (seed) event.preventDefault();
});

/** Null once nothing stands in the way of trading. */
export function welcome() {
  const code = feeds.wallet.error?.code;
  const step = seed
    ? writeDown(seed)
    : code === "bad_token"
      ? askLink()
      : code === "no_wallet"
        ? setUp()
        : null;
  return step && h("div.stack.narrow", { key: "welcome" }, step);
}

function askLink() {
  const enter = async (/** @type {Values} */ { link }) => {
    if (adoptToken(link)) await refresh();
    if (feeds.wallet.error?.code === "bad_token") throw new Error("That is not this node’s link.");
  };
  return card(
    "Open the wallet",
    null,
    h(
      "p",
      {},
      "So that nobody else on this computer can use your wallet, the page needs a link with this node’s key. Run ",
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
    { create: createForm, words: wordsForm, file: fileForm }[way](),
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

function createForm() {
  const create = async (/** @type {Values} */ values) => {
    const words = (await post("/v1/wallet", { passphrase: readPassphrase(values) })).words.split(
      " ",
    );
    const part = Math.floor(words.length / CHECKED_WORDS);
    const asked = Array.from(
      { length: CHECKED_WORDS },
      (_, index) => index * part + Math.floor(Math.random() * part),
    );
    seed = { words, asked, hidden: false };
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

function wordsForm() {
  const submit = (/** @type {Values} */ values) =>
    restore({
      words: values.words,
      extension: values.extension || undefined,
      passphrase: readPassphrase(values),
    });
  return form(
    "words",
    task,
    submit,
    field("Seed words", "words", { tag: "textarea", rows: 3 }),
    h(
      "details",
      {},
      h("summary", {}, "The words came from another wallet"),
      field("Their BIP39 extension, if any", "extension", { type: "password", required: false }),
    ),
    passphraseFields(),
    task.problem(),
    submitButton("Restore", task),
  );
}

function fileForm() {
  const submit = async (
    /** @type {Values} */ { secret },
    /** @type {HTMLFormElement} */ element,
  ) => {
    const file = /** @type {File} */ (new FormData(element).get("file"));
    await restore({ backup: await file.text(), passphrase: secret });
  };
  return form(
    "file",
    task,
    submit,
    field("Backup file", "file", { type: "file" }),
    field("Its passphrase", "secret", { type: "password", required: false }),
    task.problem(),
    submitButton("Restore", task),
  );
}

/** @param {NonNullable<typeof seed>} fresh */
function writeDown(fresh) {
  const { words, asked, hidden } = fresh;
  const flip = () => {
    [fresh.hidden, task] = [!hidden, new Task()];
    redraw();
  };
  if (!hidden) {
    return card(
      "Write down your seed words",
      null,
      h(
        "p.note.warn",
        {},
        "They are shown only now. They get your money back if this computer is lost, and anyone who sees them can take it. Put them on paper, in order.",
      ),
      h(
        "ol.words",
        { translate: "no" },
        words.map((word) => h("li", {}, word)),
      ),
      button("I have written them down", flip, { class: "primary" }),
    );
  }
  const check = (/** @type {Values} */ values) => {
    const wrong = asked.find((at) => values[`word${at}`].trim().toLowerCase() !== words[at]);
    if (wrong !== undefined) throw new Error(`That is not word ${wrong + 1}.`);
    seed = undefined;
  };
  return card(
    "Check your copy",
    button("Show the words again", flip, { class: "link" }),
    form(
      "check",
      task,
      check,
      asked.map((at) => field(`Word ${at + 1}`, `word${at}`)),
      task.problem(),
      submitButton("Finish", task),
    ),
  );
}
