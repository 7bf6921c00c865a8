// The wallet's addresses. They stay as they are until the trader asks for new ones.

import { post } from "../api.js";
import { h } from "../dom.js";
import { button, copyable, Task } from "../widgets.js";

const task = new Task();
/** @type {Addresses | undefined} */
let addresses;

/** @param {boolean} fresh */
function fetchAddresses(fresh) {
  return task.run(async () => {
    addresses = await post("/v1/wallet/receive", { fresh });
  });
}

export function receive() {
  // Drawing must not change the state, so the first fetch waits until it is done.
  if (!addresses && !task.error) queueMicrotask(() => fetchAddresses(false));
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
    button("New addresses", () => fetchAddresses(true), { key: "fresh" }),
  );
}
