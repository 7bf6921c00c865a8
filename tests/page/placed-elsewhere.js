// An unsigned order that is placed behind the page's back.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { kestrel } from "./world.js";

/**
 * Orders a payment on the page of a watch-only wallet. `submit` places it without the page.
 * @param {import("./litecoin.js").Litecoin} chain
 * @param {import("./full-node.test.js").Open} open
 */
async function orderUnsigned(chain, open) {
  const [owner, node] = [await chain.trader(), await chain.join()];
  const { descriptors } = await owner.call("/v1/wallet");
  await node.call("/v1/wallet/watch", { descriptors });
  await chain.mine();
  const tab = await open(node);
  await tab.order("Send");
  await tab.fill({ To: (await chain.elsewhere()).coin_address, Amount: "0.01" });
  await tab.preview();
  await tab.press("Confirm and get the PSBT");
  await tab.sees("Nothing is placed yet, unless your signer has sent it", tab.dialog);

  const [keys, file] = ["cold.keys", "payment.psbt"].map((name) => join(chain.folder, name));
  await writeFile(keys, (await owner.call("/v1/wallet/backup")).backup);
  await writeFile(file, await tab.download("Download PSBT"));
  const options = ["--network", chain.network, "--keys", keys, "--yes", "--json"];
  const { psbts } = JSON.parse(await kestrel("signer", "sign", file, ...options));
  return { tab, submit: () => node.place("/v1/wallet/signed", { psbts }) };
}

/** @param {import("./full-node.test.js").Test} test */
export function placedElsewhere(test) {
  test("stops calling an order unplaced once it is placed elsewhere", async (chain, open) => {
    const { tab, submit } = await orderUnsigned(chain, open);
    await tab.page.route("**/v1/wallet/unsigned", (route) => route.abort());
    await submit();
    await tab.sees("Unknown:", tab.dialog);
    assert.doesNotMatch(await tab.dialog.innerText(), /Nothing is placed|no longer waits/);
    await tab.unroute();
    await tab.sees("This order no longer waits", tab.dialog);
    assert.doesNotMatch(await tab.dialog.innerText(), /Nothing is placed|Have your signer/);
  });

  test("does not list an order as waiting from an earlier visit", async (chain, open) => {
    const { tab, submit } = await orderUnsigned(chain, open);
    await tab.press("Close");
    await tab.visit("Wallet");
    await tab.button("Open unsigned order 1").waitFor();
    await tab.visit("History");
    await tab.misses("Unsigned orders");
    await submit();
    await tab.page.route("**/v1/wallet/unsigned", () => {});
    await tab.visit("Wallet");
    await tab.sees("Unsigned orders");
    assert.equal(await tab.button("Open unsigned order 1").count(), 0);
  });
}
