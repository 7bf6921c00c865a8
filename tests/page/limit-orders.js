// Limit orders and offers with an end. Their prices are too far from the demo's for anyone to take.

import assert from "node:assert/strict";
import { afterEach, before, beforeEach, it } from "node:test";
import { Tab } from "./browser.js";
import { eventually } from "./world.js";

/**
 * @param {import("./world.js").World} world
 * @param {Promise<import("playwright-core").Browser>} browser
 */
export function limitOrders(world, browser) {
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
  const items = async () => (await node.call("/v1/wallet/history")).items;
  const newestOrder = async () => (await items()).filter(({ order }) => order)[0];

  it("leaves a sale as lots with an end, shows it as one item, and cancels it in one step", async () => {
    await tab.order("Sell");
    await tab.page.getByLabel("How").selectOption("limit");
    await tab.page.getByLabel("The rest stays").selectOption("standing 86400");
    await tab.fill({ Amount: "80", "Lowest price": "0.002" });
    await tab.review("limit-form");
    await tab.press("Preview");
    await tab.sees("80 KST for 0.16 coin, as 4 standing lots", tab.dialog);
    await tab.sees("24 h from when you confirm", tab.dialog);
    await tab.review("limit-preview");
    await tab.confirm("Order placed");
    const { id } = await newestOrder();
    const lots = async () => (await items()).filter((item) => item.part_of === id);
    // The block that opens the lots would outdate a preview of their cancellation.
    await eventually(async () => (await lots()).filter(({ offer }) => offer?.open).length === 4);
    assert.equal((await lots()).filter(({ offer }) => offer?.ends).length, 4);

    const cancelLot = `/v1/wallet/history/${(await lots())[0].id}/cancel`;
    const { warnings } = await eventually(() => node.call(cancelLot, { dry_run: true }));
    assert.match(warnings.join(), /its other lots stay on sale/);
    await tab.sees("Selling 80 KST at 0.00200000 each", tab.region("Your open orders"));
    await tab.press(`View open order ${id}`);
    await tab.titled(`Limit order to sell #${id}`);
    assert.equal(await tab.page.getByText(/^Sell #/).count(), 0);
    await tab.review("limit-item");
    await tab.press("Cancel", tab.dialog);
    await tab.press("Confirm and sign", tab.dialog);
    await eventually(async () => (await lots()).every(({ state }) => state.startsWith("cancel")));
  });

  it("leaves a purchase as a bid, and cancels it for free", async () => {
    await tab.order("Buy");
    await tab.page.getByLabel("How").selectOption("limit");
    await tab.fill({ Amount: "20", "Highest price": "0.0000003" });
    await tab.press("Preview");
    await tab.sees("as a live quote", tab.dialog);
    await tab.confirm("Order placed");
    await tab.press(`Limit order to buy #${(await newestOrder()).id}`);
    await tab.press("Cancel", tab.dialog);
    await tab.confirm("Order ended", "Cancel the order");
    const { state, ran_out: ranOut } = await newestOrder();
    assert.deepEqual([state, ranOut], ["cancelled", false]);
  });

  it("calls a bid that has reached its end run out, and not cancelled", async () => {
    const wish = { tokens: "20", limit: "600", rest: { kind: "live", seconds: 5 } };
    const { id } = (await node.place("/v1/market/buy", wish)).order;
    await tab.sees("Ran out", tab.page.getByRole("row", { name: `Limit order to buy #${id}` }));
  });

  it("asks for the passphrase if a free cancellation needs it, and unlocks for that alone", async () => {
    const owner = await world.trader("secret");
    const wish = { tokens: "20", limit: "600", rest: { kind: "live" } };
    const { id } = (await eventually(() => owner.call("/v1/market/buy", wish))).order;
    await owner.call("/v1/wallet/lock", {});
    await tab.close();
    tab = await Tab.open(await browser, owner.link);
    /** @type {string[]} */
    const holders = [];
    await tab.page.route("**/v1/wallet/unlock", (route) => {
      holders.push(typeof route.request().postDataJSON().holder);
      return route.continue();
    });
    // The node answers so if a fork may bring back the order's lots.
    await tab.page.route(`**/v1/wallet/history/${id}/cancel`, (route) =>
      route.request().postDataJSON().dry_run || holders.length > 0
        ? route.continue()
        : route.fulfill({ status: 403, json: { code: "locked", message: "the wallet is locked" } }),
    );
    await tab.press(`Limit order to buy #${id}`);
    await tab.press("Cancel", tab.dialog);
    await tab.press("Cancel the order");
    await tab.sees("Passphrase (unlocks for this order)", tab.dialog);
    await tab.dialog.getByLabel("Passphrase").fill("secret");
    await tab.confirm("Order ended");
    assert.deepEqual(holders, ["number"]);
  });

  it("shows an order that the lock has paused, and unlocks for another order alone", async () => {
    const owner = await world.trader("secret");
    const wish = { tokens: "20", limit: "600", rest: { kind: "live" } };
    const { order } = await eventually(() => owner.call("/v1/market/buy", wish));
    await owner.call("/v1/wallet/lock", {});
    const own = await Tab.open(await browser, owner.link);
    // The node answers so if a stop has come between an order's first swap and its rest.
    await own.page.route("**/v1/market/quotes", (route) =>
      route.fulfill({ json: { items: [], orders: [order] } }),
    );
    await own.sees(/Limit order to buy.* is paused, because the wallet is locked/);
    await own.order("Send");
    await own.fill({ To: world.told(/address=(\w+)/), Amount: "1" });
    await own.press("Preview");
    await own.sees("Passphrase (unlocks for this order)", own.dialog);
    await own.close();
  });

  it("offers to remake an offer that holds no reserve", async () => {
    const owner = await world.trader("secret");
    const sale = { tokens: "20", price: "900000000" };
    const { id } = await eventually(() => owner.call("/v1/wallet/sell", sale));
    await eventually(async () => (await owner.call(`/v1/wallet/history/${id}`)).offer.open);
    const own = await Tab.open(await browser, owner.link);
    // Only a wallet of an early release has one.
    await own.alter("/v1/wallet", () => ({ offers_without_reserve: [id] }));
    await own.press(`Remake offer #${id}`);
    await own.press("Confirm and sign");
    await own.sees("Offer the tokens again", own.dialog);
    await own.press("Confirm and sign");
    await eventually(async () => {
      const [{ id: newest, tokens, coin }] = (await owner.call("/v1/wallet/history")).items;
      return newest > id && tokens === "-20" && coin === sale.price;
    });
    await own.close();
  });

  it("says that providers refuse an order's cancellation", async () => {
    const wish = { tokens: "20", limit: "600", rest: { kind: "live" } };
    const { id } = (await eventually(() => node.call("/v1/market/buy", wish))).order;
    await tab.press(`Limit order to buy #${id}`);
    await tab.press("Cancel", tab.dialog);
    const refusal = { of: "cancellation", reason: "min relay fee not met" };
    await tab.alter(`/v1/wallet/history/${id}`, () => ({
      state: "cancelling",
      refusal,
      paused: null,
    }));
    await tab.press("Cancel the order");
    await tab.sees(/^Providers refuse the cancellation$/, tab.dialog);
  });

  it("shows what has moved in the receipt of a cancellation", async () => {
    const wish = { tokens: "20", limit: "600", rest: { kind: "live" } };
    const { id } = (await eventually(() => node.call("/v1/market/buy", wish))).order;
    // Nobody sells at this price.
    await tab.alter(`/v1/wallet/history/${id}`, ({ order }) => ({
      order: { ...order, traded: "7", price: "210" },
    }));
    await tab.press(`Limit order to buy #${id}`);
    await tab.press("Cancel", tab.dialog);
    await tab.press("Cancel the order");
    await tab.sees("Cancelled in part", tab.dialog);
    await tab.sees(/^\+7.KST$/, tab.dialog);
  });
}
