// Polls /status and renders it.

const pollIntervalMs = 2000;
const retentionMs = 30 * 60 * 1000;
const maxSampleGapMs = 25000;

// The values of the selectors, by id. They are kept in the URL, so a reload or a link has them too.
let settings = null;
const samplesBySite = new Map();
let latestStatus = null;
let latestStatusTime = null;  // By performance.now().
let highlightedSite = null;

const formatTime = timeMs => new Date(timeMs).toLocaleTimeString("en-GB");
const sumValues = values => values.reduce((total, value) => total + (value ?? 0), 0);
const getAbortRate = sample => sample.lock_timeout_rate + sample.other_abort_rate;
const getLargestRows = (rows, column) => [...rows].sort((a, b) => (b[column] ?? 0) - (a[column] ?? 0));

// Joins each site's state, its row of interlock_sites, its tuner mode and its latest rates.
function getSiteRows(status) {
  return status.sites.map(({site, state, error}) => {
    const sample = samplesBySite.get(site).at(-1);
    const isCurrent = error === null && sample?.time_ms > status.time_ms - maxSampleGapMs;
    return {
      ...(isCurrent ? sample : {}),
      ...status.views.interlock_sites.find(row => row.site === site),
      protection: status.views.interlock_survival.find(row => row.site === site),
      mode: status.views.interlock_timeouts.find(row => row.site === site)?.mode,
      site,
      state,
      error,
    };
  });
}

// An empty table means "nothing" only if some site has answered.
const describeEmpty = (status, text) => status.sites.some(site => site.error === null) ? text : "No data";

// Every card but that of the sites, which lists them, lacks the data of a site that does not answer.
function renderMissingSites({sites}) {
  const missing = sites.filter(site => site.error !== null).map(({site}) => site);
  for (const badge of document.querySelectorAll(".partial")) badge.remove();
  if (missing.length === 0 || missing.length === sites.length) return;
  const text = `Without ${missing.length > 1 ? "sites" : "site"} ${missing.join(", ")}`;
  for (const heading of document.querySelectorAll("section:is(.total, :has(.table)):not(:has(#sites)) h2")) {
    heading.append(createElement("span", "badge warning partial", text));
  }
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

function renderSites({node}, sites) {
  const focusedRowIndex = document.activeElement.closest("#sites tr")?.rowIndex;
  renderTable(getElement("sites"), [
    makeSiteColumn("Site", "site"),
    {title: "State", render: site => renderSiteState(site, node, sites)},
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
    makeNumberColumn("Leader node", "leader_node"),
    makeTextColumn("Tuner", "mode"),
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

function renderVerdict({verdict}) {
  const className = {"accepted": "good", "accepted as helpful": "accent", "rejected as selfish": "warning"}[verdict];
  return createElement("span", `badge ${className ?? ""}`, verdict);
}

// The tuner's gains are logarithms of ratios.
function formatGain(gain, signDisplay = "always") {
  return gain == null ? null : Math.expm1(gain).toLocaleString("en-US", {style: "percent", signDisplay, maximumFractionDigits: 1});
}

function describeChange({kind, change, verdict, timeout_ms: before, tried_timeout_ms: after, locks_held: count}) {
  // A new leader compares the table that the site already had with the default.
  if (kind === "restart") return "None: a new leader kept the site's table";
  if (before == null || before === after) return change;
  const text = `${formatNumber(before)} → ${formatNumber(after)} ms with ${count} ${count === 1 ? "lock" : "locks"} held`;
  return verdict === "applied" ? `${text}: ${change}` : text;
}

function renderTrials(status) {
  const makeEffectColumn = (title, name) => ({title, isNumber: true, render: row => formatGain(row[name])});
  const trials = [...status.views.interlock_trials].sort((a, b) => a.age_ms - b.age_ms);
  renderTable(getElement("trials"), [
    {title: "Time", render: row => row.age_ms == null ? null : formatTime(status.time_ms - row.age_ms)},
    makeSiteColumn("Site", "site"),
    makeTextColumn("Kind", "kind"),
    makeWrappedColumn("Largest change", describeChange),
    makeEffectColumn("Effect here", "own_gain"),
    makeEffectColumn("Effect elsewhere", "neighbour_gain"),
    {title: "Overall score", isNumber: true,
      render: row => row.score_gain == null ? null : `${formatGain(row.score_gain)} ± ${formatGain(row.score_noise, "never")}`},
    {title: "Verdict", render: renderVerdict},
  ], trials, describeEmpty(status, "No trials"));
}

function renderMirrors(status) {
  const rows = status.sites.flatMap(({site}) => {
    const copies = getLargestRows(status.views.interlock_mirrors.filter(row => row.site === site), "lag_ms");
    const unready = copies.filter(row => !row.is_ready);
    const listTables = tableCopies => [...new Set(tableCopies.map(row => row.table_name))];
    return copies.slice(0, 1).map(slowest => ({...slowest, tableCount: listTables(copies).length, unready: listTables(unready)}));
  });
  renderTable(getElement("mirrors"), [
    makeSiteColumn("Site", "site"),
    makeNumberColumn("Tables", "tableCount"),
    makeWrappedColumn("State", ({unready, lag_ms: lagMs}) =>
      unready.length > 0 ? createElement("span", "warning", `not ready: ${unready.join(", ")}`) :
      lagMs >= maxMirrorLagMs ? createElement("span", "badge warning", "lagging") : createElement("span", "badge good", "ready")),
    makeDurationColumn("Largest lag", "lag_ms"),
    makeSiteColumn("Behind", "source_site"),
  ], rows, describeEmpty(status, "No mirrored tables"));
}

function renderLogReaders(status) {
  // The last row of each reader is that of the site which it lags most.
  const rows = getLargestRows(status.views.interlock_log_readers, "lag_ms").reverse();
  renderTable(getElement("log-readers"), [
    makeTextColumn("Kind", "kind"),
    makeTextColumn("Reader", "reader_id"),
    makeDurationColumn("Largest lag", "lag_ms"),
    makeSiteColumn("Behind", "site"),
  ], [...new Map(rows.map(row => [row.kind + row.reader_id, row])).values()], describeEmpty(status, "No backup"));
}

function renderPlacement(status) {
  renderTable(getElement("placement"), [
    makeTextColumn("Table", "table_name"),
    makeTextColumn("Placement", "placement"),
    makeNumberColumn("Round trips", "round_trips"),
    makeWrappedColumn("Causes", row => Object.entries(row.round_trip_causes).map(entry => entry.join(": ")).join(", ")),
    makeWrappedColumn("Recommendation", row => row.recommendation),
  ], status.placement, describeEmpty(status, "No round trips before COMMIT"));
}

function renderJobs(status) {
  const maxEndedCount = 5;
  const jobs = status.views.interlock_jobs;
  const endedJobs = jobs.filter(job => job.end_time !== null).sort((a, b) => b.end_time.localeCompare(a.end_time));
  const stateClasses = {"running": "accent", "succeeded": "good", "rolling back": "warning", "failed": "bad"};
  renderTable(getElement("jobs"), [
    makeSiteColumn("Site", "site"),
    makeTextColumn("Job", "job_id"),
    makeWrappedColumn("Description", job => job.description),
    makeTextColumn("User", "user_name"),
    {title: "Started", render: job => job.start_time === null ? null : formatTime(job.start_time)},
    {title: "State", render: ({state}) => createElement("span", `badge ${stateClasses[state] ?? ""}`, state)},
    {title: "Completed", isNumber: true, render: job => `${Math.floor(100 * job.fraction_completed)}%`},
    makeWrappedColumn("Error", job => job.error),
  ], [...jobs.filter(job => job.end_time === null), ...endedJobs.slice(0, maxEndedCount)], describeEmpty(status, "No jobs"));
}

function renderDetails(status) {
  const {views} = status;
  renderTable(getElement("in-doubt"), [
    makeSiteColumn("Site", "site"),
    makeTextColumn("Transaction", "transaction_id"),
    makeSiteColumn("Coordinator", "coordinator_site"),
    makeNumberColumn("Age, ms", "age_ms"),
    makeWrappedColumn("Rows", row => row.rows),
  ], getLargestRows(views.interlock_in_doubt, "age_ms"), describeEmpty(status, "None"));
}

function mergeHistory(status) {
  // A restarted node has no samples of the time in which it was down.
  const hasRestarted = latestStatus !== null && latestStatus.node.start_time_ms !== status.node.start_time_ms;
  for (const {site, history} of status.sites) {
    const samples = (samplesBySite.get(site) ?? []).filter(sample => sample.time_ms > status.time_ms - retentionMs);
    const lastTimeMs = samples.at(-1)?.time_ms ?? 0;
    if (hasRestarted) samples.push({time_ms: lastTimeMs});
    samplesBySite.set(site, samples.concat(history.filter(sample => sample.time_ms > lastTimeMs)));
  }
}

// A browser holds back a response with status 401 while it asks for a password, so the request
// times out. /health needs none, and shows whether the node answers.
async function describeFetchFailure(error) {
  if (error.cause === 503) return "This node is recovering or cut off from its site, so it cannot check your password";
  try {
    await fetch(`${location.origin}/health`, {signal: AbortSignal.timeout(1000)});
  } catch {
    return `This node does not answer: ${error.message}`;
  }
  return `This node runs, but gives no status: ${error.message}. If your password has changed, reload the page`;
}

async function refreshStatus() {
  let status;
  try {
    // An absolute URL, because fetch() refuses one that inherits credentials from the page's.
    const sinceMs = latestStatus === null ? 0 : latestStatus.time_ms - 1;
    const url = `${location.origin}/status?since_ms=${sinceMs}&range_s=${getElement("range").value}`;
    const response = await fetch(url, {signal: AbortSignal.timeout(5000)});
    if (!response.ok) throw new Error(`HTTP status ${response.status}`, {cause: response.status});
    status = await response.json();
  } catch (error) {
    const previousStatus = latestStatus;
    const text = await describeFetchFailure(error);
    if (latestStatus !== previousStatus) return;  // A later request has succeeded.
    document.querySelector("main").className = "stale";
    recordOwnProblem();
    const age = latestStatus === null ? "" :
      ` The figures are ${formatDuration(performance.now() - latestStatusTime)} old.`;
    return showProblems([{text: `${text}.${age}`, isSevere: true, remedy: "The figures below are stale."}]);
  }
  document.querySelector("main").className = "";
  mergeHistory(status);
  latestStatus = status;
  latestStatusTime = performance.now();
  const sites = getSiteRows(status);
  renderHealth(status, sites);
  renderSummary(status, sites);
  renderSites(status, sites);
  renderCharts(status);
  renderAbortCauses(status);
  renderLockWaits(status);
  renderLongTransactions(status);
  renderHotRows(status);
  renderMirrors(status);
  renderLogReaders(status);
  renderPlacement(status);
  renderJobs(status);
  renderDetails(status);
  renderTrials(status);
  renderMissingSites(status);
}

function redrawCharts() {
  if (latestStatus !== null) renderCharts(latestStatus);
}

// Pointing at a row of the site table, or focusing it, highlights that site's lines.
function highlightSite(event) {
  const rowIndex = event.target.closest?.("#sites tbody tr")?.rowIndex;
  const site = latestStatus?.sites[rowIndex - 1]?.site ?? null;
  if (site === highlightedSite) return;
  highlightedSite = site;
  redrawCharts();
}

function applySettings() {
  settings = new URLSearchParams(location.hash.slice(1));
  for (const option of document.querySelectorAll("option")) {
    if (settings.get(option.parentElement.id) === option.value) option.selected = true;
  }
  redrawCharts();
  refreshStatus();
}

for (const table of document.querySelectorAll(".table")) table.tabIndex = 0;  // The keyboard can scroll it.
addEventListener("change", ({target}) => {
  settings.set(target.id, target.value);
  location.replace(`#${settings}`);
});
addEventListener("hashchange", applySettings);
addEventListener("resize", redrawCharts);
addEventListener("mouseover", highlightSite);
addEventListener("focusin", highlightSite);
setInterval(() => document.hidden || refreshStatus(), pollIntervalMs);
applySettings();
