// A phone on the node's TLS address: paired to read, revoked, and paired again to trade.

import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { Tab } from "./browser.js";
import { eventually, kestrel } from "./world.js";

const PHONE = { viewport: { width: 390, height: 844 }, ignoreHTTPSErrors: true };

/**
 * Restarts the node with a TLS address, and gives a way to run its commands.
 * @param {import("./world.js").LiteNode} node
 */
async function listen(node) {
  await node.kill();
  await writeFile(join(node.folder, "kestrel.toml"), 'tls_api = "127.0.0.1:0"\n');
  await node.start();
  return async (/** @type {string} */ line) =>
    JSON.parse(await kestrel(...line.split(" "), "--json", "--data-dir", node.folder));
}

/** @param {import("./full-node.test.js").Test} test */
export function phone(test) {
  test("pairs a phone, which is offered only what its token can do", async (chain, open) => {
    const [node, maker] = [await chain.trader(), await chain.trader()];
    await maker.place("/v1/wallet/sell", { tokens: "100", price: "100000" });
    await chain.mineAll(1);
    const run = await listen(node);

    const owner = await open(node);
    await owner.visit("Wallet");
    await owner.fill({ "Name for the phone": "pocket" });
    await owner.press("Show a pairing code");
    await owner.page.getByRole("img", { name: "QR code that pairs a phone" }).waitFor();
    const certificate = new X509Certificate(await readFile(join(node.folder, "self-signed.crt")));
    await owner.sees(certificate.fingerprint256.replaceAll(":", " "));
    const link = await owner
      .region("Phones")
      .getByText(/^https:/)
      .innerText();
    await owner.review("pairing");

    const browser = owner.page.context().browser();
    assert.ok(browser);
    const tab = await Tab.open(browser, new URL(link).origin, PHONE);
    const { page } = tab;
    /** @type {string[]} */
    const forbidden = [];
    page.on("response", (reply) => reply.status() === 403 && forbidden.push(reply.url()));
    const fits = async (/** @type {string} */ name) => {
      await tab.screenshot(`phone-${name}`);
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390, name);
    };
    await tab.sees("Pair this device");
    await fits("unpaired");

    await page.goto(link);
    await tab.sees(/^1.000 KST$/, tab.region("Balance"));
    assert.doesNotMatch(page.url(), /pair/);
    await tab.sees("1 offer", tab.region("Order book"));
    assert.equal(await tab.region("Order").or(tab.button(/^Buy/)).count(), 0);
    await fits("reading");
    await tab.press("Dismiss", tab.region("While you were away"));
    await tab.misses("While you were away");
    assert.notDeepEqual((await node.call("/v1/wallet/news")).notices, []);
    // What has left the news is news again if it returns, as a deposit does after a fork.
    await tab.alter("/v1/wallet/news", () => ({ notices: [], cursor: "none" }));
    await page.reload();
    await eventually(() => page.evaluate(() => localStorage.getItem("dismissed") === "[]"));
    await tab.unroute();
    await tab.press("Dismiss", tab.region("While you were away"));
    await page.reload();
    for (const [view, text] of [
      ["History", "As of"],
      ["Network", "Providers"],
      ["Wallet", "only read"],
    ]) {
      await tab.visit(view);
      await tab.sees(text);
      await fits(view.toLowerCase());
    }
    assert.equal(await page.locator("input").count(), 0);

    await run("access revoke pocket");
    await tab.sees("The node no longer takes this device’s token.");
    await page.goto(link);
    await tab.sees("This code has been used");

    // The offer is at that very price, which leaves no room for prices that move.
    const terms = "--buy-at-most 0.00001 --sell-at-least 0.00002 --daily-fees 0.01";
    await tab.fill({ Link: (await run(`pair pocket trade ${terms}`)).link });
    await tab.press("Pair");
    await tab.press(/^Buy 100.KST for/, tab.region("Order book"));
    await tab.titled("Buy 100 KST");
    await fits("preview");
    await tab.confirm();
    await chain.mineAll(1);
    await tab.sees(/^1.100 KST$/, tab.region("Balance"));
    assert.equal(await tab.button(/^(Send|Receive)$/).count(), 0);

    await tab.order("Sell");
    await page.getByLabel("How").selectOption("quote");
    await tab.fill({ Amount: "100", Price: "0.00003" });
    await tab.preview();
    await tab.confirm("Quote posted");
    await maker.seesAsks(1);
    await fits("trading");
    assert.deepEqual(forbidden, []);

    await tab.fill({ Amount: "100", Price: "0.00001" });
    await tab.press("Preview");
    await tab.sees(/token can.t sell 100.KST for under 0.002/, tab.region("Order"));
    await tab.fill({ Price: "0.00004" });
    await tab.preview();

    // Trading goes off once the page has seen the revocation, so that comes after the press.
    await page.route("**/v1/market/quotes", async (route) => {
      if (route.request().method() === "POST") await run("access revoke pocket");
      await route.continue();
    });
    const refusalOf = (/** @type {string} */ path) =>
      page.waitForResponse((reply) => reply.status() === 401 && reply.url().includes(path));
    await Promise.all([refusalOf("/v1/wallet"), tab.press("Confirm and sign")]);
    // The dialog must outlast the redrawing that those refusals bring.
    for (let round = 0; round < 3; round++) await refusalOf("/v1/status");
    await tab.sees("The node no longer takes this device’s token.", tab.dialog);
    await tab.sees("Trading is off until this device is paired again.", tab.dialog);
    await tab.press("Close", tab.dialog);
    await tab.sees("Pair this device");
    await tab.close();
  });

  test("leaves a phone's order on a watch-only wallet to the node's computer", async (chain, open) => {
    const [keys, maker, node] = [await chain.trader(), await chain.trader(), await chain.join()];
    const { descriptors } = await keys.call("/v1/wallet");
    await node.call("/v1/wallet/watch", { descriptors });
    await maker.place("/v1/wallet/sell", { tokens: "100", price: "100000" });
    await chain.mineAll(1);
    const run = await listen(node);
    const browser = (await open(node)).page.context().browser();
    assert.ok(browser);
    const { link } = await run("pair pocket trade --buy-at-most 0.00001 --daily-fees 0.01");
    const tab = await Tab.open(browser, link, PHONE);
    await tab.press(/^Buy 100.KST for/, tab.region("Order book"));
    await tab.press("Confirm for the signer");
    await tab.sees("from the Wallet view on the node’s computer", tab.dialog);
    assert.equal(await tab.button("Place the order").count(), 0);
    assert.equal((await node.call("/v1/wallet/unsigned")).orders.length, 1);
    await tab.close();
  });
}
