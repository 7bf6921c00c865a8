// A newcomer's way from an empty folder to a restored wallet, against real nodes. Each step builds on the last.

import assert from "node:assert/strict";
import { before, it } from "node:test";
import { Tab } from "./browser.js";
import { upset } from "./lapses.js";
import { eventually } from "./world.js";

const PASSPHRASE = "correct horse";

/** @param {string} text */
const digits = (text) => text.replace(/\u202f/g, "");

/**
 * @param {import("./world.js").World} world
 * @param {Promise<import("playwright-core").Browser>} browser
 */
export function journey(world, browser) {
  /** @type {import("./world.js").LiteNode} */
  let node;
  /** @type {Tab} */
  let tab;
  let [words, backup, tokens] = ["", "", 0];

  before(async () => {
    node = await world.join();
    tab = await Tab.open(await browser, node.origin);
  });

  let hasFailed = false;
  /** @type {(name: string, work: () => Promise<void>) => unknown} */
  const step = (name, work) =>
    it(name, async (test) => {
      if (hasFailed) return test.skip("an earlier step failed");
      await work().catch(async (cause) => {
        hasFailed = true;
        await tab.screenshot("failure");
        throw cause;
      });
    });

  /** @returns {Promise<Activity[]>} */
  const history = async () => (await node.call("/v1/wallet/history")).items;
  const shownTokens = async (on = tab) =>
    digits(await on.page.getByRole("group", { name: "KST balance" }).innerText());
  const holds = (/** @type {number} */ total, on = tab) =>
    eventually(async () => (await shownTokens(on)).startsWith(`${total} KST`));

  step("in by the link of `kestrel page`, and not without it", async () => {
    await tab.fill({ Link: "http://127.0.0.1/#token=00" });
    await tab.press("Open");
    await tab.sees("not this node’s link");
    const link = await node.link;
    await tab.page.goto(link);
    await tab.sees("Welcome to Kestrel");
    assert.doesNotMatch(tab.page.url(), /code|token/);
    const later = await Tab.open(await browser, link);
    await later.fill({ Link: link });
    await later.press("Open");
    await later.sees("link has been used");
    await later.page.close();
    // The tab that has used the link keeps its session.
    await tab.page.goto(link);
    await tab.page.reload();
    await tab.sees("Welcome to Kestrel");
    await tab.sees(/^Synced$/);
    await tab.review("welcome");
  });

  step("through making a wallet and writing down its seed", async () => {
    await tab.fill({ "Choose a passphrase": PASSPHRASE, "Repeat it": "other" });
    await tab.press("Create the wallet");
    await tab.sees("passphrases differ");
    await tab.fill({ "Repeat it": PASSPHRASE });
    await tab.press("Create the wallet");
    await tab.sees("Write down your seed words");
    const list = await tab.texts(tab.page.getByRole("listitem"));
    words = list.join(" ");
    await tab.review("seed");
    await tab.press("I have written them down");
    const asked = await tab.texts(tab.page.getByText(/^Word \d+$/));
    await tab.fill(Object.fromEntries(asked.map((label) => [label, "wrong"])));
    await tab.press("Finish");
    await tab.sees("That is not word");
    await tab.fill(
      Object.fromEntries(
        asked.map((label) => [label, ` ${list[Number(label.slice(5)) - 1].toUpperCase()}`]),
      ),
    );
    await tab.press("Finish");
    await holds(0);
  });

  step("through funding it, and tags the balance with its block", async () => {
    await tab.press("Fund the wallet");
    await world.faucet(
      await tab.page.getByRole("group", { name: "coin address" }).locator("code").innerText(),
    );
    const coin = tab.page.getByRole("group", { name: "coin balance" });
    await eventually(async () => (await coin.innerText()).startsWith("1 coin"));
    const [text, hash] = await coin
      .getByTitle(/^[0-9a-f]{64}$/)
      .evaluate((tag) => [tag.textContent, tag.getAttribute("title")]);
    assert.equal(text, `block ${await eventually(() => world.heightOf(hash))} …${hash?.slice(-8)}`);
    await tab.review("funded");
  });

  step("through buying an offer from the book, signing only after the preview", async () => {
    // The last of a quote would read like a standing offer, and other tests list dearer ones.
    await tab.narrowBook(({ offer, unit_price: each }) => Boolean(offer) && each < 30_000);
    await tab.region("Order book").getByText("up to").first().waitFor({ state: "detached" });
    const offer = tab
      .region("Order book")
      .getByRole("button", { name: /^Buy \d/ })
      .first();
    await tab.click(offer);
    await tab.sees("Network fee", tab.dialog);
    const preview = digits(await tab.dialog.innerText());
    await tab.review("preview");
    assert.equal((await history()).length, 1);
    await tab.confirm();
    await tab.unroute();
    const [bought] = await history();
    tokens = Number(bought.tokens);
    assert.ok(
      preview.includes(`+${tokens} KST`) && preview.includes(`−${-Number(bought.coin) / 1e8} coin`),
      preview,
    );
    await holds(tokens);
  });

  step("through selling part by keyboard alone, with a locked wallet", async () => {
    // The demo's own bids end or are taken at any moment, so the order is held to one that stays.
    const [buyer, price] = [await world.trader("", 1), "440000"];
    await buyer.call("/v1/market/quotes", { side: "buy", tokens: "40", price, fee_budget: "0" });
    const { id: row } = await eventually(async () => {
      /** @type {Book} */
      const { bids } = await node.call("/v1/market/book");
      return bids.find((bid) => bid.price === price);
    });
    await tab.page.route("**/v1/market/sell", (route) =>
      route.continue({ postData: { ...route.request().postDataJSON(), row } }),
    );
    await tab.visit("Wallet");
    await tab.press("Lock now");
    await tab.sees(/^Locked$/);
    await tab.review("wallet");
    await tab.visit("Trade");
    const { keyboard } = tab.page;
    await tab.region("Order").getByRole("button", { name: "Sell", exact: true }).press("Enter");
    for (let stop = 0; stop < 4; stop++) await keyboard.press("Tab");
    // Typing spans several redraws, none of which may take the focus or the text.
    await tab.enter("1,000", { delay: 500 });
    await tab.sees("can be read two ways");
    await keyboard.press("ControlOrMeta+a");
    await keyboard.type(" 40 KST");
    await keyboard.press("Tab");
    await tab.enter("0.0001");
    await tab.sees("−40 KST", tab.dialog);
    await tab.enter("wrong");
    await tab.sees("not the wallet's passphrase");
    await keyboard.press("ControlOrMeta+a");
    await tab.enter(PASSPHRASE);
    await tab.titled("Order placed");
    await tab.unroute();
    await keyboard.press("Enter");
    await holds((tokens -= 40));
  });

  step("through a payment whose reply is lost, which is paid once", async () => {
    await tab.order("Send");
    const to = world.told(/address=(\w+)/);
    await tab.fill({ To: to.slice(0, -1), Amount: "5" });
    await tab.press("Preview");
    await tab.region("Order").getByRole("alert").waitFor();
    await tab.fill({ To: ` ${to} ` });
    await tab.press("Preview");
    await tab.sees(to, tab.dialog);
    await tab.loseReply("**/v1/wallet/send");
    const sent = tab.page.waitForRequest("**/v1/wallet/send");
    await tab.press("Confirm and sign");
    assert.match((await sent).headers()["idempotency-key"], /^kstkey1/);
    await tab.sees("may or may not be placed");
    await tab.confirm("Payment sent");
    assert.equal((await history()).filter(({ kind }) => kind === "send").length, 1);
    await holds((tokens -= 5));
  });

  step("past a mistyped price, with a warning", async () => {
    await tab.order("Sell");
    await tab.page.getByLabel("How").selectOption("standing");
    await tab.page.getByLabel("Basis").selectOption("coin in all");
    await tab.fill({ Amount: "10", Price: "0.0002" });
    await tab.press("Preview");
    await tab.sees(/Check the price: it is \d+% below/);
    await tab.page.keyboard.press("Escape");
    await tab.page.getByLabel("Basis").selectOption("coin per KST");
  });

  step("through listing an offer and a quote, and cancelling them", async () => {
    for (const [action, method, price, placed, ended] of [
      ["Sell", "standing", "0,0003", "Order placed", "Cancellation sent"],
      ["Buy", "quote", "0.0001", "Quote posted", "Quote withdrawn"],
    ]) {
      await tab.order(action);
      await tab.page.getByLabel("How").selectOption(method);
      await tab.fill({ Amount: "10", Price: price });
      await tab.press("Preview");
      await tab.sees(action === "Sell" ? "+0.003 coin" : "−0.001 coin", tab.dialog);
      await tab.confirm(placed);
      const { id } = (await history())[0];
      const side = action === "Sell" ? "asks" : "bids";
      await eventually(async () =>
        (await node.call("/v1/market/book"))[side].some((/** @type {BookRow} */ row) => row.own),
      );
      await node.settled();
      await tab.press(`${action} #${id}`);
      await tab.press("Cancel");
      await tab.confirm(ended, method === "quote" ? "Withdraw the quote" : undefined);
      await tab.sees(
        method === "quote" ? "Ended" : "Cancelled",
        tab.page.getByRole("row", { name: `${action} #${id}` }),
      );
    }
  });

  step("to a final swap, a chart and an exported history", async () => {
    await tab.region("Price").getByRole("img").waitFor();
    await tab.page.getByLabel("How").selectOption("now");
    await tab.fill({ Amount: "100", "Highest price (optional)": "" });
    await tab.review("trade");
    await tab.visit("History");
    await tab.sees(/^Final$/, tab.page.getByRole("row", { name: "Buy #2" }));
    const rows = (await tab.download("Export CSV")).trim().split("\n");
    assert.equal(rows.length, 1 + (await history()).length);
    assert.match(rows.join("\n"), /^2,.*,buy,\d+,-0\.\d+,0\.\d+,final,/m);
    await tab.review("history");
  });

  step("to who is lying or behind, and why", async () => {
    await tab.visit("Network");
    await tab.sees("wrong ledger hash", tab.page.getByRole("row", { name: /provider 7 Lying/ }));
    await tab.page.getByRole("row", { name: /provider 11 (Behind|Silent)/ }).waitFor();
    await tab.review("network");
    await tab.click(tab.page.getByRole("row", { name: /provider 7 / }).getByRole("button"));
    await tab.page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
    // The word stays for only a moment.
    await eventually(async () => {
      await tab.press("Copy the evidence");
      return tab.dialog
        .getByText("Copied")
        .waitFor({ timeout: 5_000 })
        .then(() => true);
    });
    const copied = JSON.parse(await tab.page.evaluate(() => navigator.clipboard.readText()));
    assert.equal(copied.provider.name, "provider 7");
    await tab.review("evidence");
    await tab.click(tab.dialog.getByText("The full record", { exact: true }));
    await tab.sees("wrong_ledger", tab.dialog);
    await tab.page.keyboard.press("Escape");
  });

  step("past a frozen node and a killed one, with no balance and no trading", async () => {
    await tab.visit("Trade");
    await tab.order("Send");
    await tab.fill({ To: world.told(/address=(\w+)/), Amount: "1" });
    await tab.press("Preview");
    await tab.sees("Network fee", tab.dialog);
    await tab.page.evaluate("hasOwnLimits = true");
    await tab.page.waitForRequest("**/v1/status*");
    node.process?.kill("SIGSTOP");
    await tab.sees("Node unreachable. Trading is off");
    assert.ok(await tab.button("Confirm and sign").isDisabled());
    await tab.press("Close");
    await tab.review("frozen");
    await tab.page.evaluate("hasOwnLimits = false");
    upset(node.origin, "a pause");
    node.process?.kill("SIGCONT");
    await holds(tokens);

    await node.kill();
    await tab.sees("Node unreachable. Trading is off");
    assert.doesNotMatch(await tab.region("Balance").innerText(), /\d/);
    assert.ok(await tab.button("Trading is off").isDisabled());
    await node.start();
    // The tab has been reloaded, so all that it had was a token for the last run.
    await tab.fill({ Link: await node.link });
    await tab.press("Open");
    await holds(tokens);
  });

  step("through unlocking and a backup", async () => {
    await tab.visit("Wallet");
    await tab.fill({ Passphrase: PASSPHRASE });
    await tab.press("Unlock");
    await tab.sees(/^Unlocked$/);
    backup = await tab.download("Download a backup");
    assert.deepEqual(tab.faults, []);
    await node.kill();
  });

  step("to the same tokens on another node, from the words", async () => {
    const other = await Tab.open(await browser, (await world.join()).link);
    await other.press("From seed words");
    await other.fill({
      "Seed words": "not a seed",
      "Choose a passphrase": "new",
      "Repeat it": "new",
    });
    await other.press("Restore");
    await other.sees("That is not a seed");
    await other.fill({ "Seed words": words });
    await other.review("restore");
    await other.press("Restore");
    await holds(tokens, other);
    await other.visit("Wallet");
    await other.sees("This wallet was restored or copied");
    await other.pressFor("This is the only copy", "/v1/wallet/only-copy");
    await other.button("This is the only copy").waitFor({ state: "detached" });
    await other.page.close();
  });

  step("to them again, by way of a mistyped extension", async () => {
    const other = await Tab.open(await browser, (await world.join()).link);
    await other.press("From seed words");
    await other.toggle("The words came from another wallet");
    const secrets = { "Choose a passphrase": "new", "Repeat it": "new" };
    await other.fill({ "Seed words": words, ...secrets, "BIP39 extension, if any": "slip" });
    await other.press("Restore");
    await other.sees("The two extensions differ");
    await other.fill({ "Repeat the extension": "slip" });
    await other.press("Restore");
    await other.visit("Did you expect funds here?");
    await other.fill({ "This wallet’s passphrase": "new" });
    await other.review("extension");
    await other.pressFor("Restore again", "/v1/wallet/extension");
    await other.visit("Trade");
    await holds(tokens, other);
    await other.close();
  });

  step("and from the backup", async () => {
    const other = await Tab.open(await browser, (await world.join()).link);
    await other.press("From a backup");
    await other.page
      .getByLabel("Backup file")
      .setInputFiles({ name: "backup", mimeType: "text/plain", buffer: Buffer.from(backup) });
    await other.fill({ "Its passphrase, if it has one": PASSPHRASE });
    await other.press("Restore");
    await holds(tokens, other);
    await other.visit("History");
    await other.sees("Buy #2");
    await Promise.all([other.page.close(), tab.page.close()]);
  });
}
