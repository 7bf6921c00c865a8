// What each state of a history item is called, and what it means for the trader's money.

export const FINAL_DEPTH = 6;

/** @typedef {{ tone: import("../widgets.js").Tone, label: string, meaning: string }} Description */

/** @type {Record<Activity["state"], Description>} */
const STATES = {
  negotiating: {
    tone: "plain",
    label: "Quoted",
    meaning: "Others can take it while your node is online and unlocked.",
  },
  signed: {
    tone: "warn",
    label: "Signed",
    meaning: "You have signed, and the other side can complete it until you cancel.",
  },
  pending: {
    tone: "warn",
    label: "Pending",
    meaning: "It is sent, and nothing moves until it is in a block.",
  },
  confirmed: {
    tone: "good",
    label: "Confirmed",
    meaning: `It is in a block, and final once ${FINAL_DEPTH} more are on top.`,
  },
  final: {
    tone: "good",
    label: "Final",
    meaning: `It is in a block with ${FINAL_DEPTH} or more on top.`,
  },
  reorged: {
    tone: "bad",
    label: "Reorged",
    meaning: "A reorganisation removed its block. It may confirm again.",
  },
  conflicted: {
    tone: "bad",
    label: "Conflicted",
    meaning: "Another transaction spent one of its inputs, so nothing moved.",
  },
  cancelling: {
    tone: "warn",
    label: "Cancelling",
    meaning: "The cancellation is sent, and can still lose the race.",
  },
  cancelled: { tone: "plain", label: "Cancelled", meaning: "Nothing was traded." },
};

/**
 * @param {Activity} item
 * @returns {Description}
 */
export function describeState({ state, offer, rejected }) {
  if (rejected !== null) {
    return {
      tone: "bad",
      label: "Refused",
      meaning:
        "Most providers that answered refuse its transaction, but it could confirm until you cancel it.",
    };
  }
  if (state !== "signed" || !offer) return STATES[state];
  return offer.open
    ? { tone: "plain", label: "On offer", meaning: "Anyone can take it until you cancel it." }
    : { tone: "warn", label: "Opening", meaning: "It opens to buyers with the next block." };
}
