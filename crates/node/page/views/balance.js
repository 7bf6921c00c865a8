// The wallet's holdings, each with its block. While the node confirms none, none is shown.

import { h } from "../dom.js";
import { amount, ASSET_NAMES, change, decimal, sentence } from "../format.js";
import { reviewOrder } from "../orders.js";
import { confirmedBalance, feeds, isSynced } from "../state.js";
import { badge, blockTag, button, card, facts, Task } from "../widgets.js";
import { condition } from "./frame.js";

const reattaching = new Task();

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
    badge("good", "Confirmed"),
    holding("token", held.block, tokens, [
      ["In offers", tokens.offered],
      ["Detached", tokens.detached],
      ["Maturing", tokens.maturing],
    ]),
    holding("coin", coin.block, coin, []),
    tokens.detached !== "0" && detached(),
    Boolean(feeds.wallet.value?.gaps.length) &&
      h("a.hint", { href: "#wallet" }, "The restore left gaps"),
  );
}

/**
 * @param {Asset} asset
 * @param {Block} block
 * @param {{ total: Units, spendable: Units, pending: Units }} figures
 * @param {[string, Units][]} parts
 */
function holding(asset, block, { total, spendable, pending }, parts) {
  return h(
    "div.holding",
    { role: "group", "aria-label": `${ASSET_NAMES[asset]} balance` },
    h("p.figure", {}, decimal(total, asset), " ", h("small", {}, ASSET_NAMES[asset])),
    h("p.hint", {}, "at ", blockTag(block)),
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

function detached() {
  const reattach = () =>
    reattaching.run(() => reviewOrder("Reattach tokens", "/v1/wallet/reattach", {}));
  return h(
    "div.stack",
    {},
    h(
      "p.note.warn",
      {},
      "Other software spent a token output as plain coin. The tokens are still yours, and can be reattached 100 blocks later.",
    ),
    reattaching.problem(),
    button("Reattach", reattach),
  );
}
