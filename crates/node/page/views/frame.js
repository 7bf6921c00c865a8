// What every view has on top: the navigation, the node's state, the alarm when it is not synced,
// and word of a new release.

import { post } from "../api.js";
import { h } from "../dom.js";
import { count, duration, sentence } from "../format.js";
import { isRemote } from "../pairing.js";
import { feeds, isSynced, state } from "../state.js";
import { Task } from "../task.js";
import { badge, blockTag, button, waitingFor } from "../widgets.js";

const CLOCK_AHEAD =
  "This computer’s clock is ahead of the providers’, so their newest block looks old.";
const accepting = new Task();

/** @returns {{ tone: import("../widgets.js").Tone, label: string, reason: string }} */
export function condition() {
  const { status, unreachable } = state;
  if (unreachable) {
    const advice = isRemote
      ? "It may be stopped or out of reach, or have a new certificate."
      : "If it has stopped, “kestrel open” starts it.";
    const reason = `The node does not answer. ${advice} This page keeps trying.`;
    return { tone: "bad", label: "Node unreachable", reason };
  }
  if (!status) return { tone: "plain", label: "Connecting", reason: "" };
  const reason = status.code === "clock" ? CLOCK_AHEAD : sentence(status.reason);
  if (status.state === "synced") return { tone: "good", label: "Synced", reason };
  if (status.state === "conflict") return { tone: "bad", label: "In conflict", reason };
  return { tone: "warn", label: "Not synced", reason };
}

/** @param {string[]} views */
export function masthead(views) {
  const { tone, label, reason } = condition();
  const link = (/** @type {string} */ view) =>
    h(
      "a",
      { href: `#${view}`, "aria-current": view === state.view && "page" },
      view[0].toUpperCase() + view.slice(1),
    );
  return h(
    "header.masthead",
    {},
    h("h1", {}, h("img", { src: "/page/icon.svg", alt: "" }), "Kestrel"),
    h("nav", {}, views.map(link)),
    h(
      "div.condition",
      { title: reason },
      state.status && h("bdi.network", {}, state.status.network),
      state.status && isSynced() && blockTag(state.status.block),
      h("span", { role: "status" }, badge(tone, label)),
    ),
  );
}

export function alarm() {
  const { status } = state;
  const wallet = feeds.wallet.value;
  const warning = status?.release_warning && sentence(status.release_warning);
  if (!status && !state.unreachable) return null;
  if (!status || !isSynced()) {
    const { tone, label, reason } = condition();
    return banner(
      tone,
      `${label}. Trading is off, and no balance is confirmed.`,
      reason,
      status && [
        status.code === "clock" && !isRemote && clockCure(),
        catchUp(status),
        status.code !== "no_provider" && waitingFor(status.waiting_for),
        warning && h("p", {}, warning),
      ],
    );
  }
  if (!wallet || wallet.rescanning_from === null) {
    return warning ? banner("warn", "Your balances are verified.", warning, null) : null;
  }
  const search = progress(wallet.rescanning_from, wallet.scanned, status.block.height);
  return banner(
    "warn",
    "Searching the chain. Trading is off.",
    "Your base coin and history are known once the wallet has found all of your payments.",
    search,
  );
}

// The maintainer's text gets no links, so that a stolen key can't put a download one click away.
export function updateNotice() {
  const update = state.status?.update;
  if (!update) return null;
  return h(
    "section.update",
    { "aria-label": "New release" },
    h(
      "p",
      {},
      h("strong", {}, `Release ${update.version} is out.`),
      ` You have ${update.installed}. Before you install a download, check it with “kestrel release verify FILE”.`,
    ),
    update.text && h("p", {}, "The maintainer says: ", h("bdi", {}, update.text)),
  );
}

/**
 * @param {string} tone
 * @param {string} headline
 * @param {string} reason
 * @param {Child} detail
 */
function banner(tone, headline, reason, detail) {
  return h(
    `section.alarm.${tone}`,
    { "aria-label": "Alarm" },
    h("p", { role: "alert" }, h("strong", {}, headline), " ", reason),
    detail,
  );
}

function clockCure() {
  const accept = () => accepting.run(() => post("/v1/clock/accept"));
  return [
    h(
      "p",
      {},
      "Compare it with another clock. If it is wrong, set it, or have the node use the providers’ time. If it is right, wait, because these providers are out of date.",
    ),
    h("p", {}, button("Use the providers’ time", accept, { disabled: accepting.busy })),
    accepting.problem(),
  ];
}

/** @param {Status} status */
function catchUp({ catch_up: it }) {
  return it && progress(it.from, it.height, it.goal, it.seconds_left ?? undefined);
}

/**
 * @param {number} from
 * @param {number} at
 * @param {number} to
 * @param {number} [secondsLeft]
 */
function progress(from, at, to, secondsLeft) {
  const value = Math.max(0, at - from);
  const time = secondsLeft === undefined ? "" : `, about ${duration(secondsLeft)}`;
  return h(
    "div.progress",
    {},
    h("progress", { value, max: Math.max(1, to - from), "aria-label": "Progress" }),
    `Block ${at} of ${to}: ${count(Math.max(0, to - at), "block")} left${time}`,
  );
}
