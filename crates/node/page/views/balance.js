// The wallet's holdings, each with its block. While the node confirms none, none is shown.

import { h } from "../dom.js";
import { amount, ASSET_NAMES, change, decimal, sentence } from "../format.js";
import { walletOrder } from "../orders.js";
import { reviewFromButton } from "../review.js";
import { canTrade, confirmedBalance, feeds, isSynced, isUnused } from "../state.js";
import { badge, blockTag, button, card, facts, note } from "../widgets.js";
import { condition } from "./frame.js";

const DETACHED =
  "Other software spent a token output as plain coin. The tokens are still yours, and can be reattached 100 blocks later.";
const OUTSIDE_RING =
  "An older release left some of your funds on addresses that a restore from the words could miss. One payment to yourself moves them, for a fee.";

export function balance() {
  const held = confirmedBalance();
  if (!held) {
    const cause = isSynced() ? feeds.balance.error?.message : "it shows when the node is synced";
    const { tone, label } = condition();
    return card(
      "Balance",
      !isSynced() && badge(tone, label),
      h(
        "div.holding",
        {},
        h("p.figure.unknown", {}, "Unknown"),
        h("p.hint", {}, cause && sentence(cause)),
      ),
    );
  }
  const { tokens, coin } = held;
  return card(
    "Balance",
    coin.total === null ? badge("warn", "Partly known") : badge("good", "Confirmed"),
    holding("token", held.block, tokens, [
      ["In offers", tokens.offered],
      ["Detached", tokens.detached],
      ["Maturing", tokens.maturing],
    ]),
    holding("coin", coin.block, coin, []),
    tokens.detached !== "0" && remedy(DETACHED, "Reattach tokens", "/v1/wallet/reattach"),
    held.outside_ring > 0 && remedy(OUTSIDE_RING, "Move older funds", "/v1/wallet/migrate"),
    isUnused() && h("a.hint", { href: "#wallet" }, "Did you expect funds after a restore?"),
    Boolean(feeds.wallet.value?.gaps.length) &&
      h("a.hint", { href: "#wallet" }, "The restore left gaps"),
  );
}

/**
 * @param {Asset} asset
 * @param {Block} block
 * @param {{ total: Units | null, unknown?: string | null, spendable: Units, pending: Units }} figures
 * @param {[string, Units][]} parts
 */
function holding(asset, block, { total, unknown, spendable, pending }, parts) {
  return h(
    "div.holding",
    { role: "group", "aria-label": `${ASSET_NAMES[asset]} balance` },
    h(
      total === null ? "p.figure.unknown" : "p.figure",
      {},
      total === null ? "Unknown" : decimal(total, asset),
      " ",
      h("small", {}, ASSET_NAMES[asset]),
    ),
    h("p.hint", {}, unknown ? sentence(unknown) : ["at ", blockTag(block)]),
    facts([
      ["Spendable", spendable !== total && amount(spendable, asset)],
      ["Pending", pending !== "0" && change(pending, asset)],
      ...parts.map(
        ([name, units]) =>
          /** @type {[string, Child]} */ ([name, units !== "0" && amount(units, asset)]),
      ),
    ]),
  );
}

/**
 * Something that is amiss with the funds, and the order that mends it.
 * @param {string} text
 * @param {string} title
 * @param {string} path
 */
function remedy(text, title, path) {
  const mend = () => reviewFromButton(walletOrder(title, path, {}));
  return h("div.stack", {}, note(text), button(title, mend, { disabled: !canTrade() }));
}
