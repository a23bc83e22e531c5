// Renders status.json once a second. Report values enter the document only as text nodes.
"use strict";

const POLL_INTERVAL_MS = 1000;
const SLOW_ROUND_TRIP_MS = 600;
const CHART = { left: 44, top: 8, width: 552, height: 122, barCount: 150 };

const formatNumber = (value) => Math.round(value).toLocaleString("en-US");
const setChildren = (id, ...children) => document.getElementById(id).replaceChildren(...children);

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const createElement = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);
const createShape = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function renderState(severity, text) {
  document.getElementById("state").className = `badge ${severity}`;
  setChildren("state", text);
}

function renderFigures(report, blocks, validators) {
  const latencies = blocks.map((block) => block.latency_ms).sort((a, b) => a - b);
  const seconds = blocks.length > 1 ? (blocks.at(-1).time_ms - blocks[0].time_ms) / 1000 : Infinity;
  const operationCount = blocks.slice(1).reduce((sum, block) => sum + block.operation_count, 0);
  const laterRoundCount = blocks.filter((block) => block.round > 0).length;
  const { quorum } = report;
  const figures = [
    ["Height", formatNumber(report.height), `committed ${(report.commit_age_ms / 1000).toFixed(1)} s ago`],
    ["Round", String(report.round), `${laterRoundCount} of last ${blocks.length} above 0`],
    ["Commit latency, p50", blocks.length ? `${formatNumber(latencies[latencies.length >> 1])} ms` : "–", `maximum ${formatNumber(latencies.at(-1) ?? 0)} ms`],
    ["Operations per second", formatNumber(operationCount / seconds), `${(Math.max(blocks.length - 1, 0) / seconds).toFixed(1)} blocks per second`],
    ["Validators voting", `${validators.filter((validator) => validator.voting).length} of ${validators.length}`, `epoch ${report.epoch}, protocol ${report.protocol_version}`],
    ["Spare stake", formatNumber(quorum.spare_stake), `quorum ${formatNumber(quorum.required_stake)} of ${formatNumber(quorum.total_stake)}`],
  ];
  setChildren("figures", ...figures.map(([label, value, detail]) => createElement("div", {},
    createElement("dt", {}, label), createElement("dd", { class: "value" }, value), createElement("dd", { class: "muted" }, detail))));
}

function createValidatorCell(validator, isSelf) {
  const [state, symbol] = validator.voting ? ["voting", ""] : validator.connected ? ["absent", "!"] : ["disconnected", "×"];
  const title = `${validator.name}: ${state}, stake ${validator.stake}, height ${validator.height}, clock offset ${validator.clock_offset_ms} ms`;
  return createElement("i", { class: `cell ${state}${isSelf ? " self" : ""}`, title, role: "img", "aria-label": title }, symbol);
}

function renderValidators(report, sites, validators) {
  setChildren("validators", ...sites.flatMap((site) => {
    const members = validators.filter((validator) => validator.site === site);
    return [
      createElement("span", {}, site),
      createElement("span", { class: "cells" }, ...members.map((member) => createValidatorCell(member, member.name === report.name))),
      createElement("span", { class: "muted" }, `${members.filter((member) => member.voting).length}/${members.length}`),
    ];
  }));
}

function renderLinks(report, sites) {
  const createCell = (roundTripMs) =>
    createElement("td", { class: roundTripMs > SLOW_ROUND_TRIP_MS ? "slow" : "" }, roundTripMs ? formatNumber(roundTripMs) : "–");
  setChildren("links",
    createElement("tr", {}, ...["from \\ to", ...sites].map((site) => createElement("th", {}, site))),
    ...sites.map((site, index) => createElement("tr", {}, createElement("th", {}, site), ...report.round_trips_ms[index].map(createCell))));
}

function renderChart(id, blocks, field) {
  const highest = Math.max(10, ...blocks.map((block) => block[field]));
  const step = 10 ** Math.floor(Math.log10(highest));
  const limit = Math.ceil(highest / step) * step;
  const getY = (value) => CHART.top + CHART.height * (1 - Math.max(value, 0) / limit);
  const right = CHART.left + CHART.width;
  const barWidth = CHART.width / CHART.barCount;
  const grid = [0, limit / 2, limit].flatMap((value) => [
    createShape("line", { x1: CHART.left, x2: right, y1: getY(value), y2: getY(value) }),
    createShape("text", { x: CHART.left - 6, y: getY(value) + 4, "text-anchor": "end" }, formatNumber(value)),
  ]);
  const bars = blocks.map((block, index) => createShape("rect", {
    class: block.round > 0 ? "later-round" : "", x: right - (blocks.length - index) * barWidth, width: barWidth * 0.75,
    y: getY(block[field]), height: getY(0) - getY(block[field]),
  }, createShape("title", {}, `height ${block.height}, round ${block.round}: ${formatNumber(block[field])}`)));
  const range = blocks.length ? `heights ${formatNumber(blocks[0].height)} to ${formatNumber(blocks.at(-1).height)}` : "no blocks yet";
  setChildren(id, ...grid, ...bars, createShape("text", { x: right, y: 146, "text-anchor": "end" }, range));
}

function renderReport(report) {
  const [blocks, validators, sites] = [report.recent_blocks ?? [], report.validators ?? [], report.sites ?? []];
  document.title = `${report.name} · Wickerline`;
  setChildren("name", report.name);
  setChildren("chain", `chain ${report.chain_id.slice(0, 16)}`);
  renderState(report.findings[0]?.severity ?? "healthy", `${report.ready ? "ready" : "not ready"}, ${report.signing ? "voting" : "not voting"}`);
  setChildren("findings", ...report.findings.map((finding) => createElement("li", { class: finding.severity }, finding.text)));
  renderFigures(report, blocks, validators);
  renderValidators(report, sites, validators);
  renderLinks(report, sites);
  renderChart("latency", blocks, "latency_ms");
  renderChart("operations", blocks, "operation_count");
}

async function pollReport() {
  if (!document.hidden) {
    try {
      const response = await fetch("status.json", { signal: AbortSignal.timeout(5 * POLL_INTERVAL_MS) });
      renderReport(await response.json());
      document.body.classList.remove("stale");
    } catch {
      document.body.classList.add("stale");
      renderState("critical", "the validator does not answer");
    }
  }
  setTimeout(pollReport, POLL_INTERVAL_MS);
}

pollReport();
