// Polls status.json and renders it.
import { drawChart } from "./chart.js";
import { createElement, createSwatch, formatNumber, formatTime, updateChildren, updateText } from "./elements.js";

const pollIntervalMilliseconds = 1000;
const requestTimeoutMilliseconds = 3000;
// An older sample is not the present.
const maxSampleAgeMilliseconds = 3000;
const maxVisibleNames = 10;
const palette = ["#3b7ddd", "#1fa89a", "#e9a23b", "#8f6bdc", "#e0709f", "#6aa84f", "#58b7e6", "#b5835a", "#7d8aa0", "#d9714e"];

const getElement = (id) => document.getElementById(id);
const getColor = (index) => palette[index % palette.length];
const stateClasses = { current: "good", unreachable: "bad", suspected: "bad", lagging: "bad" };
let lastDocument;
// The browser's time of lastDocument, and whether a later request has failed.
let lastReceived;
let isOutdated = false;

function setHealth(className, text) {
  getElement("health").className = `badge ${className}`;
  updateText(getElement("health"), text);
}

// Returns a list item with the same words as a line of `holdfast status`.
function createNameList(label, names) {
  const text = `${label} (${names.length}): ${names.slice(0, maxVisibleNames).join(", ")}`;
  if (names.length <= maxVisibleNames) return createElement("li", "", text);
  const summary = createElement("summary", "", `and ${names.length - maxVisibleNames} more`);
  return createElement("li", "", text, createElement("details", "", summary, names.slice(maxVisibleNames).join(", ")));
}

function createNameLists(lists) {
  return Object.entries(lists).filter(([, names]) => names.length > 0).map(([label, names]) => createNameList(label, names));
}

function renderSummary({ status, samples, time_ms: time, served_by: server }) {
  const { agents, warnings } = status;
  updateText(getElement("source"), `cluster ${status.cluster_id || "unknown"} · reported by ${status.reported_by}`);
  if (isOutdated) setHealth("bad", "No answer");
  else if (!status.has_quorum) setHealth("bad", "No quorum");
  else if (warnings.length > 0) setHealth("warning", warnings.length === 1 ? "1 warning" : `${warnings.length} warnings`);
  else setHealth("good", "Healthy");

  const ageSeconds = Math.round((Date.now() - lastReceived) / 1000);
  const outdatedNotice = `${server} does not answer. Its last report is from ${formatTime(time)}, ${ageSeconds} s ago. Open the page of another controller.`;
  const { stale, degraded, held, outdated, unconnected, duplicates: duplicate, unregistered, maintenance } = agents;
  const certificates = status.expiring_certificates.map(({ identity, not_after: notAfter }) => `${identity} (${notAfter.slice(0, 10)})`);
  updateChildren(getElement("warnings"), isOutdated ? [createElement("li", "", outdatedNotice)] : [
    ...warnings.map((text) => createElement("li", "", text)),
    ...createNameLists({ stale, degraded, held, outdated, unconnected, duplicate, "expiring certificates": certificates }),
  ]);
  updateChildren(getElement("notes"), isOutdated ? [] : createNameLists({ unregistered, maintenance }));

  const latest = samples.slice(-1).find((sample) => !sample.unknown && time - sample.time_ms <= maxSampleAgeMilliseconds);
  const figures = {
    Leader: status.leader || "none",
    "Agents connected": formatNumber(agents.connected_count),
    "Hypervisors registered": formatNumber(agents.registered_count),
    Version: formatNumber(status.version),
    "Changes per second": latest ? formatNumber(Math.round(latest.changes_per_second)) : "–",
    "Commit latency p99": latest?.p99_ms ? `${formatNumber(latest.p99_ms)} ms` : "–",
  };
  updateChildren(getElement("summary"), Object.entries(figures).map(([label, value]) =>
    createElement("div", "", createElement("dt", "", label), createElement("dd", "", isOutdated ? "–" : value))));
}

function renderControllers({ status: { controllers }, controller_states: states }) {
  const maxSessionCount = Math.max(1, ...controllers.map((controller) => controller.status?.session_count ?? 0));
  const reasons = [];
  updateChildren(getElement("controllers"), controllers.map((controller, index) => {
    const { name } = controller.member;
    const status = isOutdated ? undefined : controller.status;
    const state = isOutdated ? "unknown" : states[index];
    const bar = createElement("div", "bar");
    bar.style.width = `${(100 * (status?.session_count ?? 0)) / maxSessionCount}%`;
    bar.style.background = getColor(index);
    if (controller.error) reasons.push(`${name} is unreachable: ${controller.error}`);
    if (controller.unsafe_reason) reasons.push(`${name} is not safe to stop: ${controller.unsafe_reason}`);
    const createNumberCell = (value) => createElement("td", "number", status ? formatNumber(value) : "–");
    return createElement("tr", "",
      createElement("td", "", createSwatch(getColor(index)), name),
      createElement("td", status?.role === "leader" ? "leader" : "", status?.role ?? "–"),
      createElement("td", "", createElement("span", `badge ${stateClasses[state.split(":")[0]] ?? "warning"}`, state)),
      createNumberCell(controller.lag),
      createNumberCell(status?.session_count),
      createElement("td", "bar-cell", bar),
      createElement("td", controller.safe_to_stop ? "" : "warning", isOutdated ? "–" : controller.safe_to_stop ? "yes" : "no"),
      createElement("td", "number", isOutdated ? "–" : formatNumber(controller.weight)),
      createElement("td", "secondary", status?.build_version ?? "–"));
  }));
  updateChildren(getElement("reasons"), isOutdated ? [] : reasons.map((text) => createElement("li", "", text)));
}

function renderHistory({ status, samples, events, time_ms: end, history_start_ms: historyStart, history_end_ms: historyEnd, served_by: server }) {
  const start = end - 1000 * Number(getElement("duration").value);
  const isVisible = (item) => item.time_ms >= start;
  const range = { start, end, samples: samples.filter(isVisible), events: events.filter(isVisible) };
  const names = new Set([...status.controllers.map(({ member }) => member.name), ...range.samples.flatMap(({ agents }) => Object.keys(agents))]);
  drawChart(getElement("agents-chart"), range, [...names].map((name, index) =>
    ({ name, color: getColor(index), getValue: ({ agents }) => (Object.hasOwn(agents, name) ? agents[name] : 0) })), { stacked: true });
  drawChart(getElement("latency-chart"), range, [
    { name: "p50", color: palette[0], getValue: (sample) => sample.p50_ms || null },
    { name: "p99", color: palette[2], getValue: (sample) => sample.p99_ms || null },
  ]);
  drawChart(getElement("changes-chart"), range,
    [{ name: "applied transactions", color: palette[0], getValue: (sample) => sample.changes_per_second }], { filled: true });
  drawChart(getElement("writes-chart"), range,
    [{ name: "adds, modifies and deletes", color: palette[1], getValue: (sample) => sample.switch_writes_per_second }], { filled: true });

  const items = events.toReversed().map((event) =>
    createElement("li", "", createElement("time", "", formatTime(event.time_ms)), createElement("span", event.kind, event.text)));
  const missing = end - historyEnd > maxSampleAgeMilliseconds ? "earlier or later" : "earlier";
  const coverage = historyStart === 0 ? `${server} has no record yet.` :
    `${items.length > 0 ? "These are the events" : "No event"} from ${formatTime(historyStart)} to ${formatTime(historyEnd)}. ${server} has no ${missing} record.`;
  updateChildren(getElement("events"), [...items, createElement("li", "secondary", coverage)]);
}

function renderPage() {
  if (!lastDocument) return;
  renderSummary(lastDocument);
  renderControllers(lastDocument);
  renderHistory(lastDocument);
}

async function fetchDocument() {
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
    return response.ok ? await response.json() : undefined;
  } catch {
    return undefined;
  }
}

async function pollStatus() {
  const received = await fetchDocument();
  setTimeout(pollStatus, pollIntervalMilliseconds);
  isOutdated = !received;
  if (received) [lastDocument, lastReceived] = [received, Date.now()];
  else if (!lastDocument) setHealth("bad", "No answer");
  document.body.classList.toggle("disconnected", isOutdated);
  renderPage();
}

const redrawHistory = () => lastDocument && renderHistory(lastDocument);
getElement("duration").onchange = window.onresize = redrawHistory;
pollStatus();
