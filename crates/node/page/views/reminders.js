// Banners for what a locked wallet has left undone.

import { h } from "../dom.js";
import { feeds } from "../state.js";
import { button, note } from "../widgets.js";
import { inspect } from "./item.js";
import { titleOf } from "./states.js";

export function orderReminder() {
  const { locked, held } = feeds.wallet.value ?? {};
  const orders = locked || held ? (feeds.quotes.value?.orders ?? []) : [];
  const reminder = (/** @type {Activity} */ order) =>
    note([
      `${titleOf(order)} is paused, because the wallet is locked. It trades again if you `,
      h("a", { href: "#wallet" }, "unlock the wallet"),
      ". ",
      button("View or cancel", () => inspect(order), { class: "small" }),
    ]);
  return orders.length > 0 && h("div.stack", {}, orders.map(reminder));
}
