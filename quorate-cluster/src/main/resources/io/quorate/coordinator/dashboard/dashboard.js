// Polls the coordinator and renders the page. The URL fragment selects one group.
import {
  createBadge, createElement, createGroupLink, createHeading, createTable, formatClockTime, formatDateTime,
  formatSeconds,
} from './elements.js';
import { renderGrid, renderSummary, renderTopology } from './groups.js';
import { renderFinishedMigrations, renderMigrations } from './migrations.js';
import { patchChildren } from './patch.js';
import { createEventLegend, createLogarithmicAxis, createPlot } from './plot.js';

const REFRESH_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 10000;

let lastUpdate = 'never';

function renderProblems(problems) {
  if (problems.length === 0) return [createBadge('healthy', 'No problems')];
  const rows = problems.map((problem) => [
    createBadge(problem.severity),
    problem.group === null ? problem.subject : createGroupLink(problem.group, problem.subject),
    problem.description,
    createElement('code', {}, problem.command),
  ]);
  const keys = problems.map((problem) => `${problem.subject} ${problem.command}`);
  const table = createTable(['Severity', 'Subject', 'Description', 'Command'], rows, keys);
  return [createHeading(`Problems (${problems.length})`), createElement('div', { class: 'scroll' }, table)];
}

function renderTraffic(samples, markedEvents) {
  return [createElement('div', { class: 'columns' },
    createPlot('Requests/s', samples, { writes_per_second: 'writes', reads_per_second: 'reads' }, markedEvents),
    createPlot('Highest p99, ms', samples, { write_p99_millis: 'writes', read_p99_millis: 'reads' }, markedEvents,
      createLogarithmicAxis),
    createPlot('Highest apply lag, s', samples, { lag_seconds: 'lag' }, markedEvents)),
  markedEvents.length > 0 && createEventLegend(markedEvents)];
}

function renderEvents(events) {
  const rows = events.map((event) => [
    formatDateTime(event.time),
    createGroupLink(event.group),
    createBadge(event.type),
    event.subject,
    formatSeconds(event.duration_millis === null ? null : event.duration_millis / 1000),
    event.observations.length === 0 ? event.cause : createElement('details', {},
      createElement('summary', {}, event.cause), event.observations.map((text) => createElement('p', {}, text))),
  ]);
  const keys = events.map((event) => `${event.group} ${event.type} ${event.epoch ?? event.log_index}`);
  const table = createTable(['Time (UTC)', 'Group', 'Event', 'Subject', 'Duration', 'Cause'], rows, keys);
  return [createHeading('Events'), createElement('div', { class: 'scroll' }, table)];
}

function updateSection(id, children) {
  patchChildren(document.getElementById(id), createElement('div', {}, children));
}

function renderPage(page, selectedName) {
  const { groups, problems, traffic, events } = page;
  const selected = groups.length === 1 ? groups[0] : groups.find((group) => group.name === selectedName);
  document.title = problems.length > 0 ? `(${problems.length}) Quorate` : 'Quorate';
  updateSection('summary', renderSummary(groups));
  updateSection('problems', groups.length > 0 ? renderProblems(problems) : []);
  updateSection('migrations', renderMigrations(page, selected !== undefined));
  updateSection('groups', selected ? renderTopology(selected, groups.length) : renderGrid(page));
  updateSection('traffic', traffic.length > 0 ? renderTraffic(traffic, selected ? events : []) : []);
  updateSection('finished', renderFinishedMigrations(page.finished_migrations));
  updateSection('events', renderEvents(events));
}

function showConnectionState(outdated, text) {
  document.body.classList.toggle('outdated', outdated);
  document.getElementById('connection').textContent = text;
}

async function refreshPage() {
  const selectedName = location.hash.slice(1);
  // Built from the origin, because fetch rejects a URL that inherits credentials from the page's.
  const url = new URL('/v1/dashboard', location.origin);
  if (selectedName) url.searchParams.set('group', selectedName);
  try {
    const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
    const body = await response.json();
    if (!response.ok) throw new Error(body.error);
    if (selectedName === location.hash.slice(1)) renderPage(body, selectedName);
    lastUpdate = `${formatClockTime(Date.now())} UTC`;
    showConnectionState(false, `Updated ${lastUpdate}`);
  } catch (error) {
    document.title = 'Quorate (outdated)';
    updateSection('summary', [createBadge('unknown', 'state unknown')]);
    showConnectionState(true, `Outdated, last updated ${lastUpdate}. No data from the coordinator: ${error.message}`);
  }
}

async function pollCoordinator() {
  await refreshPage();
  setTimeout(pollCoordinator, REFRESH_INTERVAL_MILLIS);
}

window.addEventListener('hashchange', refreshPage);
pollCoordinator();
