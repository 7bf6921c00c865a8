// The one way to a signature: a preview, the trader's consent, and a call that is safe to repeat.

import { get, post, Refusal } from "./api.js";
import { closeDialog, openDialog } from "./dialog.js";
import { h } from "./dom.js";
import { duration } from "./format.js";
import { isRemote, needsPairing } from "./pairing.js";
import { progress, showReceipt } from "./receipts.js";
import { canTrade, feeds, isWatchOnly } from "./state.js";
import { explain, problem, Task } from "./task.js";
import { Attempt, isAnyUnderWay, track } from "./unsettled.js";
import { showUnsigned } from "./views/unsigned.js";
import { refresh } from "./watch.js";
import { button, facts, field, form, note, submitButton } from "./widgets.js";

/** How long a passphrase that was given for an order keeps the wallet unlocked. */
const UNLOCK_S = 15 * 60;
/** An order starts a little after the unlocking, and must not outlast it. */
const UNLOCK_MARGIN_S = 120;
/** The refusals by which the node says that the preview no longer holds, and that it signed nothing. */
const OUTDATED = [
  "changed",
  "crossed",
  "no_match",
  "key_expired",
  "key_undecided",
  "key_unverifiable",
];

/** Failures whose cause may have passed by the time that they are read. @type {Record<string, string>} */
const PASSING = {
  unreachable: "The node did not answer.",
  bad_token: isRemote ? "The node no longer takes this device’s token." : "The node has restarted.",
};

const NEEDS_LINK = "The node has restarted. Close this, and give the page its link again.";
const RESUMES =
  "Unlocking also resumes the quotes that the lock has paused, at their present prices.";
const CONTINUES = "Unlocking also lets your paused limit orders trade again, within their limits.";
const LOCKED = "The wallet is locked. Unlock it on the node’s computer first.";
const UNPAIRED = "Trading is off until this device is paired again.";
const UNSIGNED = isRemote ? "Confirm for the signer" : "Confirm and get the PSBT";
const ONE_AT_A_TIME = "Your last order is still under way. Wait for its receipt.";

/**
 * An order as the node has previewed it.
 * @typedef {object} Plan
 * @property {string} title
 * @property {string} path
 * @property {object} body
 * @property {() => Promise<any>} [send] Places an order that is safe to repeat and takes several calls.
 * @property {string} [key] The preview's idempotency key.
 * @property {[string, Child][]} terms
 * @property {(string | false | null)[]} warnings
 * @property {string} summary The terms in a few words, for comparing a later preview.
 * @property {(reply: any) => import("./receipts.js").Receipt} receipt
 * @property {import("./state.js").Feed<Activity>} [subject] The item that the order amends.
 * @property {string} [unsigned] The button's label, for an order that signs nothing.
 * @property {boolean} [crosses] Whether the trader must also agree to a price that the book beats, which `body` allows.
 * @property {boolean} [unlocksAfter] Whether paused quotes must stay paused until the order is placed.
 * @property {number} [unlockS] How long the order needs the wallet to stay unlocked.
 */

/** @typedef {(isRenewal: boolean) => Promise<Plan>} Order It asks the node for a preview. */

const starting = new Task();

/**
 * Reviews an order that has no form of its own in which to show a refusal.
 * @param {Order} order
 */
export function reviewFromButton(order) {
  return starting.run(() => review(order).catch((cause) => showRefusal(explain(cause))));
}

/**
 * @param {Order} order
 * @param {() => void} [onPlaced]
 * @param {Plan} [outdated] The preview that this one replaces.
 */
export async function review(order, onPlaced, outdated) {
  const [plan, waiting] = await Promise.all([order(outdated !== undefined), effectsOfUnlocking()]);
  const { title, path, body, key, terms, warnings, subject, unsigned } = plan;
  // Amending or withdrawing can't trade twice, and must never have to wait.
  if (isAnyUnderWay() && !subject && !unsigned) throw new Error(ONE_AT_A_TIME);
  const task = new Task();
  // The owner's unlocking would list paused quotes again and set limit orders trading, at prices that
  // may be stale. A holder's does not.
  const isBrief = (waiting.length > 0 && plan.unlockS === undefined) || endsLimitOrder(plan);
  const holder =
    isBrief || plan.unlocksAfter ? crypto.getRandomValues(new Uint32Array(1))[0] : undefined;
  const unlockS = Math.max(isBrief ? 0 : UNLOCK_S, (plan.unlockS ?? 0) + UNLOCK_MARGIN_S);
  const label = `Passphrase (unlocks for ${isBrief ? "this order" : duration(unlockS)})`;
  const show = () => openDialog(title, content, subject && [subject]);
  // This tells the trader what became of the order, so it stays until that is confirmed again.
  let refusal = "";
  // A preview with no fee does not tell whether the node must sign something for later.
  let needsKeys = false;
  const attempt = new Attempt(title, show);

  const send = plan.send ?? (() => attempt.post(path, body, key));

  /** @param {string | undefined} passphrase */
  const submit = async (passphrase) => {
    if (passphrase === undefined) return send();
    const unlock = async (/** @type {number | undefined} */ holder) =>
      feeds.wallet.set(await post("/v1/wallet/unlock", { passphrase, seconds: unlockS, holder }));
    await unlock(holder);
    try {
      const reply = await send();
      // If this fails, the receipt shows the quotes as paused.
      if (plan.unlocksAfter) await unlock(undefined).catch(() => {});
      return reply;
    } finally {
      // If this fails, the timer locks the wallet.
      if (holder !== undefined) await post("/v1/wallet/lock", { holder }).catch(() => {});
    }
  };

  /** @param {Record<string, string>} values */
  const place = async ({ passphrase }) => {
    refusal = "";
    try {
      const reply = await attempt.run(() => submit(passphrase));
      if (reply.unsigned) showUnsigned(reply);
      else showReceipt(plan.receipt(reply));
      onPlaced?.();
    } catch (cause) {
      const code = cause instanceof Refusal ? cause.code : "";
      // A new preview has a new key, which would not stop an order that another copy has placed.
      const mayBeElsewhere = code === "key_undecided" || feeds.wallet.value?.other_copy;
      const isOutdated = OUTDATED.includes(code) && !(attempt.isInDoubt && mayBeElsewhere);
      if (isOutdated) {
        track(attempt, false);
        return await review(order, onPlaced, plan).catch((again) =>
          showRefusal(`${whatChanged(plan)} ${explain(again)}`),
        );
      }
      needsKeys ||= code === "locked";
      // The trader may have closed the dialog while waiting, and must still learn of this.
      show();
      if (code === "wrong_passphrase") throw cause;
      refusal = `${attempt.isInDoubt ? "" : "The order was not placed. "}${PASSING[code] ?? explain(cause)}`;
    } finally {
      void refresh();
    }
  };

  const content = () =>
    form(
      "review",
      task,
      place,
      outdated && note(`${whatChanged(outdated)} This is a new preview.`, { role: "alert" }),
      subject && progress(subject),
      facts(redrawn(terms)),
      warnings.map((warning) => warning && note(warning)),
      plan.crosses &&
        h(
          "label.check",
          {},
          h("input", { type: "checkbox", name: "crossing", required: true }),
          "List at this price, even if the book has a better one",
        ),
      !isBrief &&
        !isRemote &&
        (feeds.wallet.value?.locked || feeds.wallet.value?.held) &&
        waiting.map((effect) => note(effect)),
      refusal && problem(refusal, "refusal"),
      attempt.doubt(),
      !isRemote && feeds.wallet.error?.code === "bad_token" && note(NEEDS_LINK),
      unsigned && !needsKeys
        ? [task.problem(), submitButton(unsigned, task)]
        : consent(task, label, plan.unlockS),
    );
  show();
}

/** @param {Plan} plan */
function endsLimitOrder({ path, subject }) {
  const item = subject?.value;
  return path.endsWith("/cancel") && Boolean(item?.order ?? typeof item?.part_of === "number");
}

/** What would trade once the owner unlocks the wallet, in words. It is all if the node does not say. */
async function effectsOfUnlocking() {
  /** @type {typeof feeds.quotes.value} */
  const open = await get("/v1/market/quotes").catch(() => {});
  return [
    ...(open?.items.length === 0 ? [] : [RESUMES]),
    ...(open?.orders.length === 0 ? [] : [CONTINUES]),
  ];
}

/** @param {number} neededS How long the wallet must stay unlocked. */
export function needsPassphrase(neededS) {
  const { locked, held, locks_at: locksAt } = feeds.wallet.value ?? {};
  if (isRemote) return false;
  return Boolean(locked || held || (locksAt && locksAt < Date.now() / 1000 + neededS));
}

/**
 * @param {Task} task
 * @param {string} label Of the passphrase's field.
 * @param {number} neededS How long the wallet must stay unlocked. A quote is paused once it locks.
 */
function consent(task, label, neededS = 0) {
  return [
    needsPassphrase(neededS) && field(label, "passphrase", { autofocus: true, type: "password" }),
    isRemote && feeds.wallet.value?.locked && note(LOCKED),
    task.problem(),
    !canTrade() &&
      h(
        "p.note.bad",
        { role: "alert" },
        needsPairing() ? UNPAIRED : "Trading is off until the node and the wallet are up to date.",
      ),
    submitButton(isWatchOnly() ? UNSIGNED : "Confirm and sign", task, canTrade()),
  ];
}

/** @param {Plan} plan */
function whatChanged({ summary }) {
  return `The terms that you saw (${summary}) no longer hold, so nothing was signed.`;
}

/**
 * Copies the elements among terms, since each drawing needs new ones.
 * @param {[string, Child][]} terms
 * @returns {[string, Child][]}
 */
function redrawn(terms) {
  return terms.map(([name, value]) => [
    name,
    value instanceof Node ? value.cloneNode(true) : value,
  ]);
}

/** @param {string} message */
function showRefusal(message) {
  openDialog("Nothing was signed", () => [
    problem(message),
    button("OK", closeDialog, { class: "primary", autofocus: true }),
  ]);
}
