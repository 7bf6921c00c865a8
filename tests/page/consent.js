// What is signed and reported is what the trader agreed to, whatever happens between the preview and the block.
// The prices are too far from the demo's for anyone else to take.

import assert from "node:assert/strict";
import { afterEach, before, beforeEach, it } from "node:test";
import { Tab } from "./browser.js";
import { eventually, gate } from "./world.js";

const PASSPHRASE = "correct horse";

/**
 * @param {import("./world.js").World} world
 * @param {Promise<import("playwright-core").Browser>} browser
 */
export function consent(world, browser) {
  /** @type {import("./world.js").LiteNode} */
  let node;
  /** @type {import("./world.js").LiteNode} */
  let other;
  /** @type {Tab} */
  let tab;

  before(async () => ([node, other] = [await world.trader(PASSPHRASE), await world.trader("")]));
  beforeEach(async () => {
    await Promise.all([node.settled(), other.settled()]);
    await node.call("/v1/wallet/unlock", { passphrase: PASSPHRASE });
    tab = await Tab.open(await browser, node.link);
    await tab.sees("Confirmed", tab.region("Balance"));
  });
  afterEach(async () => {
    await Promise.all([node, other].map((it) => it.call("/v1/market/quotes/withdraw", {})));
    await tab.close();
  });

  /** @returns {Promise<Activity>} */
  const newestItem = async () => (await node.call("/v1/wallet/history")).items[0];
  const preview = () => tab.press("Preview", tab.dialog);

  /** @param {Record<string, string>} values */
  const previewPayment = async (values) => {
    await tab.order("Send");
    await tab.fill({ To: world.told(/address=(\w+)/), ...values });
    await tab.press("Preview");
  };

  /**
   * Previews a sale of 10 KST to a new quote of the other trader's.
   * @param {string} price For 20 KST.
   * @returns {Promise<Activity>}
   */
  const previewSale = async (price, settings = {}) => {
    const body = { side: "buy", tokens: "20", price, fee_budget: "0", ...settings };
    const quote = await eventually(() => other.call("/v1/market/quotes", body));
    await tab.narrowBook((row) => row.price === price);
    await tab.press(`Sell up to 20 KST for ${Number(price) / 1e8} coin`);
    await tab.dialog.getByLabel("Amount").fill("10");
    await preview();
    await tab.titled("Sell 10 KST");
    return quote;
  };

  /**
   * Opens the form that changes a new quote to sell 100 KST.
   * @param {number} unitPrice
   */
  const changeQuote = async (unitPrice, seconds = 600) => {
    const body = { side: "sell", tokens: "100", price: String(100 * unitPrice), seconds };
    /** @type {Activity} */
    const quote = await eventually(() =>
      node.call("/v1/market/quotes", { ...body, fee_budget: "0" }),
    );
    await tab.press(`Sell #${quote.id}`);
    await tab.press("Change");
    const item = () => node.call(`/v1/wallet/history/${quote.id}`);
    const take = async (/** @type {number} */ tokens) => {
      await eventually(async () => {
        /** @type {Book} */
        const { asks } = await other.call("/v1/market/book?limit=1000");
        const row = asks.find((it) => it.unit_price === unitPrice)?.id;
        const order = { row, tokens: String(tokens), limit: String(tokens * unitPrice) };
        return row && other.call("/v1/market/buy", order);
      });
    };
    return { item, take };
  };

  /** Has the page see every item in the state that the result is given. */
  const pretendState = async () => {
    const pretended = { state: "" };
    await tab.alter("/v1/wallet/history/ID", (real) => ({ state: pretended.state || real.state }));
    return pretended;
  };

  it("names an order whose dialog was closed, and takes no other until it has ended", async () => {
    await previewSale("81000");
    const [held, release] = gate();
    await tab.page.route("**/v1/market/sell", async (route) => {
      if (!route.request().postDataJSON().dry_run) await held;
      await route.continue();
    });
    await tab.press("Confirm and sign");
    await tab.press("Close");
    await tab.sees("An order is under way: Sell 10 KST");
    await tab.review("under-way");
    await tab.press("Sell up to 20 KST for 0.00081 coin");
    await tab.dialog.getByLabel("Amount").fill("10");
    await preview();
    await tab.sees("Your last order is still under way", tab.dialog);
    release();
    await tab.titled("Order placed");
    await tab.misses("An order is under way");
  });

  it("holds an order to its limit and not to its preview, if the trader says so", async () => {
    await previewSale("80000");
    await tab.page.keyboard.press("Escape");
    await tab.order("Sell");
    await tab.fill({ Amount: "10", "Lowest price (optional)": "0.00003" });
    await tab.check("If others are quicker");
    await tab.press("Preview");
    await tab.sees("If others are quicker, you get at least", tab.dialog);
    // The best bid may be another test's, so the order does not reach the node.
    await tab.page.route("**/v1/market/sell", (route) => route.abort());
    const placed = tab.page.waitForRequest("**/v1/market/sell");
    await tab.press("Confirm and sign");
    const { agreed, limit } = (await placed).postDataJSON();
    assert.deepEqual([agreed, limit], [[], "30000"]);
  });

  it("calls a swap undecided while it can go either way, and then says which", async () => {
    await previewSale("82000");
    await tab.sees("If prices move, you get at least", tab.dialog);
    await tab.sees("0.00040795 coin", tab.dialog);
    const item = await pretendState();
    item.state = "signed";
    const placed = tab.page.waitForRequest("**/v1/market/sell");
    await tab.press("Confirm and sign");
    assert.deepEqual((await placed).postDataJSON().agreed, [{ tokens: "10", price: "40795" }]);
    await tab.titled("Undecided");
    await tab.sees("may still go through", tab.dialog);
    item.state = "cancelled";
    await tab.titled("No swap went through");
    item.state = "";
    await tab.titled("Order placed");
    assert.doesNotMatch(await tab.dialog.innerText(), /Only|still go through/);
  });

  it("does not carry a row's fee rate over to the next row", async () => {
    const { id } = await previewSale("83000", { least_fee_rate: 40 });
    await tab.sees(/^40 units a virtual byte$/, tab.dialog);
    await other.call(`/v1/market/quotes/${id}/withdraw`, {});
    await tab.press("Confirm and sign");
    await tab.sees("new preview", tab.dialog);
    const rate = await tab.dialog.getByText(/^[\d.]+ units a virtual byte$/).innerText();
    assert.ok(parseFloat(rate) < 40, rate);
  });

  it("changes a quote's price alone without adding to its amount", async () => {
    const { item, take } = await changeQuote(310_000);
    await tab.dialog.getByLabel("Price").fill("0.004");
    await preview();
    await tab.sees("+0.4 coin", tab.dialog);
    await take(60);
    await tab.confirm("Quote changed");
    const { tokens, coin } = await item();
    assert.deepEqual([tokens, coin], ["-40", "16000000"]);
  });

  it("gives a new preview of a quote's new amount if it has traded since", async () => {
    const { item, take } = await changeQuote(320_000);
    await tab.dialog.getByLabel("Amount").fill("100");
    await tab.dialog.getByLabel("Price").fill("0.004");
    await preview();
    await tab.sees("+0.4 coin", tab.dialog);
    await take(60);
    await tab.press("Confirm and sign");
    await tab.sees("new preview", tab.dialog);
    await tab.sees("These 100 KST come on top", tab.dialog);
    assert.equal((await item()).tokens, "-40");
  });

  it("unlocks for as long as a quote lasts when that is changed", async () => {
    const { item } = await changeQuote(330_000, 86_400);
    await node.call("/v1/wallet/unlock", { passphrase: PASSPHRASE, seconds: 900 });
    await tab.dialog.getByLabel("Amount").fill("90");
    await tab.dialog.getByLabel("Price").fill("0.004");
    await preview();
    await tab.fill({ "Passphrase (unlocks for 24 h)": PASSPHRASE });
    await tab.confirm("Quote changed");
    assert.ok((await node.call("/v1/wallet")).locks_at >= (await item()).expires);
  });

  it("previews a quote's least part and fee rate, and says that it has ended", async () => {
    await tab.order("Sell");
    await tab.page.getByLabel("How").selectOption("quote");
    await tab.toggle("Takers and fees");
    const settings = { "Smallest part": "7", "Least fee rate that takers pay": "9" };
    await tab.fill({ Amount: "50", Price: "0.005", ...settings });
    await tab.press("Preview");
    await tab.titled("Quote to sell 50 KST");
    assert.match(await tab.dialog.innerText(), /Smallest part\s+7 KST.*at least\s+9 units/s);
    await tab.press("Close");

    const body = { side: "sell", tokens: "50", price: "25000000", seconds: 1, fee_budget: "0" };
    const { id } = await eventually(() => node.call("/v1/market/quotes", body));
    await tab.sees(/^Ended$/, tab.page.getByRole("row", { name: `Sell #${id}` }));
  });

  it("gives all that a cancelled offer costs, and says if a buyer was first", async () => {
    const { id } = await eventually(() =>
      node.call("/v1/wallet/sell", { tokens: "6", price: "720000" }),
    );
    await tab.press(`Sell #${id}`);
    await tab.sees(/^On offer$/, tab.dialog);
    await tab.press("Cancel");
    await tab.titled(`Cancel Sell #${id}`);
    const total = /Fees in all, afterwards\s+([\d.]+) coin/.exec(await tab.dialog.innerText());
    await tab.press("Confirm and sign");
    await tab.titled("Cancellation sent");
    const { fee } = await node.call(`/v1/wallet/history/${id}`);
    assert.equal(Math.round(Number(total?.[1]) * 1e8), Number(fee));
    (await pretendState()).state = "confirmed";
    await tab.titled("A buyer took it first");
  });

  it("signs nothing on Enter while trading is off, and keeps the dialog and the focus", async () => {
    await previewPayment({ Amount: "1" });
    await tab.titled("Send KST");
    await node.call("/v1/wallet/lock", {});
    const [passphrase, confirm] = [
      tab.dialog.getByLabel("Passphrase"),
      tab.button("Confirm and sign"),
    ];
    await passphrase.fill(PASSPHRASE);
    await tab.page.route("**/v1/status*", (route) => route.abort());
    await tab.sees("Trading is off until", tab.dialog);
    let posts = 0;
    tab.page.on("request", (request) => (posts += Number(request.method() === "POST")));
    await passphrase.press("Enter");
    await tab.button("Close").focus();
    await confirm.press("Enter");
    await tab.unroute();
    await tab.misses("Trading is off until");
    assert.equal(posts, 0);
    assert.equal(await confirm.and(tab.page.locator(":focus")).count(), 1);
    await tab.enter("");
    await tab.titled("Payment sent");
  });

  it("keeps what became of an order in sight until it is confirmed again", async () => {
    await previewPayment({ Amount: "1" });
    await tab.titled("Send KST");
    const json = { code: "unsynced", message: "the node has just woken" };
    await tab.page.route("**/v1/wallet/send", (route) => route.fulfill({ status: 503, json }));
    await tab.press("Confirm and sign");
    await tab.sees("just woken", tab.dialog);
    await tab.page.route("**/v1/status*", (route) => route.abort());
    await tab.sees("Trading is off until", tab.dialog);
    await tab.unroute();
    await tab.misses("Trading is off until");
    assert.match(await tab.dialog.innerText(), /not placed. The node has just woken/);

    await tab.page.route("**/v1/wallet/send", (route) => route.abort(), { times: 1 });
    await tab.press("Confirm and sign");
    await tab.sees("may or may not be placed", tab.dialog);
    await node.call("/v1/wallet/lock", {});
    await tab.dialog.getByLabel("Passphrase").fill(PASSPHRASE);
    assert.match(await tab.dialog.innerText(), /may or may not be placed/);
    await tab.press("Confirm and sign");
    await tab.titled("Payment sent");
  });

  it("says what a payment to oneself is", async () => {
    const { token_address: own } = await node.call("/v1/wallet/receive", {});
    await previewPayment({ To: own, Amount: "12" });
    await tab.titled("Send KST");
    assert.match(await tab.dialog.innerText(), /To yourself\s+12 KST.*only the fee/s);
    await tab.confirm("Payment sent");
    await tab.sees(`Send to yourself #${(await newestItem()).id}`);
  });

  it("gives a new preview when all that can be sent has become less", async () => {
    await eventually(async () => {
      const { tokens } = await node.call("/v1/wallet/balance");
      return tokens.spendable === tokens.total;
    });
    await tab.order("Send");
    const to = world.told(/address=(\w+)/);
    await tab.fill({ To: to });
    await tab.check("Send all that can be spent");
    await tab.press("Preview");
    await tab.titled("Send KST");
    const { id } = await node.call("/v1/wallet/send", { to, amount: "3" });
    await tab.press("Confirm and sign");
    await tab.sees("new preview", tab.dialog);
    assert.equal((await newestItem()).id, id);
  });

  it("keeps an order in doubt in sight through a restart, a new link and a reload", async () => {
    const banner = tab.page.getByRole("region", { name: /^In doubt/ });
    const loseReply = async (/** @type {string} */ Amount) => {
      await previewPayment({ Amount });
      await tab.button("Confirm and sign").waitFor();
      await tab.loseReply("**/v1/wallet/send");
      await tab.press("Confirm and sign");
      await tab.sees("may or may not be placed", tab.dialog);
    };
    await tab.page.reload();
    await loseReply("13");
    await node.kill();
    await node.start();
    await node.call("/v1/wallet/unlock", { passphrase: PASSPHRASE });
    await tab.dialog.waitFor({ state: "hidden" });
    await tab.review("doubt");
    await tab.page.getByLabel("Link", { exact: true }).fill(await node.link);
    await tab.press("Open");
    await tab.sees("Confirmed", tab.region("Balance"));
    await tab.press("Show it", banner);
    await tab.confirm("Payment sent");
    assert.equal(await banner.count(), 0);
    /** @type {Activities} */
    const { items } = await node.call("/v1/wallet/history");
    assert.equal(items.filter(({ tokens }) => tokens === "-13").length, 1);

    await node.settled();
    await loseReply("14");
    await tab.page.reload();
    await tab.press("Dismiss", banner);
    await banner.waitFor({ state: "detached" });
  });
}
