// The seed's words: showing them, checking the trader's copy, and the reminder until that is done.

import { post } from "../api.js";
import { h } from "../dom.js";
import { isRemote } from "../pairing.js";
import { feeds, redraw, state } from "../state.js";
import { problem, Task } from "../task.js";
import { badge, button, card, field, form, note, submitButton } from "../widgets.js";

/** Words that the trader must give back, to show that the seed is written down. */
const CHECKED_WORDS = 3;

/** The words go after this long, as a passphrase's unlocking does. */
const SHOWN_MS = 15 * 60_000;

const task = new Task();
/** @type {{ words: string[], hasExtension: boolean, asked: number[], hidden: boolean, shownAt: number[] } | undefined} */
let seed;

/** @param {Seed} reply */
export function showSeed({ words: text, has_extension: hasExtension }) {
  const words = text.split(" ");
  const part = Math.floor(words.length / CHECKED_WORDS);
  const asked = Array.from(
    { length: CHECKED_WORDS },
    (_, index) => index * part + Math.floor(Math.random() * part),
  );
  seed = { words, hasExtension, asked, hidden: false, shownAt: clocks() };
}

/** The first can be set back, and the second may stand still during a sleep. */
function clocks() {
  return [Date.now(), performance.now()];
}

export function forgetSeed() {
  seed = undefined;
}

/** It takes the place of the view while the words are out. */
export function seedStep() {
  if (seed?.shownAt.some((then, index) => clocks()[index] > then + SHOWN_MS)) forgetSeed();
  if (state.unreachable) return undefined;
  return seed && (seed.hidden ? checkCopy(seed) : writeDown(seed));
}

/** The node keeps the fact, so the reminder outlasts the tab and the browser. */
export function seedReminder() {
  const text =
    "Your seed words are not written down yet. Without them, losing this computer loses your money. ";
  return (
    !seed &&
    !isRemote &&
    feeds.wallet.value?.words_backed_up === false &&
    note([text, h("a", { href: "#wallet" }, "Write them down")])
  );
}

/** @param {WalletInfo} info */
export function seedCard({ encrypted, words_backed_up: isBackedUp, has_extension: hasExtension }) {
  const reveal = async (/** @type {Record<string, string>} */ { key = "" }) =>
    showSeed(await post("/v1/wallet/words", { passphrase: key }));
  return card(
    "Seed words",
    !isBackedUp && badge("warn", "Not written down"),
    form(
      "reveal",
      task,
      reveal,
      h(
        "p",
        {},
        `${hasExtension ? "With your BIP39 extension, they" : "They"} get your money back on any computer. Make sure that nobody can see the screen.`,
      ),
      encrypted && field("Passphrase, to show them", "key", { type: "password" }),
      task.problem(),
      submitButton("Show the words", task),
    ),
  );
}

/** It is typed twice, since any extension gives a valid wallet. */
export function extensionFields() {
  const attributes = { type: "password", required: false };
  return [
    field("BIP39 extension, if any", "extension", attributes),
    field("Repeat the extension", "again", attributes),
  ];
}

/** @param {Record<string, string>} values */
export function readExtension({ extension, again }) {
  if (extension !== again) throw new Error("The two extensions differ.");
  return extension;
}

/** @param {boolean} hidden */
function hide(hidden) {
  if (seed) seed.hidden = hidden;
  task.dismiss();
  redraw();
}

/** @param {NonNullable<typeof seed>} shown */
function writeDown({ words, hasExtension }) {
  const close = () => {
    forgetSeed();
    redraw();
  };
  return card(
    "Write down your seed words",
    button("Hide them", close, { class: "link" }),
    note(
      "They get your money back if this computer is lost, and anyone who sees them can take it. Put them on paper, in order.",
    ),
    hasExtension &&
      problem(
        "The words are not enough. This wallet also needs the BIP39 extension that was given with them, and the node can’t show that. If you are not sure of it, download a backup file.",
      ),
    h(
      "ol.words",
      { translate: "no" },
      words.map((word) => h("li", {}, word)),
    ),
    button("I have written them down", () => hide(true), { class: "primary" }),
  );
}

/** @param {NonNullable<typeof seed>} shown */
function checkCopy({ words, asked }) {
  const check = async (/** @type {Record<string, string>} */ values) => {
    const wrong = asked.find((at) => values[`word${at}`].trim().toLowerCase() !== words[at]);
    if (wrong !== undefined) throw new Error(`That is not word ${wrong + 1}.`);
    feeds.wallet.set(await post("/v1/wallet/words/backed-up"));
    forgetSeed();
  };
  return card(
    "Check your copy",
    button("Show the words again", () => hide(false), { class: "link" }),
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
