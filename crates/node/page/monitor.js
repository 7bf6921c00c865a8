// A monitor's status page, for the maintainer.

import { h, patch } from "./dom.js";
import { sentence } from "./format.js";
import { standingOf } from "./views/standings.js";
import { badge, card, note, table } from "./widgets.js";

const REFRESH_MS = 2000;
const PATIENCE_MS = 5000;
const HEADINGS = ["Provider", "State", ">Block", "Version", ">Delay", ">Uptime"];
const OUTAGES = { unheard: "Unheard", behind: "Behind", late: "Late", replaying: "No ledger hash" };
const INDEX_FAULTS = { unproved: "Index unproved", lacking: "Index lacks blocks" };

/** @param {number} seconds */
function span(seconds) {
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

/** @param {MonitoredProvider} provider */
function row({ name, standing, tip, outage, outage_s, index, version, delay_ms, uptime }) {
  const { tone, label } = standingOf({ standing, checking: false });
  const sound = index ? badge("bad", INDEX_FAULTS[index]) : badge(tone, label);
  const state = outage ? badge("bad", `${OUTAGES[outage]} for ${span(outage_s ?? 0)}`) : sound;
  return h(
    "tr",
    { key: name },
    h("th", { scope: "row" }, name),
    h("td", {}, state),
    h("td.number", {}, tip && String(tip.height)),
    h("td", {}, h("bdi", {}, version)),
    h("td.number", {}, delay_ms !== null && `${delay_ms} ms`),
    h("td.number", {}, uptime !== null && `${(Math.floor(uptime * 1000) / 10).toFixed(1)}%`),
  );
}

/** @param {Monitored} seen */
function view({ listed, online, target, indexed, providers }) {
  const sick = providers.filter((provider) => provider.drop_command);
  return [
    h("h1", {}, "Kestrel monitor"),
    !listed && note("The roster does not list this monitor, so no node asks it."),
    !online &&
      note("Half of the providers or more do not answer. This monitor’s own line may be down."),
    (indexed?.height ?? -Infinity) < target.height - 2 &&
      note("This monitor is still indexing the chain, so wallets cannot use its root yet."),
    card(
      "Providers",
      `Best block ${target.height}`,
      table("Providers", HEADINGS, providers.map(row)),
    ),
    sick.length > 0 &&
      card(
        "Dropping a provider",
        null,
        h("p.hint", {}, "Run its command beside the launch folder, while your own node runs."),
        sick.map(({ name, drop_command }) =>
          h("p", { key: name }, h("strong", {}, name), " ", h("code", {}, drop_command)),
        ),
      ),
  ];
}

async function look() {
  try {
    const reply = await fetch("/v1/monitor", { signal: AbortSignal.timeout(PATIENCE_MS) });
    const body = await reply.json();
    return reply.ok ? view(body) : note(sentence(body.message));
  } catch {
    return note("The monitor does not answer. This page keeps trying.");
  }
}

async function refresh() {
  patch(/** @type {Element} */ (document.querySelector("main")), await look());
  setTimeout(refresh, REFRESH_MS);
}

refresh();
