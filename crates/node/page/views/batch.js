// Paying many payees with one order.

import { h } from "../dom.js";
import { amount, count } from "../format.js";
import { walletOrder } from "../orders.js";
import { review } from "../review.js";
import { canTrade } from "../state.js";
import { Task } from "../task.js";
import { card, field, form, submitButton } from "../widgets.js";

const task = new Task();

export function batchCard() {
  const preview = (
    /** @type {Record<string, string>} */ { list },
    /** @type {HTMLFormElement} */ element,
  ) => {
    const order = walletOrder("Pay many", "/v1/wallet/send-many", { list });
    return review(
      async () => {
        const plan = await order();
        /** @type {[string, Child]} */
        const payees = ["Pays", payeeList(plan.preview.payees)];
        return { ...plan, terms: [...plan.terms, payees] };
      },
      () => element.reset(),
    );
  };
  return card(
    "Pay many",
    null,
    form(
      "batch",
      task,
      preview,
      field("Payees", "list", { tag: "textarea", rows: 4 }),
      h(
        "p.hint",
        {},
        "Write an address and an amount on each line, or paste two columns of a spreadsheet.",
      ),
      task.problem(),
      submitButton("Preview the payments", task, canTrade()),
    ),
  );
}

/** @param {Payee[]} payees */
export function payeeList(payees) {
  const line = (/** @type {Payee} */ { to, amount: units }) =>
    h(
      "div",
      {},
      amount(units, to.startsWith("kst1") ? "token" : "coin"),
      " to ",
      h("code", {}, to),
    );
  return (
    payees.length > 0 &&
    h("details", {}, h("summary", {}, count(payees.length, "payee")), payees.map(line))
  );
}
