// Seed words, passphrases and the API token: what the page keeps, and what it says of them. Each test has a new node.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { afterEach, beforeEach, it } from "node:test";
import { Tab } from "./browser.js";
import { eventually } from "./world.js";

const PASSPHRASE = "correct horse";
const CHOSEN = { "Choose a passphrase": PASSPHRASE, "Repeat it": PASSPHRASE };
/** Test vectors of BIP39. Only the second is ever paid. */
const [EMPTY, FUNDED] = [
  "legal winner thank year wave sausage worth useful legal winner thank yellow",
  "letter advice cage absurd amount doctor acoustic avoid letter advice cage above",
];

/**
 * @param {import("./world.js").World} world
 * @param {Promise<import("playwright-core").Browser>} browser
 */
export function secrets(world, browser) {
  /** @type {import("./world.js").LiteNode} */
  let node;
  /** @type {Tab} */
  let tab;

  beforeEach(async () => {
    node = await world.join();
    tab = await Tab.open(await browser, node.link);
    await tab.sees("Welcome to Kestrel");
    await tab.sees(/^Synced$/);
  });
  afterEach(async () => {
    await tab.close();
    await node.kill();
  });

  /** @returns {Promise<WalletInfo>} */
  const info = () => node.call("/v1/wallet");
  const searched = () => eventually(async () => (await info()).rescanning_from === null);

  /** @param {string} words */
  const restore = async (words) => {
    await tab.press("From seed words");
    await tab.fill({ "Seed words": words, ...CHOSEN });
    await tab.press("Restore");
    await tab.region("Balance").waitFor();
  };

  const showWords = async () => {
    await tab.fill({ "Passphrase, to show them": PASSPHRASE });
    await tab.press("Show the words");
    await tab.sees("Write down your seed words");
  };

  const assertLocksSoon = async () => {
    const { locks_at: locksAt } = await info();
    assert.ok(locksAt !== null && locksAt <= Date.now() / 1000 + 15 * 60 + 1, String(locksAt));
  };

  it("unlocks a new wallet for a time, and drops its words at a lock or a restart", async () => {
    await tab.fill(CHOSEN);
    await tab.press("Create the wallet");
    await tab.press("I have written them down");
    await assertLocksSoon();
    await node.call("/v1/wallet/lock", {});
    await tab.misses("Show the words again");

    await tab.visit("Wallet");
    await showWords();
    assert.doesNotMatch(await tab.page.locator("main").innerText(), /not enough/);
    await node.kill();
    await tab.misses("Write down your seed words");
    await node.start();
    await tab.region("Seed words").waitFor();
    assert.equal(await tab.page.getByRole("listitem").count(), 0);
  });

  it("restores words that have a title, with no alarm, and unlocks for a time", async () => {
    await tab.page.route("**/v1/wallet/balance", (route) =>
      route.fulfill({
        status: 404,
        json: { code: "no_wallet", message: "this node has no wallet" },
      }),
    );
    await tab.page.waitForResponse("**/v1/wallet/balance");
    await restore(`Kestrel wallet\n${EMPTY}`);
    assert.doesNotMatch(await tab.region("Balance").innerText(), /no wallet/);
    await assertLocksSoon();
    assert.equal((await node.call("/v1/wallet/words", { passphrase: PASSPHRASE })).words, EMPTY);

    await tab.unroute();
    /** @type {number | null} */
    let from = 1;
    await tab.alter("/v1/wallet", () => ({ gaps: ["some are unread"], rescanning_from: from }));
    await tab.page.waitForResponse(async (reply) =>
      /some are unread/.test(await reply.text().catch(() => "")),
    );
    await tab.sees("Searching the chain");
    await tab.page.getByRole("group", { name: "KST balance" }).waitFor();
    assert.doesNotMatch(await tab.region("Balance").innerText(), /gaps/);
    await tab.alter("/v1/wallet/balance", () => ({ not_counted: "Not counted: 5 KST elsewhere." }));
    await tab.sees("Not counted: 5 KST elsewhere.");
    from = null;
    await tab.sees("gaps", tab.region("Balance"));
  });

  it("takes other words after a restore that found nothing", async () => {
    const owner = await world.join();
    await owner.call("/v1/wallet/restore", { words: FUNDED, passphrase: "" });
    await world.faucet(
      (await eventually(() => owner.call("/v1/wallet/receive", {}))).token_address,
    );
    const { descriptors } = await owner.call("/v1/wallet");
    await owner.kill();

    await restore(EMPTY);
    await searched();
    await tab.visit("Did you expect funds here?");
    await tab.press("Other words");
    await tab.fill({ "Seed words": FUNDED, ...CHOSEN });
    await tab.review("other-words");
    await tab.alter("/v1/status", () => ({ state: "unsynced" }));
    await tab.region("Nothing found").waitFor({ state: "hidden" });
    await tab.unroute();
    assert.equal(await tab.box("Seed words").inputValue(), FUNDED);
    await tab.pressFor("Restore", "/v1/wallet/restore");
    assert.deepEqual((await info()).descriptors, descriptors);
    await tab.visit("Trade");
    await tab.sees(/^[1-9][\d\s]* KST$/, tab.page.getByRole("group", { name: "KST balance" }));
  });

  it("keeps the lock and no secret after trying an extension, and says that it is needed", async () => {
    await restore(EMPTY);
    await searched();
    await node.call("/v1/wallet/lock", {});
    await tab.visit("Did you expect funds here?");
    await tab.sees(/^Locked$/);
    const typed = {
      "BIP39 extension, if any": "guess",
      "Repeat the extension": "guess",
      "This wallet’s passphrase": PASSPHRASE,
    };
    await tab.fill(typed);
    await tab.pressFor("Restore again", "/v1/wallet/extension");
    await tab.button("Restore again").waitFor();
    for (const label of Object.keys(typed)) assert.equal(await tab.box(label).inputValue(), "");
    assert.ok((await info()).locked);
    await tab.sees("stays in force");
    await showWords();
    await tab.sees("The words are not enough");
  });

  it("refuses a passphrase for a backup that has none, and a search from past the tip", async () => {
    const owner = await world.join();
    await owner.call("/v1/wallet", { passphrase: "" });
    // As `>` in PowerShell saves it.
    const buffer = Buffer.from(
      `\ufeff${(await owner.call("/v1/wallet/backup")).backup}`,
      "utf16le",
    );
    await owner.kill();
    await tab.press("From a backup");
    await tab.page
      .getByLabel("Backup file")
      .setInputFiles({ name: "backup", mimeType: "text/plain", buffer });
    const passphrase = tab.page.getByLabel("Its passphrase");
    await passphrase.fill(PASSPHRASE);
    await tab.press("Restore");
    await tab.sees("This backup has no passphrase");
    await passphrase.fill("");
    await tab.press("Restore");
    await tab.region("Balance").waitFor();
    await tab.visit("Wallet");
    await tab.fill({ "First block to search (optional)": "99999999" });
    await tab.press("Search again");
    await tab.sees("past the newest", tab.region("Search"));
  });

  it("gives the program that takes the port next nothing that opens the wallet", async () => {
    await node.call("/v1/wallet", { passphrase: "" });
    const { port } = new URL(node.origin);
    await node.kill();
    // The node comes back on another port, and the program on its old one passes for it.
    const taken = new Set();
    let mayRelay = false;
    const successor = createServer(async ({ url, headers }, reply) => {
      taken.add(headers.authorization?.replace("Bearer ", ""));
      if (url === "/") return reply.end("another program's page");
      const relays = mayRelay && url === "/v1/session";
      const json = relays ? await node.call(url).catch(() => ({})) : { code: "bad_token" };
      reply.writeHead(relays ? 200 : 401, { "Content-Type": "application/json" });
      reply.end(JSON.stringify({ message: "", ...json }));
    });
    await once(successor.listen(Number(port), "127.0.0.1"), "listening");
    try {
      node.origin = "";
      await node.start();
      mayRelay = true;
      await eventually(async () => [...taken].filter(Boolean).length >= 2);
      for (let calls = 0; calls < 6; calls++) await tab.page.waitForResponse("**/v1/**");
      await tab.page.reload();
      const stored = await tab.page.evaluate(() =>
        Object.values({ ...sessionStorage, ...localStorage }),
      );
      for (const token of [...taken, ...stored]) {
        const headers = { Authorization: `Bearer ${token}` };
        assert.equal((await fetch(new URL("/v1/wallet", node.origin), { headers })).status, 401);
      }
      assert.ok(
        taken.size >= 3,
        "the page sent no token, the last run's, and one for the relayed run",
      );
    } finally {
      successor.close().closeAllConnections();
    }
  });
}
