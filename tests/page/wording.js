// Receipts and refusals say what is true now, in words that a trader can act on.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { eventually, kestrel } from "./world.js";

/**
 * Changes the node's reply to an order, and not to its preview.
 * @param {import("./browser.js").Tab} tab
 * @param {string} url
 * @param {(reply: any) => object} changes
 */
function alterReply(tab, url, changes) {
  return tab.page.route(url, async (route) => {
    if (route.request().postDataJSON().dry_run) return route.continue();
    const response = await route.fetch();
    if (!response.ok()) return route.fulfill({ response });
    const real = await response.json();
    await route.fulfill({ json: { ...real, ...changes(real) } });
  });
}

/** @param {import("./full-node.test.js").Test} test */
export function wording(test) {
  test("says so if a payment is mined without its higher fee", async (chain, open) => {
    const node = await chain.trader();
    const payment = { to: (await chain.elsewhere()).token_address, amount: "5" };
    const { id, txid } = await node.place("/v1/wallet/send", payment);
    const first = await chain.holds(txid);
    const tab = await open(node);
    await tab.press(`Send #${id}`);
    await tab.press("Raise the fee");
    await tab.press("Confirm and sign");
    await tab.titled("Fee raised");
    await chain.mineOnly([first]);
    await tab.titled("It was mined at another fee");
  });

  test("words a limit order by its limit, and by what it waits for now", async (chain, open) => {
    const tab = await open(await chain.trader());
    await tab.page.getByLabel("How").selectOption("limit");
    await tab.fill({ Amount: "100", "Highest price": "0.0002" });
    await tab.preview();
    await tab.titled("Limit order to buy 100 KST");
    await alterReply(tab, "**/v1/market/buy", () => ({
      skipped: ["listing the rest, for now: the node is not synced"],
    }));
    const json = { code: "key_expired", message: "that key has expired" };
    const refuse = (/** @type {import("playwright-core").Route} */ route) =>
      route.fulfill({ status: 409, json });
    await tab.page.route("**/v1/market/buy", refuse, { times: 1 });
    await tab.press("Confirm and sign");
    await tab.sees("The terms that you saw (100 KST for at most 0.02 coin)", tab.dialog);
    await tab.press("Confirm and sign");
    await tab.sees(/^Open$/, tab.dialog);
    assert.doesNotMatch(await tab.dialog.innerText(), /listing the rest/);
  });

  test("drops a maker's silence once its swap is sent, and reprices no filled quote", async (chain, open) => {
    const [maker, taker] = [await chain.trader(), await chain.trader()];
    const ask = { side: "sell", tokens: "100", price: "2000000", fee_budget: "0" };
    const { id } = await maker.place("/v1/market/quotes", ask);
    const [makers, takers] = [await open(maker), await open(taker)];
    await makers.press(`Reprice quote ${id}`);
    await taker.seesAsks(1);
    await alterReply(takers, "**/v1/market/buy", ({ fills: [fill] }) => ({
      fills: [{ ...fill, tokens: "60" }],
      skipped: [`item ${fill.item.id} is signed, but the maker did not answer`, "a row has gone"],
    }));
    await takers.fill({ Amount: "100" });
    await takers.preview();
    await takers.press("Confirm and sign");
    await takers.titled("Order placed");
    await takers.sees("A row has gone", takers.dialog);
    assert.doesNotMatch(await takers.dialog.innerText(), /did not answer/);

    await eventually(async () => (await maker.call("/v1/market/quotes")).items.length === 0);
    await makers.dialog.getByLabel("Price").fill("0.0003");
    await makers.press("Preview", makers.dialog);
    await makers.sees("is filled; give a new amount", makers.dialog);
  });

  test("makes no link that can't be paid, and asks for an amount that a link lacks", async (chain, open) => {
    const node = await chain.trader();
    const tab = await open(node);
    await tab.order("Receive");
    await tab.toggle("Ask for a payment");
    await tab.page.getByLabel("To be paid in").selectOption("coin");
    await tab.fill({
      "Amount to ask for (optional)": "0.000001",
      "Your own label (optional)": "A",
    });
    await tab.press("Make a link");
    await tab.sees("relay no payment of under");
    assert.deepEqual((await node.call("/v1/wallet/labels")).labels, []);

    await tab.order("Send");
    await tab.fill({ To: `kestrel:${(await chain.elsewhere()).token_address}` });
    await tab.press("Preview");
    await tab.sees("This link names no amount");
  });

  test("calls a watch-only cancellation what it is, also from the Wallet view", async (chain, open) => {
    const node = await chain.join();
    const [keys, descriptors] = ["cold.keys", "cold.txt"].map((name) => join(chain.folder, name));
    const signer = (/** @type {string[]} */ ...args) =>
      kestrel("signer", "--network", chain.network, ...args);
    await signer("create", keys, "--no-passphrase");
    await writeFile(descriptors, await signer("descriptors", "--keys", keys));
    await kestrel("wallet", "watch", descriptors, "--data-dir", node.folder);
    await chain.fund(node, 1_000, 1);
    const sign = async (/** @type {UnsignedOrder} */ { unsigned, psbts }) => {
      const file = join(chain.folder, `${unsigned}.psbt`);
      await writeFile(file, psbts.join("\n"));
      return JSON.parse(await signer("sign", file, "--keys", keys, "--yes", "--json")).psbts;
    };
    const order = (/** @type {string} */ path, /** @type {object} */ body) =>
      eventually(() => node.call(path, body));
    const payment = { to: (await chain.elsewhere()).token_address, amount: "5" };
    const psbts = await sign(await order("/v1/wallet/send", payment));
    const { id } = await order("/v1/wallet/signed", { psbts });
    const cancellation = await order(`/v1/wallet/history/${id}/cancel`, {});

    const tab = await open(node);
    await tab.visit("Wallet");
    await tab.press(`Open unsigned order ${cancellation.unsigned}`);
    await tab.fill({ "Or paste what the signer gave": (await sign(cancellation))[0] });
    await tab.confirm("Cancellation sent", "Place the order");
  });
}
