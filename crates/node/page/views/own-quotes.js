// The wallet's open quotes, however many fills have come since, and resuming them after a restart or a lock.

import { h } from "../dom.js";
import { amount } from "../format.js";
import { isRemote } from "../pairing.js";
import { showReceipt } from "../receipts.js";
import { resumption } from "../resumption.js";
import { needsPassphrase, review } from "../review.js";
import { canTrade, feeds, itemFeed } from "../state.js";
import { Task } from "../task.js";
import { refresh } from "../watch.js";
import { badge, button, card, note } from "../widgets.js";
import { inspect } from "./item.js";
import { ladderButton } from "./ladder.js";
import { askChange } from "./quotes.js";
import { describeState } from "./states.js";

const STOP_PAUSES =
  "These trade only while your node runs. If it stops, they wait until you resume them.";

const resuming = new Task();

export function ownQuotes() {
  const quotes = feeds.quotes.value?.items ?? [];
  return (
    quotes.length > 0 &&
    card("Your live quotes", ladderButton(), quotes.map(line), h("p.hint", {}, STOP_PAUSES))
  );
}

/** @param {Activity} quote */
function line(quote) {
  const { tone, label } = describeState(quote);
  const size = (/** @type {Units | null} */ leg) => (leg ?? "0").replace("-", "");
  const terms = `${amount(size(quote.tokens), "token")} for ${amount(size(quote.coin), "coin")}`;
  const named = (/** @type {string} */ name) => ({
    class: "small",
    "aria-label": `${name} quote ${quote.id}`,
  });
  return h(
    "div.listing",
    { key: `quote-${quote.id}` },
    h(
      "span",
      {},
      `${quote.kind === "buy" ? "Buying" : "Selling"} ${terms}`,
      quote.part_of ? `, the rest of limit order #${quote.part_of}` : "",
    ),
    badge(tone, label),
    !quote.part_of &&
      button("Reprice", () => askChange(quote, itemFeed(quote)), {
        ...named("Reprice"),
        disabled: !canTrade(),
      }),
    button("View", () => inspect(quote), named("View")),
  );
}

export function resumeReminder() {
  const quotes = feeds.quotes.value?.items ?? [];
  const waiting = quotes.filter(({ live }) => live?.needs_resume).length;
  const isPartial = waiting > 0 && waiting < quotes.length && !feeds.wallet.value?.locked;
  const hasOrder = quotes.some((quote) => quote.live?.needs_resume && quote.part_of);
  const cause = waiting
    ? `the node has restarted${hasOrder ? ", or you have stopped a limit order’s swap" : ""}`
    : quotes.length > 0 && feeds.wallet.value?.locked && "the wallet is locked";
  const resume = async () => {
    const plan = resumption(quotes);
    if (needsPassphrase(plan.unlockS)) return review(async () => plan);
    const receipt = plan.receipt(await plan.send());
    if (receipt.remedy) showReceipt(receipt);
    await refresh();
  };
  return (
    cause &&
    h(
      "div.stack",
      {},
      note([
        `${isPartial ? "Some of your" : "Your"} live quotes are paused, because ${cause}. `,
        isRemote
          ? "Resume them on the node’s computer."
          : button("Resume quotes", () => resuming.run(resume), {
              class: "small",
              disabled: !canTrade(),
            }),
      ]),
      resuming.problem(),
    )
  );
}
