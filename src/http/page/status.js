// Polls status.json and redraws the page. Text from the server only ever becomes text nodes.

const POLL_INTERVAL_MS = 250;
const REQUEST_TIMEOUT_MS = 3000;
const CHART_WINDOW_MS = 60_000;
const SHARE_WINDOW_MS = 10_000;
// Lag bars are logarithmic between these powers of two.
const MIN_LAG_EXPONENT = 12;
const MAX_LAG_EXPONENT = 30;
const CHART = { left: 52, right: 552, top: 10, bottom: 168 };

let samples = []; // { time, status }, oldest first.

const getElement = (id) => document.getElementById(id);

function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  return element;
}

// Leaves unchanged content alone, so that it can be selected and is not announced again.
function setChildren(id, children) {
  const element = getElement(id);
  const isUnchanged = children.length === element.childNodes.length &&
    children.every((child, index) => child.isEqualNode(element.childNodes[index]));
  if (!isUnchanged) element.replaceChildren(...children);
}

const setText = (id, text) => setChildren(id, [new Text(text)]);
const createBadge = (tone, text) => createElement("span", `badge ${tone}`, text);
const createNote = (text) => createElement("div", "muted", text);
const createNotice = (tone, ...children) => createElement("p", `notice ${tone}`, ...children);

function createBar(fraction) {
  const bar = createElement("div", "bar");
  bar.style.setProperty("--fraction", Math.min(Math.max(fraction, 0), 1));
  return bar;
}

function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), 4);
  const value = byteCount / 1024 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 100 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

function formatMilliseconds(value) {
  if (value == null) return "–";
  return value < 1000 ? `${Number(value.toFixed(1))} ms` : `${Number((value / 1000).toFixed(1))} s`;
}

function drawState(tone, text, notices) {
  getElement("state").className = `badge ${tone}`;
  setText("state", text);
  setChildren("notices", notices);
  document.title = `sitelog: ${text}`;
}

function createNotices(status) {
  const notices = [];
  if (!status.writable) notices.push(createNotice("bad", `Writes are stopped: ${status.reason}`));
  if (status.next_command) {
    notices.push(createNotice("accent", "Next: ", createElement("code", "", status.next_command)));
  }
  if (status.site_loss_rule_active) {
    notices.push(createNotice("warning", "The rule is weakened after a site loss. The configured rule is ",
      createElement("code", "", status.configured_rule)));
  }
  if (status.site_loss_risk) notices.push(createNotice("bad", `Confirmed writes are at risk: ${status.site_loss_risk}`));
  if (status.slow_primary) notices.push(createNotice("warning", `The primary is slow: ${status.slow_primary}`));
  if (status.primary && status.failover_blocker) {
    notices.push(createNotice("warning", `Failover is unavailable: ${status.failover_blocker}`));
  }
  if (status.flow_controlled) {
    notices.push(createNotice("warning", "Writes are limited until the standbys catch up."));
  }
  return [...notices, ...status.warnings.map((warning) => createNotice("warning", `Warning: ${warning}`))];
}

function createTile(label, value, note, tone = "") {
  return createElement("div", `panel ${tone}`, createElement("dt", "muted", label),
    createElement("dd", "value", value), createElement("dd", "muted", note));
}

function createSummary(status) {
  const failureCount = status.writable ? status.failures_until_writes_stop : null;
  const isStallUnbounded = status.writable && status.expected_stall_ms === null;
  const canFailOver = !status.failover_blocker;
  return [
    createTile("Primary", status.primary ?? "none", `epoch ${status.epoch}`, status.primary ? "" : "bad"),
    createTile("Confirmed writes", status.write_load?.writes_per_second.toLocaleString("en") ?? "–", "per second"),
    createTile("Writes stop after", failureCount ?? "–", `more standby failure${failureCount === 1 ? "" : "s"}`,
      failureCount === 1 ? "warning" : ""),
    createTile("Expected stall", isStallUnbounded ? "unbounded" : formatMilliseconds(status.expected_stall_ms),
      "if a needed standby fails now", isStallUnbounded ? "warning" : ""),
    createTile("Failover", canFailOver ? "available" : "unavailable", "if the primary fails now",
      canFailOver ? "good" : "bad"),
  ];
}

function classifyNode(node) {
  if (node.role === "primary") return ["accent", "primary"];
  if (!node.reachable) return ["bad", "unreachable"];
  if (node.suspect) return ["warning", "suspect"];
  if (!node.healthy_voter) return ["warning", node.voter ? "lagging" : "not counted"];
  return node.ready ? ["good", "voter"] : ["warning", "not ready"];
}

function createLagRow(label, byteCount) {
  const fraction = (Math.log2(byteCount + 1) - MIN_LAG_EXPONENT) / (MAX_LAG_EXPONENT - MIN_LAG_EXPONENT);
  return createElement("div", "lag muted", label, createBar(fraction), createElement("span", "", formatBytes(byteCount)));
}

function createNode(node) {
  const [tone, label] = classifyNode(node);
  const card = createElement("article", `node ${tone}`,
    createElement("div", "row", createElement("strong", "", node.name), createBadge(tone, label)),
    createNote(`${node.client_address} · ack at ${node.ack}`),
    createLagRow("flush lag", node.lag_bytes),
    node.role === "primary"
      ? createLagRow("pending", Math.max(node.received_lsn - node.commit_lsn, 0))
      : createLagRow("replay lag", node.replay_lag_bytes),
    ...node.notes.map(createNote));
  card.dataset.name = node.name;
  return card;
}

function classifyMonitor(monitor) {
  if (!monitor.reachable) return ["bad", "unreachable"];
  if (!monitor.etcd_reachable) return ["warning", "no etcd"];
  return monitor.active ? ["good", "active"] : ["", "standby"];
}

function createSite(status, name) {
  const nodes = status.nodes.filter((node) => node.site === name);
  const monitors = status.monitors.filter((monitor) => monitor.site === name);
  const role = nodes.length === 0 ? "no nodes" : nodes.some((node) => node.role === "primary") ? "primary site" : "standby site";
  const site = createElement("section", "panel site",
    createElement("h2", "", createElement("span", "name", name), createElement("span", "muted", role)),
    createElement("div", "nodes", ...nodes.map(createNode)),
    ...monitors.map((monitor) =>
      createElement("div", "monitor row", createNote(monitor.name), createBadge(...classifyMonitor(monitor)))));
  site.style.setProperty("--weight", nodes.length + 1);
  return site;
}

// One sample shows one instant of a pipeline, so a clause or a path is judged by its share of the recent samples.
function computeShare(status, predicate) {
  const recentSamples = samples.filter((sample) =>
    sample.time > samples.at(-1).time - SHARE_WINDOW_MS && sample.status.epoch === status.epoch);
  return recentSamples.filter((sample) => predicate(sample.status)).length / recentSamples.length;
}

function classifyClause(clause, isSlowest) {
  if (clause.pending_bytes === null) {
    return clause.holding_commits ? ["bad", "blocking commits"] : ["warning", "cannot be met"];
  }
  return isSlowest ? ["accent", "holding commits"] : ["good", "met"];
}

function createClauses(status) {
  if (status.clauses.length === 0) return [createNote("No primary is evaluating the rule.")];
  const shares = status.clauses.map((_, index) => computeShare(status, ({ clauses }) => clauses[index]?.holding_commits));
  return status.clauses.map((clause, index) => {
    const isSlowest = status.writable && shares[index] > 0 && shares[index] === Math.max(...shares);
    const [tone, label] = classifyClause(clause, isSlowest);
    const pendingText = clause.pending_bytes === null ? "" : ` · ${formatBytes(clause.pending_bytes)} pending`;
    return createElement("div", `clause ${tone}`,
      createElement("div", "row", createElement("code", "", clause.text), createBadge(tone, label)),
      createBar(shares[index]),
      createElement("div", "row",
        createNote(`needs ${clause.required_count}, has ${clause.available_count} of ${clause.nodes.join(", ")}${pendingText}`),
        createNote(`${Math.round(100 * shares[index])}%`)));
  });
}

function createBreakdown(parts) {
  if (parts.length === 0) return [createNote("No recent commits.")];
  const totalMs = parts.reduce((sum, part) => sum + part.mean_ms, 0);
  return parts.map((part) => createElement("div", `part ${part.slowest ? "accent" : ""}`,
    createElement("span", "", part.label), createBar(part.mean_ms / totalMs),
    createElement("span", "", formatMilliseconds(part.mean_ms)), part.slowest ? createBadge("accent", "slowest") : ""));
}

const findPath = (paths, source, destination) =>
  paths.find((path) => path.source === source && path.destination === destination);

function createPathCell(path, isLimiting) {
  if (!path) return createElement("td", "");
  const cell = createElement("td", path.lossy ? "path warning" : isLimiting ? "path accent" : "path",
    `${formatBytes(path.bytes_per_second)}/s`,
    createNote(`${formatMilliseconds(path.delay_ms)}${path.lossy ? " · lossy" : ""}`));
  cell.title = `${formatMilliseconds(path.base_delay_ms)} without queues; flows: ${path.flow_count}`;
  return cell;
}

// A matrix with a row for each sender, so that the layout holds still while paths come and go.
function createPaths(status) {
  if (status.paths.length === 0) return [createNote("No node is sending log.")];
  const shares = status.paths.map((path) =>
    computeShare(status, ({ paths }) => findPath(paths, path.source, path.destination)?.limits_commits));
  const limitingPath = status.paths.find((_, index) => shares[index] > 0 && shares[index] === Math.max(...shares));
  const names = status.nodes.map((node) => node.name);
  const destinations = names.filter((name) => name !== status.primary);
  const createRow = (label, cells) => createElement("tr", "", createElement("th", "muted", label), ...cells);
  const table = createElement("table", "",
    createRow("from \\ to", destinations.map((name) => createElement("th", "muted", name))),
    ...names.map((source) => createRow(source, destinations.map((destination) => {
      const path = findPath(status.paths, source, destination);
      return createPathCell(path, path === limitingPath);
    }))));
  return [table, createElement("div", "row", createNote("rate and round trip"),
    limitingPath ? createBadge("accent", `${limitingPath.source} → ${limitingPath.destination} limits commits`) : "")];
}

function createChart() {
  const highestMs = Math.max(1, ...samples.map((sample) => sample.status.write_load?.p99_ms ?? 0));
  const magnitude = 10 ** Math.floor(Math.log10(highestMs));
  const limitMs = magnitude * [2, 4, 6, 10].find((factor) => factor * magnitude > highestMs);
  const getX = (ageMs) => CHART.right - (CHART.right - CHART.left) * ageMs / CHART_WINDOW_MS;
  const getY = (valueMs) => CHART.bottom - (CHART.bottom - CHART.top) * valueMs / limitMs;
  const createSeries = (name) => {
    const values = samples.map((sample) => sample.status.write_load?.[`${name}_ms`]);
    // The primary measures once a second, so only the ends of a run and the changes within it are points.
    const commands = values.map((value, index) => {
      if (value == null || (value === values[index - 1] && values[index + 1] != null)) return "";
      const point = `${getX(samples.at(-1).time - samples[index].time).toFixed(1)} ${getY(value).toFixed(1)}`;
      return `${values[index - 1] == null ? "M" : "L"}${point}`;
    });
    return createSvgElement("path", { class: name, d: commands.join("") });
  };
  return [
    ...[0, limitMs / 2, limitMs].flatMap((value) => [
      createSvgElement("line", { x1: CHART.left, x2: CHART.right, y1: getY(value), y2: getY(value) }),
      createSvgElement("text", { x: CHART.left - 8, y: getY(value) + 4, "text-anchor": "end" }, formatMilliseconds(value)),
    ]),
    createSvgElement("text", { x: CHART.left, y: CHART.bottom + 17 }, `${CHART_WINDOW_MS / 1000} s ago`),
    createSvgElement("text", { x: CHART.right, y: CHART.bottom + 17, "text-anchor": "end" }, "now"),
    createSeries("p99"),
    createSeries("p50"),
  ];
}

function drawStatus(status) {
  drawState(status.writable ? "good" : "bad", status.writable ? "Accepting writes" : "Writes stopped", createNotices(status));
  setText("source", `as seen by ${status.reported_by}`);
  setChildren("summary", createSummary(status));
  const siteNames = new Set([...status.nodes, ...status.monitors].map((process) => process.site));
  setChildren("sites", [...siteNames].map((name) => createSite(status, name)));
  setText("rule", status.rule);
  setChildren("clauses", createClauses(status));
  for (const name of ["p50", "p99"]) setText(name, `${name} ${formatMilliseconds(status.write_load?.[`${name}_ms`])}`);
  setChildren("breakdown", createBreakdown(status.commit_breakdown));
  setText("copies", status.copies.length === 0 ? "" : `one copy each to ${status.copies.map((copy) => copy.text).join("; ")}`);
  setChildren("paths", createPaths(status));
  setChildren("chart", createChart());
}

async function pollStatus() {
  const main = document.querySelector("main");
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(await response.text());
    const status = await response.json();
    const time = performance.now();
    samples = [...samples.filter((sample) => sample.time > time - CHART_WINDOW_MS), { time, status }];
    drawStatus(status);
    main.classList.remove("stale");
  } catch (error) {
    main.classList.add("stale");
    drawState("warning", "Monitor not answering",
      [createNotice("warning", `This page is out of date (${error.message}). Open another monitor's page.`)]);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

pollStatus();
