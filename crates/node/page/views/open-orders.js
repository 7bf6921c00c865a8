// The wallet's standing offers and limit orders, however much has happened since they were placed.

import { h } from "../dom.js";
import { amount, unitPrice } from "../format.js";
import { feeds, state } from "../state.js";
import { badge, button, card } from "../widgets.js";
import { inspect } from "./item.js";
import { describeState, figures } from "./states.js";

const ROWS = 8;

export function openOrders() {
  const { items = [], next = null } = feeds.open.value ?? {};
  const orders = items.filter((it) =>
    it.order ? it.state === "negotiating" : it.offer && it.state === "signed",
  );
  const isCut = orders.length > ROWS || next !== null;
  const showAll = () => (state.historyOpenOnly = true);
  return (
    (orders.length > 0 || isCut) &&
    card(
      "Your open orders",
      isCut && h("a", { href: "#history", onclick: showAll }, "All open items"),
      orders.slice(0, ROWS).map(line),
    )
  );
}

/** @param {Activity} item */
function line(item) {
  const { tone, label } = describeState(item);
  const { tokens, coin } = figures(item);
  const each = tokens && coin && Math.abs(Number(coin) / Number(tokens));
  const size = tokens ? amount(tokens.replace("-", ""), "token") : "KST";
  const { order } = item;
  const rest =
    order && order.traded !== "0"
      ? `the last ${amount(BigInt(order.tokens) - BigInt(order.traded), "token")} of `
      : "";
  return h(
    "div.listing",
    { key: item.id },
    h(
      "span",
      {},
      `${order?.side === "buy" ? "Buying" : "Selling"} ${rest}${size}`,
      each ? ` at ${unitPrice(each)} each` : "",
    ),
    badge(tone, label),
    button("View", () => inspect(item), {
      class: "small",
      "aria-label": `View open order ${item.id}`,
    }),
  );
}
