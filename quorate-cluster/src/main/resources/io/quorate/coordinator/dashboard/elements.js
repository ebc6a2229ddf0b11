// DOM construction and value formatting. Strings become text nodes, never markup.

const SVG_TAGS = new Set(['svg', 'line', 'path', 'text', 'title', 'rect']);
const UNKNOWN = 'unknown';

export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS('http://www.w3.org/2000/svg', tag)
    : document.createElement(tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children.flat().filter((child) => child !== null && child !== false));
  return element;
}

export const createHeading = (...content) => createElement('h2', {}, ...content);
export const createLine = (...parts) => createElement('div', { class: 'line' }, ...parts);
export const createNote = (text) => createElement('span', { class: 'muted' }, text);
export const createGroupLink = (group, label = group) => createElement('a', { href: `#${group}` }, label);
export const createProgressBar = (fraction) => fraction !== null && createElement('progress', { value: fraction });

export function createBadge(state, label = state.replaceAll('_', ' ')) {
  return createElement('span', { class: `badge ${state}` }, label);
}

/** `keys` identifies each row across refreshes. */
export function createTable(headers, rows, keys) {
  const createRow = (tag, cells, key) =>
    createElement('tr', { 'data-key': key }, cells.map((cell) => createElement(tag, {}, cell)));
  return createElement('table', {},
    createRow('th', headers, ''), rows.map((cells, index) => createRow('td', cells, keys[index])));
}

export function formatCount(count) {
  return count === null ? UNKNOWN : count.toLocaleString('en-US');
}

export function formatPercent(fraction) {
  return fraction === null ? UNKNOWN : `${Math.floor(100 * fraction)}%`;
}

export function formatSeconds(seconds) {
  if (seconds === null) return UNKNOWN;
  if (seconds < 1) return `${Math.round(1000 * seconds)} ms`;
  if (seconds < 120) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export const formatDateTime = (time) => `${time.slice(0, 10)} ${formatClockTime(time)}`;

export function formatClockTime(time) {
  return new Date(time).toISOString().slice(11, 19);
}
