// Polls /status and renders it.

const pollIntervalMs = 2000;
const retentionMs = 30 * 60 * 1000;
const maxSampleGapMs = 25000;

// The values of the selectors, by id. They are kept in the URL, so a reload or a link has them too.
const settings = new URLSearchParams(location.hash.slice(1));
const samplesBySite = new Map();
let latestStatus = null;
let latestStatusTime = null;  // By performance.now().
let highlightedSite = null;

const getElement = id => document.getElementById(id);
const formatTime = timeMs => new Date(timeMs).toLocaleTimeString("en-GB");
const sumValues = values => values.reduce((total, value) => total + (value ?? 0), 0);
const getAbortRate = sample => sample.lock_timeout_rate + sample.other_abort_rate;
const getLargestRows = (rows, column) => [...rows].sort((a, b) => b[column] - a[column]);

const makeTextColumn = (title, name) => ({title, render: row => row[name]});
const makeNumberColumn = (title, name) => ({title, render: row => row[name], isNumber: true});
const makeSiteColumn = (title, name) => ({title, render: row => row[name] ? createSiteLabel(row[name]) : null});

// Joins each site's state, its row of interlock_sites, its tuner mode and its latest rates.
function getSiteRows(status) {
  return status.sites.map(({site, error}) => {
    const sample = samplesBySite.get(site).at(-1);
    const isCurrent = error === null && sample?.time_ms > status.time_ms - maxSampleGapMs;
    return {
      ...(isCurrent ? sample : {}),
      ...status.views.interlock_sites.find(row => row.site === site),
      mode: status.views.interlock_timeouts.find(row => row.site === site)?.mode,
      site,
      error,
    };
  });
}

// An empty table means "nothing" only if some site has answered.
const describeEmpty = (status, text) => status.sites.some(site => site.error === null) ? text : "No data";

function listProblems(node, sites) {
  if (node.problem) return [node.problem];
  // Without its own leader, this node cannot know anything about the other sites.
  if (!node.leader_node) return ["This site has no leader"];
  return sites.flatMap(({site, error, unavailable_nodes: nodes}) => {
    if (error !== null) return [`Site ${site} does not answer`];
    return nodes ? nodes.split(",").map(number => `Site ${site} node ${number} is down`) : [];
  });
}

// Problems that have ended stay in the header for a minute, by text, with the time at which each ended or null.
const recentProblems = new Map();

function renderHealth({node, time_ms: timeMs}, sites) {
  const problems = listProblems(node, sites);
  const isComplete = sites.every(site => site.error === null);
  for (const [text, endTimeMs] of recentProblems) {
    if (endTimeMs === null && isComplete && !problems.includes(text)) recentProblems.set(text, timeMs);
    if (endTimeMs !== null && endTimeMs < timeMs - 60000) recentProblems.delete(text);
  }
  for (const text of problems.filter(problem => problem.endsWith("is down"))) recentProblems.set(text, null);
  const returns = [...recentProblems].filter(([, endTimeMs]) => endTimeMs !== null)
    .map(([text]) => text.replace("is down", "is back"));
  if (problems.length > 0) return setHealth(isComplete ? "warning" : "bad", problems.join("; "));
  setHealth("good", [`All nodes of ${sites.length} sites serve`, ...returns].join("; "));
}

function setHealth(className, text) {
  getElement("health").className = `badge ${className}`;
  getElement("health").textContent = text;
}

function renderSummary({node}, sites) {
  getElement("node").textContent = `Served by site ${node.site}, node ${node.node} (${node.role})`;
  const sampled = sites.filter(site => site.commit_rate !== undefined);
  const commitRate = sampled.length > 0 ? sumValues(sampled.map(site => site.commit_rate)) : NaN;
  const abortRate = sumValues(sampled.map(getAbortRate));
  const abortPercent = 100 * abortRate / (commitRate + abortRate);
  const latency = Math.max(...sites.map(site => site.p99_ms).filter(Number.isFinite));
  const formatWithUnit = (value, unit) => formatNumber(value) + (Number.isFinite(value) ? unit : "");
  const oldestRetryMs = Math.max(...sites.map(site => site.oldest_retry_ms).filter(Number.isFinite));
  getElement("total-commits").textContent = sampled.length > 0 ? formatNumber(commitRate) : "no data";
  getElement("total-aborts").textContent = formatWithUnit(abortPercent, "%");
  getElement("total-latency").textContent = formatWithUnit(latency, " ms");
  getElement("total-retry").textContent =
    oldestRetryMs > 0 ? formatDuration(oldestRetryMs) : oldestRetryMs === 0 ? "none" : "no data";
}

function renderSiteState(site) {
  if (site.error !== null && !latestStatus.node.leader_node) {
    const isOwnSite = site.site === latestStatus.node.site;
    return createElement("span", isOwnSite ? "badge bad" : "badge", isOwnSite ? "no leader" : "no data");
  }
  if (site.error !== null) return createElement("span", "badge bad", site.error);
  if (site.unavailable_nodes) return createElement("span", "badge warning", `node ${site.unavailable_nodes} down`);
  if (site.unreachable_sites) return createElement("span", "badge warning", `cannot reach ${site.unreachable_sites}`);
  return createElement("span", "badge good", "serving");
}

function renderSites(sites) {
  const focusedRowIndex = document.activeElement.closest("#sites tr")?.rowIndex;
  renderTable(getElement("sites"), [
    makeSiteColumn("Site", "site"),
    {title: "State", render: renderSiteState},
    makeTextColumn("Tuner", "mode"),
    makeNumberColumn("Leader node", "leader_node"),
    makeNumberColumn("Commits/s", "commit_rate"),
    makeNumberColumn("Read-only/s", "read_only_commit_rate"),
    makeNumberColumn("Lock timeouts/s", "lock_timeout_rate"),
    makeNumberColumn("Other aborts/s", "other_abort_rate"),
    makeNumberColumn("Write p50, ms", "p50_ms"),
    makeNumberColumn("Write p99, ms", "p99_ms"),
    makeNumberColumn("Read p99, ms", "read_p99_ms"),
    makeNumberColumn("Retrying", "retrying_transactions"),
    makeNumberColumn("Running", "active_transactions"),
    makeNumberColumn("Prepared", "prepared_transactions"),
    makeNumberColumn("Locks", "locks"),
  ], sites, "");
  for (const row of getElement("sites").querySelectorAll("tbody tr")) {
    row.tabIndex = 0;
    if (row.rowIndex === focusedRowIndex) row.focus({preventScroll: true});
  }
}

function renderCharts(status) {
  const rangeMs = 1000 * getElement("range").value;
  const timeAxis = {
    ticks: [4, 3, 2, 1, 0].map(quarters => -quarters * rangeMs / 4),
    formatTick: offsetMs => offsetMs === 0 ? "now" : formatTime(status.time_ms + offsetMs),
    maxGap: maxSampleGapMs,
  };
  const renderHistory = (id, getValue, createYAxis) => {
    const series = [...samplesBySite].map(([site, samples]) => ({
      site,
      points: samples.map(sample => [sample.time_ms - status.time_ms, getValue(sample)]).filter(([x]) => x >= -rangeMs),
    }));
    renderChart(getElement(id), series, timeAxis, createYAxis, highlightedSite);
  };
  renderHistory("commit-chart", sample => sample.commit_rate, createLinearAxis);
  renderHistory("abort-chart", getAbortRate, createLinearAxis);
  renderHistory("latency-chart", sample => sample[getElement("percentile").value], createLinearAxis);

  const rows = status.views.interlock_timeouts;
  const lockCounts = [...new Set(rows.map(row => row.locks_held))];
  const selector = getElement("locks-held");
  if (selector.length === 0) {
    selector.append(...lockCounts.map(count => new Option(`${count} held`, count, false, String(count) === (settings.get(selector.id) ?? "3"))));
  }
  renderHistory("timeout-chart", sample => sample.timeouts_ms?.[selector.value], createLogarithmicAxis);
  const tables = status.sites.map(({site}) =>
    ({site, points: rows.filter(row => row.site === site).map(row => [row.locks_held, row.timeout_ms])}));
  renderChart(getElement("table-chart"), tables, {ticks: lockCounts, formatTick: String, maxGap: 1},
    createLogarithmicAxis, highlightedSite);
  renderTable(getElement("timeouts"), [
    makeSiteColumn("Site", "site"),
    ...lockCounts.map((count, index) => ({title: count, isNumber: true, render: ({points}) => points[index]?.[1]})),
  ], tables.filter(({points}) => points.length > 0), "No data");
}

function renderAbortCauses(status) {
  const counts = new Map();
  for (const row of status.views.interlock_abort_causes) {
    const pair = `${row.holder_site}:${row.victim_site}`;
    counts.set(pair, (counts.get(pair) ?? 0) + row.aborts);
  }
  const container = getElement("abort-causes");
  const columns = status.sites.map(({site: victim}) => ({
    title: victim,
    render: ({site: holder}) => (counts.get(`${holder}:${victim}`) ?? 0).toLocaleString("en-US", {notation: "compact"}),
  }));
  renderTable(container, [makeSiteColumn("", "site"), ...columns], counts.size > 0 ? status.sites : [],
    describeEmpty(status, "No lock timeouts"));
  const maximum = Math.max(1, ...counts.values());
  for (const cell of container.querySelectorAll("td:not(:first-child)")) {
    const count = counts.get(`${cell.parentElement.rowIndex}:${cell.cellIndex}`) ?? 0;
    cell.style.background = `rgb(224 72 90 / ${0.04 + 0.56 * count / maximum})`;
  }
}

function renderVerdict({verdict}) {
  const className = {"accepted": "good", "accepted as helpful": "accent", "rejected as selfish": "warning"}[verdict];
  return createElement("span", `badge ${className ?? ""}`, verdict);
}

function renderTrials(status) {
  // The tuner's gains are differences of logarithms.
  const makeEffectColumn = (title, name) => ({
    title,
    isNumber: true,
    render: row => Math.expm1(row[name]).toLocaleString("en-US", {style: "percent", signDisplay: "always", maximumFractionDigits: 1}),
  });
  const trials = [...status.views.interlock_trials].sort((a, b) => a.age_ms - b.age_ms);
  renderTable(getElement("trials"), [
    {title: "Time", render: row => row.age_ms == null ? null : formatTime(status.time_ms - row.age_ms)},
    makeSiteColumn("Site", "site"),
    makeTextColumn("Kind", "kind"),
    {title: "Largest change", render: row => row.timeout_ms == null ? row.change :
      `${formatNumber(row.timeout_ms)} → ${formatNumber(row.tried_timeout_ms)} ms with ${row.locks_held} locks held`},
    makeEffectColumn("Effect here", "own_gain"),
    makeEffectColumn("Effect elsewhere", "neighbour_gain"),
    {title: "Verdict", render: renderVerdict},
  ], trials, describeEmpty(status, "No trials"));
}

const keyColumns = [makeSiteColumn("Site", "site"), makeTextColumn("Table", "table_name"), makeTextColumn("Key", "key")];

// Returns the ids from the holder that `wait` waits for to the first one that does not wait itself.
function listBlockers(wait, waitsByTransaction) {
  const ids = [];
  for (; wait?.holder_id && !ids.includes(wait.holder_id); wait = waitsByTransaction.get(wait.holder_id)) {
    ids.push(wait.holder_id);
  }
  return ids;
}

function renderLockWaits(status) {
  const waits = status.views.interlock_lock_waits;
  const waitsByTransaction = new Map(waits.map(wait => [wait.transaction_id, wait]));
  renderTable(getElement("lock-waits"), [
    ...keyColumns,
    makeNumberColumn("Waited, ms", "waited_ms"),
    makeSiteColumn("Waiter", "home_site"),
    makeSiteColumn("Holder", "holder_site"),
    {title: "Waits for transactions", render: wait => listBlockers(wait, waitsByTransaction).join(" → ")},
  ], getLargestRows(waits, "waited_ms"), describeEmpty(status, "None"));
}

function renderDetails(status) {
  const {views} = status;
  renderTable(getElement("hot-rows"), [
    ...keyColumns,
    makeNumberColumn("Waits", "waits"),
    makeNumberColumn("Timeouts", "timeouts"),
  ], getLargestRows(views.interlock_hot_rows, "waits"), describeEmpty(status, "No contended rows"));
  renderTable(getElement("in-doubt"), [
    makeSiteColumn("Site", "site"),
    makeTextColumn("Transaction", "transaction_id"),
    makeSiteColumn("Coordinator", "coordinator_site"),
    makeNumberColumn("Age, ms", "age_ms"),
    makeTextColumn("Rows", "rows"),
  ], getLargestRows(views.interlock_in_doubt, "age_ms"), describeEmpty(status, "None"));
}

function mergeHistory(status) {
  for (const {site, history} of status.sites) {
    const samples = (samplesBySite.get(site) ?? []).filter(sample => sample.time_ms > status.time_ms - retentionMs);
    const lastTimeMs = samples.at(-1)?.time_ms ?? 0;
    samplesBySite.set(site, samples.concat(history.filter(sample => sample.time_ms > lastTimeMs)));
  }
}

async function refreshStatus() {
  let status;
  try {
    // An absolute URL, because fetch() refuses one that inherits credentials from the page's.
    const sinceMs = latestStatus === null ? 0 : latestStatus.time_ms - 1;
    const url = `${location.origin}/status?since_ms=${sinceMs}&range_s=${getElement("range").value}`;
    const response = await fetch(url, {signal: AbortSignal.timeout(5000)});
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    status = await response.json();
  } catch (error) {
    document.querySelector("main").className = "stale";
    const age = latestStatus === null ? "" :
      ` The figures are ${formatDuration(performance.now() - latestStatusTime)} old.`;
    return setHealth("bad", `This node does not answer: ${error.message}.${age}`);
  }
  document.querySelector("main").className = "";
  latestStatus = status;
  latestStatusTime = performance.now();
  mergeHistory(status);
  const sites = getSiteRows(status);
  renderHealth(status, sites);
  renderSummary(status, sites);
  renderSites(sites);
  renderCharts(status);
  renderAbortCauses(status);
  renderLockWaits(status);
  renderDetails(status);
  renderTrials(status);
}

function redrawCharts() {
  if (latestStatus !== null) renderCharts(latestStatus);
}

// Pointing at a row of the site table, or focusing it, highlights that site's lines.
function highlightSite(event) {
  const site = event.target.closest?.("#sites tbody tr")?.rowIndex ?? null;
  if (site === highlightedSite) return;
  highlightedSite = site;
  redrawCharts();
}

for (const option of document.querySelectorAll("option")) {
  if (settings.get(option.parentElement.id) === option.value) option.selected = true;
}
for (const table of document.querySelectorAll(".table")) table.tabIndex = 0;  // The keyboard can scroll it.
addEventListener("change", ({target}) => {
  settings.set(target.id, target.value);
  location.replace(`#${settings}`);
  redrawCharts();
  refreshStatus();
});
addEventListener("resize", redrawCharts);
addEventListener("mouseover", highlightSite);
addEventListener("focusin", highlightSite);
setInterval(() => document.hidden || refreshStatus(), pollIntervalMs);
refreshStatus();
