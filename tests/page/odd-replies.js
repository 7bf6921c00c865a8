// Alice's real node serves the page, and the browser alters some of its replies on the way.

import assert from "node:assert/strict";
import { afterEach, beforeEach, it } from "node:test";
import { NARROW, Tab } from "./browser.js";
import { eventually, gate } from "./world.js";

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
    tab = await Tab.open(await browser, world.alicesLink);
    await tab.sees("Confirmed", tab.region("Balance"));
  });
  afterEach(() => tab.close());

  /** @type {Tab["alter"]} */
  const alter = (path, changes) => tab.alter(path, changes);

  it("says that a release is not signed, whether or not the node is synced", async () => {
    let height = 1_000;
    for (const state of ["synced", "unsynced"]) {
      const release_warning = `the release has not been signed by ${state} ${MARKUP}`;
      await alter("/v1/status", () => ({ state, release_warning, block: block((height += 100)) }));
      await tab.sees(`has not been signed by ${state} ${MARKUP}`);
    }
  });

  it("names the providers whose word the total of base coin lacks", async () => {
    await alter("/v1/wallet/balance", ({ coin }) => ({
      coin: { ...coin, unheard_providers: 9 },
      unheard: [MARKUP],
    }));
    await tab.sees(`without the word of 9 of the providers (${MARKUP})`, tab.region("Balance"));
  });

  it("shows every output on request, and keeps a txid within a phone's width", async () => {
    await alter("/v1/wallet/outputs", ({ outputs: [first] }) => ({
      outputs: Array.from({ length: 40 }, (_, at) => ({
        ...first,
        tokens: "5",
        outpoint: `${at}`,
      })),
      incomplete: `It lacks ${"ab".repeat(32)}.`,
    }));
    await tab.visit("Wallet");
    await tab.sees("the largest 15");
    await tab.review("outputs");
    await tab.press("Show more outputs");
    await tab.region("Outputs").getByRole("row").nth(40).waitFor();
  });

  it("marks a balance whose block is not certified", async () => {
    for (const [certified, advice] of [
      [block(7), "that came after"],
      [null, "large payment."],
    ]) {
      await alter("/v1/wallet/balance", () => ({ certified }));
      await tab.sees(String(advice), tab.region("Balance"));
      await tab.sees("Not certified", tab.region("Balance"));
    }
  });

  it("offers the providers' time for a fast clock, and gives the node's answer", async () => {
    await alter("/v1/status", () => ({ state: "unsynced", code: "clock" }));
    await tab.sees("clock is ahead of the providers’", tab.region("Alarm"));
    await tab.press("Use the providers’ time");
    await tab.sees("not over a minute ahead", tab.region("Alarm"));
  });

  it("shows the notice of a release as text, until it is withdrawn", async () => {
    const text = `Get it at https://example.org/kestrel ${MARKUP}`;
    await alter("/v1/status", () => ({ update: { version: "9.1.0", installed: "0.5.0", text } }));
    const notice = tab.region("New release");
    await tab.sees("Release 9.1.0 is out. You have 0.5.0.", notice);
    await tab.sees(text, notice);
    assert.equal(await notice.locator("a, img, b").count(), 0);
    await alter("/v1/status", () => ({ update: null }));
    await notice.waitFor({ state: "detached" });
  });

  it("keeps a half-typed order as reminders come and go", async () => {
    await tab.sees("not written down yet");
    await tab.fill({ Amount: "5" });
    await alter("/v1/wallet", () => ({ words_backed_up: true }));
    await tab.misses("not written down yet");
    assert.equal(await tab.box("Amount").inputValue(), "5");
    const quote = { id: 9, kind: "buy", state: "negotiating", live: { needs_resume: true } };
    await alter("/v1/market/quotes", () => ({ items: [quote] }));
    await tab.sees("because the node has restarted");
    assert.equal(await tab.box("Amount").inputValue(), "5");
  });

  it("keeps what is typed in the Wallet view while the node is unsynced or silent", async () => {
    const typed = { "Parts to split the largest into": "4", Payees: "half a list" };
    await tab.visit("Wallet");
    await tab.fill(typed);
    await alter("/v1/status", () => ({ state: "unsynced" }));
    await tab.sees("Not synced. Trading is off");
    assert.doesNotMatch(await tab.region("Outputs").innerText(), /\d/);
    await tab.page.route("**/v1/status*", (route) => route.abort());
    await tab.sees("“kestrel open” starts it", tab.region("Alarm"));
    assert.deepEqual(await tab.page.locator("main h2:visible").allInnerTexts(), ["Wallet"]);
    await tab.unroute();
    for (const [label, text] of Object.entries(typed)) {
      assert.equal(await tab.box(label).inputValue(), text);
    }
  });

  it("keeps a half-typed payment link while the wallet can't be read", async () => {
    await tab.order("Receive");
    await tab.toggle("Ask for a payment");
    await tab.fill({ "Amount to ask for (optional)": "7" });
    await tab.page.route("**/v1/wallet", (route) => route.abort());
    await tab.sees("Unknown: the node does not answer", tab.region("Order"));
    await tab.unroute();
    await tab.sees("For KST");
    assert.equal(await tab.page.getByLabel("Amount to ask for").inputValue(), "7");
  });

  it("names the providers that the base coin or a start waits for", async () => {
    await alter("/v1/wallet/balance", () => ({ waiting_for: [MARKUP] }));
    await tab.sees(`Waiting for 1 provider: ${MARKUP}.`, tab.region("Balance"));
    await alter("/v1/status", () => ({
      state: "unsynced",
      code: "starting",
      waiting_for: ["a", "b"],
    }));
    await tab.sees("Waiting for 2 providers: a, b.");
  });

  it("shows a monitor's findings, with a provider's own words as text", async () => {
    await tab.page.goto(world.told(/A monitor: +(\S+)/));
    await tab.sees("kestrel roster drop", tab.region("Dropping a provider"));
    await tab.review("monitor");
    await alter("/v1/monitor", ({ providers }) => ({
      providers: [{ ...providers[0], version: MARKUP }],
    }));
    await tab.sees(MARKUP, tab.region("Providers"));
    assert.doesNotMatch(await tab.page.locator("body").innerText(), /still indexing/);
    await alter("/v1/monitor", () => ({ indexed: null }));
    await tab.sees("This monitor is still indexing the chain");
  });

  it("shows no balance and allows no trade while catching up or in conflict", async () => {
    let height = 1_000;
    const states = {
      "Not synced": {
        state: "unsynced",
        code: "catching_up",
        reason: "fetching and checking blocks",
        catch_up: { from: 1_000, height: 3_000, goal: 9_000, seconds_left: 120 },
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
      if (status.state === "unsynced") await tab.sees(/3000 of 9000: .* left, about 2 min/);
      assert.doesNotMatch(await tab.region("Balance").innerText(), /\d/);
      assert.equal(
        await tab.page
          .getByRole("button", { name: /^(Buy|Sell) .* for /, disabled: false })
          .count(),
        0,
      );
      assert.ok(await tab.button("Trading is off").isDisabled());
      await eventually(async () => (await tab.page.title()) === `${label} · Kestrel`);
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
      items: [{ ...real.items[0], tokens: null, refusal: { of: "order", reason: MARKUP } }],
    }));
    await alter("/v1/wallet/history/ID", () => ({ refusal: { of: "order", reason: MARKUP } }));
    await tab.sees("18 446 744 073 709 551 615 KST");
    await tab.sees(/^unknown$/, tab.region("Recent activity"));
    await tab.click(tab.region("Recent activity").getByRole("button"));
    await tab.sees(MARKUP, tab.dialog);
    await tab.review("item");
  });

  it("shows the tokens during a search, and says why the rest is unknown", async () => {
    const why = "the wallet is still searching the chain";
    await alter("/v1/wallet", () => ({ rescanning_from: 1, scanned: 50 }));
    await alter("/v1/wallet/balance", (real) => ({
      coin: { ...real.coin, total: null, unknown: why, spendable: "0" },
    }));
    await alter("/v1/wallet/history", (real) => ({
      items: [{ ...real.items[0], kind: "unknown", coin: null }],
      incomplete_from: 51,
      incomplete: why,
    }));
    const coin = tab.page.getByRole("group", { name: "coin balance" });
    await tab.sees("Unknown coin", coin);
    await tab.sees(why, coin);
    await tab.sees(/^1.250 KST$/, tab.region("Balance"));
    await tab.sees(/block 51 on may be missing. The wallet is still/);
    await tab.sees(/^Unknown #\d/);
    assert.ok(await tab.button("Trading is off").isDisabled());
    await tab.review("searching");

    await tab.visit("History");
    const json = { code: "rescanning", message: "no export yet" };
    await tab.page.route("**/history.csv", (route) => route.fulfill({ status: 503, json }));
    await tab.sees("may be missing");
    await tab.press("Export CSV");
    await tab.sees("No export yet");
    await tab.unroute();
    await tab.misses("No export yet");
  });

  it("keeps a refusal for long enough to read, though its cause has passed", async () => {
    // The page times this by its monotonic clock, which the driver's fixed time leaves running.
    const stopClockAt = (/** @type {number} */ ms) =>
      tab.page.evaluate((ms) => void (performance.now = () => ms), ms);
    await stopClockAt(0);
    await alter("/v1/wallet/history", () => ({ incomplete_from: 51, incomplete: "searching" }));
    const json = { code: "rescanning", message: "no export yet" };
    await tab.page.route("**/history.csv", (route) => route.fulfill({ status: 503, json }));
    await tab.visit("History");
    await tab.region("History").getByText("may be missing").waitFor();
    await tab.press("Export CSV");
    await tab.sees("No export yet");
    await stopClockAt(4_999);
    await alter("/v1/wallet/history", () => ({ incomplete_from: null }));
    await tab.misses("may be missing");
    assert.match(await tab.region("History").innerText(), /No export yet/);
    await stopClockAt(5_000);
    await tab.misses("No export yet");
  });

  it("says which part of an item providers refuse", async () => {
    const labels = {
      order: "Refused",
      bump: "At its old fee",
      cancellation: "Cancellation refused",
    };
    await alter("/v1/wallet/history", (real) => ({
      items: Object.keys(labels).map((of, id) => ({ ...real.items[0], id, refusal: { of } })),
    }));
    for (const [id, label] of Object.values(labels).entries()) {
      await tab.sees(new RegExp(`^${label}$`), tab.page.getByRole("row", { name: `#${id}` }));
    }
    await tab.review("refusals");
  });

  it("lists a sale at the time of the sale, and not of its offer", async () => {
    const [listed, later, sold] = [2031, 2032, 2033].map((year) => Date.UTC(year, 5) / 1000);
    await alter("/v1/wallet/history", (real) => ({
      items: [
        { ...real.items[0], id: 2, time: later, traded_at: null },
        { ...real.items[0], id: 1, time: listed, traded_at: sold },
      ],
    }));
    await tab.sees(/ 2032\b/, tab.region("Recent activity"));
    assert.match(await tab.region("Recent activity").innerText(), /#1\s.*2033.*#2\s.*2032/s);
  });

  it("has a line for every part of a balance", async () => {
    const parts = {
      total: "100",
      pending: "-10",
      spendable: "50",
      swappable: "45",
      waiting: "20",
      maturing: "5",
    };
    await alter("/v1/wallet/balance", (real) => ({
      tokens: { ...parts, offered: "12", detached: "3", pruned: "0" },
      coin: { ...real.coin, ...parts, with_tokens: "15" },
      offer_reserves: "4",
    }));
    await tab.sees("A swap can use 45 KST");
    for (const [name, unit] of /** @type {const} */ ([
      ["KST balance", 1],
      ["coin balance", 1e8],
    ])) {
      const lines = await tab.texts(tab.page.getByRole("group", { name }).locator("dd"));
      const [pending, ...rest] = lines.map((it) =>
        Math.round(parseFloat(it.replace("−", "-")) * unit),
      );
      assert.equal(
        100 + pending,
        rest.reduce((sum, line) => sum + line),
      );
    }
    await tab.review("balance");
  });

  it("offers to move what lies outside the ring", async () => {
    await alter("/v1/wallet/balance", () => ({ outside_ring: 2 }));
    await tab.sees("outside this wallet’s range");
    await tab.press("Move older funds");
    // The real wallet has nothing to move, and its answer shows that the right route was asked.
    await tab.sees("nothing outside its rings", tab.dialog);
  });

  it("says when an address is reused, and renews one kind once the other has run out", async () => {
    let reused = false;
    const [begun, begin] = gate();
    await alter("/v1/wallet/receive", () => ({ token_reused: reused }));
    await tab.page.route("**/v1/wallet/receive", async (route) => {
      const { fresh, only } = route.request().postDataJSON();
      const error = { code: "no_fresh_address", message: "all addresses have been used" };
      if (fresh && !only) return route.fulfill({ status: 409, json: error });
      reused = only === "token";
      await begun;
      return route.fallback();
    });
    await tab.press("Receive");
    // A press would do nothing while the first addresses are on their way.
    await tab.button("New addresses").and(tab.page.locator("[aria-disabled=true]")).waitFor();
    begin();
    await tab.sees("For KST");
    await tab.press("New addresses");
    await tab.sees("have been used");
    await tab.press("New KST address only");
    await tab.sees("has been paid before");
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

  it("gives a price that rounds up to a power of ten no further figure", async () => {
    const row = { id: "1", tokens: "1", least: "1", price: "1", unit_price: 9_999.96, own: false };
    await alter("/v1/market/book", () => ({ asks: [row] }));
    await tab.button(/^Buy 1 KST/).waitFor();
    const price = tab.page.getByRole("table", { name: "For sale" }).getByRole("cell").first();
    assert.equal(await price.innerText(), "0.00010000");
  });

  it("turns back from a page of the book or the history that is no longer there", async () => {
    let [offers, items] = [20, 26];
    await alter("/v1/market/book", (_, query) => {
      const first = Number(query.get("offset"));
      const ids = [...Array(offers).keys()].slice(first, first + 8).map((at) => String(at + 1));
      const row = { price: "1000", unit_price: 1, own: false };
      const asks = ids.map((id) => ({ id, tokens: id, least: id, ...row }));
      return { ask_count: offers, bid_count: 0, bids: [], asks };
    });
    await tab.sees("20 offers");
    // Both presses count, though the node answers neither until the second is made.
    const [pressed, answer] = gate();
    await tab.page.route(
      ({ pathname }) => pathname === "/v1/market/book",
      (route) => pressed.then(() => route.fallback()),
    );
    await tab.press("Worse");
    await tab.press("Worse");
    answer();
    await tab.button(/^Buy 17 KST/).waitFor();
    offers = 10;
    await tab.button(/^Buy 9 KST/).waitFor();
    await tab.sees("Page 2 of 2");

    await alter("/v1/wallet/history", (real, query) => {
      const ids = query.has("before") ? Array(items - 25).fill(1) : [26];
      return { items: ids.map((id) => ({ ...real.items[0], id })), next: items > 25 ? 2 : null };
    });
    await tab.visit("History");
    await tab.sees("#26");
    await tab.press("Older");
    await tab.sees("Page 2");
    await tab.sees(/#1$/);
    items = 25;
    await tab.sees("#26");
    await tab.sees("Page 1");
  });

  it("calls a provider that the node has yet to judge neither current nor good", async () => {
    await alter("/v1/providers", (/** @type {Providers} */ real) => ({
      providers: real.providers.map((it) => ({ ...it, standing: "current", checking: true })),
    }));
    await tab.visit("Network");
    await tab.sees(/^Checking$/);
    assert.equal(await tab.page.locator("main .good").count(), 0);
  });

  it("shows a row's refusal in a dialog, and leaves none behind in the book", async () => {
    const json = { code: "no_match", message: "nothing in the book can be traded" };
    await tab.page.route("**/v1/market/buy", (route) => route.fulfill({ status: 422, json }));
    await tab.click(tab.button(/^Buy \d/).first());
    await tab.sees("Nothing in the book", tab.dialog);
    await tab.press("OK");
    await tab.misses("Nothing in the book");
  });

  it("shows the item and its old fee beside a new one, and what it costs in all", async () => {
    const item = { id: 1, kind: "send", state: "pending", tokens: "-5", coin: "0", fee: "300" };
    await alter("/v1/wallet/history", (real) => ({ items: [{ ...real.items[0], ...item }] }));
    await alter("/v1/wallet/history/ID", () => item);
    const json = {
      block: block(9),
      tokens: "-5",
      coin: "0",
      fee: "700",
      total_fee: /** @type {string | null} */ ("700"),
      fee_rate: 4,
      warnings: [],
      unit_price: null,
    };
    await tab.page.route("**/bump", (route) => {
      const { fee_rate = json.fee_rate } = route.request().postDataJSON();
      return route.fulfill({ json: { ...json, fee_rate } });
    });
    await tab.sees(/^Pending$/);
    await tab.press("Send #1");
    await tab.press("Raise the fee");
    await tab.sees("Fees in all", tab.dialog);
    const shown =
      /Send #1.*−5 KST.*Fee so far\s+0.000003 coin.*new transaction\s+0.000007 coin\s+Fees in all, afterwards\s+0.000007 coin/s;
    assert.match(await tab.dialog.innerText(), shown);
    await tab.review("bump");

    // Earlier children count too, and only the node knows them.
    json.total_fee = "1500";
    await tab.press("Close");
    await tab.press("Send #1");
    await tab.dialog.getByLabel("New fee rate").fill("9,5");
    // The node falls silent once before the press, and once between the press and the preview.
    let isSilent = false;
    await tab.page.route("**/v1/status*", (route) => (isSilent ? route.abort() : route.continue()));
    const silence = async () => {
      isSilent = true;
      await tab.sees("Unknown: the node does not answer", tab.dialog);
    };
    await silence();
    isSilent = false;
    const [read, letRead] = gate();
    await tab.page.route("**/v1/number?*", (route) => read.then(() => route.continue()));
    await tab.press("Raise the fee");
    await silence();
    letRead();
    await tab.sees(/^0.000015 coin$/, tab.dialog);
    await tab.sees("9.5 units a virtual byte", tab.dialog);

    await tab.page.setViewportSize(NARROW);
    const total = tab.dialog.getByText(/^0.000015 coin$/);
    assert.equal(await total.evaluate((element) => element.getClientRects().length), 1);
  });

  it("links an item and the child that raises its fee", async () => {
    await alter("/v1/wallet/history", (real) => ({ items: [{ ...real.items[0], id: 1 }] }));
    await alter("/v1/wallet/history/ID", ({ id }) =>
      id === 1 ? { raised_by: [2] } : { purpose: "bump", raises: 1 },
    );
    await tab.press(/#1$/);
    await tab.press("item #2");
    await tab.sees("Fee raise #2", tab.dialog);
    await tab.press("item #1");
    await tab.sees("Fee raised by", tab.dialog);
  });

  it("titles a receipt by what became of the order, and gives a cancellation's cost", async () => {
    const item = {
      id: 1,
      kind: "send",
      state: "conflicted",
      tokens: "-5",
      coin: "0",
      fee: "0",
      paused: null,
    };
    await alter("/v1/wallet/history/ID", () => item);
    await tab.page.route("**/v1/wallet/send", (route) =>
      route.request().postDataJSON().dry_run ? route.continue() : route.fulfill({ json: item }),
    );
    await tab.order("Send");
    await tab.fill({ To: world.told(/address=(\w+)/), Amount: "5" });
    await tab.press("Preview");
    await tab.press("Confirm and sign");
    await tab.sees("The order did not go through", tab.dialog);
    Object.assign(item, { state: "cancelled", fee: "432" });
    await tab.sees("0.00000432 coin", tab.dialog);
  });

  it("refuses to turn a string into markup, even for a script of its own", async () => {
    const inject = () => Reflect.set(document.body, "innerHTML", "<b>bold</b>");
    await assert.rejects(tab.page.evaluate(inject), /TrustedHTML/);
    tab.faults = [];
    tab.page.removeAllListeners("console");
  });
}
