// Polls the cluster's status. Text from the nodes is only ever assigned to `textContent`.
"use strict";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

function formatBytes(byteCount) {
  const exponent = Math.min(BYTE_UNITS.length - 1, Math.floor(Math.log2(Math.max(byteCount, 1)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${BYTE_UNITS[exponent]}`;
}

const formatInteger = (value) => Math.round(value).toLocaleString("en-US");

function showValue(id, value, format) {
  document.getElementById(id).textContent = value === null ? "–" : format(value);
}

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function showProblems(problems) {
  const list = document.getElementById("problems");
  list.className = problems.length ? "" : "healthy";
  const lines = problems.length ? problems : ["The cluster is healthy."];
  list.replaceChildren(...lines.map((line) => createElement("li", { textContent: line })));
}

function createNodeRow(node, problems) {
  const { disk_used_bytes: usedBytes, disk_budget_bytes: budgetBytes } = node;
  // Cached rows fill a healthy page server, so the color shows whether the log meters writes by this disk.
  const limitsWrites = problems.some((text) =>
    text.includes(`disk budget of ${node.name}:`) || text.startsWith(`${node.name} uses `));
  const thresholds = limitsWrites ? { low: 1, high: 1, optimum: 0 } : {};
  const meter = createElement("meter", { max: budgetBytes, value: usedBytes, ...thresholds });
  const diskUse = usedBytes ? [meter, `${formatBytes(usedBytes)} of ${formatBytes(budgetBytes)}`] : [];
  return createElement(
    "tr",
    { className: node.state },
    createElement("td", { textContent: node.name }),
    createElement("td", { className: "state", textContent: node.state + (node.leader ? ", leader" : "") }),
    createElement("td", { className: "address", textContent: node.address }),
    createElement("td", {}, ...diskUse),
  );
}

// Returns null unless both samples come from one leader's counter.
function computeCommitRate(previous, current) {
  if (!previous || previous.leaderPid !== current.leaderPid || previous.count === null || current.count === null) {
    return null;
  }
  return (1000 * (current.count - previous.count)) / (current.timeMs - previous.timeMs);
}

function showStatus(status, commitRate) {
  showProblems([...status.problems, ...status.bottlenecks]);
  showValue("commit-rate", commitRate, formatInteger);
  showValue("commit-latency", status.commit_latency_seconds, ({ p50, p99 }) =>
    `${(p50 * 1000).toFixed(1)} / ${(p99 * 1000).toFixed(1)} ms`);
  showValue("lag", status.analytics_lag_seconds, (seconds) => `${seconds.toFixed(1)} s`);
  showValue("commit-lsn", status.commit_lsn, formatInteger);
  showValue("watermark-lsn", status.watermark_lsn, formatInteger);
  showValue("log-bytes", status.tier_bytes.log, formatBytes);
  showValue("page-bytes", status.tier_bytes.row_pages, formatBytes);
  showValue("column-bytes", status.tier_bytes.column_files, formatBytes);
  document.getElementById("nodes").replaceChildren(...status.nodes.map((node) => createNodeRow(node, status.problems)));
}

async function pollStatus(previousSample) {
  let sample = null;
  try {
    // `origin` omits any credentials in the page's URL, which `fetch` would reject.
    const url = new URL("cluster", location.origin + location.pathname);
    const timeMs = performance.now();
    const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(await response.text());
    const status = await response.json();
    const leader = status.nodes.find((node) => node.role === "log" && node.leader);
    sample = { timeMs, leaderPid: leader?.pid, count: status.commit_count };
    showStatus(status, computeCommitRate(previousSample, sample));
  } catch (error) {
    showProblems([`This node does not answer, so the figures below are old. Try another node's page. (${error.message})`]);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS, sample);
}

pollStatus(null);
