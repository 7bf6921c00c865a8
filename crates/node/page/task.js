// Work that the trader has started, and what went wrong with it for as long as that holds.

import { Refusal } from "./api.js";
import { h } from "./dom.js";
import { sentence } from "./format.js";
import { canTrade, feeds, redraw, state } from "./state.js";

const isLocked = () => feeds.wallet.value?.locked;

/** What each refusal rests on. Its message goes when that changes. @type {Record<string, () => unknown>} */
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
  /** @type {{ message: string, code: string, grounds: string } | undefined} */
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
      this.#failure = { message: explain(cause), code, grounds: groundsOf(code) };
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
    if (this.#failure && this.#failure.grounds !== groundsOf(this.#failure.code)) {
      this.#failure = undefined;
    }
    return this.#failure?.message ?? "";
  }

  problem() {
    return this.error && problem(this.error);
  }
}

/**
 * No message outlasts the trader's visit to a view.
 * @param {string} code
 */
function groundsOf(code) {
  return JSON.stringify([state.visit, GROUNDS[code]?.()]);
}

/** @param {unknown} cause */
export function explain(cause) {
  return sentence(cause instanceof Error ? cause.message : String(cause));
}

/** @param {string} message */
export function problem(message) {
  return h("p.note.bad", { role: "alert", key: "problem" }, message);
}
