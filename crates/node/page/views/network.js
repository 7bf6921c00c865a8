// Who is current, behind or lying, and why.

import { openDialog } from "../dialog.js";
import { h } from "../dom.js";
import { count, dateTime, duration, sentence } from "../format.js";
import { feeds, state } from "../state.js";
import { badge, blockTag, button, card, copyButton, facts, table, unknown } from "../widgets.js";
import { forks, loneChip } from "./forks.js";
import { forkOf, standingOf } from "./standings.js";

export function network() {
  const report = feeds.providers.value;
  if (!report) return card("Providers", null, unknown(feeds.providers));
  const isCurrent = (/** @type {Provider} */ provider) =>
    Number(standingOf(provider).tone === "good");
  const troubledFirst = [...report.providers].sort((a, b) => isCurrent(a) - isCurrent(b));
  const rows = troubledFirst.map((provider) => line(provider, report.target));
  return h(
    "div.stack",
    {},
    card(
      "Chain and forks",
      tally(troubledFirst),
      forks(report),
      h(
        "p.hint",
        {},
        "Each provider stands under the newest block that it has signed. Your node checks every block itself, so a liar can delay it but can’t change a balance.",
      ),
    ),
    card(
      "Providers",
      null,
      h(
        "div.providers",
        {},
        table("Standings", ["Provider", "Standing", "Signed", "Heard", "Why"], rows),
      ),
    ),
    state.status &&
      card(
        "This node",
        null,
        relaying(state.status),
        dayTraffic(state.status),
        clock(state.status),
      ),
  );
}

/** @param {Status} status */
function relaying({ relaying, reach_reason }) {
  const part = relaying ? "It relays new blocks." : "It relays no new blocks.";
  return h("p", {}, `${sentence(reach_reason)} ${part}`);
}

/** @param {Status} status */
function clock({ clock_offset_s: offset }) {
  const text = `It takes this computer’s clock to be ${duration(offset)} fast, until that clock is set.`;
  return offset > 0 && h("p", {}, text);
}

/** @param {Status} status */
function dayTraffic({ metered, traffic }) {
  const [received, sent] = [traffic.received_bytes, traffic.sent_bytes].map((bytes) =>
    (bytes / 1e6).toFixed(1),
  );
  const setting = metered
    ? "It is set for a metered line."
    : "On a metered line, start it with --metered.";
  return h("p", {}, `Today it has received ${received} MB and sent ${sent} MB. ${setting}`);
}

/** @param {Provider[]} providers */
function tally(providers) {
  const standings = providers.map(standingOf);
  const kinds = new Map(standings.map(({ label, tone }) => [label, tone]));
  return [...kinds].map(([label, tone]) =>
    badge(
      tone,
      `${standings.filter((standing) => standing.label === label).length} ${label.toLowerCase()}`,
    ),
  );
}

/**
 * @param {Provider} provider
 * @param {Block} target
 */
function line(provider, target) {
  const { tone, label } = standingOf(provider);
  const { name, tip, heard_ms_ago: heard, blame } = provider;
  return h(
    "tr",
    { key: provider.id },
    h("td", {}, h("span.chips", {}, loneChip(provider), h("bdi", {}, name))),
    h("td", {}, badge(tone, label)),
    h("td", {}, tip ? blockTag(tip) : "nothing yet"),
    h("td.muted", {}, heard === null ? "never" : `${duration(heard / 1000)} ago`),
    h(
      "td.why",
      {},
      reasons(provider, target).join(" "),
      " ",
      blame && button("Evidence", () => showEvidence(provider.key), { class: "link" }),
    ),
  );
}

/**
 * @param {Provider} provider
 * @param {Block} target
 */
function reasons(provider, target) {
  const { standing, checking, reason, tip, dissents, overruled, blame } = provider;
  const fork = forkOf(provider);
  const clauses = [reason];
  if (fork !== undefined) clauses.push(`on a fork after block ${fork}`);
  else if ((checking || standing !== "current") && tip && tip.height < target.height)
    clauses.push(`${count(target.height - tip.height, "block")} behind`);
  clauses.push(...dissents.map(({ height }) => `says that block ${height} is invalid`));
  if (overruled) clauses.push("work has overruled it after 100 blocks");
  if (blame && blame.reason !== reason) clauses.push(`earlier it ${blame.reason}`);
  return clauses.map(sentence);
}

/** @param {string} key */
function showEvidence(key) {
  openDialog("Evidence", () => {
    const provider = feeds.providers.value?.providers.find((it) => it.key === key);
    if (!provider) return unknown(feeds.providers);
    const { name, standing, blame } = provider;
    if (!blame) return h("p.empty", {}, "The node holds no evidence against it any more.");
    const record = JSON.stringify({ provider: { name, key }, evidence: blame.evidence }, null, 2);
    return [
      facts([
        ["Provider", h("bdi", {}, name)],
        ["What it did", sentence(blame.reason)],
        ["Caught", count(blame.count, "time")],
        [standing === "blamed" ? "Ignored until" : "Was ignored until", dateTime(blame.until_unix)],
      ]),
      h(
        "div.copyable",
        {},
        h(
          "p",
          {},
          "The provider’s operator, or whoever keeps the roster, can use the full record.",
        ),
        copyButton("evidence", record),
      ),
      h("details", {}, h("summary", {}, "The full record"), h("pre", { tabindex: 0 }, record)),
    ];
  });
}
