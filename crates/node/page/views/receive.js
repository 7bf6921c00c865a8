// The wallet's addresses. The node replaces one that is paid or labelled, so the page keeps asking for them.

import { post } from "../api.js";
import { h } from "../dom.js";
import { feeds, redraw, state } from "../state.js";
import { Task } from "../task.js";
import { button, copyable, note, unknown } from "../widgets.js";
import { requestForm } from "./link.js";
import { unminedForm } from "./unmined.js";

const REUSED = "The wallet has used all its addresses, so this one has been paid before.";

/** How often the addresses are asked for again while they are in sight. */
const RECHECK_MS = 2_000;

/** @typedef {{ occasion: string, at: number, addresses: Addresses }} Answer Its occasion is a wallet and a visit. */

const task = new Task();
/** @type {Answer | undefined} */
let last;

/**
 * @param {string} occasion
 * @param {{ fresh?: boolean, only?: "token" | "coin" }} request
 */
async function fetchAddresses(occasion, request) {
  const addresses = await post("/v1/wallet/receive", request);
  return { occasion, at: performance.now(), addresses };
}

/** @param {Answer} shown */
async function recheck(shown) {
  shown.at = performance.now();
  const answer = await fetchAddresses(shown.occasion, {}).catch((cause) =>
    cause.code === "no_fresh_address" ? undefined : shown,
  );
  if (last !== shown) return;
  last = answer;
  redraw();
}

export function receive() {
  const wallet = feeds.wallet.value?.descriptors[0];
  if (!wallet) return unknown(feeds.wallet);
  const occasion = `${wallet} ${state.visit}`;
  const shown = last?.occasion === occasion ? last : undefined;
  const addresses = shown?.addresses;
  const ask = (/** @type {{fresh?: boolean, only?: "token" | "coin"}} */ request) =>
    task.run(async () => (last = await fetchAddresses(occasion, request)));
  // Drawing must not change the state, so the first call waits until it is done.
  if (!shown && !task.error) queueMicrotask(() => ask({}));
  const hasBoth = addresses?.coin_address && addresses.token_address;
  if (shown && hasBoth && performance.now() > shown.at + RECHECK_MS) void recheck(shown);
  return h(
    "div.stack",
    { key: "receive" },
    addresses?.coin_address && [
      h("h3", {}, "For base coin"),
      copyable("coin address", addresses.coin_address),
      addresses.coin_reused && note(REUSED),
    ],
    addresses?.token_address && [
      h("h3", {}, "For KST"),
      copyable("token address", addresses.token_address),
      addresses.token_reused && note(REUSED),
    ],
    addresses &&
      h("p.hint", {}, "A payment shows once it is in a block. Old addresses keep working."),
    task.problem(),
    button("New addresses", () => ask({ fresh: true }), { key: "fresh" }),
    task.code === "no_fresh_address" && [
      button("New KST address only", () => ask({ fresh: true, only: "token" })),
      button("New base-coin address only", () => ask({ fresh: true, only: "coin" })),
    ],
    requestForm(wallet),
    unminedForm(),
  );
}
