// Quotes of a wallet with a passphrase. Their prices are too far from the demo's for anyone to take.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { before, it } from "node:test";
import { promisify } from "node:util";
import { Tab } from "./browser.js";
import { BINARY, eventually } from "./world.js";

const PASSPHRASE = "a long enough passphrase";

/**
 * @param {import("./world.js").World} world
 * @param {Promise<import("playwright-core").Browser>} browser
 */
export function pausedQuotes(world, browser) {
  /** @type {import("./world.js").LiteNode} */
  let node;

  /** @returns {Promise<Activity>} */
  const quote = async () => (await node.call("/v1/market/quotes")).items[0];
  const restart = async () => {
    await node.kill();
    await node.start();
    return Tab.open(await browser, node.link);
  };

  before(async () => {
    node = await world.trader(PASSPHRASE, 1);
    await node.call("/v1/wallet/unlock", { passphrase: PASSPHRASE });
    const bid = { side: "buy", tokens: "20", price: "400", seconds: 86400 };
    await eventually(() => node.call("/v1/market/quotes", bid));
  });

  it("changes no quote for a wrong passphrase", async () => {
    const tab = await restart();
    await tab.press(`Reprice quote ${(await quote()).id}`);
    await tab.dialog.getByLabel("Price").fill("0.00000018");
    await tab.press("Preview", tab.dialog);
    await tab.dialog.getByLabel("Passphrase").fill("wrong");
    await tab.press("Confirm and sign");
    await tab.sees("not the wallet's passphrase", tab.dialog);
    const { coin, live } = await quote();
    assert.deepEqual([coin, live?.needs_resume], ["-400", true]);
    await tab.close();
  });

  it("reminds of the bid that `kestrel stop` has warned of", async () => {
    const { id } = await quote();
    const stop = await promisify(execFile)(BINARY, ["stop", "--json", "--data-dir", node.folder]);
    assert.match(stop.stderr, /^warning: this has paused your 1 bid\./);
    assert.deepEqual(JSON.parse(stop.stdout).paused, [id]);
    await node.start();
    const tab = await Tab.open(await browser, node.link);
    await tab.sees("paused, because the node has restarted.");
    await tab.close();
  });

  it("unlocks for as long as the quotes that it resumes last", async () => {
    const tab = await restart();
    for (const cause of ["the node has restarted", "the wallet is locked"]) {
      await tab.sees(`Your live quotes are paused, because ${cause}.`);
      await tab.press("Resume quotes");
      await tab.dialog.getByLabel("Passphrase").fill(PASSPHRASE);
      await tab.confirm("Quotes resumed");
      const [{ locked, held, locks_at }, { expires, live }] = [
        await node.call("/v1/wallet"),
        await quote(),
      ];
      assert.deepEqual([locked, held, live?.needs_resume], [false, false, false]);
      assert.ok(locks_at >= Number(expires));
      await node.call("/v1/wallet/lock", {});
    }
    await tab.close();
  });
}
