// Chromium, and what a trader does in it. Everything is found by its role and name, as a screen reader would.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { delimiter, join } from "node:path";
import axe from "axe-core";
import { chromium } from "playwright-core";
import { isExplained, noteCall } from "./lapses.js";
import { eventually, PASSING, PATIENCE_MS } from "./world.js";

const SCREENSHOTS = "out/page";
export const [WIDE, NARROW] = [
  { width: 1280, height: 900 },
  { width: 320, height: 740 },
];

export function launch() {
  const onPath = (process.env.PATH ?? "")
    .split(delimiter)
    .map((folder) => join(folder, "chromium"));
  return chromium.launch({ executablePath: process.env.CHROMIUM ?? onPath.find(existsSync) });
}

/**
 * Runs in the page, and makes a node that a busy machine holds up seem merely slow. Such a node is rightly
 * unsynced or silent for a moment, which would fall between any two steps of a test. So this repeats the
 * call, and lengthens the page's time limits. The tab judges each such lapse. The replies that tests make up
 * have no date, and get through.
 * @param {string} passing A pattern.
 */
function outwaitHoldUps(passing) {
  // A test may stop the page's clock later.
  const [send, later, timeout] = [fetch, setTimeout, AbortSignal.timeout.bind(AbortSignal)];
  AbortSignal.timeout = (ms) => timeout(Reflect.get(globalThis, "hasOwnLimits") ? ms : 30_000 + ms);
  globalThis.fetch = async (path, options) => {
    const heldUp = String(path).startsWith("/v1/status") ? '"state":"unsynced"' : passing;
    for (; ; await new Promise((wake) => later(wake, 200))) {
      const reply = await send(path, options);
      if (document.hidden || !reply.headers.has("Date")) return reply;
      const text = await reply.clone().text();
      if (!text.match(heldUp)) return reply;
      Reflect.get(globalThis, "judgeLapse")(String(new URL(String(path), location.href)), text);
    }
  };
}

/**
 * The page's own limit for a read. Orders have minutes.
 * @param {string} url
 */
function limitMs(url) {
  return url.includes("/v1/status") ? 4_000 : 10_000;
}

export class Tab {
  /** Uncaught errors, unexplained lapses, and whatever the content security policy blocked. @type {string[]} */
  faults = [];

  /** @param {import("playwright-core").Page} page */
  constructor(page) {
    this.page = page;
    this.dialog = page.getByRole("dialog");
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", (error) => this.faults.push(String(error.stack)));
    page.on("console", (message) => {
      if (/Content Security Policy|Trusted/.test(message.text())) this.faults.push(message.text());
    });
    page.on("request", (request) => noteCall(request.method(), request.url()));
    page.on("requestfinished", (request) => {
      const { requestStart, responseStart } = request.timing();
      const took = Math.round(responseStart - requestStart);
      const isLate =
        request.method() === "GET" && requestStart >= 0 && took > limitMs(request.url());
      if (isLate) this.#judgeLapse(request.url(), `took ${took} ms`);
    });
  }

  /**
   * @param {string} url
   * @param {string} lapse
   */
  #judgeLapse(url, lapse) {
    if (!isExplained(url, lapse)) this.faults.push(`nothing explains ${url}: ${lapse}`);
  }

  /**
   * @param {import("playwright-core").Browser} browser
   * @param {string | Promise<string>} link
   * @param {import("playwright-core").BrowserContextOptions} options
   */
  static async open(browser, link, options = {}) {
    const url = await link;
    const tab = new Tab(await browser.newPage({ viewport: WIDE, ...options }));
    await tab.page.exposeFunction("judgeLapse", tab.#judgeLapse.bind(tab));
    await tab.page.addInitScript(outwaitHoldUps, PASSING.source);
    await tab.page.goto(url);
    return tab;
  }

  async close() {
    await this.unroute();
    await this.page.close();
    assert.deepEqual(this.faults, []);
  }

  /**
   * Changes some fields of the node's replies, other than refusals.
   * @param {string} path With `ID` for the number at its end.
   * @param {(real: any, query: URLSearchParams) => object} changes
   */
  alter(path, changes) {
    return this.page.route(
      ({ pathname }) => path === pathname || path === pathname.replace(/\d+$/, "ID"),
      async (route) => {
        const response = await route.fetch({ timeout: PATIENCE_MS }).catch(() => undefined);
        if (!response?.ok()) return response ? route.fulfill({ response }) : route.abort();
        const real = await response.json();
        const { searchParams } = new URL(route.request().url());
        await route.fulfill({ json: { ...real, ...changes(real, searchParams) } });
      },
    );
  }

  /** Leaves all calls alone again. */
  unroute() {
    return this.page.unrouteAll({ behavior: "ignoreErrors" });
  }

  /** @param {string} name */
  region(name) {
    return this.page.getByRole("region", { name, exact: true });
  }

  /** @param {string | RegExp} name */
  button(name) {
    return this.page.getByRole("button", { name, exact: true });
  }

  /**
   * Whether some input reaches an enabled control. A control can go off, or a new block can move it, between
   * the driver's look at it and the end of a click. Enter in a field clicks the button of its form.
   * @param {() => Promise<unknown>} input
   */
  async isPressedBy(input) {
    const watch = await this.page.evaluateHandle(() => {
      const seen = { press: false };
      const controls = "button:enabled:not([aria-disabled=true]), a, summary, input";
      const note = (/** @type {Event} */ { target }) =>
        (seen.press ||= target instanceof Element && !!target.closest(controls));
      document.addEventListener("click", note, { capture: true });
      return seen;
    });
    await input();
    return watch.evaluate((seen) => seen.press);
  }

  /** @param {import("playwright-core").Locator} control */
  async click(control) {
    while (!(await this.isPressedBy(() => control.click())));
  }

  /**
   * @param {string | RegExp} name
   * @param {import("playwright-core").Locator} [within]
   */
  press(name, within = this.page.locator("body")) {
    return this.click(within.getByRole("button", { name, exact: true }));
  }

  /**
   * Types in the field that has the focus, and submits its form with Enter.
   * @param {string} text
   * @param {{ delay?: number }} [options]
   */
  async enter(text, options) {
    await this.page.keyboard.type(text, options);
    await eventually(() => this.isPressedBy(() => this.page.keyboard.press("Enter")));
  }

  /** @param {string} view */
  async visit(view) {
    await this.click(this.page.getByRole("link", { name: view, exact: true }));
    const href = await this.page.evaluate(() => location.hash);
    await this.page.locator(`[aria-current=page][href="${href}"]`).waitFor();
  }

  /** @param {string} summary Of a part that folds away. */
  toggle(summary) {
    return this.click(this.page.getByText(summary));
  }

  /** @param {string} label */
  async check(label) {
    await this.click(this.page.getByLabel(label));
    assert.ok(await this.page.getByLabel(label).isChecked());
  }

  /** @param {string} action A tab of the order form. */
  order(action) {
    return this.press(action, this.region("Order"));
  }

  /** @param {string} label */
  box(label) {
    return this.page.getByRole("textbox", { name: label, exact: true });
  }

  /** @param {Record<string, string>} values By label. */
  async fill(values) {
    for (const [label, value] of Object.entries(values)) {
      await this.box(label).fill(value);
    }
  }

  /**
   * Waits for text to be in sight.
   * @param {string | RegExp} text
   * @param {import("playwright-core").Locator} [within]
   */
  sees(text, within = this.page.locator("body")) {
    return within.getByText(text).filter({ visible: true }).first().waitFor();
  }

  /** Previews the order form. A busy machine can make a maker or a provider seem absent for a moment. */
  async preview() {
    const refusal = this.region("Order").locator(":not([aria-busy=true]) > .bad[role=alert]");
    await eventually(async () => {
      await this.press("Preview");
      await this.dialog.or(refusal).first().waitFor();
      return this.dialog.isVisible();
    });
  }

  /** @param {string} name */
  titled(name) {
    return this.dialog.getByRole("heading", { name, exact: true }).waitFor();
  }

  /**
   * The amounts that the dialog first gives under these names, in the smallest units.
   * @param {string[]} names
   */
  facts(...names) {
    const read = async (/** @type {string} */ name) => {
      const term = this.dialog.getByRole("term").and(this.page.getByText(name, { exact: true }));
      const text = await term.first().locator("+ dd").innerText();
      const [whole, fraction = ""] = text.replace(/[^\d.]/g, "").split(".");
      const units = BigInt(text.endsWith("coin") ? whole + fraction.padEnd(8, "0") : whole);
      return text.includes("−") ? -units : units;
    };
    return Promise.all(names.map(read));
  }

  /**
   * @param {string} name
   * @param {bigint} units
   */
  seesFact(name, units) {
    return eventually(async () => (await this.facts(name))[0] === units);
  }

  /**
   * Lets the next call reach the node, and drops its reply.
   * @param {string} url
   */
  loseReply(url) {
    const lose = async (/** @type {import("playwright-core").Route} */ route) => {
      await eventually(async () => (await route.fetch()).ok());
      await route.abort();
    };
    return this.page.route(url, lose, { times: 1 });
  }

  /**
   * The texts of a list, once it is there. The page hides words and figures while its node is slow to answer.
   * @param {import("playwright-core").Locator} items
   */
  texts(items) {
    return eventually(() => items.allInnerTexts().then((all) => (all.length > 0 ? all : null)));
  }

  /**
   * Waits for text to be gone.
   * @param {string | RegExp} text
   */
  misses(text) {
    return this.page.getByText(text).first().waitFor({ state: "detached" });
  }

  /**
   * Leaves only some of the real rows in the book. Other tests trade meanwhile, which moves rows from page to page.
   * @param {(row: BookRow) => boolean} keep
   */
  narrowBook(keep) {
    return this.page.route("**/v1/market/book?*", async (route) => {
      const url = route.request().url().replace(/\?.*/, "?limit=1000");
      const response = await route.fetch({ url }).catch(() => undefined);
      if (!response?.ok()) return response ? route.fulfill({ response }) : route.abort();
      /** @type {Book} */
      const book = await response.json();
      const [asks, bids] = [book.asks.filter(keep), book.bids.filter(keep)];
      const json = { ...book, asks, bids, ask_count: asks.length, bid_count: bids.length };
      await route.fulfill({ json });
    });
  }

  /** Signs the preview, and closes the receipt, which must have this title. */
  async confirm(title = "Order placed", action = "Confirm and sign") {
    await this.press(action);
    // The note that trading is off has no key, and an earlier try's notes stay while the form is busy.
    const refusal = this.dialog.locator(":not([aria-busy=true]) > .bad[role=alert][data-key]");
    await this.button("Done").or(refusal).first().waitFor();
    const text = await this.dialog.innerText();
    assert.ok(text.startsWith(title), text);
    await this.press("Done");
  }

  /**
   * Presses a button whose call must succeed.
   * @param {string} name
   * @param {string} path
   */
  async pressFor(name, path) {
    const answered = this.page.waitForResponse(
      async (it) => it.url().endsWith(path) && (it.ok() || !PASSING.test(await it.text())),
    );
    const [reply] = await Promise.all([answered, this.press(name)]);
    assert.ok(reply.ok(), await reply.text());
  }

  /**
   * The text of the file that a button gives.
   * @param {string} name
   */
  async download(name) {
    const [file] = await Promise.all([this.page.waitForEvent("download"), this.press(name)]);
    return readFile(await file.path(), "utf8");
  }

  /** @param {string} name */
  async screenshot(name) {
    await this.page.evaluate(() => scrollTo(0, 0));
    const path = `${SCREENSHOTS}/${name}.png`;
    // A busy Chromium can fail to capture one.
    await eventually(() => this.page.screenshot({ path, fullPage: true, caret: "initial" }));
  }

  /**
   * Checks accessibility and width in both themes, and saves screenshots for people to look at.
   * @param {string} name
   */
  async review(name) {
    const { page } = this;
    await page.evaluate(axe.source);
    for (const [colorScheme, viewport] of /** @type {const} */ ([
      ["dark", NARROW],
      ["dark", WIDE],
      ["light", WIDE],
    ])) {
      await page.emulateMedia({ colorScheme });
      await page.setViewportSize(viewport);
      const look = `${name}-${colorScheme}-${viewport.width}`;
      await this.screenshot(look);
      /** @type {axe.AxeResults} */
      const { violations } = await page.evaluate("axe.run({ preload: false })");
      assert.deepEqual(
        violations.map(
          ({ id, nodes }) => `${look}: ${id}: ${nodes[0].html} ${nodes[0].failureSummary}`,
        ),
        [],
      );
      const ids = await page.evaluate(() =>
        [...document.querySelectorAll("[id]")].map((it) => it.id),
      );
      assert.deepEqual(ids, [...new Set(ids)]);
      const width = await page.evaluate(() => document.documentElement.scrollWidth);
      assert.equal(width, viewport.width, `${look} scrolls sideways`);
    }
    assert.deepEqual(this.faults, []);
  }
}
