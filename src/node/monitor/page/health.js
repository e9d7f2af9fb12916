// Decides what is wrong with the cluster, and says so in the header.
//
// A problem is {text, isSevere, remedy, endText}. Only `text` is required.

// Under heavy contention the best timeouts can abort more than half of the attempts.
const maxAbortPercent = 75;
const maxMirrorLagMs = 5000;
const maxRetryAgeMs = 10000;
const endAnnouncementMs = 60000;
// After an election elsewhere, a follower needs a moment to find the new leader.
const minDisconnectionMs = 1500;
// After its own site has returned, a node's calls to the others may still fail for this long.
const reconnectionMs = 5000;

const recoveryRemedy = "Start the missing nodes with their data to lose nothing. With --force-recovery, " +
  "the writes that only they held are lost, even if they were acknowledged.";

const splitList = text => text?.split(",").map(Number) ?? [];
const formatNodes = numbers => `${numbers.length > 1 ? "nodes" : "node"} ${numbers.join(" and ")}`;

// Returns why the serving node cannot know anything about the sites, or null if it can.
function findOwnProblem(node, sites) {
  if (node.problem) return {text: node.problem, isSevere: true};
  if (node.recovery) {
    return {text: `This site is recovering from the loss of its log: ${node.recovery}`, isSevere: true};
  }
  if (node.is_isolated) {
    return {
      text: "This node is cut off from its site",
      isSevere: true,
      remedy: `Site ${node.site} may still be serving. Open this page on another of its nodes.`,
    };
  }
  // Every call to another site passes through this site's leader.
  if (node.leader_node && sites.some(({site, error}) => site === node.site && error !== null)) {
    return {text: "This site does not answer", isSevere: true};
  }
  if (node.leader_node) return null;
  const {silent_nodes: silent, recovering_nodes: recovering} = node;
  if (recovering.length > 0 && silent.length > 0) {
    return {text: `This site has no leader: its recovery waits for ${formatNodes(silent)}`, isSevere: true, remedy: recoveryRemedy};
  }
  const remedy = silent.length > 0 ? `No answer from ${formatNodes(silent)}. A majority of the nodes must run.` :
    recovering.length > 1 ? `The recovery of ${formatNodes(recovering)} has not finished. ${recoveryRemedy}` : null;
  return {text: "This site has no leader", isSevere: true, remedy};
}

// By performance.now(): when the serving node last knew nothing about the sites.
let ownProblemTime = -Infinity;

function recordOwnProblem() {
  ownProblemTime = performance.now();
}

// Returns the problems of the sites and their nodes.
function listClusterProblems(node, sites, timeMs) {
  const silentSites = sites.filter(site => site.error !== null);
  const answeredProblems = sites.filter(site => site.error === null).flatMap(site => listSiteProblems(site, sites, timeMs));
  if (silentSites.length > 0 && performance.now() < ownProblemTime + reconnectionMs) {
    return [{text: "This site is reconnecting to the others"}, ...answeredProblems];
  }
  // With one other site, nothing shows which of the two is cut off.
  if (silentSites.length > 1 && silentSites.length === sites.length - 1) {
    const problem = {text: "This site is cut off from all other sites", isSevere: true, endText: `Site ${node.site} is back`,
      remedy: "They may still be serving. Open this page at another site."};
    return [problem, ...answeredProblems];
  }
  return sites.flatMap(site => listSiteProblems(site, sites, timeMs));
}

// When each node without WAN links was first seen, by "site:node".
let disconnectionTimes = new Map();

function trackDisconnections(sites, timeMs) {
  const keys = sites.flatMap(({site, disconnected_nodes: nodes}) => splitList(nodes).map(node => `${site}:${node}`));
  disconnectionTimes = new Map(keys.map(key => [key, disconnectionTimes.get(key) ?? timeMs]));
}

// Without survival, no site is expected to be protected.
const isUnprotected = ({protection}) => protection?.is_protected === false && protection.survival !== "none";

function describeSurvival(sites) {
  const protections = sites.map(site => site.protection).filter(Boolean);
  if (protections.length === 0 || protections.some(row => row.survival !== "none" && !row.is_protected)) return "";
  const unprotectedCount = protections.filter(row => !row.is_protected).length;
  if (unprotectedCount === 0) return "Every site is protected against the loss of a region.";
  return `Survival is off: ${unprotectedCount} of ${sites.length} sites are unprotected against the loss of a region.`;
}

const isAnswering = (sites, number) => sites.some(({site, error}) => site === Number(number) && error === null);

function listSiteProblems({site, state, error, ...row}, sites, timeMs) {
  const name = `Site ${site}`;
  // Such a site has no data, and its nodes may not run yet, or any more.
  if (state === "joining" || state === "closed") return [{text: `${name} is ${state}`, endText: `${name} has changed`}];
  if (error !== null) return [{text: `${name} does not answer`, isSevere: true, endText: `${name} is back`}];
  const makeNodeProblem = condition => node =>
    ({text: `${name} node ${node} ${condition}`, endText: `${name} node ${node} is back`});
  return [
    ...splitList(row.unavailable_nodes).map(makeNodeProblem("is down")),
    ...splitList(row.disconnected_nodes)
      .filter(node => timeMs - disconnectionTimes.get(`${site}:${node}`) >= minDisconnectionMs)
      .map(makeNodeProblem("cannot reach other sites")),
    ...(isUnprotected(row) ? [{text: `${name} is unprotected: ${row.protection.problem}`}] : []),
    ...splitList(row.unreachable_sites).filter(other => isAnswering(sites, other))
      .map(other => ({text: `${name} cannot reach site ${other}`, isSevere: true})),
  ];
}

function listLoadProblems({views}, sites) {
  // Names the worst of the `rows` whose value reaches `limit`.
  const findWorst = (rows, getValue, limit, describe) => rows.filter(row => getValue(row) >= limit)
    .sort((a, b) => getValue(b) - getValue(a)).slice(0, 1).map(row => ({text: describe(row, getValue(row))}));
  // A few aborts at an idle site are no problem.
  const busySites = sites.filter(site => getAbortRate(site) >= 2);
  return [
    ...findWorst(sites, site => site.queued_transactions, 1,
      ({site, overload_refusals}, count) =>
        `Site ${site} is overloaded, or needs a site that is: ${count} transactions wait to start, and ${overload_refusals} were refused`),
    ...findWorst(busySites, site => 100 * getAbortRate(site) / (site.commit_rate + getAbortRate(site)), maxAbortPercent,
      ({site}, percent) => `${Math.round(percent)}% of the attempts of site ${site} are aborted`),
    ...findWorst(sites, site => site.oldest_retry_ms, maxRetryAgeMs,
      ({site}, ageMs) => `A transaction of site ${site} has been retrying for ${formatDuration(ageMs)}`),
    ...findWorst(views.interlock_mirrors.filter(row => row.is_ready && isAnswering(sites, row.source_site)),
      row => row.lag_ms, maxMirrorLagMs,
      (row, lagMs) => `The mirror of site ${row.source_site} at site ${row.site} lags by ${formatDuration(lagMs)}`),
  ];
}

// The endText of recent problems, with the time at which each ended, or null.
const endTimes = new Map();

function listEndedProblems(problems, isComplete, timeMs) {
  for (const [text, endTimeMs] of endTimes) {
    // A site that does not answer hides the problems of its nodes.
    if (endTimeMs === null && (isComplete || !text.includes("node"))) endTimes.set(text, timeMs);
    if (endTimeMs !== null && endTimeMs < timeMs - endAnnouncementMs) endTimes.delete(text);
  }
  for (const {endText} of problems.filter(problem => problem.endText)) endTimes.set(endText, null);
  return [...endTimes].filter(([, endTimeMs]) => endTimeMs !== null).map(([text]) => text);
}

function showProblems(problems, goodText) {
  const className = problems.some(problem => problem.isSevere) ? "bad" : problems.length > 0 ? "warning" : "good";
  getElement("health").className = `badge ${className}`;
  setText(getElement("health"), problems.map(problem => problem.text).join("; ") || goodText);
  setText(getElement("remedy"), problems.map(problem => problem.remedy).filter(Boolean).join(" "));
}

function renderHealth(status, sites) {
  const {node, time_ms: timeMs} = status;
  const ownProblem = findOwnProblem(node, sites);
  setText(getElement("ended"), "");
  setText(getElement("survival"), describeSurvival(sites));
  if (ownProblem) {
    recordOwnProblem();
    if (!node.is_isolated) endTimes.set(`Site ${node.site} is back`, null);
    return showProblems([ownProblem]);
  }
  trackDisconnections(sites, timeMs);
  const problems = [...listClusterProblems(node, sites, timeMs), ...listLoadProblems(status, sites)];
  const ended = listEndedProblems(problems, sites.every(site => site.error === null), timeMs);
  showProblems(problems, [`All nodes of ${sites.length} sites serve`, ...ended].join("; "));
  if (problems.length > 0) setText(getElement("ended"), ended.join("; "));
}

function renderSiteState(site, node, sites) {
  const createBadge = (className, text) => createElement("span", `badge ${className}`, text);
  if (site.state !== "active" && (site.error === null || site.state === "joining")) return createBadge("warning", site.state);
  if (site.error !== null && findOwnProblem(node, sites)) {
    return site.site === node.site && !node.is_isolated && !node.leader_node ? createBadge("bad", "no leader") : createBadge("", "no data");
  }
  if (site.error !== null) return Object.assign(createBadge("bad", "no answer"), {title: site.error});
  if (site.unavailable_nodes) return createBadge("warning", `node ${site.unavailable_nodes} down`);
  if (site.unreachable_sites) return createBadge("warning", `cannot reach ${site.unreachable_sites}`);
  if (site.disconnected_nodes) return createBadge("warning", `node ${site.disconnected_nodes} no WAN`);
  if (isUnprotected(site)) return Object.assign(createBadge("warning", "unprotected"), {title: site.protection.problem});
  return createBadge("good", "serving");
}
