// Looking up an incoming payment that no block has yet.

import { get } from "../api.js";
import { openDialog } from "../dialog.js";
import { h } from "../dom.js";
import { dateTime } from "../format.js";
import { Task } from "../task.js";
import { facts, field, form, note, submitButton } from "../widgets.js";
import { deposit, inspect } from "./item.js";

const task = new Task();

export function unminedForm() {
  const look = async (/** @type {Record<string, string>} */ { txid }) => {
    /** @type {Unmined} */
    const found = await get(`/v1/wallet/unmined?${new URLSearchParams({ txid })}`);
    const time = Math.floor(Date.now() / 1000);
    if (found.item === null) openDialog("Unmined payment", () => describe(found, time));
    else inspect(await get(`/v1/wallet/history/${found.item}`));
  };
  return h(
    "details",
    { key: "unmined" },
    h("summary", {}, "Look up a payment that is not yet mined"),
    form(
      "unmined",
      task,
      look,
      field("Transaction id, from the payer", "txid"),
      task.problem(),
      submitButton("Look it up", task),
    ),
  );
}

/**
 * @param {Unmined} found
 * @param {number} time
 */
function describe({ unverified: claims, warning, answered, held_by: holders }, time) {
  return [
    claims && note(warning),
    facts([
      [
        "Claims to pay",
        claims && (claims.length > 0 ? claims.map(deposit) : "nothing to this wallet"),
      ],
      ["Providers that say they have it", `${holders} of the ${answered} that answered`],
      ["As of", `${dateTime(time)}. Look it up again to see what has become of it.`],
    ]),
  ];
}
