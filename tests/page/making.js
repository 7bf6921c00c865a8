// A maker's quotes and outputs. Its prices are too far from the demo's for anyone else to take.

import assert from "node:assert/strict";
import { afterEach, before, beforeEach, it } from "node:test";
import { Tab } from "./browser.js";
import { eventually } from "./world.js";

/**
 * @param {import("./world.js").World} world
 * @param {Promise<import("playwright-core").Browser>} browser
 */
export function making(world, browser) {
  /** @type {import("./world.js").LiteNode} */
  let node;
  /** @type {Tab} */
  let tab;

  before(async () => (node = await world.trader("", 1)));
  beforeEach(async () => {
    await node.settled();
    tab = await Tab.open(await browser, node.link);
    await tab.sees("Confirmed", tab.region("Balance"));
  });
  afterEach(() => tab.close());

  /** @returns {Promise<Activity[]>} */
  const quotes = async () => {
    /** @type {Activities} */
    const { items } = await node.call("/v1/wallet/history?open=true");
    return items.filter(({ state }) => state === "negotiating");
  };

  it("lists, splits and merges outputs", async () => {
    await tab.visit("Wallet");
    const card = tab.region("Outputs");
    await tab.sees("1 output.", card);
    await tab.fill({ "Parts to split the largest into": "a few" });
    await tab.press("Split");
    await tab.sees("whole number", card);
    await tab.fill({ "Parts to split the largest into": "4" });
    await tab.press("Split");
    await tab.sees("your largest output of KST", tab.dialog);
    await tab.confirm("Split sent");
    await tab.sees("4 outputs.", card);
    await tab.review("outputs");
    await node.settled();
    await tab.press("Merge all");
    await tab.confirm("Merge sent");
    await tab.sees("1 output.", card);
    await tab.visit("History");
    for (const title of [/^Split #/, /^Merge #/]) await tab.sees(title);
    await tab.sees("counts only what has moved on the chain");
  });

  it("shows a quote's fee budget, changes the quote in one step, and withdraws all", async () => {
    await tab.order("Sell");
    await tab.page.getByLabel("How").selectOption("quote");
    await tab.toggle("Takers and fees");
    await tab.fill({
      Amount: "50",
      Price: "0.002",
      "Least fee rate that takers pay": "3,5",
      "Most to spend on splitting and cancelling": "0.00004",
    });
    await tab.review("quote-form");
    await tab.press("Preview");
    await tab.sees("Your own fees, at most", tab.dialog);
    await tab.sees(/^0.00004 coin$/, tab.dialog);
    await tab.confirm("Quote posted");
    const [{ id }] = await quotes();

    await tab.press(`Split for a quote #${id + 1}`);
    await tab.sees(`quote #${id}`, tab.dialog);
    await tab.press("Close");
    await tab.press(`Sell #${id}`);
    await tab.sees("3.5 units a virtual byte", tab.dialog);
    await tab.press("Change");
    await tab.dialog.getByLabel("Amount").fill("40");
    await tab.dialog.getByLabel("Price").fill("0.003");
    await tab.review("quote-change");
    await tab.press("Preview", tab.dialog);
    await tab.sees("+0.12 coin", tab.dialog);
    await tab.confirm("Quote changed");
    const legs = (await quotes()).map((quote) => [quote.id, quote.tokens, quote.coin]);
    assert.deepEqual(legs, [[id, "-40", "12000000"]]);

    await tab.press(`Reprice quote ${id}`);
    await tab.dialog.getByLabel("Price").fill("0.000001");
    await tab.press("Preview", tab.dialog);
    await tab.sees("under a bid", tab.dialog);
    await tab.press("Confirm and sign", tab.dialog);
    assert.equal(await tab.dialog.getByLabel("List at this price").isChecked(), false);
    assert.equal((await quotes())[0].coin, "12000000");
    await tab.press("Close");

    await node.call("/v1/market/quotes", { side: "buy", tokens: "20", price: "400" });
    await tab.visit("Wallet");
    await tab.press("Withdraw all");
    await tab.confirm("Quotes withdrawn", "Withdraw them");
    assert.deepEqual(await quotes(), []);
  });

  it("sets a ladder of 64 quotes, and moves it in one step", async () => {
    for (const [view, ask, lowest] of [
      ["Wallet", "0.002", 2000000],
      ["Trade", "0.003", 3000000],
    ]) {
      await tab.visit(String(view));
      await tab.press("Set a ladder");
      await tab.fill({
        "Lowest ask": String(ask),
        "Highest bid": "0.000001",
        "Step between quotes": "0.00000001",
        "Quotes on each side": "32",
        "Size of each": "10",
      });
      await tab.review("ladder-form");
      await tab.press("Preview", tab.dialog);
      await tab.sees("to 0.00000069 coin per KST", tab.dialog);
      await tab.confirm("Ladder set");
      const all = await quotes();
      const asks = all.filter(({ kind }) => kind === "sell").map(({ coin }) => Number(coin));
      assert.deepEqual([all.length, Math.min(...asks)], [64, lowest]);
    }
    await node.call("/v1/market/quotes/ladder", { quotes: [] });
  });

  it("resumes quotes with one click after a restart", async () => {
    await node.call("/v1/market/quotes", { side: "buy", tokens: "20", price: "400" });
    await node.kill();
    await node.start();
    await tab.close();
    tab = await Tab.open(await browser, node.link);
    await tab.sees("because the node has restarted");
    await tab.press("Resume quotes");
    await eventually(async () => (await quotes())[0].live?.needs_resume === false);
  });
}
