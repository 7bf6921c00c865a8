// The page beside a real full node. Each test has a chain of its own, and decides what every block holds.

import { availableParallelism } from "node:os";
import { after, describe, it } from "node:test";
import { launch, Tab } from "./browser.js";
import { figures } from "./figures.js";
import { Litecoin } from "./litecoin.js";
import { phone } from "./phone.js";
import { placedElsewhere } from "./placed-elsewhere.js";
import { roughChain } from "./rough-chain.js";
import { wording } from "./wording.js";

/** @typedef {(node: import("./world.js").LiteNode) => Promise<Tab>} Open */
/** @typedef {(name: string, body: (chain: Litecoin, open: Open) => Promise<void>) => unknown} Test */

describe(
  "the page beside litecoind",
  { concurrency: Math.ceil(Math.min(availableParallelism(), 16) / 4) },
  () => {
    const browser = launch();
    after(async () => (await browser).close());

    /** @type {Test} */
    const test = (name, body) =>
      it(name, async () => {
        const [chain, tabs] = [new Litecoin(), /** @type {Tab[]} */ ([])];
        /** @type {Open} */
        const open = async (node) => {
          const tab = await Tab.open(await browser, node.link);
          tabs.push(tab);
          await tab.sees("Confirmed", tab.region("Balance"));
          return tab;
        };
        try {
          await chain.start();
          await body(chain, open);
        } catch (cause) {
          const shown = await Promise.all(tabs.map((tab) => tab.dialog.allInnerTexts()));
          throw new Error(`with the dialogs ${JSON.stringify(shown.flat())}`, { cause });
        } finally {
          await Promise.all(tabs.map((tab) => tab.close())).finally(() => chain.stop());
        }
      });

    roughChain(test);
    figures(test);
    wording(test);
    placedElsewhere(test);
    phone(test);
  },
);
