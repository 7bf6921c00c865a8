// Alice's real node serves the page, and the browser alters some of its replies on the way.

import assert from "node:assert/strict";
import { afterEach, beforeEach, it } from "node:test";
import { Tab } from "./browser.js";

const MARKUP = `<img src=x onerror="document.title='run'"><b>bold</b>`;

/**
 * @param {number} height
 * @returns {Block}
 */
const block = (height, branch = "a") => ({
  height,
  hash: height.toString(16).padStart(64, branch),
});

/**
 * @param {import("./world.js").World} world
 * @param {Promise<import("playwright-core").Browser>} browser
 */
export function oddReplies(world, browser) {
  /** @type {Tab} */
  let tab;

  beforeEach(async () => {
    tab = await Tab.open(await browser, world.told(/Alice's page: +(\S+)/));
    await tab.sees("Confirmed", tab.region("Balance"));
  });
  afterEach(async () => {
    await tab.page.unrouteAll({ behavior: "ignoreErrors" });
    await tab.page.close();
    assert.deepEqual(tab.faults, []);
  });

  /**
   * @param {string} path
   * @param {(real: any, query: URLSearchParams) => object} changes
   */
  const alter = (path, changes) =>
    tab.page.route(
      ({ pathname }) => pathname === path,
      async (route) => {
        const real = await (await route.fetch()).json();
        const { searchParams } = new URL(route.request().url());
        await route.fulfill({ json: { ...real, ...changes(real, searchParams) } });
      },
    );

  it("shows no balance and allows no trade while catching up or in conflict", async () => {
    let height = 1_000;
    const states = {
      "Not synced": {
        state: "unsynced",
        code: "catching_up",
        reason: "fetching and checking blocks",
      },
      "In conflict": { state: "conflict", code: "ledger_mismatch", reason: "no provider agrees" },
    };
    for (const [label, status] of Object.entries(states)) {
      await alter("/v1/status", () => ({
        ...status,
        block: block((height += 100)),
        target: block(9_000),
      }));
      await tab.sees(`${label}. Trading is off`);
      if (status.state === "unsynced") await tab.sees(/of 9000: .* blocks left, about/);
      assert.doesNotMatch(await tab.region("Balance").innerText(), /\d/);
      assert.equal(
        await tab.page
          .getByRole("button", { name: /^(Buy|Sell) .* for /, disabled: false })
          .count(),
        0,
      );
      assert.ok(await tab.button("Trading is off").isDisabled());
      assert.equal(await tab.page.title(), `${label} · Kestrel`);
      await tab.review(status.state);
    }
  });

  it("draws forks and dissent, and keeps providers' text as text", async () => {
    /** @type {Partial<Provider>[]} */
    const odd = [
      { name: MARKUP, standing: "blamed", reason: MARKUP },
      { tip: block(500, "b"), fork_height: 498 },
      { tip: block(500, "b"), fork_height: 498 },
      { standing: "behind", tip: block(460, "c"), fork_height: 450 },
      { tip: block(499), fork_height: 499, dissents: [block(500)] },
      { standing: "silent", tip: null, fork_height: null, heard_ms_ago: null },
    ];
    await alter("/v1/providers", (/** @type {Providers} */ real) => ({
      block: block(499),
      target: block(499),
      providers: real.providers.map((it, at) => ({
        ...it,
        tip: block(500),
        fork_height: 500,
        ...odd[at],
      })),
    }));
    await tab.visit("Network");
    await tab.page.getByRole("img", { name: "The best chain and 2 forks" }).waitFor();
    for (const text of [
      "On a fork after block 498",
      "Says that block 500 is invalid",
      "disputed",
      "On no chain",
    ]) {
      await tab.sees(text);
    }
    await tab.sees(MARKUP, tab.region("Providers"));
    assert.equal(await tab.page.locator("main :is(img, b)").count(), 0);
    await tab.review("forks");
  });

  it("shows huge amounts exactly, and unknown ones as unknown", async () => {
    await alter("/v1/wallet/balance", (real) => ({
      tokens: { ...real.tokens, total: "18446744073709551615" },
    }));
    await alter("/v1/wallet/history", (real) => ({
      items: [{ ...real.items[0], tokens: null, rejected: MARKUP }],
    }));
    await tab.sees("18 446 744 073 709 551 615 KST");
    await tab.sees(/^unknown$/, tab.region("Recent activity"));
    await tab.region("Recent activity").getByRole("button").click();
    await tab.sees(MARKUP, tab.dialog);
    await tab.review("item");
  });

  it("fetches and draws one page of 10,000 offers or 100,000 items", async () => {
    /** @type {(query: URLSearchParams) => number[]} */
    const places = (query) => [...Array(Number(query.get("limit"))).keys()];
    await alter("/v1/market/book", (_, query) => ({
      ask_count: 10_000,
      asks: places(query).map((at) => {
        const tokens = String(Number(query.get("offset")) + at + 1);
        return { id: tokens, tokens, least: tokens, price: "1000", unit_price: 0.25, own: false };
      }),
    }));
    await alter("/v1/wallet/history", (real, query) => {
      const items = places(query).map((at) => ({
        ...real.items[0],
        id: Number(query.get("before") ?? 100_001) - at - 1,
      }));
      return { items, next: items.at(-1)?.id };
    });
    await tab.sees("10 000 offers");
    await tab.press("Worse");
    await tab.button(/^Buy 9 KST/).waitFor();
    await tab.sees("0.000000002500");
    assert.ok((await tab.page.getByRole("row").count()) < 50);
    await tab.visit("History");
    await tab.sees("#100000");
    await tab.press("Older");
    await tab.sees("#99975");
    assert.ok((await tab.page.getByRole("row").count()) < 50);
  });

  it("refuses to turn a string into markup, even for a script of its own", async () => {
    const inject = () => Reflect.set(document.body, "innerHTML", "<b>bold</b>");
    await assert.rejects(tab.page.evaluate(inject), /TrustedHTML/);
    tab.faults = [];
    tab.page.removeAllListeners("console");
  });
}
