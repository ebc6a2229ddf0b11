// Polls the coordinator and renders the page. The URL fragment selects one group.
import {
  createBadge, createElement, createTable, formatClockTime, formatCount, formatPercent, formatSeconds,
} from './elements.js';
import { createPlot } from './plot.js';

const REFRESH_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 10000;
const SEVERITIES = ['critical', 'warning', 'healthy'];
const MIGRATION_STATES = ['completed', 'ready', 'running', 'paused', 'blocked', 'queued', 'rolled_back'];

const createHeading = (...content) => createElement('h2', {}, ...content);
const createLine = (...parts) => createElement('div', { class: 'line' }, ...parts);
const createNote = (text) => createElement('span', { class: 'muted' }, text);
const createGroupLink = (group, label = group) => createElement('a', { href: `#${group}` }, label);
const createProgressBar = (fraction) => createElement('progress', { value: fraction });
const getSeverity = (group) => group.problems[0]?.severity ?? 'healthy';
const isFinished = (migration) => ['completed', 'rolled_back'].includes(migration.state);

function sortBySeverity(items, getItemSeverity) {
  const getRank = (item) => SEVERITIES.indexOf(getItemSeverity(item));
  return items.toSorted((left, right) => getRank(left) - getRank(right));
}

function renderSummary(groups) {
  const nodes = groups.flatMap((group) => group.nodes);
  const countPrimaries = (zone) => nodes.filter((node) => node.zone === zone && node.role === 'primary').length;
  const figures = {
    'writable groups': `${groups.filter((group) => group.primary !== null).length}/${groups.length}`,
    'reachable nodes': `${nodes.filter((node) => node.state !== 'unreachable').length}/${nodes.length}`,
    'primaries by zone': listZones(nodes).map((zone) => `${zone}: ${countPrimaries(zone)}`).join(', '),
  };
  return Object.entries(figures).map(([label, value]) =>
    createElement('span', {}, createNote(`${label} `), createElement('strong', {}, value)));
}

function listZones(nodes) {
  return [...new Set(nodes.map((node) => node.zone))].sort();
}

function renderProblems(groups) {
  const problems = sortBySeverity(groups.flatMap((group) => group.problems), (problem) => problem.severity);
  if (problems.length === 0) return [createBadge('healthy', 'No problems')];
  const rows = problems.map((problem) => [
    createBadge(problem.severity),
    createGroupLink(problem.group, problem.node ?? problem.group),
    problem.description,
    createElement('code', {}, problem.command),
  ]);
  return [
    createHeading(`Problems (${problems.length})`),
    createElement('div', { class: 'scroll' }, createTable(['Severity', 'Subject', 'Description', 'Command'], rows)),
  ];
}

function renderNodeProgress(group) {
  return createTable(['Node', 'Phase', 'Progress', 'Rows', 'ETA', 'Waiting for'], group.nodes.map((node) => [
    [node.id, ' ', node.left_out && createBadge('warning', 'left out')],
    node.phase.replaceAll('_', ' '),
    [node.progress !== null && createProgressBar(node.progress), formatPercent(node.progress)],
    formatCount(node.rows),
    formatSeconds(node.eta_seconds),
    node.wait_reason,
  ]));
}

function renderGroupCounts(groups) {
  return MIGRATION_STATES.flatMap((state) => {
    const count = groups.filter((group) => group.state === state).length;
    return count > 0 ? createBadge(state, `${count} ${state.replace('_', ' ')}`) : [];
  });
}

function renderMigration(migration) {
  const active = !isFinished(migration);
  const rollout = migration.groups.length > 1;
  return createElement('div', { class: 'migration' },
    createLine(
      createElement('strong', {}, migration.id),
      createBadge(migration.state),
      createNote(rollout ? `${migration.groups.length} groups` : `group ${migration.groups[0].group}`),
      createNote(`elapsed ${formatSeconds(migration.elapsed_seconds)}`),
      active && `${formatPercent(migration.progress)}, ETA ${formatSeconds(migration.eta_seconds)}`,
      rollout && renderGroupCounts(migration.groups)),
    createElement('code', {}, migration.statement),
    active && createProgressBar(migration.progress),
    createElement('div', {}, migration.error ?? migration.wait_reason),
    active && !rollout && renderNodeProgress(migration.groups[0]));
}

function renderTile(group, migrations) {
  const migration = migrations
    .filter((report) => !isFinished(report))
    .flatMap((report) => report.groups)
    .find((entry) => entry.group === group.name);
  const schemaVersion = group.nodes.find((node) => node.role === 'primary')?.schema_version ?? null;
  const migrationText = migration?.state === 'running' ? formatPercent(migration.progress) : migration?.state;
  const { reachable_count: reachableCount, nodes } = group;
  const health = reachableCount < nodes.length ? `${reachableCount}/${nodes.length} nodes` : getSeverity(group);
  return createElement('a', { class: `tile ${getSeverity(group)}`, href: `#${group.name}` },
    createElement('strong', {}, group.name),
    createElement('span', {}, group.primary === null ? 'no primary' : health),
    createNote(migrationText ?? `schema ${formatCount(schemaVersion)}`));
}

function renderGrid(page) {
  const tiles = sortBySeverity(page.groups, getSeverity).map((group) => renderTile(group, page.migrations));
  return [createHeading('Groups'), createElement('div', { class: 'tiles' }, tiles)];
}

function renderNode(node) {
  return createElement('div', { class: `node ${node.state}` },
    createLine(
      createElement('strong', {}, node.id),
      createBadge(node.role === 'primary' ? 'primary' : node.state),
      ['unverified', 'stale'].includes(node.trust) && createBadge('warning', node.trust),
      node.drained && createBadge('warning', 'drained'),
      createNote(node.sql_address)),
    createLine(
      createNote(`log ${formatCount(node.log_index)}`),
      createNote(`applied ${formatCount(node.applied_index)}`),
      createNote(`lag ${formatSeconds(node.lag_seconds)}`),
      createNote(`schema ${formatCount(node.schema_version)}`)));
}

function renderTopology(group, groupCount) {
  const zones = listZones(group.nodes).map((zone) => createElement('div', {},
    createElement('h3', {}, `Zone ${zone}`),
    group.nodes.filter((node) => node.zone === zone).map(renderNode)));
  return [
    createLine(
      createHeading(`Group ${group.name}`),
      createNote(`epoch ${formatCount(group.epoch)}`),
      createNote(`commit index ${formatCount(group.commit_index)}`),
      createNote(`failures tolerated ${group.failures_tolerated}`),
      groupCount > 1 && createGroupLink('', 'All groups')),
    createElement('div', { class: 'columns' }, zones),
  ];
}

function renderTraffic(samples) {
  return [createElement('div', { class: 'columns' },
    createPlot('Requests/s', samples, { writes_per_second: 'writes', reads_per_second: 'reads' }),
    createPlot('Highest p99, ms', samples, { write_p99_millis: 'writes', read_p99_millis: 'reads' }),
    createPlot('Highest apply lag, s', samples, { lag_seconds: 'lag' }))];
}

function renderEvents(events) {
  const rows = events.map((event) => [
    `${event.time.slice(0, 10)} ${formatClockTime(event.time)}`,
    createGroupLink(event.group),
    createBadge(event.type),
    event.subject,
    formatSeconds(event.duration_millis === null ? null : event.duration_millis / 1000),
    event.cause,
  ]);
  const table = createTable(['Time (UTC)', 'Group', 'Event', 'Subject', 'Duration', 'Cause'], rows);
  return [createHeading('Events'), createElement('div', { class: 'scroll' }, table)];
}

// Keeps an unchanged section, and the scroll position of a changed one, so that its text can be read and copied.
function updateSection(id, children) {
  const current = document.getElementById(id);
  const updated = createElement(current.localName, { id }, children);
  if (!updated.isEqualNode(current)) {
    const scrollTop = current.querySelector('.scroll')?.scrollTop ?? 0;
    current.replaceWith(updated);
    updated.querySelector('.scroll')?.scrollTo(0, scrollTop);
  }
}

function renderPage(page, selectedName) {
  const { groups, migrations, traffic, events } = page;
  const selected = groups.length === 1 ? groups[0] : groups.find((group) => group.name === selectedName);
  updateSection('summary', renderSummary(groups));
  updateSection('problems', groups.length > 0 ? renderProblems(groups) : []);
  updateSection('migrations', migrations.length > 0 ? [createHeading('Migrations'), ...migrations.map(renderMigration)] : []);
  updateSection('groups', selected ? renderTopology(selected, groups.length) : renderGrid(page));
  updateSection('traffic', traffic.length > 0 ? renderTraffic(traffic) : []);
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
    showConnectionState(false, `Updated ${formatClockTime(Date.now())} UTC`);
  } catch (error) {
    showConnectionState(true, `Outdated, no data from the coordinator: ${error.message}`);
  }
}

async function pollCoordinator() {
  await refreshPage();
  setTimeout(pollCoordinator, REFRESH_INTERVAL_MILLIS);
}

window.addEventListener('hashchange', refreshPage);
pollCoordinator();
