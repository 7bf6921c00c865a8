// Fills the demo's book with real offers, and times the page of a node that joins afterwards.
// Usage: node tests/page/bench.js [OFFERS]. KESTREL names a binary other than the debug build.

import { launch, Tab } from "./browser.js";
import { eventually, World } from "./world.js";

const OFFERS = Number(process.argv[2] ?? 10_000);
const SELLERS = 8;
/** Outputs of each asset for each seller, so that offers seldom wait for change to confirm. */
const OUTPUTS = 100;
const ROUNDS = 10;

const world = new World();
const browser = await launch();
try {
  await world.start();
  const sellers = [];
  for (let made = 0; made < SELLERS; made++) sellers.push(await world.trader("", OUTPUTS));
  await Promise.all(sellers.map(sell));

  const buyer = await world.trader("", 1);
  const tab = await Tab.open(browser, buyer.link);
  await eventually(async () => (await buyer.call("/v1/market/book")).ask_count >= OFFERS);
  const book = tab.region("Order book");
  const offer = book.getByRole("button", { name: /^Buy \d/, disabled: false }).first();
  await time("load, until the book and balance show", async () => {
    await tab.page.reload();
    await offer.waitFor();
  });
  await time("turn a page of the book", async () => {
    const before = await offer.getAttribute("aria-label");
    await tab.press("Worse");
    while ((await offer.getAttribute("aria-label")) === before);
  });
  await time("open and close a preview", async () => {
    await offer.click();
    // A click would wait out the pause that guards against double clicks.
    await tab.button("Close").press("Enter");
  });
  console.log((await book.getByRole("heading", { name: "For sale" }).innerText()).trim());
} finally {
  await Promise.all([browser.close(), world.stop()]);
}

/** @param {import("./world.js").LiteNode} node */
async function sell(node) {
  for (let made = 0; made < OFFERS / SELLERS; made++) {
    const tokens = 1 + Math.floor(Math.random() * 100);
    const price = tokens * (25_000 + Math.floor(Math.random() * 25_000));
    await eventually(() =>
      node.call("/v1/wallet/sell", { tokens: `${tokens}`, price: `${price}` }),
    );
  }
}

/**
 * The times include the browser driver's own round trips.
 * @param {string} name
 * @param {() => Promise<void>} action
 */
async function time(name, action) {
  const times = [];
  for (let round = 0; round < ROUNDS; round++) {
    const start = performance.now();
    await action();
    times.push(Math.round(performance.now() - start));
  }
  times.sort((a, b) => a - b);
  console.log(`${name}: median ${times[ROUNDS / 2]} ms, worst ${times.at(-1)} ms`);
}
