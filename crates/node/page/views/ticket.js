// The forms for buying, selling and sending. Each ends in a preview.

import { readAmount } from "../api.js";
import { h } from "../dom.js";
import { amount, ASSET_NAMES } from "../format.js";
import { limitOrder } from "../limit-orders.js";
import { anyRowOrder, lifetime, liveQuote, marketOrder, walletOrder } from "../orders.js";
import { isRemote } from "../pairing.js";
import { review } from "../review.js";
import { canTrade, confirmedBalance, isWatchOnly, redraw } from "../state.js";
import { Task } from "../task.js";
import { button, choice, field, form, segments, submitButton } from "../widgets.js";
import {
  feeField,
  lifetimeField,
  LIFETIMES,
  priceField,
  readFeeRate,
  readLot,
  readPrice,
  tokensField,
} from "./fields.js";
import { claims, isLink, readLink } from "./link.js";
import { quoteSettings, readQuoteSettings } from "./quotes.js";
import { receive } from "./receive.js";

/** @typedef {Record<string, string>} Values */
/** @typedef {(values: Values) => Promise<import("../review.js").Order>} Reader */
/** @typedef {{ label: string, hint: string, fields: () => Child, read: Reader }} Method */

const SIDES = { buy: "Buy", sell: "Sell" };
const TABS = { ...SIDES, send: "Send", receive: "Receive" };
/** In seconds. An offer with 0 has no end. */
const OFFER_LIFETIMES = {
  0: "Until I cancel it",
  3600: "1 hour",
  86400: "1 day",
  604800: "1 week",
};
/** @type {{ asset: Asset, all: boolean, link: boolean }} */
const BLANK_PAYMENT = { asset: "token", all: false, link: false };

/** @type {keyof typeof TABS} */
let tab = "buy";
let task = new Task();
const method = { buy: "now", sell: "now" };
let payment = BLANK_PAYMENT;

/** @param {keyof typeof TABS} name */
function show(name) {
  if (name === tab) return;
  [tab, task, payment] = [name, new Task(), BLANK_PAYMENT];
  redraw();
}

export function ticket() {
  const held = confirmedBalance();
  const isEmpty = held?.coin.total === "0" && held.coin.spendable === "0";
  return h(
    "section.card",
    { "aria-label": "Order", tabindex: -1 },
    segments("Action", isRemote ? /** @type {typeof TABS} */ (SIDES) : TABS, tab, show),
    isEmpty &&
      !isRemote &&
      tab !== "receive" &&
      h(
        "div.note.plain.stack",
        {},
        "You need base coin to buy tokens and to pay fees. A sale at the market’s price pays its fee out of the proceeds.",
        button("Fund the wallet", () => show("receive")),
      ),
    tab === "receive" ? receive() : tab === "send" ? send() : trade(tab),
  );
}

/**
 * A form that ends in a preview. Once its order is placed it is empty, so that none is placed twice.
 * @param {Reader} read
 * @param {Child[]} fields
 */
function orderForm(read, ...fields) {
  const preview = async (/** @type {Values} */ values, /** @type {HTMLFormElement} */ element) =>
    review(await read(values), () => {
      // A reset goes by the attributes, so those come first.
      payment = BLANK_PAYMENT;
      redraw();
      element.reset();
    });
  const label = canTrade() ? "Preview" : "Trading is off";
  return form(tab, task, preview, fields, task.problem(), submitButton(label, task, canTrade()));
}

/** @param {Side} side */
function trade(side) {
  const methods = methodsOf(side);
  const { hint, fields, read } = methods[method[side]] ?? Object.values(methods)[0];
  const labels = Object.fromEntries(
    Object.entries(methods).map(([name, { label }]) => [name, label]),
  );
  const oninput = (/** @type {{ target: HTMLSelectElement }} */ { target }) => {
    [method[side], task] = [target.value, new Task()];
    redraw();
  };
  return orderForm(
    read,
    choice("How", "method", labels, { chosen: method[side], oninput }),
    h("p.hint", {}, hint),
    fields(),
  );
}

/**
 * @param {Side} side
 * @returns {Record<string, Method>}
 */
function methodsOf(side) {
  /** Only these can wait for an outside signer. @type {Record<string, Method>} */
  const byOffer = side === "sell" ? { standing: STANDING } : { pasted: PASTED };
  if (isWatchOnly()) return byOffer;
  return {
    now: {
      label: "Now, at the best price",
      hint: "Trades with the book. You see the price before you sign.",
      fields: () => [
        tokensField(),
        priceField(side === "buy" ? "Highest price (optional)" : "Lowest price (optional)", false),
        h(
          "label.check",
          {},
          h("input", { type: "checkbox", name: "any_row" }),
          "If others are quicker, go on up to that limit",
        ),
        feeField(),
      ],
      read: async (values) => {
        const tokens = await readAmount(values.tokens, "token");
        const limit = values.price.trim() ? await readPrice(values, tokens) : undefined;
        const wish = { tokens, limit, fee_rate: await readFeeRate(values) };
        if (!values.any_row) return marketOrder(side, wish);
        if (limit === undefined) throw new Error("going on needs a limit, so name a price");
        return anyRowOrder(side, { ...wish, limit });
      },
    },
    limit: limitMethod(side),
    quote: {
      label: "At my price, while I am online",
      hint: "Posts a live quote. Others can take any part, and cancelling is free.",
      fields: () => [tokensField(), priceField("Price", true), lifetimeField(), quoteSettings()],
      read: async (values) =>
        liveQuote({
          side,
          ...(await readLot(values)),
          seconds: Number(values.seconds),
          ...(await readQuoteSettings(values)),
        }),
    },
    ...byOffer,
  };
}

/**
 * @param {Side} side
 * @returns {Method}
 */
function limitMethod(side) {
  const live = Object.entries(LIFETIMES).map(([seconds, label]) => [
    `live ${seconds}`,
    `${label}, while I am online`,
  ]);
  const standing = Object.entries(side === "sell" ? OFFER_LIFETIMES : {}).map(
    ([seconds, label]) => [`standing ${seconds}`, `${label}, also while offline`],
  );
  return {
    label: "Limit order",
    hint: "Trades what the book has at your price or better, and leaves the rest there for others to take.",
    fields: () => [
      tokensField(),
      priceField(side === "buy" ? "Highest price" : "Lowest price", true),
      choice("The rest stays", "rest", Object.fromEntries([...standing, ...[...live].reverse()])),
      feeField(),
    ],
    read: async (values) => {
      const [{ tokens, price }, [kind, seconds]] = [await readLot(values), values.rest.split(" ")];
      const rest = { kind, seconds: Number(seconds) || undefined };
      return limitOrder(side, { tokens, limit: price, fee_rate: await readFeeRate(values), rest });
    },
  };
}

/** @type {Method} */
const STANDING = {
  label: "At my price, also while offline",
  hint: "Signs a standing offer for one whole lot. Making it and cancelling it each cost a fee.",
  fields: () => [
    tokensField(),
    priceField("Price", true),
    choice("Lasts", "lifetime", OFFER_LIFETIMES),
    feeField(),
  ],
  read: async (values) => {
    const seconds = Number(values.lifetime) || undefined;
    const body = { ...(await readLot(values)), seconds, fee_rate: await readFeeRate(values) };
    const order = walletOrder("Make a standing offer", "/v1/wallet/sell", body);
    return async () => {
      const plan = await order();
      return { ...plan, terms: [...plan.terms, ["Lasts", lifetime(seconds)]] };
    };
  },
};

/** @type {Method} */
const PASTED = {
  label: "From an offer that I was sent",
  hint: "Takes a standing offer from its text.",
  fields: () => [
    field("Offer", "offer", { tag: "textarea", rows: 3, placeholder: "kstoffer1…" }),
    feeField(),
  ],
  read: async (values) =>
    walletOrder("Take an offer", "/v1/wallet/take", {
      offer: values.offer,
      fee_rate: await readFeeRate(values),
    }),
};

function send() {
  const { asset, all, link } = payment;
  const oninput = (/** @type {{ target: { form: HTMLFormElement } }} */ { target }) => {
    const values = new FormData(target.form);
    const to = String(values.get("to"));
    payment = { asset: assetOf(to), all: values.has("all"), link: isLink(to) };
    redraw();
  };
  /** @type {Reader} */
  const read = async (values) => {
    const link = isLink(values.to) ? await readLink(values.to) : undefined;
    const asset = link?.asset ?? assetOf(values.to);
    const units = async () => {
      if (values.amount.trim() || !link) return readAmount(values.amount, asset);
      if (link.amount === null) throw new Error("This link names no amount, so enter one.");
      return link.amount;
    };
    const size = values.all ? { all: true } : { amount: await units() };
    const body = { to: values.to, ...size, fee_rate: await readFeeRate(values) };
    const order = walletOrder(`Send ${ASSET_NAMES[asset]}`, "/v1/wallet/send", body, [
      [
        "To yourself",
        size.amount ? amount(size.amount, asset) : `all ${ASSET_NAMES[asset]} that can be spent`,
      ],
    ]);
    return async () => {
      const plan = await order();
      return { ...plan, terms: [...plan.terms, ...(link ? claims(link) : [])] };
    };
  };
  return orderForm(
    read,
    field("To", "to", { oninput }),
    h(
      "p.hint",
      {},
      "An address that starts with kst1 is paid tokens. Any other is paid base coin. A payment link works too.",
    ),
    field(
      "Amount",
      "amount",
      {
        inputmode: "decimal",
        disabled: all,
        required: !link,
        placeholder: link ? "The link’s amount" : undefined,
      },
      ASSET_NAMES[asset],
    ),
    h(
      "label.check",
      {},
      h("input", { type: "checkbox", name: "all", checked: all, oninput }),
      "Send all that can be spent",
    ),
    feeField(),
  );
}

/**
 * The node decides from the whole address. This picks only the unit in which the amount is read.
 * @param {string} address
 * @returns {Asset}
 */
function assetOf(address) {
  const letters = address
    .toLowerCase()
    .replace(/^[^:]*:/, "")
    .replace(/[^a-z0-9]/g, "");
  return "kst1".startsWith(letters.slice(0, 4)) ? "token" : "coin";
}
