// The price, its chart and the list of swaps: the demo's own, and then a made-up past.

import assert from "node:assert/strict";
import { afterEach, before, beforeEach, it } from "node:test";
import { Tab } from "./browser.js";
import { eventually, kestrel } from "./world.js";

const MARKUP = "<b>ann</b>";

/**
 * Half a year of days. The first 20 are unknown, the next 60 unverified, and day 150 has an absurd swap.
 * @returns {Candle[]}
 */
function halfYear() {
  const price = (/** @type {number} */ day) =>
    20_000 + 25 * day + 1_500 * Math.sin(day / 13) + 300 * Math.sin(day * day);
  return Array.from({ length: 183 }, (_, day) => {
    const time = 1_780_012_800 + day * 86_400;
    const none = { open: null, high: null, low: null, close: null };
    if (day < 20)
      return { time, state: "unknown", ...none, tokens: null, coin: null, trades: null };
    const [open, close, tokens] = [
      price(day),
      price(day + 1),
      9_000 + ((day * day * 7_919) % 40_000),
    ];
    const [high, low] = [
      Math.max(open, close) + 170,
      day === 150 ? 1 : Math.min(open, close) - 130,
    ];
    const sums = { tokens: String(tokens), coin: String(Math.round(tokens * close)), trades: day };
    return { time, state: day < 80 ? "unverified" : "verified", open, high, low, close, ...sums };
  });
}

/**
 * @param {import("./world.js").World} world
 * @param {Promise<import("playwright-core").Browser>} browser
 */
export function prices(world, browser) {
  /** @type {import("./world.js").LiteNode} */
  let node;
  /** @type {Tab} */
  let tab;

  before(async () => (node = await world.trader("", 1)));
  beforeEach(async () => (tab = await Tab.open(await browser, node.link)));
  afterEach(() => tab.close());

  it("gives the last price as the command does, also in a currency that is typed", async () => {
    await tab.press("Show in a currency");
    await tab.fill({ "One base coin is worth": "0", Currency: "EUR" });
    await tab.press("Use this rate");
    await tab.sees("must be above zero", tab.dialog);
    await tab.fill({ "One base coin is worth": "85,20" });
    await tab.press("Use this rate");
    await tab.dialog.waitFor({ state: "hidden" });
    await tab.page.reload();
    await eventually(async () => {
      const printed = await kestrel("price", "--rate", "85,20", "EUR", "--data-dir", node.folder);
      const [, each, worth] = /^(\S+) coin per KST, or (\S+) EUR/.exec(printed) ?? [];
      const shown = await tab.region("Price").innerText();
      return shown.includes(`${each} coin per KST`) && shown.includes(`About ${worth} EUR`);
    });
    await tab.sees(/About 85\.20 EUR/, tab.region("Balance"));
    await tab.review("price");
    await tab.press("Change your rate");
    await tab.press("Show no currency");
    await tab.misses("EUR");
  });

  it("lists the latest swaps a page at a time", async () => {
    await tab.page.route("**/v1/market/trades?*", (route) =>
      route.continue({ url: route.request().url().replace("limit=12", "limit=2") }),
    );
    await tab.press("Latest swaps");
    await tab.dialog.getByRole("row").nth(2).waitFor();
    await tab.review("swaps");
    const answered = tab.page.waitForResponse(
      (it) => it.ok() && /trades\?.*before=/.test(it.url()),
    );
    await tab.press("Older");
    /** @type {Trades} */
    const { trades } = await (await answered).json();
    const firstTokens = tab.dialog.getByRole("cell").nth(2);
    await eventually(
      async () => (await firstTokens.innerText()).replace(/\D/g, "") === trades[0].tokens,
    );
  });

  it("marks what is unknown or unverified, and reads each candle out by keyboard and pointer", async () => {
    const candles = halfYear();
    await tab.alter("/v1/market/candles", (_, query) =>
      query.get("interval") === "1d" ? { complete: true, candles, reported_by: [MARKUP] } : {},
    );
    await tab.press("6M");
    // A banner that comes or goes could move the chart under the pointer, or away from it.
    await tab.page.mouse.move(0, 0);
    await tab.sees(`Unverified: the word of ${MARKUP}`);
    await tab.sees("Unknown: neither this node nor a provider");
    const slider = tab.page.getByRole("slider", { name: "Candle" });
    const says = (/** @type {RegExp} */ text) =>
      eventually(async () => text.test(String(await slider.getAttribute("aria-valuetext"))));
    await says(/KST in 182 swaps$/);
    for (const [key, text] of /** @type {const} */ ([
      ["ArrowLeft", /in 181 swaps$/],
      ["Home", /2026, Unknown$/],
      ["PageUp", /2026, Unknown$/],
      ["PageUp", /Open 0\.000\d{5}, .* in 20 swaps, Unverified$/],
    ])) {
      await slider.press(key);
      await says(text);
    }
    await eventually(async () => {
      await slider.hover();
      return /in 91 swaps$/.test(String(await slider.getAttribute("aria-valuetext")));
    });
    const levels = await tab.page.locator(".prices text").allTextContents();
    assert.ok(levels.length > 1 && Number(levels[0]) > 0.0001, String(levels));
    await tab.review("chart");
  });
}
