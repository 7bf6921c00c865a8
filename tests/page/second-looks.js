// What a trader must get to see before paying, dismissing or handing out an address.

import assert from "node:assert/strict";
import { before, it } from "node:test";
import { Tab } from "./browser.js";
import { eventually } from "./world.js";

const PASSPHRASE = "correct horse";

/**
 * @param {import("./world.js").World} world
 * @param {Promise<import("playwright-core").Browser>} browser
 */
export function secondLooks(world, browser) {
  /** @type {import("./world.js").LiteNode} */
  let node;
  /** One of its deposits. @type {Activity} */
  let item;

  before(async () => {
    node = await world.trader(PASSPHRASE, 2);
    item = await node.newest();
  });

  it("puts warnings first in the news, and dismisses none that it has not shown", async () => {
    const tab = await Tab.open(await browser, node.link);
    const notices = Array.from({ length: 12 }, (_, at) => ({
      what: at < 7 ? "sold" : "spent",
      text: `Notice ${at}.`,
      item: { ...item, id: 100 + at },
    }));
    await tab.alter("/v1/wallet/news", () => ({ notices }));
    const banner = tab.region("While you were away");
    await tab.sees("Notice 11.", banner);
    assert.equal(await tab.button("Dismiss").count(), 0);
    await tab.press("Show all 12");
    await tab.button("Dismiss").waitFor();
    assert.equal(await banner.getByText(/^Notice/).count(), 12);
    await tab.close();
  });

  it("does not give a listing's time for that of its offer's end", async () => {
    const tab = await Tab.open(await browser, node.link);
    const notices = [{ what: "ran_out", text: "It ran out.", item }];
    await tab.alter("/v1/wallet/news", () => ({ notices }));
    await tab.sees(/^Listed /, tab.region("While you were away"));
    await tab.close();
  });

  it("opens the history on its newest page, with all items", async () => {
    const tab = await Tab.open(await browser, node.link);
    await tab.alter("/v1/wallet/history", () => ({ items: [item], next: 1 }));
    await tab.visit("History");
    await tab.press("Open");
    await tab.press("Older");
    await tab.sees("Page 2");
    await tab.visit("Trade");
    const asked = tab.page.waitForRequest(/wallet\/history.*limit=25/);
    await tab.visit("History");
    assert.match((await asked).url(), /open=false$/);
    await tab.sees("Page 1");
    await tab.close();
  });

  it("shows each payer's index, and a link only beside what it was made from", async () => {
    const tab = await Tab.open(await browser, node.link);
    await tab.order("Receive");
    await tab.toggle("Ask for a payment");
    await tab.fill({ "Amount to ask for (optional)": "7", "Your own label (optional)": "Ann" });
    await tab.press("Make a link");
    await tab.page.getByRole("img", { name: "QR code" }).waitFor();
    const { token_index: next } = await node.call("/v1/wallet/receive", { fresh: true });
    await tab.sees(`This link’s address has index ${next - 1}.`);
    await tab.press("New addresses");
    await tab.sees(`For KST (index ${next + 1})`);

    await tab.visit("History");
    await tab.visit("Trade");
    await tab.toggle("Ask for a payment");
    assert.equal(await tab.box("Amount to ask for (optional)").inputValue(), "7");
    await tab.fill({ "Amount to ask for (optional)": "8" });
    await tab.button("Make a link").waitFor();
    assert.equal(await tab.box("Your own label (optional)").inputValue(), "Ann");
    await tab.close();
  });

  it("shows no link for an amount that was corrected while the node made it", async () => {
    const tab = await Tab.open(await browser, node.link);
    await tab.order("Receive");
    await tab.toggle("Ask for a payment");
    const amount = tab.box("Amount to ask for (optional)");
    let calls = 0;
    // The first call only tries the link.
    await tab.page.route("**/v1/wallet/link", async (route) => {
      if (++calls === 2) await amount.fill("400");
      await route.continue();
    });
    await amount.fill("40");
    await tab.press("Make a link");
    await eventually(async () => (await amount.inputValue()) === "400");
    await tab.press("Make a link");
    await tab.sees(/amount=400$/);
    await tab.close();
  });

  it("suggests no index to a restored wallet, since an open invoice may have it", async () => {
    const restored = await world.join();
    const words = "legal winner thank year wave sausage worth useful legal winner thank yellow";
    await restored.call("/v1/wallet/restore", { words, passphrase: "" });
    await eventually(() => restored.call("/v1/wallet/balance"));
    await eventually(async () => (await restored.call("/v1/wallet")).rescanning_from === null);
    const tab = await Tab.open(await browser, restored.link);
    await tab.order("Receive");
    await tab.press("New addresses");
    await tab.sees("was restored or copied");
    const text = await tab.region("Order").innerText();
    assert.match(text, /link or invoice may have any index from \d+ on/);
    assert.doesNotMatch(text, /That is \d|--resume-from/);
    await tab.close();
  });

  it("opens a preview at its amounts, in a window that is too low for all of it", async () => {
    await node.call("/v1/wallet/lock", {});
    const { coin_address: to } = await node.call("/v1/wallet/receive", {});
    const viewport = { width: 1366, height: 650 };
    const tab = await Tab.open(await browser, node.link, { viewport });
    await tab.alter("/v1/wallet/send", () => ({ warnings: Array(8).fill("A warning.") }));
    await tab.order("Send");
    await tab.fill({ To: to, Amount: "0.001" });
    await tab.preview();
    await tab.dialog.locator("[type=password]:focus").waitFor();
    const scroll = await tab.dialog.evaluate((it) => [
      it.scrollHeight > it.clientHeight,
      it.scrollTop,
    ]);
    assert.deepEqual(scroll, [true, 0]);
    await tab.close();
  });

  it("lists what is left of a limit order, and names the order beside its quote", async () => {
    const tab = await Tab.open(await browser, node.link);
    const figures = { tokens: "100", limit: "100000", traded: "70", resting: "30", fee: "0" };
    const open = { ...item, state: "negotiating" };
    const order = { ...open, id: 50, kind: "order", order: { side: "sell", ...figures } };
    const quote = { ...open, id: 51, kind: "sell", tokens: "-30", coin: "30000", part_of: 50 };
    await tab.alter("/v1/wallet/history", () => ({ items: [order] }));
    await tab.alter("/v1/market/quotes", () => ({ items: [quote] }));
    await tab.sees(/^Selling the last 30.KST of 100.KST at/, tab.region("Your open orders"));
    await tab.sees("the rest of limit order #50", tab.region("Your live quotes"));
    await tab.close();
  });

  it("says in a whole sentence why a purchase fell short", async () => {
    const tab = await Tab.open(await browser, node.link);
    const notes = await tab.page.evaluate(async (item) => {
      const { tradeReceipt } = await import(String("/page/receipts.js"));
      const fills = [{ tokens: "3", price: "30", item }];
      return [[], ["the next swap: too little coin"]].map((skipped) =>
        tradeReceipt("buy", 5n, { fills, skipped }).notes([item]).slice(1),
      );
    }, item);
    assert.deepEqual(notes, [
      ["The rest was no longer to be had on the terms that you confirmed."],
      ["Left out: the next swap: too little coin."],
    ]);
    await tab.close();
  });

  it("gets a link to Alice's page from the demo that works after the tour", async () => {
    const tab = await Tab.open(await browser, world.told(/Alice's page is now at (\S+)/));
    await tab.sees("at block", tab.region("Balance"));
    await tab.close();
  });

  it("refuses a ladder whose quotes have no step between them", async () => {
    const tab = await Tab.open(await browser, node.link);
    await tab.visit("Wallet");
    await tab.press("Set a ladder");
    await tab.fill({
      "Lowest ask": "1",
      "Step between quotes": "0",
      "Quotes on each side": "2",
      "Size of each": "1",
    });
    await tab.press("Preview", tab.dialog);
    await tab.sees("The step must be above zero", tab.dialog);
    await tab.close();
  });
}
