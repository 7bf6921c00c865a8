// Being told of deposits and fills, whether the page is shut, in the background or in sight.

import assert from "node:assert/strict";
import { before, it } from "node:test";
import { Tab } from "./browser.js";
import { eventually, kestrel } from "./world.js";

const MARKUP = "<b>rent</b>";

/** Runs in the page. It keeps what would be notified, and lets a test hide the page. */
function fakeDesktop() {
  /** @type {string[]} */
  const told = [];
  class Notification {
    static permission = "granted";
    static requestPermission = async () => "granted";
    constructor(/** @type {string} */ _, /** @type {{ body: string }} */ { body }) {
      told.push(body);
    }
  }
  Object.assign(globalThis, { Notification, told, isHidden: false });
  Object.defineProperty(document, "hidden", { get: () => Reflect.get(globalThis, "isHidden") });
  document.hasFocus = () => !document.hidden;
}

/**
 * @param {import("./world.js").World} world
 * @param {Promise<import("playwright-core").Browser>} browser
 */
export function news(world, browser) {
  /** @type {import("./world.js").LiteNode} */
  let node;
  const deposit = async () => {
    const to = await node.call("/v1/wallet/receive", { fresh: true, only: "coin", label: MARKUP });
    await world.faucet(to.coin_address);
  };

  before(async () => (node = await world.trader("", 1)));

  it("tells what came while it was shut, until that is dismissed here or on the command line", async () => {
    await deposit();
    const tab = await Tab.open(await browser, node.link);
    const banner = tab.region("While you were away");
    await tab.sees(MARKUP, banner);
    await eventually(async () => /^\(\d\) Kestrel$/.test(await tab.page.title()));
    await tab.review("news");
    await tab.press(/^Received 1 coin \(item/, banner);
    await tab.sees("Received", tab.dialog);
    await tab.page.keyboard.press("Escape");
    await tab.press("Dismiss");
    await banner.waitFor({ state: "detached" });
    assert.match(await kestrel("news", "--data-dir", node.folder), /^Nothing new/);

    await deposit();
    await tab.sees("Received 1 coin", banner);
    assert.match(await kestrel("news", "--data-dir", node.folder), /Received 1 coin/);
    await eventually(async () => (await tab.page.title()) === "Kestrel");
    await tab.close();
  });

  it("notifies in the background if asked to, and then calls for nothing but the news", async () => {
    const tab = await Tab.open(await browser, node.link);
    await tab.region("Balance").getByText("at block").first().waitFor();
    await tab.page.addInitScript(fakeDesktop);
    await tab.page.reload();
    await tab.visit("Wallet");
    await tab.press("Notify me");
    await tab.sees(/^On$/, tab.region("Notifications"));
    await tab.page.evaluate("isHidden = true");
    await tab.sees("Connecting");
    /** @type {Set<string>} */
    const paths = new Set();
    await tab.page.waitForResponse("**/v1/wallet/news");
    tab.page.on("request", (request) => paths.add(new URL(request.url()).pathname));
    await deposit();
    await eventually(async () => (await tab.page.title()) === "(1) Kestrel");
    assert.match(
      String(await tab.page.evaluate("told.join('|')")),
      /^Received 1 coin \(item[^|]*$/,
    );
    // The browser fetches the tab's icon when it likes.
    paths.delete("/page/icon.svg");
    assert.deepEqual([...paths], ["/v1/wallet/news"]);
    await tab.close();
  });
}
