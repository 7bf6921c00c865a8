// Banners for orders that need their owner.

import { get } from "../api.js";
import { h } from "../dom.js";
import { amendment, walletOrder } from "../orders.js";
import { isRemote } from "../pairing.js";
import { review, reviewFromButton } from "../review.js";
import { canTrade, feeds, itemFeed } from "../state.js";
import { Task } from "../task.js";
import { button, note } from "../widgets.js";
import { inspect } from "./item.js";
import { titleOf } from "./states.js";

const [remaking, mending] = [new Task(), new Task()];

export function orderReminder() {
  const { locked, held } = feeds.wallet.value ?? {};
  const orders = locked || held ? (feeds.quotes.value?.orders ?? []) : [];
  const reminder = (/** @type {Activity} */ order) =>
    note([
      `${titleOf(order)} is paused, because the wallet is locked. It trades again if you `,
      isRemote
        ? "unlock it on the node’s computer"
        : h("a", { href: "#wallet" }, "unlock the wallet"),
      ". ",
      button("View or cancel", () => inspect(order), { class: "small" }),
    ]);
  return orders.length > 0 && h("div.stack", {}, orders.map(reminder));
}

/** It offers the newest, whose higher fee also pays for the earlier ones that it rests on. */
export function stuckReminder() {
  const ids = feeds.wallet.value?.stuck ?? [];
  const id = ids.at(-1);
  if (id === undefined) return false;
  const others = ids.length > 1 ? ` The history has ${ids.length} such items.` : "";
  const reminder = note([
    `Item #${id} is stuck: miners pass it over for its fee.${others} `,
    isRemote
      ? "Mend it on the node’s computer."
      : button(`Mend item #${id}`, () => mending.run(() => mend(id)), {
          class: "small",
          disabled: !canTrade(),
        }),
  ]);
  return h("div.stack", {}, reminder, mending.problem());
}

/** @param {number} id */
async function mend(id) {
  /** @type {Activity} */
  const { stuck } = await get(`/v1/wallet/history/${id}`);
  if (!stuck) return;
  const subject = itemFeed(await get(`/v1/wallet/history/${stuck.item}`));
  await review(amendment(stuck.remedy, subject, stuck.fee_rate ?? undefined));
}

/** It waits for an unlock, since remaking takes two signatures. */
export function oldOfferReminder() {
  const wallet = feeds.wallet.value;
  const ids =
    wallet && !isRemote && !wallet.locked && !wallet.held ? wallet.offers_without_reserve : [];
  const reminder = (/** @type {number} */ id) =>
    note([
      `Offer #${id} is from an early release, and holds no fee for its cancellation. `,
      "Remaking it cancels it and offers the same tokens at the same price, for two fees. ",
      button(`Remake offer #${id}`, () => remaking.run(() => remake(id)), {
        class: "small",
        disabled: !canTrade(),
      }),
    ]);
  return ids.length > 0 && h("div.stack", {}, ids.map(reminder), remaking.problem());
}

/** @param {number} id */
async function remake(id) {
  /** @type {Activity} */
  const item = await get(`/v1/wallet/history/${id}`);
  const body = { tokens: item.tokens?.replace("-", ""), price: item.coin, replaces: id };
  const sale = walletOrder("Offer the tokens again", "/v1/wallet/sell", body);
  await review(amendment("cancel", itemFeed(item)), () => void reviewFromButton(sale));
}
