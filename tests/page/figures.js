// What a preview promises is what the order then costs and lists.

import assert from "node:assert/strict";
import { eventually } from "./world.js";

/**
 * @param {import("./browser.js").Tab} tab
 * @param {string} tokens
 * @param {string} price
 */
async function previewBid(tab, tokens, price) {
  await tab.page.getByLabel("How").selectOption("limit");
  await tab.fill({ Amount: tokens, "Highest price": price });
  await tab.preview();
  await tab.sees("Left in the book", tab.dialog);
}

/** @param {import("./full-node.test.js").Test} test */
export function figures(test) {
  test("previews the endings of a limit sale, and says that it ran out", async (chain, open) => {
    const node = await chain.trader();
    const tab = await open(node);
    await tab.order("Sell");
    await tab.page.getByLabel("How").selectOption("limit");
    await tab.page.getByLabel("The rest stays").selectOption("standing 3600");
    await tab.fill({ Amount: "88", "Lowest price": "0.002" });
    await tab.preview();
    await tab.sees("Together the 4 offers hold", tab.dialog);
    const [fee, endings, most] = await tab.facts(
      "Network fee",
      "More, if it runs out unsold",
      "Fee at most",
    );
    await tab.press("Confirm and sign");
    await tab.titled("Order placed");
    await chain.mineAll(4);
    /** @type {Activity[]} */
    const [{ id, order }] = (await node.call("/v1/wallet/history?fold=true")).items;
    const item = (/** @type {number} */ id) => node.call(`/v1/wallet/history/${id}`);
    const lots = order?.parts ?? [];
    for (const lot of lots) await eventually(async () => (await item(lot)).offer.end_held_by > 0);

    await chain.rpc("setmocktime", Number(order?.ends) + 1);
    await chain.mine(6);
    await chain.mineAll(4);
    await tab.sees(/^Ran out$/, tab.dialog);
    const paid = BigInt((await item(id)).order.fee);
    assert.ok(paid <= most, `${paid} of ${most}`);
    assert.equal(paid, fee + endings);
    await tab.press("Done");
    await tab.press(`Limit order to sell #${id}`);
    await tab.press(`item #${lots[0]}`);
    await tab.sees("Nobody took it before its end", tab.dialog);
  });

  test("keeps a bid when the fee of the offer before it is raised", async (chain, open) => {
    const node = await chain.trader();
    const offer = await node.place("/v1/wallet/sell", { tokens: "10", price: "9000000" });
    const tab = await open(node);
    await previewBid(tab, "100", "0.0002");
    await tab.confirm();
    const [bid] = (await node.call("/v1/wallet/history?fold=true")).items;
    await tab.press(`Sell #${offer.id}`);
    await tab.press("Raise the fee");
    await tab.sees("a limit order trades from its change", tab.dialog);
    await tab.confirm("Fee raised");
    await chain.mineAll(2);
    await tab.press(`Limit order to buy #${bid.id}`);
    await tab.seesFact("In the book", 100n);
  });

  test("says how much of two bids that share their coin is in the book", async (chain, open) => {
    const node = await chain.trader(1_000, 1.05);
    const tab = await open(node);
    await previewBid(tab, "4000", "0.0002");
    await tab.confirm();
    await previewBid(tab, "4000", "0.000199");
    await tab.sees("this needs more than the wallet has free", tab.dialog);
    await tab.confirm();
    const [{ id }] = (await node.call("/v1/wallet/history?fold=true")).items;
    const row = await eventually(async () => (await node.call("/v1/market/book")).bids[1]);
    assert.ok(row.tokens < 4_000);
    await tab.press(`Limit order to buy #${id}`);
    await tab.seesFact("In the book", BigInt(row.tokens));

    await node.kill();
    await node.start();
    const again = await open(node);
    await again.press(`Limit order to buy #${id}`);
    await again.seesFact("Not in the book just now", 4_000n);
    assert.doesNotMatch(await again.dialog.innerText(), /In the book/);
  });

  test("resumes an ask although the bid beside it now crosses", async (chain, open) => {
    const [node, other] = [await chain.trader(), await chain.trader()];
    const quote = (/** @type {Side} */ side, /** @type {string} */ price) =>
      node.place("/v1/market/quotes", { side, tokens: "300", price, fee_budget: "0" });
    const [bid, ask] = [await quote("buy", "9000000"), await quote("sell", "90000000")];
    await node.kill();
    await other.place("/v1/wallet/sell", { tokens: "300", price: "6000000", allow_crossing: true });
    await chain.mineAll(1);
    await node.start();
    await node.seesAsks(1);
    const waiting = async () => {
      const items = [bid, ask].map(({ id }) => node.call(`/v1/wallet/history/${id}`));
      return (await Promise.all(items)).map((item) => item.live.needs_resume);
    };

    const tab = await open(node);
    await tab.press("Resume quotes");
    await tab.titled("Some quotes stay paused");
    await tab.sees(`Buy #${bid.id} crosses the book`, tab.dialog);
    assert.doesNotMatch(await tab.dialog.innerText(), /allow.crossing/);
    assert.deepEqual(await waiting(), [true, false]);
    await tab.press("Resume them at their prices");
    await tab.check("List at this price");
    await tab.confirm("Quotes resumed");
    assert.deepEqual(await waiting(), [false, false]);
  });

  test("warns of a limit bid over a lot that is too large for it", async (chain, open) => {
    const [node, other] = [await chain.trader(), await chain.trader()];
    await other.place("/v1/wallet/sell", { tokens: "300", price: "6000000" });
    await chain.mineAll(1);
    await node.seesAsks(1);
    const tab = await open(node);
    await previewBid(tab, "290", "0.000218");
    await tab.sees("Check the price: buying at 0.000218", tab.dialog);
    await tab.check("List at this price");
    await tab.confirm();
    assert.equal((await node.call("/v1/market/quotes")).items[0].tokens, "290");
  });

  test("adds up the fees of a payment that children pay for", async (chain, open) => {
    const node = await chain.trader();
    const payment = { to: (await chain.elsewhere()).coin_address, amount: "100000" };
    const { id, fee } = await node.place("/v1/wallet/send", payment);
    await node.place("/v1/wallet/send", payment);
    const tab = await open(node);
    let paid = BigInt(fee);
    for (let child = 0; child < 2; child++) {
      await tab.press(`Send #${id}`);
      await tab.press("Raise the fee");
      await tab.titled(`Raise the fee of Send #${id}`);
      const names = ["Fee so far", "Fee of the new transaction", "Fees in all, afterwards"];
      const [soFar, added, total] = await tab.facts(...names);
      assert.deepEqual([soFar, total], [paid, paid + added]);
      await tab.confirm("Fee raised");
      paid = total;
    }
  });

  for (const wins of [true, false])
    test(`counts ${wins ? "a cancellation" : "a child"} in the fees of a list`, async (chain, open) => {
      const node = await chain.trader();
      const coin = async () => BigInt((await node.call("/v1/wallet/balance")).coin.total);
      const before = await eventually(coin);
      const payee = { to: (await chain.elsewhere()).token_address, amount: "2" };
      const { batch } = await node.place("/v1/wallet/send-many", { payees: Array(45).fill(payee) });
      assert.equal(batch.length, 2);
      const child = await node.place(`/v1/wallet/history/${batch[0]}/bump`, {});
      assert.equal(child.raises, batch[0]);
      const item = (/** @type {number} */ id) => node.call(`/v1/wallet/history/${id}`);
      const held = async (/** @type {number} */ id) => chain.holds((await item(id)).txid);
      const [first, ...rest] = await Promise.all([...batch, child.id].map(held));
      const tab = await open(node);
      await tab.press(`Send #${batch[1]}`);
      await tab.press("Cancel", tab.dialog);
      await tab.press("Confirm and sign");
      await tab.titled("Cancellation sent");
      const cancellation = await held(batch[1]);
      await chain.mineOnly([first, ...(wins ? [cancellation] : rest)]);
      await chain.mine(6);
      await tab.sees(/^Final$/, tab.dialog);
      if (wins) await tab.sees(/^Cancelled$/, tab.dialog);
      else await tab.titled("It went through before the cancellation");
      const [carriers] = await tab.facts("Coin that carries the tokens, in all");
      await tab.seesFact("Network fees, in all", (await eventually(coin)) - before - carriers);
    });

  test("names each payment's payees after a restore from the words", async (chain, open) => {
    const node = await chain.trader();
    const { token_address: ann, coin_address: bob } = await chain.elsewhere();
    await node.call("/v1/wallet/labels", { address: ann, label: "Ann" });
    await node.place("/v1/wallet/send", { to: ann, amount: "40" });
    await node.place("/v1/wallet/send", { to: bob, amount: "100000" });
    const payees = [5, 6].map((amount) => ({ to: ann, amount: String(amount) }));
    await node.place("/v1/wallet/send-many", { payees });
    await chain.mineAll(3);
    const first = await open(node);
    await first.visit("Wallet");
    const buffer = Buffer.from(await first.download("Export labels"));

    const restored = await chain.join();
    const { words } = await node.call("/v1/wallet/words", { passphrase: "" });
    await restored.call("/v1/wallet/restore", { words, passphrase: "" });
    await chain.mine();
    const tab = await open(restored);
    await tab.visit("Wallet");
    const file = { name: "labels.jsonl", mimeType: "text/plain", buffer };
    await tab.page.getByLabel("Import a BIP329 file").setInputFiles(file);
    await tab.sees("Imported: 1.");
    /** @type {Activities} */
    const { items } = await restored.call("/v1/wallet/history");
    const sent = (/** @type {Units} */ tokens) =>
      items.find((it) => it.kind === "send" && it.tokens === tokens);
    assert.deepEqual([sent("-40")?.to, sent("0")?.to, sent("-11")?.payees], [ann, bob, payees]);
    await tab.visit("History");
    await tab.sees(/^Ann$/, tab.page.getByRole("row", { name: `Send #${sent("-40")?.id}` }));
  });
}
