// What base coin is worth in a currency. The trader types that, since the node calls nobody for it.

import { readAmount } from "../api.js";
import { closeDialog, openDialog } from "../dialog.js";
import { h } from "../dom.js";
import { dateTime, decimal, money } from "../format.js";
import { Setting } from "../setting.js";
import { Task } from "../task.js";
import { button, field, form, submitButton } from "../widgets.js";

/** `units` is the worth of one coin, with a coin's decimals. @type {Setting<{ units: Units, currency: string, time: number }>} */
const rate = new Setting(
  "rate",
  (it) => /^\d+$/.test(it.units) && typeof it.currency === "string" && it.time < 2 ** 32,
);

/**
 * A sentence on what so many base units are worth, if the trader has given a rate.
 * @param {number} units
 */
export function worth(units) {
  const { value } = rate;
  if (!value) return null;
  const basis = `1 coin = ${decimal(value.units, "coin")} ${value.currency}, as you typed on ${dateTime(value.time)}`;
  const sum = money((units * Number(value.units)) / 1e16);
  return h(
    "span",
    { title: basis },
    `About ${sum} `,
    h("bdi", {}, value.currency),
    " at your rate. ",
  );
}

export function rateButton() {
  return button(rate.value ? "Change your rate" : "Show in a currency", askRate, {
    class: "small",
  });
}

function askRate() {
  const [task, last] = [new Task(), rate.value];
  const save = async (/** @type {Record<string, string>} */ values) => {
    const units = await readAmount(values.worth, "coin");
    if (units === "0") throw new Error("The worth must be above zero.");
    rate.set({ units, currency: values.currency.trim(), time: Math.floor(Date.now() / 1000) });
    closeDialog();
  };
  const forget = () => {
    rate.set(undefined);
    closeDialog();
  };
  openDialog("Your rate", () =>
    form(
      "rate",
      task,
      save,
      h(
        "p",
        {},
        "Kestrel asks nobody for exchange rates, so this one stays as you type it.",
        last && ` You typed the last one on ${dateTime(last.time)}.`,
      ),
      field("One base coin is worth", "worth", {
        inputmode: "decimal",
        autofocus: true,
        value: last && decimal(last.units, "coin"),
      }),
      field("Currency", "currency", { placeholder: "EUR", maxlength: 8, value: last?.currency }),
      task.problem(),
      submitButton("Use this rate", task),
      last && button("Show no currency", forget),
    ),
  );
}
