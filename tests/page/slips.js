// Slips of the hand, and things that change while the trader looks. Real nodes answer, and each test stands alone.

import assert from "node:assert/strict";
import { afterEach, before, beforeEach, it } from "node:test";
import { NARROW, Tab } from "./browser.js";
import { eventually } from "./world.js";

const PASSPHRASE = "correct horse";

/**
 * @param {import("./world.js").World} world
 * @param {Promise<import("playwright-core").Browser>} browser
 */
export function slips(world, browser) {
  /** @type {import("./world.js").LiteNode} */
  let node;
  /** @type {import("./world.js").LiteNode} */
  let maker;
  /** @type {Tab} */
  let tab;
  let to = "";

  before(async () => {
    [node, maker] = [await world.trader(PASSPHRASE), await world.trader("")];
    to = world.told(/address=(\w+)/);
  });
  beforeEach(async () => {
    await Promise.all([node.settled(), maker.settled()]);
    await node.call("/v1/wallet/unlock", { passphrase: PASSPHRASE });
    tab = await Tab.open(await browser, node.link, { hasTouch: true });
    await tab.sees("Confirmed", tab.region("Balance"));
  });
  afterEach(() => tab.close());

  /** @returns {Promise<number>} */
  const newestItem = async () => (await node.call("/v1/wallet/history")).items[0].id;
  /** @returns {Promise<Activity>} */
  const pay = () => eventually(() => node.call("/v1/wallet/send", { to, amount: "3" }));

  /** @param {Record<string, string>} values */
  const fillPayment = async (values) => {
    await tab.order("Send");
    await tab.fill({ To: to, ...values });
  };

  /**
   * Posts a quote to buy 20 KST, at a price too low for the demo's own traders to take.
   * @param {import("./world.js").LiteNode} buyer
   * @param {string} price
   * @returns {Promise<Activity>}
   */
  const bid = (buyer, price) =>
    eventually(() => buyer.call("/v1/market/quotes", { side: "buy", tokens: "20", price }));

  it("signs nothing on the second half of a double click or a double tap", async () => {
    const { page } = tab;
    const before = await newestItem();
    let orders = 0;
    page.on("request", (request) => (orders += Number("idempotency-key" in request.headers())));
    // The page's clock stands still, so the second half is prompt however busy the machine is.
    await page.clock.install();
    /** @type {(name: string, first: "click" | "tap", second: (x: number, y: number) => Promise<void>) => Promise<void>} */
    const double = async (name, first, second) => {
      const button = tab.button(name);
      // The moment to pause at may have passed by the time that a busy browser is told of it. And if
      // trading goes off just then, the clock must run for the page to see it come back.
      await eventually(async () => {
        await page.clock.resume();
        await button.click({ trial: true });
        await page.clock.pauseAt(await page.evaluate(() => Date.now() + 500));
        return tab.isPressedBy(() => button[first]({ timeout: 10_000 }).catch(() => {}));
      });
      const box = await eventually(() => tab.button("Confirm and sign").boundingBox());
      await second(box.x + box.width / 2, box.y + box.height / 2);
      await page.clock.resume();
      await tab.press("Close");
    };
    // Other tests buy the demo's offers meanwhile, and nobody wants one at this price.
    await eventually(() => maker.call("/v1/wallet/sell", { tokens: "9", price: "450000" }));
    await tab.narrowBook(({ price }) => price === "450000");
    await double("Buy 9 KST for 0.0045 coin", "click", (x, y) => page.mouse.click(x, y));
    await page.setViewportSize(NARROW);
    await fillPayment({ Amount: "1" });
    await double("Preview", "tap", (x, y) => page.touchscreen.tap(x, y));
    assert.deepEqual([orders, await newestItem()], [0, before]);
  });

  it("follows an item that leaves the list from which it was opened", async () => {
    await tab.visit("History");
    await tab.press("Open");
    const item = await pay();
    // Quick blocks could otherwise make it final before it is pressed.
    await tab.alter("/v1/wallet/history", () => ({ items: [item] }));
    await tab.press(`Send #${item.id}`);
    await tab.unroute();
    await tab.region("History").getByText(`Send #${item.id}`).waitFor({ state: "detached" });
    await tab.sees(/^Final$/, tab.dialog);
  });

  it("follows an order in its receipt, and empties the form", async () => {
    await fillPayment({ Amount: "2" });
    await tab.press("Preview");
    await tab.press("Confirm and sign");
    await tab.sees(/^(Confirmed|Final)$/, tab.dialog);
    await tab.review("receipt");
    await tab.press("Done");
    for (const label of ["To", "Amount"]) assert.equal(await tab.box(label).inputValue(), "");
  });

  it("refuses `1 5` as an amount, and reads `1,5` as a fee rate", async () => {
    await fillPayment({ Amount: "1 5" });
    await tab.press("Preview");
    await tab.sees("in odd places", tab.region("Order"));
    await tab.fill({ Amount: "1" });
    await tab.misses("in odd places");
    await tab.toggle("Network fee");
    await tab.page.getByLabel("Base units for a virtual byte").pressSequentially("1,5");
    await tab.press("Preview");
    await tab.sees("1.5 units a virtual byte", tab.dialog);
  });

  it("names a bad fee rate that is folded away", async () => {
    await fillPayment({ Amount: "1" });
    await tab.toggle("Network fee");
    await tab.page.getByLabel("Base units for a virtual byte").fill("0.2");
    await tab.toggle("Network fee");
    await tab.press("Preview");
    await tab.sees("A fee rate is 1 to", tab.region("Order"));
  });

  it("gives a new preview in words when the quote has moved", async () => {
    const { id } = await bid(maker, "100000");
    await tab.narrowBook(({ price }) => price === "100000");
    await tab.press("Sell up to 20 KST for 0.001 coin");
    await tab.dialog.getByLabel("Amount").fill("10");
    await tab.press("Preview", tab.dialog);
    await tab.sees("+0.0005 coin", tab.dialog);
    const before = await newestItem();
    await maker.call(`/v1/market/quotes/${id}/withdraw`, {});
    await tab.press("Confirm and sign");
    await tab.sees(/10 KST for 0.0005 coin.*nothing was signed.*new preview/, tab.dialog);
    // The best that is left is a quote of the demo's maker, at about 0.0002 coin for each.
    await tab.sees(/^\+0.00(19|2)\d* coin$/, tab.dialog);
    assert.doesNotMatch(await tab.dialog.innerText(), /[0-9a-f]{64}/);
    assert.equal(await newestItem(), before);
    await tab.review("moved");
  });

  it("holds an order to the fee of its preview", async () => {
    await fillPayment({ Amount: "1" });
    // The first preview understates the fee, as it would if the wallet's coins changed afterwards.
    await tab.page.route(
      "**/v1/wallet/send",
      async (route) => {
        const real = await node.call("/v1/wallet/send", route.request().postDataJSON());
        await route.fulfill({ json: { ...real, fee: "1", agreed: { ...real.agreed, fee: "1" } } });
      },
      { times: 1 },
    );
    const before = await newestItem();
    await tab.press("Preview");
    await tab.press("Confirm and sign");
    await tab
      .sees(/a fee of 0.00000001 coin.*nothing was signed.*new preview/, tab.dialog)
      .catch(async () => assert.fail(await tab.dialog.innerText()));
    assert.equal(await newestItem(), before);
    await tab.confirm("Payment sent");
  });

  it("keeps the wallet unlocked for as long as a quote, and says when one is paused", async () => {
    await node.call("/v1/wallet/unlock", { passphrase: PASSPHRASE, seconds: 900 });
    await tab.page.getByLabel("How").selectOption("quote");
    await tab.page.getByLabel("Lasts").selectOption("1 day");
    await tab.fill({ Amount: "5", Price: "0.00001" });
    await tab.press("Preview");
    await tab.fill({ "Passphrase (unlocks for 24 h)": PASSPHRASE });
    await tab.press("Confirm and sign");
    await tab.sees(/^Quoted$/, tab.dialog);
    const [{ id, expires }] = (await node.call("/v1/market/quotes")).items;
    assert.ok((await node.call("/v1/wallet")).locks_at >= expires);
    await node.call("/v1/wallet/lock", {});
    await tab.sees(/Nobody can take it now, because .*locked/, tab.dialog);
    await node.call(`/v1/market/quotes/${id}/withdraw`, {});
  });

  it("cancels the trader's own rows from the book, and says what each is", async () => {
    const offer = await eventually(() =>
      node.call("/v1/wallet/sell", { tokens: "7", price: "700000" }),
    );
    await node.settled();
    await tab.narrowBook(({ own }) => own);
    await tab.press("Cancel your offer of 7 KST for 0.007 coin");
    for (const text of [`Cancel Sell #${offer.id}`, "−7 KST", "Fee so far", "Fee to cancel"]) {
      await tab.sees(text, tab.dialog);
    }
    await tab.review("cancel");
    await tab.confirm("Cancellation sent");

    const { id } = await bid(node, "90000");
    await tab.press("Cancel your offer of up to 20 KST for 0.0009 coin");
    await tab.sees(`Withdraw Buy #${id}`, tab.dialog);
    // It signs nothing, so it needs no passphrase.
    await node.call("/v1/wallet/lock", {});
    await tab.press("Withdraw the quote");
    await tab.sees("Quote withdrawn", tab.dialog);
    await tab.sees("Any part that was taken before", tab.dialog);
  });

  it("says until when the wallet is unlocked, and keeps the focus on its card", async () => {
    await tab.visit("Wallet");
    const hasFocus = () => tab.region("Lock").evaluate((card) => card.matches(":focus-within"));
    await tab.button("Lock now").press("Enter");
    await tab.sees(/^Locked$/);
    assert.ok(await hasFocus());
    await tab.fill({ Passphrase: PASSPHRASE });
    await tab.box("Passphrase").press("Enter");
    await tab.sees(/^Unlocked$/);
    assert.ok(await hasFocus());
    await tab.sees(/stays unlocked until .*\d:\d\d/);
  });

  it("drops an error once its cause has gone", async () => {
    await node.call("/v1/wallet/lock", {});
    await tab.visit("Wallet");
    await tab.fill({ Passphrase: "wrong" });
    await tab.press("Unlock");
    await tab.sees("not the wallet's passphrase");
    await node.call("/v1/wallet/unlock", { passphrase: PASSPHRASE });
    await tab.misses("not the wallet's passphrase");

    for (const [view, action, card] of [
      ["History", "Export CSV", "History"],
      ["Trade", "Receive", "Order"],
    ]) {
      await tab.visit(view);
      await tab.page.route(/\/v1\/(status|wallet\/(receive|history.csv))/, (route) =>
        route.abort(),
      );
      await tab.sees("Node unreachable");
      await tab.press(action);
      await tab.region(card).getByRole("alert").waitFor();
      await tab.unroute();
      await tab.region(card).getByRole("alert").waitFor({ state: "detached" });
    }
    await tab.page.getByRole("group", { name: "coin address" }).waitFor();
  });

  it("closes a dialog on Back", async () => {
    await tab.visit("History");
    await tab.click(tab.button(/^Receive #/).first());
    await tab.dialog.waitFor();
    await tab.page.goBack();
    await tab.dialog.waitFor({ state: "hidden" });
  });

  it("leaves a paused quote paused after a payment, and warns if a new quote resumes it", async () => {
    const { id } = await bid(node, "90000");
    await node.call("/v1/wallet/lock", {});
    await node.settled();
    await fillPayment({ Amount: "3" });
    await tab.press("Preview");
    await tab.dialog.getByLabel(/^Passphrase/).fill(PASSPHRASE);
    await tab.confirm("Payment sent");
    assert.match((await node.call(`/v1/wallet/history/${id}`)).paused ?? "", /wallet is locked/);

    await tab.order("Buy");
    await tab.page.getByLabel("How").selectOption("quote");
    await tab.fill({ Amount: "5", Price: "0.00001" });
    await tab.press("Preview");
    await tab.sees("also resumes the quotes that the lock has paused", tab.dialog);
    await node.call(`/v1/market/quotes/${id}/withdraw`, {});
  });

  it("searches again from a typed height", async () => {
    await tab.visit("Wallet");
    await tab.fill({ "First block to search (optional)": "1 000 000" });
    const asked = tab.page.waitForRequest("**/v1/wallet/rescan");
    await tab.press("Search again");
    assert.deepEqual((await asked).postDataJSON(), { from_height: 1_000_000 });
  });

  it("shows no standing and no lock once the node is dead", async () => {
    await tab.visit("Network");
    await tab.sees(/^Current$/);
    await node.kill();
    try {
      await tab.sees("Unknown: the node does not answer", tab.region("Providers"));
      await tab.misses(/^Current$/);
      await tab.visit("Wallet");
      await tab.misses(/^Unlocked$/);
    } finally {
      await node.start();
    }
  });

  it("never calls the demo's stale provider current after a restart", async () => {
    await tab.visit("Network");
    await node.kill();
    await tab.sees("Node unreachable");
    await node.start();
    await tab.sees(/^Synced$/);
    const judged = tab.page.getByRole("row", { name: /provider 11 (?!Checking)/ });
    assert.doesNotMatch(await judged.innerText(), /Current|Up to date/);
  });

  it("reminds of the seed words after a reload and a restart, until they are checked", async () => {
    const fresh = await world.join();
    await tab.page.goto(await fresh.link);
    await tab.fill({ "Choose a passphrase": PASSPHRASE, "Repeat it": PASSPHRASE });
    await tab.press("Create the wallet");
    await tab.sees("Write down your seed words");
    const words = await tab.texts(tab.page.getByRole("listitem"));
    await fresh.kill();
    await fresh.start();
    await tab.page.goto("about:blank");
    await tab.page.goto(await fresh.link);
    await tab.sees("not written down yet");
    await tab.review("reminder");
    await tab.visit("Write them down");
    await tab.fill({ "Passphrase, to show them": "wrong" });
    await tab.press("Show the words");
    await tab.sees("not the wallet's passphrase");
    await tab.review("seed-card");
    await tab.fill({ "Passphrase, to show them": PASSPHRASE });
    await tab.press("Show the words");
    await tab.sees("Write down your seed words");
    assert.deepEqual(await tab.texts(tab.page.getByRole("listitem")), words);
    await tab.press("I have written them down");
    for (const label of await tab.texts(tab.page.getByText(/^Word \d+$/))) {
      await tab.fill({ [label]: words[Number(label.slice(5)) - 1] });
    }
    await tab.press("Finish");
    await tab.region("Seed words").waitFor();
    await tab.visit("Trade");
    await tab.page.reload();
    await tab.sees("Confirmed", tab.region("Balance"));
    await tab.misses("not written down");
    await fresh.kill();
  });
}
