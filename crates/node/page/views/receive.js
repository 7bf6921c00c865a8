// The wallet's addresses. They stay as they are until the trader asks for new ones.

import { post } from "../api.js";
import { h } from "../dom.js";
import { feeds } from "../state.js";
import { Task } from "../task.js";
import { button, copyable, note, unknown } from "../widgets.js";
import { requestForm } from "./link.js";
import { unminedForm } from "./unmined.js";

const REUSED = "The wallet has used all its addresses, so this one has been paid before.";

const task = new Task();
/** Another wallet may come to answer at this page's address. @type {Map<string, Addresses>} */
const byWallet = new Map();

export function receive() {
  const wallet = feeds.wallet.value?.descriptors[0];
  if (!wallet) return unknown(feeds.wallet);
  const addresses = byWallet.get(wallet);
  const ask = (/** @type {{fresh?: boolean, only?: "token" | "coin"}} */ request) =>
    task.run(async () => byWallet.set(wallet, await post("/v1/wallet/receive", request)));
  // Drawing must not change the state, so the first call waits until it is done.
  if (!addresses && !task.error) queueMicrotask(() => ask({}));
  return h(
    "div.stack",
    { key: "receive" },
    addresses && [
      h("h3", {}, "For base coin"),
      copyable("coin address", addresses.coin_address),
      addresses.coin_reused && note(REUSED),
      h("h3", {}, "For KST"),
      copyable("token address", addresses.token_address),
      addresses.token_reused && note(REUSED),
      h("p.hint", {}, "A payment shows once it is in a block. Old addresses keep working."),
    ],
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
