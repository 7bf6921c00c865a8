// The wallet's holdings, each with its block. While the node confirms none, none is shown.

import { h } from "../dom.js";
import { amount, ASSET_NAMES, change, decimal, sentence } from "../format.js";
import { walletOrder } from "../orders.js";
import { isRemote } from "../pairing.js";
import { reviewFromButton } from "../review.js";
import { canTrade, confirmedBalance, feeds, isSynced, foundNothing } from "../state.js";
import { badge, blockTag, button, card, facts, note, waitingFor } from "../widgets.js";
import { condition } from "./frame.js";
import { worth } from "./rate.js";

const DETACHED =
  "Other software spent a token output as plain coin. The tokens are still yours, and can be reattached 100 blocks later.";
const OUTSIDE_RING =
  "Some of your funds are on addresses outside this wallet’s range. One payment to yourself moves them, for a fee.";

export function balance() {
  const held = confirmedBalance();
  if (!held) {
    const cause = isSynced() ? feeds.balance.cause : "it shows when the node is synced";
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
  const names = held.unheard ? ` (${held.unheard.join(", ")})` : "";
  const hasUnheard = coin.total !== null && coin.unheard_providers > 0;
  return card(
    "Balance",
    summary(held),
    !isCertified(held) && uncertified(held),
    holding("token", held.block, tokens, [
      ["In offers", tokens.offered],
      ["Detached", tokens.detached],
      ["In blocks that providers have pruned", tokens.pruned],
    ]),
    holding("coin", coin.block, { ...coin, awaited: held.waiting_for }, [
      ["Carrying tokens", String(BigInt(coin.with_tokens) - BigInt(held.offer_reserves))],
      ["Held to cancel offers", held.offer_reserves],
    ]),
    hasOlderTotal(coin) &&
      h(
        "p.hint",
        {},
        "The search has found ",
        amount(coin.found, "coin"),
        " so far, at ",
        blockTag(coin.found_at),
        ". That is no sure total.",
      ),
    hasUnheard &&
      h(
        "p.hint",
        {},
        `The total of base coin is sure without the word of ${coin.unheard_providers} of the providers${names}.`,
      ),
    held.deposits && unswept(held.deposits),
    held.not_counted && h("p.hint", {}, held.not_counted),
    tokens.detached !== "0" && remedy(DETACHED, "Reattach tokens", "/v1/wallet/reattach"),
    held.outside_ring > 0 && remedy(OUTSIDE_RING, "Move older funds", "/v1/wallet/migrate"),
    foundNothing() && !isRemote && h("a.hint", { href: "#wallet" }, "Did you expect funds here?"),
    feeds.wallet.value?.rescanning_from === null &&
      feeds.wallet.value.gaps.length > 0 &&
      h(
        isRemote ? "p.hint" : "a.hint",
        { href: !isRemote && "#wallet" },
        "The wallet’s records have gaps",
      ),
  );
}

/** @param {Balance} held */
function isCertified({ block, certified }) {
  return certified?.hash === block.hash;
}

/** @param {Balance["coin"]} coin */
function hasOlderTotal({ total, block, found_at }) {
  return total === null || found_at.hash !== block.hash;
}

/** @param {Balance} held */
function summary(held) {
  if (!isCertified(held)) return badge("warn", "Not certified");
  if (hasOlderTotal(held.coin)) return badge("warn", "Partly known");
  return badge("good", "Confirmed");
}

/** @param {Balance} held */
function uncertified({ certified }) {
  return note([
    "Most providers have not signed this block, so only those in reach say that it is valid. Wait before you rely on a large payment",
    certified ? [" that came after ", blockTag(certified), "."] : ".",
  ]);
}

/** @param {NonNullable<Balance["deposits"]>} held */
function unswept({ tokens, coin, sweeping }) {
  if (tokens === "0" && coin === "0") return null;
  return h(
    "p.hint",
    {},
    "These totals leave out ",
    amount(tokens, "token"),
    " and ",
    coin === null ? "an unknown amount of base coin" : amount(coin, "coin"),
    " on deposit addresses. ",
    h("code", {}, "kestrel deposits sweep"),
    " moves final deposits in.",
    sweeping.coin !== "0" && " What an unmined sweep moves of that is pending already.",
  );
}

/**
 * The total and what is pending add up to what can be spent and the other lines.
 * @param {Asset} asset
 * @param {Block} block
 * @param {Holding & { total: Units | null, unknown?: string | null, awaited?: string[] }} figures
 * @param {[string, Units][]} more The lines that only this asset has.
 */
function holding(asset, block, figures, more) {
  const { total, unknown, spendable, swappable, pending, waiting, maturing } = figures;
  /** @type {[string, Units][]} */
  const parts = [["Waiting for a block or the search", waiting], ...more, ["Maturing", maturing]];
  const last = feeds.ticker.value?.last;
  const each = asset === "coin" ? 1 : last?.state === "verified" ? last.unit_price : undefined;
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
    total !== null &&
      total !== "0" &&
      each !== undefined &&
      h("p.hint", {}, worth(Number(total) * each)),
    waitingFor(figures.awaited),
    facts([
      ["Pending", pending !== "0" && change(pending, asset)],
      ["Spendable", (spendable !== total || pending !== "0") && amount(spendable, asset)],
      ...parts.map(
        ([name, units]) =>
          /** @type {[string, Child]} */ ([name, units !== "0" && amount(units, asset)]),
      ),
    ]),
    swappable !== spendable && h("p.hint", {}, `A swap can use ${amount(swappable, asset)} now.`),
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
  return h(
    "div.stack",
    {},
    note(text),
    !isRemote && button(title, mend, { disabled: !canTrade() }),
  );
}
