// One page of the book. The node sorts and pages it, so its size costs the browser nothing.

import { get, readAmount } from "../api.js";
import { openDialog } from "../dialog.js";
import { h } from "../dom.js";
import { alignedCoin, amount, count, decimal, grouped, unitPrice } from "../format.js";
import { amendment, marketOrder, walletOrder } from "../orders.js";
import { mayTrade } from "../pairing.js";
import { review, reviewFromButton } from "../review.js";
import { canTrade, feeds, isWatchOnly, itemFeed, pagesOf, state } from "../state.js";
import { Task } from "../task.js";
import {
  button,
  card,
  facts,
  field,
  form,
  note,
  submitButton,
  table,
  unknown,
} from "../widgets.js";

export function book() {
  const shown = feeds.book.value;
  if (!shown) return card("Order book", null, unknown(feeds.book));
  const [page, pages] = [state.bookPage, pagesOf(shown)];
  // A second press can come before the first one's page is drawn.
  const turn = (/** @type {number} */ by) => () => {
    state.bookPage = Math.max(0, state.bookPage + by);
    return feeds.book.refresh();
  };
  const pager = pages > 1 && [
    `Page ${grouped(page + 1)} of ${grouped(pages)}`,
    button("Better", turn(-1), { class: "small", disabled: page === 0 }),
    button("Worse", turn(1), { class: "small", disabled: page + 1 >= pages }),
  ];
  return card(
    "Order book",
    [!shown.complete && "Still fetching offers…", pager],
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
          ["Coin per KST", ">KST", ">Total coin", ...(mayTrade() ? [">Take"] : [])],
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
    isWatchOnly()
      ? reviewFromButton(walletOrder("Take an offer", "/v1/wallet/take", { offer: row.offer }))
      : isWhole
        ? reviewFromButton(
            marketOrder(side, { tokens: row.tokens }, { row: row.id, fee_rate: feeRateFor(row) }),
          )
        : askPart(side, verb, row);
  const cancel = () => reviewFromButton(async () => amendment("cancel", await itemOf(row))(false));
  const terms = `${isWhole ? "" : "up to "}${amount(row.tokens, "token")} for ${amount(row.price, "coin")}`;
  // A live quote gives its taker only seconds to sign.
  const attributes = { class: "small", disabled: !canTrade() || (isWatchOnly() && !row.offer) };
  return h(
    "tr",
    { key: row.id },
    h("td.price", {}, unitPrice(row.unit_price), row.own && h("span.hint", {}, " yours")),
    h("td.number", {}, !isWhole && h("span.hint", {}, "up to "), decimal(row.tokens, "token")),
    h("td.number", {}, alignedCoin(row.price)),
    mayTrade() &&
      h(
        "td.number",
        {},
        row.own
          ? button("Cancel", cancel, {
              ...attributes,
              "aria-label": `Cancel your offer of ${terms}`,
            })
          : button(verb, take, { ...attributes, "aria-label": `${verb} ${terms}` }),
      ),
  );
}

/**
 * The rate that a row's maker wants, if that is above the usual. The preview shows what it comes to.
 * @param {BookRow | undefined} row
 */
function feeRateFor(row) {
  const wanted = row?.least_fee_rate ?? 0;
  return wanted > (feeds.wallet.value?.fee_rate ?? 0) ? wanted : undefined;
}

/**
 * The item behind one of the wallet's own rows. A row's id is its output, and a quote's id after that.
 * @param {BookRow} row
 */
async function itemOf(row) {
  const [outpoint, quote] = row.id.split("/");
  const isIt = (/** @type {Activity} */ { id, offer, live, quote: first }) =>
    quote ? live !== null && (first ?? id) === Number(quote) : offer?.outpoint === outpoint;
  for (let before = ""; ;) {
    /** @type {Activities} */
    const { items, next } = await get(`/v1/wallet/history?open=true${before}`);
    const item = items.find(isIt);
    if (item) return itemFeed(item);
    if (next === null) throw new Error("that offer is no longer open");
    before = `&before=${next}`;
  }
}

/**
 * Asks how much of a live quote to take, and follows the quote meanwhile.
 * @param {Side} side
 * @param {string} verb
 * @param {BookRow} chosen
 */
function askPart(side, verb, { id, lasting_id: lasting }) {
  const task = new Task();
  const find = () =>
    feeds.book.value?.[side === "buy" ? "asks" : "bids"].find((row) => row.lasting_id === lasting);
  const preview = async (/** @type {Record<string, string>} */ { part }) =>
    review(
      marketOrder(
        side,
        { tokens: await readAmount(part, "token") },
        { row: find()?.id ?? id, fee_rate: feeRateFor(find()) },
      ),
    );
  openDialog(`${verb} part of a quote`, () => {
    const row = find();
    return form(
      "part",
      task,
      preview,
      row
        ? facts([
            ["Price", `${unitPrice(row.unit_price)} coin per KST`],
            ["Any part", `from ${decimal(row.least, "token")} to ${amount(row.tokens, "token")}`],
            [
              "Least fee rate",
              row.least_fee_rate !== null && `${row.least_fee_rate} units a virtual byte`,
            ],
          ])
        : note("This quote has left this page of the book. It may be taken or withdrawn."),
      field("Amount", "part", { inputmode: "numeric", autofocus: true }, "KST"),
      task.problem(),
      submitButton("Preview", task, canTrade()),
    );
  });
}
