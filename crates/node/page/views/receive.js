// The wallet's addresses. They stay as they are until the trader asks for new ones.

import { post } from "../api.js";
import { h } from "../dom.js";
import { feeds } from "../state.js";
import { Task } from "../task.js";
import { button, copyable, unknown } from "../widgets.js";

const task = new Task();
/** Another wallet may come to answer at this page's address. @type {Map<string, Addresses>} */
const byWallet = new Map();

export function receive() {
  const wallet = feeds.wallet.value?.descriptors[0];
  if (!wallet) return unknown(feeds.wallet);
  const addresses = byWallet.get(wallet);
  const ask = (/** @type {boolean} */ fresh) =>
    task.run(async () => byWallet.set(wallet, await post("/v1/wallet/receive", { fresh })));
  // Drawing must not change the state, so the first call waits until it is done.
  if (!addresses && !task.error) queueMicrotask(() => ask(false));
  return h(
    "div.stack",
    { key: "receive" },
    addresses && [
      h("h3", {}, "For base coin"),
      copyable("coin address", addresses.coin_address),
      h("h3", {}, "For KST"),
      copyable("token address", addresses.token_address),
      h("p.hint", {}, "A payment shows once it is in a block. Old addresses keep working."),
    ],
    task.problem(),
    button("New addresses", () => ask(true), { key: "fresh" }),
  );
}
