// The fields that order forms share, and how their values are read.

import { readAmount, readNumber } from "../api.js";
import { h } from "../dom.js";
import { choice, field, select } from "../widgets.js";

/** @typedef {Record<string, string>} Values */

export const LIFETIMES = { 600: "10 minutes", 3600: "1 hour", 86400: "1 day" };

export function lifetimeField(name = "seconds") {
  return choice("Lasts", name, LIFETIMES);
}

export function tokensField() {
  return field("Amount", "tokens", { inputmode: "numeric" }, "KST");
}

/**
 * @param {string} label
 * @param {boolean} required
 */
export function priceField(label, required, name = "price") {
  const basis = select(
    { name: "basis", "aria-label": "Basis" },
    { each: "coin per KST", all: "coin in all" },
  );
  return field(label, name, { inputmode: "decimal", required }, basis);
}

export function feeField() {
  const attributes = {
    inputmode: "decimal",
    required: false,
    placeholder: "The providers’ estimate",
  };
  return h(
    "details",
    { key: "fee" },
    h("summary", {}, "Network fee"),
    field("Base units for a virtual byte", "fee", attributes),
  );
}

/** @param {Values} values */
export async function readLot(values) {
  const tokens = await readAmount(values.tokens, "token");
  const price = await readPrice(values, tokens);
  if (tokens === "0" || price === "0")
    throw new Error("The amount and the price must be above zero.");
  return { tokens, price };
}

/**
 * The price of all of `tokens`.
 * @param {Values} values
 * @param {Units} tokens
 */
export async function readPrice({ price, basis }, tokens) {
  const units = await readAmount(price, "coin");
  return basis === "each" ? String(BigInt(units) * BigInt(tokens)) : units;
}

/** @param {Values} values */
export function readFeeRate({ fee }) {
  return readNumber(fee, "fee_rate");
}
