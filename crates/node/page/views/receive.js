// The wallet's addresses. The node replaces a usual one that is paid or labelled, so the page keeps asking for them.

import { post } from "../api.js";
import { h } from "../dom.js";
import { feeds, redraw, state } from "../state.js";
import { Task } from "../task.js";
import { button, copyable, note, unknown, whileKnown } from "../widgets.js";
import { requestForm } from "./link.js";
import { resumeForm } from "./resume.js";
import { unminedForm } from "./unmined.js";

const REUSED = "This address has been paid before.";

/** How often the addresses are asked for again while they are in sight. */
const RECHECK_MS = 2_000;

/** @typedef {{ occasion: string, at: number, isFresh: boolean, addresses: Addresses }} Answer Its occasion is a wallet and a visit. */

const task = new Task();
/** @type {Answer | undefined} */
let last;

/**
 * @param {string} occasion
 * @param {{ fresh?: boolean, only?: "token" | "coin" }} request
 */
async function fetchAddresses(occasion, request) {
  const addresses = await post("/v1/wallet/receive", request);
  // With `only`, the other kind is the usual address, which is no single payer's.
  if (request.only) addresses[request.only === "coin" ? "token_address" : "coin_address"] = "";
  return { occasion, at: performance.now(), isFresh: Boolean(request.fresh), addresses };
}

/** @param {Answer} shown */
async function recheck(shown) {
  shown.at = performance.now();
  const answer = await fetchAddresses(shown.occasion, {}).catch((cause) =>
    ["no_fresh_address", "resume_required"].includes(cause.code) ? undefined : shown,
  );
  if (last !== shown) return;
  last = answer;
  redraw();
}

export function receive() {
  const wallet = feeds.wallet.value?.descriptors[0];
  return [!wallet && unknown(feeds.wallet), whileKnown(wallet, addressesOf)];
}

/** @param {string} wallet */
function addressesOf(wallet) {
  const occasion = `${wallet} ${state.visit}`;
  const shown = last?.occasion === occasion ? last : undefined;
  const addresses = shown?.addresses;
  const ask = (/** @type {{fresh?: boolean, only?: "token" | "coin"}} */ request) =>
    task.run(async () => (last = await fetchAddresses(occasion, request)));
  // Drawing must not change the state, so the first call waits until it is done.
  if (!shown && !task.error) queueMicrotask(() => ask({}));
  if (shown && !shown.isFresh && performance.now() > shown.at + RECHECK_MS) void recheck(shown);
  // A restored wallet must be told the highest index that a payer has.
  const place = (/** @type {number | null} */ index) => shown?.isFresh && ` (index ${index})`;
  return h(
    "div.stack",
    { key: "receive" },
    addresses?.coin_address && [
      h("h3", {}, "For base coin", place(addresses.coin_index)),
      copyable("coin address", addresses.coin_address),
      addresses.coin_reused && note(REUSED),
    ],
    addresses?.token_address && [
      h("h3", {}, "For KST", place(addresses.token_index)),
      copyable("token address", addresses.token_address),
      addresses.token_reused && note(REUSED),
    ],
    shown?.isFresh && h("p.hint", {}, "Give these to one payer. They are shown only once."),
    addresses &&
      h("p.hint", {}, "A payment shows once it is in a block. Old addresses keep working."),
    task.problem(),
    resumeForm("resume", task),
    button("New addresses", () => ask({ fresh: true }), {
      key: "fresh",
      "aria-disabled": task.busy,
    }),
    task.code === "no_fresh_address" && [
      button("New KST address only", () => ask({ fresh: true, only: "token" })),
      button("New base-coin address only", () => ask({ fresh: true, only: "coin" })),
    ],
    requestForm(wallet),
    unminedForm(),
  );
}
