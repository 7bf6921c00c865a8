// How a provider's standing looks, in the picture and in the table.

/** @type {Record<string, { tone: import("../widgets.js").Tone, label: string }>} */
const STANDINGS = {
  current: { tone: "good", label: "Current" },
  behind: { tone: "warn", label: "Behind" },
  late: { tone: "warn", label: "Late" },
  unproven: { tone: "warn", label: "Unproven" },
  checking: { tone: "plain", label: "Checking" },
  silent: { tone: "plain", label: "Silent" },
  blamed: { tone: "bad", label: "Lying" },
};

/** @param {Pick<Provider, "standing" | "checking">} provider */
export function standingOf({ standing, checking }) {
  if (checking) return STANDINGS.checking;
  return STANDINGS[standing] ?? { tone: "plain", label: standing };
}

/**
 * The height after which a provider's chain leaves the best one, if it does.
 * @param {Provider} provider
 */
export function forkOf({ tip, fork_height }) {
  return tip && fork_height !== null && tip.height > fork_height ? fork_height : undefined;
}
