// Renders status.json once a second. Report values enter the document only as text nodes.
"use strict";

const POLL_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 3000;
const SLOW_ROUND_TRIP_MS = 600;
// Rates and latencies cover this period before the report, so that they fall to nothing in a stall.
const RATE_WINDOW_MS = 10_000;
const CHART = { left: 48, top: 8, height: 120, barCount: 150 };
// An observer sees no votes.
const VOTE_FIGURES = ["Validators voting", "Spare stake", "Round"];
const SEVERITIES = {
  healthy: "healthy", degraded: "warning", catching_up: "warning", starting: "neutral",
  stalled: "critical", isolated: "critical", forked: "critical", stale: "critical",
};

let latestReport = null;
let receivedAtMs = 0;
let selectedName = null;

const formatNumber = (value) => Math.round(value).toLocaleString("en-US");
const setChildren = (id, ...children) => updateChildren(document.getElementById(id), children);

// Keeps each node that has not changed, and so the reader's selection in it.
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const [current, next] = [parent.childNodes[index], child instanceof Node ? child : new Text(child)];
    if (!current) parent.append(next);
    else if (current.cloneNode().isEqualNode(next.cloneNode())) updateChildren(current, [...next.childNodes]);
    else current.replaceWith(next);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function formatAge(milliseconds) {
  const seconds = Math.max(milliseconds, 0) / 1000;
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${formatNumber(seconds / 3600)} h`;
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const createElement = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);
const createShape = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function renderVerdict(severity, text, detail) {
  document.getElementById("verdict").className = severity;
  setChildren("verdict", createElement("strong", {}, text), createElement("span", {}, detail ?? ""));
}

// The window is in block time, and excludes the blocks that have been proposed but have not committed yet.
function selectRecentBlocks(report, blocks) {
  const lastTimeMs = blocks.at(-1)?.time_ms ?? 0;
  const endMs = lastTimeMs + report.commit_age_ms;
  const startMs = Math.max(endMs - RATE_WINDOW_MS, blocks[0]?.time_ms ?? 0);
  const isCurrent = ["healthy", "degraded"].includes(report.verdict.state);
  const recent = blocks.filter((block) => isCurrent && block.time_ms > startMs);
  return { recent, seconds: (endMs - startMs) / 1000 || 1 };
}

function renderFigures(report, blocks, validators) {
  const { recent, seconds } = selectRecentBlocks(report, blocks);
  const latencies = recent.map((block) => block.latency_ms).filter(Boolean).sort((a, b) => a - b);
  const operationCount = recent.reduce((sum, block) => sum + block.operation_count, 0);
  const laterRoundCount = blocks.filter((block) => block.round > 0).length;
  const votingCount = validators.filter((validator) => validator.voting).length;
  const { quorum } = report;
  const figures = [
    ["Height", formatNumber(report.height),
      report.height ? `block is ${formatAge(report.block_age_ms)} old` : "no block yet"],
    ["Validators voting", `${votingCount} of ${validators.length}`,
      `this one ${report.signing ? "votes" : "does not"}`],
    ["Spare stake", formatNumber(quorum.spare_stake),
      (quorum.spare_stake < 0 ? "must return; " : "") +
      `quorum ${formatNumber(quorum.required_stake)} of ${formatNumber(quorum.total_stake)}`],
    ["Operations per second", formatNumber(operationCount / seconds),
      `${(recent.length / seconds).toFixed(1)} blocks per second`],
    ["Commit latency, p50", latencies.length ? `${formatNumber(latencies[latencies.length >> 1])} ms` : "–",
      latencies.length ? `maximum ${formatNumber(latencies.at(-1))} ms` : "no recent block"],
    ["Round", String(report.round), `${laterRoundCount} of last ${blocks.length} above 0`],
  ].filter(([label]) => !(report.observer && VOTE_FIGURES.includes(label)));
  setChildren("figures", ...figures.map(([label, value, detail]) => createElement("div", {},
    createElement("dt", {}, label),
    createElement("dd", { class: "value" }, value),
    createElement("dd", { class: "muted" }, detail))));
}

function classifyValidator(validator) {
  if (!validator.connected) return ["disconnected", "×", "disconnected"];
  if (validator.silent) return ["silent", "?", "not answering"];
  if (!validator.voting) return ["absent", "!", "not voting"];
  return validator.may_stop ? ["voting", "", "voting, may stop"] : ["voting required", "•", "voting, must not stop"];
}

function createValidatorCell(validator, isSelf) {
  const [className, symbol, state] = classifyValidator(validator);
  let title = `${validator.name}: ${state}, stake ${validator.stake}`;
  if (validator.connected) title += `, height ${validator.height}, clock offset ${validator.clock_offset_ms} ms`;
  if (validator.release) title += `, version ${validator.release}`;
  if (validator.name === selectedName) setChildren("selection", title);
  const cell = createElement("button", {
    class: `cell ${className}${isSelf ? " self" : ""}`, title, "aria-label": title, "data-name": validator.name,
  }, symbol);
  // Not "click": a refresh between press and release would drop it.
  for (const eventType of ["pointerdown", "focus"]) {
    cell.addEventListener(eventType, () => {
      selectedName = validator.name;
      setChildren("selection", title);
    });
  }
  return cell;
}

function renderValidators(report, sites, validators) {
  const focusedName = document.activeElement.dataset.name;
  setChildren("validators", ...sites.flatMap((site) => {
    const members = validators.filter((validator) => validator.site === site);
    return [
      createElement("span", {}, site),
      createElement("span", { class: "cells" },
        ...members.map((member) => createValidatorCell(member, member.name === report.name))),
      createElement("span", { class: "muted" },
        `${members.filter((member) => member.voting).length}/${members.length}`),
    ];
  }));
  [...document.querySelectorAll("#validators button")].find((cell) => cell.dataset.name === focusedName)
    ?.focus({ preventScroll: true });
}

// Columns are numbered, so that the table fits a phone whatever the sites are called.
function renderLinks(report, sites) {
  const createCell = (roundTripMs) => createElement("td", { class: roundTripMs > SLOW_ROUND_TRIP_MS ? "slow" : "" },
    roundTripMs ? formatNumber(roundTripMs) : "–");
  setChildren("links",
    createElement("tr", {}, createElement("th", {}, "from \\ to"),
      ...sites.map((site, index) => createElement("th", { title: site }, String(index + 1)))),
    ...sites.map((site, index) =>
      createElement("tr", {}, createElement("th", {}, `${index + 1} ${site}`),
        ...report.round_trips_ms[index].map(createCell))));
}

// The chart is drawn in CSS pixels, so that its labels keep their size at any width.
function renderChart(id, blocks, field) {
  const highest = Math.max(10, ...blocks.map((block) => block[field]));
  const step = 10 ** Math.floor(Math.log10(highest));
  const limit = Math.ceil(highest / step) * step;
  const getY = (value) => CHART.top + CHART.height * (1 - Math.max(value, 0) / limit);
  const right = document.getElementById(id).clientWidth;
  const barWidth = Math.max(right - CHART.left, 0) / CHART.barCount;
  const grid = [0, limit / 2, limit].flatMap((value) => [
    createShape("line", { x1: CHART.left, x2: right, y1: getY(value), y2: getY(value) }),
    createShape("text", { x: CHART.left - 6, y: getY(value) + 4, "text-anchor": "end" }, formatNumber(value)),
  ]);
  const bars = blocks.map((block, index) => createShape("rect", {
    class: block.round > 0 ? "later-round" : "", x: right - (blocks.length - index) * barWidth, width: barWidth * 0.75,
    y: getY(block[field]), height: getY(0) - getY(block[field]),
  }, createShape("title", {}, `height ${block.height}, round ${block.round}: ${formatNumber(block[field])}`)));
  const range = blocks.length
    ? `heights ${formatNumber(blocks[0].height)} to ${formatNumber(blocks.at(-1).height)}`
    : "no block since this validator started";
  setChildren(id, ...grid, ...bars, createShape("text", { x: right, y: 146, "text-anchor": "end" }, range));
}

function renderReport(report) {
  const [blocks, validators, sites] = [report.recent_blocks ?? [], report.validators ?? [], report.sites ?? []];
  document.title = `${report.name} · Wickerline`;
  document.querySelector("main").hidden = false;
  document.body.classList.remove("stale");
  setChildren("name", report.name);
  setChildren("identity",
    `chain ${report.chain_id.slice(0, 16)}, epoch ${report.epoch}, protocol ${report.protocol_version}`);
  const isCritical = report.verdict.state === "degraded" && report.findings[0]?.severity === "critical";
  renderVerdict(isCritical ? "critical" : SEVERITIES[report.verdict.state], report.verdict.text, report.verdict.margin);
  setChildren("findings",
    ...report.findings.map((finding) => createElement("li", { class: finding.severity }, finding.text)));
  renderFigures(report, blocks, validators);
  for (const id of ["validators", "links"]) document.getElementById(id).parentElement.hidden = Boolean(report.observer);
  renderValidators(report, sites, validators);
  renderLinks(report, sites);
  renderChart("latency", blocks, "latency_ms");
  renderChart("operations", blocks, "operation_count");
}

function renderStale() {
  document.body.classList.add("stale");
  const detail = latestReport
    ? `The figures below are ${formatAge(Date.now() - receivedAtMs)} old, ` +
      `from ${new Date(receivedAtMs).toLocaleString()}.`
    : "";
  renderVerdict("critical", "This validator does not answer, so the state of the chain is unknown.", detail);
}

async function pollReport() {
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
    [latestReport, receivedAtMs] = [await response.json(), Date.now()];
    renderReport(latestReport);
  } catch {
    renderStale();
  }
  setTimeout(pollReport, POLL_INTERVAL_MS);
}

pollReport();
