// The cards on locks, and on the sessions that hold them.

const keyColumns = [
  makeSiteColumn("Site", "site"),
  makeTextColumn("Table", "table_name"),
  makeWrappedColumn("Key", row => row.key),
];

const sessionColumn = makeWrappedColumn("Session", ({pid, user, application_name: application, client, site, node}) =>
  pid && createElement("div", "session",
    createElement("div", "", application ? `${user} (${application})` : user),
    createElement("div", "", createSiteLabel(site), ` node ${node}, from ${client}`)));

// A transaction that has committed or lost its client has no session, and ends by itself.
const terminationColumn = makeWrappedColumn("To end it",
  ({pid}) => pid ? createElement("code", "command", `SELECT pg_terminate_backend(${pid});`) : null);
// The style sheet shows a statement's first lines. Its title and a selection have all of it.
const makeStatementColumn = (title, name) => makeWrappedColumn(title,
  row => row[name] ? Object.assign(createElement("code", "statement", row[name]), {title: row[name]}) : null);

// Returns the ids from the holder that `wait` waits for to the first one that does not wait itself.
function listBlockers(wait, waitsByTransaction) {
  const ids = new Set();
  for (; wait?.holder_id && !ids.has(wait.holder_id); wait = waitsByTransaction.get(wait.holder_id)) {
    ids.add(wait.holder_id);
  }
  return [...ids];
}

// The last blocker matters most, so a long chain loses its middle.
function formatChain(ids) {
  return (ids.length > 4 ? [...ids.slice(0, 2), `${ids.length - 3} more`, ids.at(-1)] : ids).join(" → ");
}

function renderLockWaits(status) {
  const waitsByTransaction = new Map(status.views.interlock_lock_waits.map(wait => [wait.transaction_id, wait]));
  const waits = status.views.interlock_lock_waits.map(wait => ({...wait, chain: listBlockers(wait, waitsByTransaction)}));
  const sessions = new Map(status.sessions.map(session => [session.transaction_id, session]));
  const makeUserColumn = (title, siteName, idName) => ({
    title,
    render: wait => {
      const session = sessions.get(wait[idName]);
      return wait[siteName] ? createElement("span", "", createSiteLabel(wait[siteName]), session ? `, ${session.user}` : "") : null;
    },
  });
  renderTable(getElement("lock-waits"), [
    ...keyColumns,
    makeNumberColumn("Waited, ms", "waited_ms"),
    makeUserColumn("Waiter", "home_site", "transaction_id"),
    makeUserColumn("Holder", "holder_site", "holder_id"),
    makeWrappedColumn("Waits for transactions", wait => formatChain(wait.chain)),
  ], getLargestRows(waits, "waited_ms"), describeEmpty(status, "None"));

  const waitersByRoot = new Map();
  for (const {chain, transaction_id: id} of waits.filter(wait => wait.holder_site)) {
    waitersByRoot.set(chain.at(-1), (waitersByRoot.get(chain.at(-1)) ?? new Set()).add(id));
  }
  // A wait lasts a fraction of a second, so an idle holder often has victims but no waiter.
  const victimCounts = new Map();
  for (const {holder_id: id} of status.views.interlock_recent_timeouts.filter(row => sessions.has(row.holder_id))) {
    victimCounts.set(id, (victimCounts.get(id) ?? 0) + 1);
  }
  const blockers = [...new Set([...waitersByRoot.keys(), ...victimCounts.keys()])].map(id =>
    ({...sessions.get(id), transaction_id: id, waiters: waitersByRoot.get(id)?.size ?? 0, victims: victimCounts.get(id) ?? 0}));
  renderTable(getElement("blockers"), [
    makeTextColumn("Transaction", "transaction_id"),
    makeNumberColumn("Waiters", "waiters"),
    makeNumberColumn("Recent timeouts", "victims"),
    makeDurationColumn("Age", "age_ms"),
    sessionColumn,
    makeWrappedColumn("State", row => row.state ?? "ending"),
    makeStatementColumn("Statement", "query"),
    terminationColumn,
  ], getLargestRows(blockers, "age_ms"), describeEmpty(status, "None"));
}

function renderLongTransactions(status) {
  renderTable(getElement("long-transactions"), [
    makeDurationColumn("Age", "age_ms"),
    {title: "Kind", render: row => row.is_read_only ? "read" : "write"},
    sessionColumn,
    makeWrappedColumn("State", row => row.state),
    makeStatementColumn("Statement", "query"),
    terminationColumn,
  ], getLargestRows(status.sessions.filter(session => session.age_ms >= 1000), "age_ms"), describeEmpty(status, "None"));

  const retries = getLargestRows(status.sessions.filter(session => session.retries > 0), "retry_age_ms");
  renderTable(getElement("retries"), [
    makeDurationColumn("Since first attempt", "retry_age_ms"),
    makeNumberColumn("Aborts", "retries"),
    sessionColumn,
    makeWrappedColumn("State", row => row.state),
    makeStatementColumn("Aborted statement", "aborted_query"),
  ], retries, describeEmpty(status, "None"));
}

function renderHotRows(status) {
  renderTable(getElement("hot-rows"), [
    ...keyColumns,
    makeNumberColumn("Recent waits", "recent_waits"),
    makeNumberColumn("Waits", "waits"),
    makeNumberColumn("Timeouts", "timeouts"),
    {title: "Last wait", isNumber: true, render: row => row.last_wait_ms == null ? null : `${formatDuration(row.last_wait_ms)} ago`},
  ], getLargestRows(getLargestRows(status.views.interlock_hot_rows, "waits"), "recent_waits"),
  describeEmpty(status, "No contended rows"));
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
