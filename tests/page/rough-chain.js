// Forks and fee spikes while an order's dialog is open.

import assert from "node:assert/strict";
import { eventually } from "./world.js";

/** @param {import("./full-node.test.js").Test} test */
export function roughChain(test) {
  test("follows a purchase through forks before and after it is signed", async (chain, open) => {
    const [seller, buyer] = [await chain.trader(), await chain.trader()];
    await seller.place("/v1/wallet/sell", { tokens: "300", price: "6000000" });
    await chain.mineAll(1);
    await buyer.seesAsks(1);
    const tab = await open(buyer);
    const preview = async () => {
      await tab.fill({ Amount: "300" });
      await tab.preview();
      await tab.titled("Buy 300 KST");
    };
    await preview();
    await chain.fork(1);
    await tab.press("Confirm and sign");
    await tab.titled("Nothing was signed");
    assert.equal((await buyer.newest()).kind, "receive");
    await tab.press("OK");

    await chain.mineAll(1);
    await buyer.seesAsks(1);
    await preview();
    await tab.press("Confirm and sign");
    await tab.titled("Order placed");
    await chain.mineAll(1);
    await tab.sees(/^Confirmed$/, tab.dialog);
    await chain.fork(1);
    await tab.sees(/^Reorged$/, tab.dialog);
    await tab.sees(/^1.000\b/, tab.page.locator("[aria-label=Balance]"));
    await chain.mineAll(1);
    await chain.mine(6);
    await tab.sees(/^Final$/, tab.dialog);
    await tab.sees(/^1.300\b/, tab.page.locator("[aria-label=Balance]"));
    assert.deepEqual(await tab.facts("Tokens", "Base coin"), [300n, -6_000_000n]);
  });

  test("pays once if a fork comes while a payment is in doubt", async (chain, open) => {
    const [node, payee] = [await chain.trader(), await chain.trader()];
    const { token_address: To } = await payee.call("/v1/wallet/receive", {});
    const tab = await open(node);
    await tab.order("Send");
    await tab.fill({ To, Amount: "40" });
    await tab.preview();
    await tab.titled("Send KST");
    await tab.loseReply("**/v1/wallet/send");
    await tab.press("Confirm and sign");
    await tab.sees("may or may not be placed", tab.dialog);
    await chain.mineAll(1);
    await chain.fork(1);
    await tab.press("Confirm and sign");
    await tab.titled("Payment sent");
    await tab.sees(/^Reorged$/, tab.dialog);
    await chain.mineAll(1);
    await tab.sees(/^Confirmed$/, tab.dialog);
    assert.equal((await payee.call("/v1/wallet/balance")).tokens.total, "1040");
  });

  test("keeps to its fee in a spike, says that it is refused, and raises it", async (chain, open) => {
    const node = await chain.trader();
    const tab = await open(node);
    await tab.order("Send");
    await tab.fill({ To: (await chain.elsewhere()).token_address, Amount: "40" });
    await tab.preview();
    await tab.titled("Send KST");
    const [agreed] = await tab.facts("Network fee");
    await chain.spike(60);
    await tab.press("Confirm and sign");
    await tab.titled("Providers refuse the order");
    const { id, fee } = await node.newest();
    assert.equal(fee, String(agreed));
    await tab.press("Done");

    // Providers tell their rates with each block.
    await chain.mine();
    await eventually(async () => (await node.call("/v1/wallet")).fee_rate > 60);
    await tab.press(`Send #${id}`);
    await tab.press("Raise the fee");
    await tab.titled(`Raise the fee of Send #${id}`);
    const [total] = await tab.facts("Fees in all, afterwards");
    await tab.press("Confirm and sign");
    await tab.titled("Fee raised");
    await chain.holds((await node.newest()).txid);
    await chain.mine();
    await tab.sees(/^Confirmed$/, tab.dialog);
    await tab.titled("Fee raised");
    assert.equal((await node.newest()).fee, String(total));
  });

  test("says when blocks pass a payment over, and mends it from the banner", async (chain, open) => {
    const node = await chain.trader();
    const tab = await open(node);
    const to = (await chain.elsewhere()).token_address;
    const { id, txid } = await node.place("/v1/wallet/send", { to, amount: "40" });
    await chain.holds(txid);
    await chain.mineOnly([]);
    await chain.mineOnly([]);
    await tab.press(`Mend item #${id}`);
    await tab.titled(`Raise the fee of Send #${id}`);
    await tab.press("Confirm and sign");
    await tab.titled("Fee raised");
    assert.deepEqual((await node.call("/v1/wallet")).stuck, []);
  });

  test("accounts for a mixed list of several transactions, through a fork", async (chain, open) => {
    const [node, payee] = [await chain.trader(2_000), await chain.trader()];
    const coinOf = async (/** @type {import("./world.js").LiteNode} */ it) =>
      BigInt((await it.call("/v1/wallet/balance")).coin.total);
    const before = await coinOf(node);
    const to = await payee.call("/v1/wallet/receive", {});
    const lines = Array.from({ length: 45 }, (_, at) => `${to.token_address},${at + 1}`);
    for (const at of [0, 20, 47]) lines.splice(at, 0, `${to.coin_address},0.001`);
    const tab = await open(node);
    await tab.visit("Wallet");
    await tab.fill({ Payees: lines.join("\n") });
    await tab.press("Preview the payments");
    await tab.sees("48 payees", tab.dialog);
    const names = ["Tokens", "Base coin", "Coin that carries the tokens"];
    const [tokens, coin, carriers, fee] = await tab.facts(...names, "Network fee");
    assert.deepEqual([tokens, coin], [-1_035n, -300_000n]);
    await tab.press("Confirm and sign");
    await tab.titled("Payments sent");

    const { batch } = await node.newest();
    assert.ok(batch.length > 1);
    const allRead = (/** @type {string} */ state) =>
      eventually(
        async () => (await tab.dialog.getByText(state, { exact: true }).count()) === batch.length,
      );
    await chain.mineAll(batch.length);
    await allRead("Confirmed");
    await chain.fork(1);
    await allRead("Reorged");
    await chain.mineAll(batch.length);
    await allRead("Confirmed");
    const totals = await tab.facts(...[...names, "Network fees"].map((it) => `${it}, in all`));
    assert.deepEqual(totals, [tokens, coin, carriers, -fee]);
    assert.equal((await coinOf(node)) - before, coin + carriers - fee);
    assert.equal((await payee.call("/v1/wallet/balance")).tokens.total, "2035");
  });
}
