// Polls /status and renders it.

const pollIntervalMs = 2000;
const retentionMs = 30 * 60 * 1000;
const maxSampleGapMs = 25000;
const maxTableRows = 50;

const samplesBySite = new Map();
let latestStatus = null;
let highlightedSite = null;

const getElement = id => document.getElementById(id);
const sumValues = values => values.reduce((total, value) => total + (value ?? 0), 0);
const getAbortRate = sample => sample.lock_timeout_rate + sample.other_abort_rate;
const getLargestRows = (rows, column) => [...rows].sort((a, b) => b[column] - a[column]).slice(0, maxTableRows);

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

function setHealth(className, text) {
  getElement("health").className = `badge ${className}`;
  getElement("health").textContent = text;
}

function renderSummary({node}, sites) {
  getElement("node").textContent = `Served by site ${node.site}, node ${node.node} (${node.role})`;
  const answeringCount = sites.filter(site => site.error === null).length;
  setHealth(answeringCount === sites.length ? "good" : "bad", `${answeringCount} of ${sites.length} sites answer`);

  const sampled = sites.filter(site => site.commit_rate !== undefined);
  const commitRate = sampled.length > 0 ? sumValues(sampled.map(site => site.commit_rate)) : NaN;
  const abortRate = sumValues(sampled.map(getAbortRate));
  const abortPercent = 100 * abortRate / (commitRate + abortRate);
  const latency = Math.max(...sites.map(site => site.p99_ms).filter(Number.isFinite));
  const formatWithUnit = (value, unit) => formatNumber(value) + (Number.isFinite(value) ? unit : "");
  getElement("total-commits").textContent = formatNumber(commitRate);
  getElement("total-aborts").textContent = formatWithUnit(abortPercent, "%");
  getElement("total-latency").textContent = formatWithUnit(latency, " ms");
  getElement("total-active").textContent = formatNumber(sumValues(sites.map(site => site.active_transactions)));
}

function renderSiteState(site) {
  if (site.error !== null) return createElement("span", "badge bad", site.error);
  if (site.unreachable_sites) return createElement("span", "badge warning", `cannot reach ${site.unreachable_sites}`);
  return createElement("span", "badge good", "serving");
}

function renderSites(sites) {
  renderTable(getElement("sites"), [
    makeSiteColumn("Site", "site"),
    {title: "State", render: renderSiteState},
    makeTextColumn("Tuner", "mode"),
    makeNumberColumn("Leader node", "leader_node"),
    makeNumberColumn("Commits/s", "commit_rate"),
    makeNumberColumn("Lock timeouts/s", "lock_timeout_rate"),
    makeNumberColumn("Other aborts/s", "other_abort_rate"),
    makeNumberColumn("p50, ms", "p50_ms"),
    makeNumberColumn("p99, ms", "p99_ms"),
    makeNumberColumn("Running", "active_transactions"),
    makeNumberColumn("Prepared", "prepared_transactions"),
    makeNumberColumn("Locks", "locks"),
  ], sites, "");
}

function renderCharts(status) {
  const rangeMs = 1000 * getElement("range").value;
  const timeAxis = {
    ticks: [4, 3, 2, 1, 0].map(quarters => -quarters * rangeMs / 4),
    formatTick: offsetMs => offsetMs === 0 ? "now" : new Date(status.time_ms + offsetMs).toLocaleTimeString("en-GB"),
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
    selector.append(...lockCounts.map(count => new Option(`${count} held`, count, false, count === 3)));
  }
  renderHistory("timeout-chart", sample => sample.timeouts_ms[selector.value], createLogarithmicAxis);
  const tables = status.sites.map(({site}) =>
    ({site, points: rows.filter(row => row.site === site).map(row => [row.locks_held, row.timeout_ms])}));
  renderChart(getElement("table-chart"), tables, {ticks: lockCounts, formatTick: String, maxGap: 1},
    createLogarithmicAxis, highlightedSite);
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
  renderTable(container, [makeSiteColumn("", "site"), ...columns], counts.size > 0 ? status.sites : [], "No lock timeouts");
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

function renderDetails({views}) {
  const makeGainColumn = (title, name) => ({
    title,
    isNumber: true,
    render: row => row[name]?.toLocaleString("en-US", {style: "percent", signDisplay: "always", minimumFractionDigits: 1}),
  });
  renderTable(getElement("trials"), [
    makeNumberColumn("Trial", "trial"),
    makeSiteColumn("Site", "site"),
    makeTextColumn("Kind", "kind"),
    makeTextColumn("Change", "change"),
    makeGainColumn("Own gain", "own_gain"),
    makeGainColumn("Neighbours' gain", "neighbour_gain"),
    {title: "Verdict", render: renderVerdict},
  ], getLargestRows(views.interlock_trials, "trial"), "No trials");
  const keyColumns = [makeSiteColumn("Site", "site"), makeTextColumn("Table", "table_name"), makeTextColumn("Key", "key")];
  renderTable(getElement("hot-rows"), [
    ...keyColumns,
    makeNumberColumn("Waits", "waits"),
    makeNumberColumn("Timeouts", "timeouts"),
  ], getLargestRows(views.interlock_hot_rows, "waits"), "No contended rows");
  renderTable(getElement("in-doubt"), [
    makeSiteColumn("Site", "site"),
    makeTextColumn("Transaction", "transaction_id"),
    makeSiteColumn("Coordinator", "coordinator_site"),
    makeNumberColumn("Age, ms", "age_ms"),
    makeTextColumn("Rows", "rows"),
  ], getLargestRows(views.interlock_in_doubt, "age_ms"), "None");
  renderTable(getElement("lock-waits"), [
    ...keyColumns,
    makeSiteColumn("Waiter", "home_site"),
    makeSiteColumn("Holder", "holder_site"),
    makeNumberColumn("Waited, ms", "waited_ms"),
  ], getLargestRows(views.interlock_lock_waits, "waited_ms"), "None");
}

function mergeHistory(status) {
  for (const {site, history} of status.sites) {
    const samples = (samplesBySite.get(site) ?? []).filter(sample => sample.time_ms > status.time_ms - retentionMs);
    const lastTimeMs = samples.at(-1)?.time_ms ?? 0;
    samplesBySite.set(site, samples.concat(history.filter(sample => sample.time_ms > lastTimeMs)));
  }
}

async function pollStatus() {
  setTimeout(pollStatus, pollIntervalMs);
  if (document.hidden && latestStatus !== null) return;
  let status;
  try {
    // An absolute URL, because fetch() refuses one that inherits credentials from the page's.
    const url = `${location.origin}/status?since_ms=${latestStatus === null ? 0 : latestStatus.time_ms - 1}`;
    const response = await fetch(url, {signal: AbortSignal.timeout(5000)});
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    status = await response.json();
  } catch (error) {
    document.querySelector("main").className = "stale";
    return setHealth("bad", `This node does not answer: ${error.message}`);
  }
  document.querySelector("main").className = "";
  latestStatus = status;
  mergeHistory(status);
  const sites = getSiteRows(status);
  renderSummary(status, sites);
  renderSites(sites);
  renderCharts(status);
  renderAbortCauses(status);
  renderDetails(status);
}

function redrawCharts() {
  if (latestStatus !== null) renderCharts(latestStatus);
}

addEventListener("change", redrawCharts);
addEventListener("resize", redrawCharts);
// Pointing at a row of the site table highlights that site's lines.
addEventListener("mouseover", event => {
  const site = event.target.closest?.("#sites tbody tr")?.rowIndex ?? null;
  if (site === highlightedSite) return;
  highlightedSite = site;
  redrawCharts();
});
pollStatus();
