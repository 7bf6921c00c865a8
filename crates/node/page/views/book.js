// One page of the book. The node sorts and pages it, so its size costs the browser nothing.

import { readAmount } from "../api.js";
import { openDialog } from "../dialog.js";
import { h } from "../dom.js";
import { alignedCoin, amount, count, decimal, grouped, unitPrice } from "../format.js";
import { reviewTrade } from "../orders.js";
import { BOOK_ROWS, canTrade, feeds, state } from "../state.js";
import {
  badge,
  button,
  card,
  field,
  form,
  submitButton,
  table,
  Task,
  unknown,
} from "../widgets.js";

const taking = new Task();

export function book() {
  const shown = feeds.book.value;
  if (!shown) return card("Order book", null, unknown(feeds.book));
  const longest = Math.max(shown.ask_count, shown.bid_count);
  const turn = (/** @type {number} */ pages) => () => {
    state.bookOffset = Math.max(0, state.bookOffset + pages * BOOK_ROWS);
    return feeds.book.refresh();
  };
  const pager = (longest > BOOK_ROWS || state.bookOffset > 0) && [
    `from row ${grouped(state.bookOffset + 1)}`,
    button("Better", turn(-1), { class: "small", disabled: state.bookOffset === 0 }),
    button("Worse", turn(1), { class: "small", disabled: state.bookOffset + BOOK_ROWS >= longest }),
  ];
  return card(
    "Order book",
    [!shown.complete && "Still fetching offers…", pager],
    taking.problem(),
    h(
      "div.sides",
      {},
      half("buy", shown.asks, shown.ask_count, shown.complete),
      half("sell", shown.bids, shown.bid_count, shown.complete),
    ),
  );
}

/**
 * @param {Side} side What the trader does with these rows.
 * @param {BookRow[]} rows
 * @param {number} total
 * @param {boolean} complete
 */
function half(side, rows, total, complete) {
  const title = side === "buy" ? "For sale" : "Wanted";
  const known = complete || total > 0;
  return h(
    `div.side.${side}`,
    {},
    h("h3", {}, title, " ", h("span.hint", {}, known && count(total, "offer"))),
    rows.length > 0
      ? table(
          title,
          ["Coin per KST", ">KST", ">Total coin", ">Take"],
          rows.map((row) => line(side, row)),
        )
      : h("p.empty", {}, !known ? "Looking…" : total > 0 ? "No more." : "Nothing at present."),
  );
}

/**
 * @param {Side} side
 * @param {BookRow} row
 */
function line(side, row) {
  const verb = side === "buy" ? "Buy" : "Sell";
  const isWhole = row.least === row.tokens;
  const take = () =>
    isWhole
      ? taking.run(() => reviewTrade(side, { tokens: row.tokens, row: row.id }))
      : askPart(side, verb, row);
  const label = `${verb} ${isWhole ? "" : "up to "}${amount(row.tokens, "token")} for ${amount(row.price, "coin")}`;
  return h(
    "tr",
    { key: row.id },
    h("td.price", {}, unitPrice(row.unit_price)),
    h("td.number", {}, !isWhole && h("span.hint", {}, "up to "), decimal(row.tokens, "token")),
    h("td.number", {}, alignedCoin(row.price)),
    h(
      "td.number",
      {},
      row.own
        ? badge("plain", "Yours")
        : button(verb, take, { class: "small", disabled: !canTrade(), "aria-label": label }),
    ),
  );
}

/**
 * @param {Side} side
 * @param {string} verb
 * @param {BookRow} row
 */
function askPart(side, verb, row) {
  const task = new Task();
  const preview = async (/** @type {Record<string, string>} */ { part }) =>
    reviewTrade(side, { tokens: await readAmount(part, "token"), row: row.id });
  openDialog(`${verb} at ${unitPrice(row.unit_price)} coin per KST`, () =>
    form(
      "part",
      task,
      preview,
      field("Amount", "part", { inputmode: "numeric", autofocus: true }, "KST"),
      h(
        "p.hint",
        {},
        `Any part from ${decimal(row.least, "token")} to ${amount(row.tokens, "token")}.`,
      ),
      task.problem(),
      submitButton("Preview", task, canTrade()),
    ),
  );
}
