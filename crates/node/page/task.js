// Work that the trader has started, and what went wrong with it for as long as that holds.

import { Refusal } from "./api.js";
import { h } from "./dom.js";
import { sentence } from "./format.js";
import { canTrade, feeds, redraw, state } from "./state.js";

/** A refusal's cause can pass in an instant, and the trader must still learn that nothing was done. */
const READING_MS = 5_000;

const isLocked = () => feeds.wallet.value?.locked;

/** What each refusal rests on. Once read, its message goes when that changes. @type {Record<string, () => unknown>} */
const GROUNDS = {
  unreachable: () => state.unreachable,
  unsynced: canTrade,
  rescanning: () => [canTrade(), feeds.history.value?.incomplete_from === null],
  locked: isLocked,
  wrong_passphrase: isLocked,
  insufficient_tokens: () => feeds.balance.value?.tokens,
  insufficient_coin: () => feeds.balance.value?.coin.spendable,
};

/** It has one run at a time. */
export class Task {
  busy = false;
  /** @type {{ message: string, code: string, grounds: string, visit: number, until: number } | undefined} */
  #failure;

  /** @param {() => Promise<unknown> | void} work */
  async run(work) {
    if (this.busy) return;
    [this.busy, this.#failure] = [true, undefined];
    redraw();
    try {
      await work();
    } catch (cause) {
      const code = cause instanceof Refusal ? cause.code : "";
      const [message, until] = [explain(cause), performance.now() + READING_MS];
      this.#failure = { message, code, grounds: groundsOf(code), visit: state.visit, until };
    }
    this.busy = false;
    redraw();
  }

  /** Forgets the failure, as when the trader changes what was typed. */
  dismiss() {
    if (!this.#failure) return;
    this.#failure = undefined;
    redraw();
  }

  get error() {
    if (!this.#failure) return "";
    const { code, grounds, visit, until } = this.#failure;
    const hasLapsed = grounds !== groundsOf(code) && performance.now() >= until;
    if (hasLapsed || visit !== state.visit) this.#failure = undefined;
    return this.#failure?.message ?? "";
  }

  /** The node's code for that error, if it was a refusal. */
  get code() {
    return this.error && this.#failure?.code;
  }

  problem() {
    return this.error && problem(this.error);
  }
}

/** @param {string} code */
function groundsOf(code) {
  return JSON.stringify([GROUNDS[code]?.()]);
}

/** @param {unknown} cause */
export function explain(cause) {
  const message = cause instanceof Error ? cause.message : String(cause);
  const first = /addresses from index (\d+) on/.exec(message)?.[1];
  // The node's advice names that index, which is safe only for one who awaits no payment.
  if (cause instanceof Refusal && cause.code === "resume_required" && first) {
    return `This wallet was restored or copied, so it can’t tell which addresses payers have been given. An unpaid link or invoice may have any index from ${first} on. Each was shown with its index, so name one above the highest of them.`;
  }
  // The page asks for that consent with a box of its own.
  return sentence(message.replace(/[;,] (to|or) list [^;]*--allow-crossing.*/, ""));
}

/** @param {string} message */
export function problem(message, key = "problem") {
  return h("p.note.bad", { role: "alert", key }, message);
}
