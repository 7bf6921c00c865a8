// A watch-only wallet, with `kestrel signer` as its signer.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import { Tab } from "./browser.js";
import { eventually, kestrel } from "./world.js";

/**
 * @param {import("./world.js").World} world
 * @param {Promise<import("playwright-core").Browser>} browser
 */
export function watching(world, browser) {
  it("watches descriptors, and pays with a PSBT that comes back as a binary file", async () => {
    const node = await world.join();
    const [keys, file] = ["cold.keys", "payment.psbt"].map((name) => join(world.folder, name));
    const signer = (/** @type {string[]} */ ...args) =>
      kestrel("signer", "--network", node.network, ...args);
    await signer("create", keys, "--no-passphrase");
    const tab = await Tab.open(await browser, node.link);
    await tab.press("Watch only");
    await tab.fill({ Descriptors: await signer("descriptors", "--keys", keys) });
    await tab.press("Watch this wallet");
    const { coin_address: own } = await eventually(() => node.call("/v1/wallet/receive", {}));
    await world.faucet(own);
    await eventually(async () => (await node.call("/v1/wallet/balance")).coin.spendable > 0);

    await tab.order("Send");
    await tab.fill({ To: own, Amount: "0.0001" });
    await tab.press("Preview");
    await tab.press("Confirm and get the PSBT");
    await tab.sees("Nothing is placed yet", tab.dialog);
    await tab.press("Close");
    await tab.fill({ To: own, Amount: "0.0002" });
    await tab.press("Preview");
    await tab.sees("a coin that unsigned order 1 spends too", tab.dialog);
    await tab.press("Close");
    await tab.visit("Wallet");
    await tab.sees(own, tab.region("Unsigned orders"));
    await tab.review("unsigned-list");
    await tab.press("Open unsigned order 1");
    const psbt = await tab.download("Download PSBT");
    await tab.fill({ "Or paste what the signer gave": psbt });
    await tab.press("Place the order");
    await tab.sees("is not signed", tab.dialog);
    await tab.review("unsigned-order");

    await writeFile(file, psbt);
    const { psbts } = JSON.parse(await signer("sign", file, "--keys", keys, "--yes", "--json"));
    await writeFile(file, Buffer.from(psbts[0], "base64"));
    await tab.dialog.getByLabel("Signed files").setInputFiles(file);
    await tab.loseReply("**/v1/wallet/signed");
    await tab.press("Place the order");
    await tab.sees("may or may not be placed", tab.dialog);
    await tab.misses("Nothing is placed yet");
    await tab.press("Close");
    await tab.press("Show it");
    await tab.dialog.getByLabel("Signed files").setInputFiles(file);
    await tab.confirm("Payment sent", "Place the order");
    await tab.misses("An order is in doubt");
    await tab.sees("No order waits");
    assert.equal((await node.call("/v1/wallet/history")).items[0].to, own);

    await node.settled();
    await tab.fill({ Payees: `${own},0.0003\n${own},0.0004` });
    await tab.press("Preview the payments");
    await tab.press("Confirm and get the PSBT");
    await tab.sees("Nothing is placed yet", tab.dialog);
    await tab.sees("2 payees", tab.dialog);
    await tab.press("Close");
    const { link } = await node.call("/v1/wallet/link", { to: own, amount: "40000" });
    await tab.visit("Trade");
    await tab.fill({ To: link });
    await tab.preview();
    await tab.sees("Unsigned order 2 is not placed yet, but may still pay this amount", tab.dialog);
    await tab.close();
  });
}
