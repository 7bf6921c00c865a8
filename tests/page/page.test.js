// One network and one browser serve all of the page's tests, since the network takes a minute to start.

import { after, before, describe } from "node:test";
import { launch } from "./browser.js";
import { journey } from "./journey.js";
import { oddReplies } from "./odd-replies.js";
import { World } from "./world.js";

describe("the page", () => {
  const world = new World();
  const browser = launch();
  before(() => world.start());
  after(() => Promise.all([world.stop(), browser.then((it) => it.close())]));

  describe("takes a new trader", () => journey(world, browser));
  describe("given replies that the demo can't produce", () => oddReplies(world, browser));
});
