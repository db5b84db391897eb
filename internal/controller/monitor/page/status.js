// Polls status.json and renders it.
import { drawChart } from "./chart.js";
import { createElement, createSwatch, formatNumber, formatTime } from "./elements.js";

const pollIntervalMilliseconds = 1000;
const requestTimeoutMilliseconds = 3000;
const maxListedEvents = 20;
const maxListedHypervisors = 10;
const palette = ["#3b7ddd", "#1fa89a", "#e9a23b", "#8f6bdc", "#e0709f", "#6aa84f", "#58b7e6", "#b5835a", "#7d8aa0", "#d9714e"];

const getElement = (id) => document.getElementById(id);
const getColor = (index) => palette[index % palette.length];
let lastDocument;

function setHealth(className, text) {
  getElement("health").className = `badge ${className}`;
  getElement("health").textContent = text;
}

function renderSummary({ status, samples }) {
  getElement("source").textContent = `cluster ${status.cluster_id || "unknown"} · reported by ${status.reported_by}`;
  if (!status.has_quorum) setHealth("bad", "No quorum");
  else if (status.warnings.length > 0) setHealth("warning", "Degraded");
  else setHealth("good", "Healthy");

  const { agents } = status;
  const agentLists = { Unconnected: agents.unconnected, Stale: agents.stale, Degraded: agents.degraded, Held: agents.held, Duplicated: agents.duplicates };
  const details = Object.entries(agentLists)
    .filter(([, names]) => names.length > 0)
    .map(([label, names]) => `${label}: ${names.slice(0, maxListedHypervisors).join(", ")}${names.length > maxListedHypervisors ? ", …" : ""}`);
  getElement("warnings").replaceChildren(...[...status.warnings, ...details].map((text) => createElement("li", "", text)));

  const latest = samples.at(-1);
  const figures = {
    Leader: status.leader || "none",
    "Controllers ready": `${status.controllers.filter((controller) => controller.status?.ready).length} of ${status.controllers.length}`,
    "Agents connected": `${formatNumber(agents.registered_count - agents.unconnected_count)} of ${formatNumber(agents.registered_count)}`,
    "Intent version": formatNumber(status.version),
    "Changes per second": formatNumber(Math.round(latest?.changes_per_second ?? 0)),
    "Commit latency p99": latest?.p99_ms ? `${formatNumber(latest.p99_ms)} ms` : "–",
  };
  getElement("summary").replaceChildren(...Object.entries(figures).map(([label, value]) =>
    createElement("div", "", createElement("dt", "", label), createElement("dd", "", value))));
}

function describeState({ status, drained, suspect }) {
  if (!status) return ["bad", "unreachable"];
  if (status.recovery_state) return ["warning", "recovering"];
  if (suspect && !suspect.recovering) return ["bad", `suspected: ${suspect.cause}`];
  if (!status.current && !status.ready) return ["bad", "not current"];
  if (status.draining) return ["warning", drained ? "drained" : "stopping"];
  if (suspect) return ["warning", `hold-down: ${suspect.cause}`];
  return ["good", "current"];
}

function renderControllers({ status: { controllers } }) {
  const maxSessionCount = Math.max(1, ...controllers.map((controller) => controller.status?.session_count ?? 0));
  getElement("controllers").replaceChildren(...controllers.map((controller, index) => {
    const { member, status } = controller;
    const [stateClass, stateText] = describeState(controller);
    const state = createElement("span", `badge ${stateClass}`, stateText);
    state.title = controller.error || status.recovery_state;
    const bar = createElement("div", "bar");
    bar.style.width = `${(100 * (status?.session_count ?? 0)) / maxSessionCount}%`;
    bar.style.background = getColor(index);
    const safety = createElement("td", controller.safe_to_stop ? "" : "warning", controller.safe_to_stop ? "yes" : "no");
    safety.title = controller.unsafe_reason;
    const createNumberCell = (value) => createElement("td", "number", status ? formatNumber(value) : "–");
    return createElement("tr", "",
      createElement("td", "", createSwatch(getColor(index)), member.name),
      createElement("td", status?.role === "leader" ? "leader" : "", status?.role ?? (member.voter ? "voter" : "non-voter")),
      createElement("td", "", state),
      createNumberCell(status?.session_count),
      createElement("td", "bar-cell", bar),
      createElement("td", "number", formatNumber(controller.weight)),
      createNumberCell(status?.applied_index),
      createNumberCell(controller.lag),
      safety,
      createElement("td", "secondary", status?.build_version ?? "–"));
  }));
}

function renderHistory({ status, samples, events, time_ms: end }) {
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

  const items = events.slice(-maxListedEvents).reverse().map((event) =>
    createElement("li", "", createElement("time", "", formatTime(event.time_ms)), createElement("span", event.kind, event.text)));
  getElement("events").replaceChildren(...(items.length > 0 ? items : [createElement("li", "secondary", "No failover in the last 15 minutes.")]));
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
  document.body.classList.toggle("disconnected", !received);
  lastDocument = received ?? lastDocument;
  renderPage();
  if (!received) setHealth("bad", "This controller does not answer");
}

const redrawHistory = () => lastDocument && renderHistory(lastDocument);
getElement("duration").onchange = window.onresize = redrawHistory;
pollStatus();
