// Listing paused quotes again. One that the book has crossed meanwhile stays paused, and holds up no other.

import { post, Refusal } from "./api.js";
import { dateTime } from "./format.js";
import { crossing } from "./orders.js";
import { reviewFromButton } from "./review.js";
import { explain } from "./task.js";
import { titleOf } from "./views/states.js";

/** @typedef {{ quote: Activity, why: string }} Crossed */

const PATH = "/v1/market/quotes/resume";

/**
 * The wallet must stay unlocked until the quotes end.
 * @param {Activity[]} quotes
 * @param {string[]} warnings How they cross the book, if the trader is to agree to that.
 * @returns {import("./review.js").Plan & { unlockS: number, send: () => Promise<any> }}
 */
export function resumption(quotes, warnings = []) {
  const end = Math.max(0, ...quotes.map(({ expires }) => expires ?? 0));
  const crosses = warnings.length > 0;
  return {
    title: "Resume quotes",
    path: PATH,
    body: {},
    send: () =>
      crosses
        ? resumeEach(quotes, crossing({ crosses }))
        : post(PATH).catch((cause) =>
            isCrossing(cause) ? resumeEach(quotes, {}) : Promise.reject(cause),
          ),
    terms: [
      ["Quotes", `${quotes.length}, at their present prices`],
      ["The last one ends", dateTime(end)],
    ],
    warnings,
    crosses,
    summary: "no fee",
    receipt,
    unlocksAfter: true,
    unlockS: Math.ceil(end - Date.now() / 1000),
  };
}

/** @param {unknown} cause */
function isCrossing(cause) {
  return cause instanceof Refusal && cause.code === "crossed";
}

/**
 * @param {Activity[]} quotes
 * @param {object} body
 */
async function resumeEach(quotes, body) {
  /** @type {{ items: Activity[], crossed: Crossed[] }} */
  const done = { items: [], crossed: [] };
  for (const quote of quotes.filter(({ live }) => live?.needs_resume)) {
    try {
      done.items.push(await post(`/v1/market/quotes/${quote.id}/resume`, body));
    } catch (cause) {
      const hasEnded = cause instanceof Refusal && cause.code === "wrong_state";
      if (isCrossing(cause)) done.crossed.push({ quote, why: explain(cause) });
      else if (!hasEnded) throw cause;
    }
  }
  return done;
}

/**
 * @param {{ items: Activity[], crossed?: Crossed[] }} done
 * @returns {import("./receipts.js").Receipt}
 */
function receipt({ items, crossed = [] }) {
  if (crossed.length === 0) return { title: "Quotes resumed", items };
  const paused = crossed.map(({ quote }) => quote);
  const causes = crossed.map(({ quote, why }) => `${titleOf(quote)} crosses the book. ${why}`);
  return {
    title: items.length > 0 ? "Some quotes stay paused" : "No quote was resumed",
    items: [...items, ...paused],
    notes: () => [...causes, "You can reprice or cancel those under “Your live quotes”."],
    remedy: [
      "Resume them at their prices",
      () => reviewFromButton(async () => resumption(paused, causes)),
    ],
  };
}
