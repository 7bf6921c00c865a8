// One network and one browser serve all of the page's tests, since the network takes a minute to start.

import { availableParallelism } from "node:os";
import { after, before, describe } from "node:test";
import { launch } from "./browser.js";
import { consent } from "./consent.js";
import { journey } from "./journey.js";
import { limitOrders } from "./limit-orders.js";
import { making } from "./making.js";
import { news } from "./news.js";
import { oddReplies } from "./odd-replies.js";
import { pausedQuotes } from "./paused-quotes.js";
import { prices } from "./prices.js";
import { secondLooks } from "./second-looks.js";
import { secrets } from "./secrets.js";
import { shops } from "./shops.js";
import { slips } from "./slips.js";
import { watching } from "./watching.js";
import { World } from "./world.js";

// The parts have wallets of their own and mostly wait for blocks, so they run side by side.
// Each has its own nodes and tabs, which take up to two cores as they start.
const concurrency = Math.ceil(availableParallelism() / 2);
const inOrder = { concurrency: 1 };

describe("the page", { concurrency }, () => {
  const world = new World();
  const browser = launch();
  before(() => world.start());
  after(() => Promise.all([world.stop(), browser.then((it) => it.close())]));

  describe("takes a new trader", inOrder, () => journey(world, browser));
  describe("as things change and hands slip", inOrder, () => slips(world, browser));
  describe("keeps to what was agreed", inOrder, () => consent(world, browser));
  describe("guards the secrets", inOrder, () => secrets(world, browser));
  describe("serves a maker", inOrder, () => making(world, browser));
  describe("resumes paused quotes", inOrder, () => pausedQuotes(world, browser));
  describe("places limit orders", inOrder, () => limitOrders(world, browser));
  describe("serves an outside signer", inOrder, () => watching(world, browser));
  describe("charts the price", inOrder, () => prices(world, browser));
  describe("tells the news", inOrder, () => news(world, browser));
  describe("serves a shop", inOrder, () => shops(world, browser));
  describe("shows what must be seen first", inOrder, () => secondLooks(world, browser));
  describe("given replies that the demo can't produce", inOrder, () => oddReplies(world, browser));
});
