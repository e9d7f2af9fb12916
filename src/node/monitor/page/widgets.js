// Tables and charts. Text from the server enters the document only as text nodes, never as markup.

const maxTableRows = 100;
const siteColors = ["#3b76e8", "#ef8a2b", "#23a566", "#e0485a", "#9163dc", "#14a6bd", "#d35fb0", "#a39a1e"];

const getElement = id => document.getElementById(id);

function getSiteColor(site) {
  return siteColors[site - 1] ?? `hsl(${(site * 137.5) % 360} 55% 52%)`;
}

// Shows at least three significant digits, or a dash for a missing value.
function formatNumber(value) {
  if (!Number.isFinite(value)) return "–";
  const digits = Math.abs(value) >= 100 ? {maximumFractionDigits: 0} : {maximumSignificantDigits: 3};
  return value.toLocaleString("en-US", digits);
}

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

// Writing the same text again would discard a selection, and make a screen reader repeat it.
function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function createSiteLabel(site) {
  const swatch = createElement("span", "swatch");
  swatch.style.background = getSiteColor(site);
  return createElement("span", "", swatch, `Site ${site}`);
}

function formatDuration(milliseconds) {
  if (milliseconds < 1000) return `${formatNumber(milliseconds)} ms`;
  return milliseconds < 120000 ? `${formatNumber(milliseconds / 1000)} s` : `${formatNumber(milliseconds / 60000)} min`;
}

// Replacing a table would discard the text that the user has selected in it.
function hasSelection(container) {
  const selection = getSelection();
  return !selection.isCollapsed && container.contains(selection.anchorNode);
}

// A column is {title, render(row), isNumber, isWrapped}. render() returns a string, a number or an element.
const makeTextColumn = (title, name) => ({title, render: row => row[name]});
const makeNumberColumn = (title, name) => ({title, render: row => row[name], isNumber: true});
const makeSiteColumn = (title, name) => ({title, render: row => row[name] ? createSiteLabel(row[name]) : null});
const makeDurationColumn = (title, name) => ({title, render: row => row[name] ? formatDuration(row[name]) : null, isNumber: true});
const makeWrappedColumn = (title, render) => ({title, render, isWrapped: true});

// Shows the first maxTableRows of `rows`.
function renderTable(container, columns, rows, emptyMessage) {
  const heading = container.closest("section").querySelector("h2");
  heading.querySelector(".paused")?.remove();
  if (hasSelection(container)) {
    return heading.append(createElement("span", "badge warning paused", "Paused while text is selected"));
  }
  if (rows.length === 0) return container.replaceChildren(createElement("p", "empty", emptyMessage));
  const createCell = (tag, column, value) => {
    const content = typeof value === "number" ? formatNumber(value) : value ?? "–";
    const cell = createElement(tag, column.isNumber ? "number" : column.isWrapped ? "wrapped" : "", content);
    cell.dataset.title = column.title;
    return cell;
  };
  const header = createElement("tr", "", ...columns.map(column => createCell("th", column, column.title)));
  const body = rows.slice(0, maxTableRows).map(row =>
    createElement("tr", "", ...columns.map(column => createCell("td", column, column.render(row)))));
  const caption = rows.length > body.length ? [createElement("caption", "", `${body.length} of ${rows.length}`)] : [];
  container.replaceChildren(
    createElement("table", "", ...caption, createElement("thead", "", header), createElement("tbody", "", ...body)));
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

// An axis is {ticks, transform}; it spans its first to its last tick.
function createLinearAxis(values) {
  const maximum = values.reduce((a, b) => Math.max(a, b), 1);
  const magnitude = 10 ** Math.floor(Math.log10(maximum / 4));
  const step = [1, 2, 5, 10].map(factor => factor * magnitude).find(size => size * 4 >= maximum);
  const ticks = Array.from({length: Math.ceil(maximum / step) + 1}, (_, index) => index * step);
  return {ticks, transform: value => value};
}

function createLogarithmicAxis(values) {
  const minimum = values.reduce((a, b) => Math.min(a, b), values[0] ?? 100);
  const maximum = values.reduce((a, b) => Math.max(a, b), minimum);
  const factors = maximum / minimum > 50 ? [1] : [1, 2, 5];
  const candidates = [-3, -2, -1, 0, 1, 2, 3, 4, 5].flatMap(exponent => factors.map(factor => factor * 10 ** exponent));
  const first = candidates.findLast(tick => tick < minimum);
  const last = candidates.find(tick => tick > maximum);
  return {ticks: candidates.filter(tick => tick >= first && tick <= last), transform: Math.log10};
}

// `series` is [{site, points: [[x, y]]}], and `xAxis` is {ticks, formatTick, maxGap}. A line breaks
// at a missing y, and where two points are more than maxGap apart.
function renderChart(svg, series, xAxis, createYAxis, highlightedSite) {
  const [left, top, right, bottom] = [44, 8, svg.clientWidth - 18, svg.clientHeight - 20];
  const yAxis = createYAxis(series.flatMap(line => line.points.map(([, y]) => y)).filter(Number.isFinite));
  const getFraction = ({ticks, transform = value => value}, value) =>
    (transform(value) - transform(ticks[0])) / (transform(ticks.at(-1)) - transform(ticks[0]));
  const toX = value => (left + (right - left) * getFraction(xAxis, value)).toFixed(1);
  const toY = value => (bottom - (bottom - top) * getFraction(yAxis, value)).toFixed(1);

  const createPath = ({site, points}) => {
    const commands = points.map(([x, y], index) => {
      if (!Number.isFinite(y)) return "";
      const [previousX, previousY] = points[index - 1] ?? [];
      const isConnected = Number.isFinite(previousY) && x - previousX <= xAxis.maxGap;
      return `${isConnected ? "L" : "M"}${toX(x)} ${toY(y)}h0`;
    });
    const className = highlightedSite !== null && highlightedSite !== site ? "dimmed" : "";
    return createShape("path", {d: commands.join(""), stroke: getSiteColor(site), class: className},
      createShape("title", {}, `Site ${site}`));
  };
  svg.replaceChildren(
    ...yAxis.ticks.flatMap(tick => [
      createShape("line", {x1: left, x2: right, y1: toY(tick), y2: toY(tick)}),
      createShape("text", {x: left - 6, y: toY(tick), dy: 4, "text-anchor": "end"}, formatNumber(tick)),
    ]),
    ...xAxis.ticks.map(tick =>
      createShape("text", {x: toX(tick), y: bottom + 16, "text-anchor": "middle"}, xAxis.formatTick(tick))),
    ...series.map(createPath));
}
