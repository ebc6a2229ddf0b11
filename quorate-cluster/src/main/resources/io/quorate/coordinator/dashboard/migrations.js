// The progress of rollouts, and of the nodes in the migration of one group.
import {
  createBadge, createElement, createGroupLink, createHeading, createLine, createNote, createProgressBar, createTable,
  formatClockTime, formatCount, formatDateTime, formatPercent, formatSeconds,
} from './elements.js';

const STATES = ['completed', 'ready', 'running', 'paused', 'blocked', 'queued', 'rolled_back'];
const MAX_LISTED_BLOCKED_GROUPS = 5;

const isFinished = (migration) => ['completed', 'rolled_back'].includes(migration.state);

function renderNodeProgress(group) {
  return createTable(['Node', 'Phase', 'Progress', 'Rows', 'ETA', 'Waiting for'], group.nodes.map((node) => [
    [node.id, ' ', node.left_out && createBadge('warning', 'left out')],
    node.phase.replaceAll('_', ' '),
    [createProgressBar(node.progress), formatPercent(node.progress)],
    formatCount(node.rows),
    formatSeconds(node.eta_seconds),
    node.wait_reason,
  ]), group.nodes.map((node) => node.id));
}

function renderGroupCounts(groups) {
  return STATES.flatMap((state) => {
    const count = groups.filter((group) => group.state === state).length;
    return count > 0 ? createBadge(state, `${count} ${state.replace('_', ' ')}`) : [];
  });
}

function renderBlockedGroups(groups) {
  const blocked = groups.filter((group) => group.state === 'blocked');
  const others = blocked.slice(MAX_LISTED_BLOCKED_GROUPS).map((group) => createGroupLink(group.group));
  return [
    ...blocked.slice(0, MAX_LISTED_BLOCKED_GROUPS)
      .map((group) => createLine(createBadge('blocked'), createGroupLink(group.group), group.wait_reason)),
    others.length > 0 && createLine(createBadge('blocked'), others),
  ];
}

function renderGroupDetails(group) {
  const conflicts = group.conflicts.map((conflict) => createElement('code', {}, conflict));
  return [...conflicts, group.nodes.length > 0 && renderNodeProgress(group)];
}

const getKey = (migration) => `${migration.id} ${migration.groups[0].group}`;

/** Returns why the figures of `migration` are not current, or null. */
function describeStaleness(migration, page) {
  if (Object.hasOwn(page.outdated_rollouts, migration.id)) {
    return `last report, at ${formatClockTime(page.outdated_rollouts[migration.id])} UTC`;
  }
  const hasPrimary = ({ group: name }) => page.groups.some((group) => group.name === name && group.primary !== null);
  return migration.groups.some(hasPrimary) ? null : 'last report; no primary';
}

function renderMigration(migration, staleness, showsNodes) {
  const { groups, slowest_group: slowestGroup } = migration;
  const rollout = groups.length > 1 || migration.partial;
  const running = (migration.state === 'running' || migration.eta_seconds > 0) && staleness === null;
  return createElement('div', { class: staleness ? 'migration stale' : 'migration', 'data-key': getKey(migration) },
    createLine(
      createElement('strong', {}, migration.id),
      isFinished(migration) ? createBadge('critical', 'halted') : createBadge(migration.state),
      staleness !== null && createBadge('warning', staleness),
      createElement('strong', {}, formatPercent(migration.progress)),
      running && createElement('strong', {}, `ETA ${formatSeconds(migration.eta_seconds)}`),
      running && slowestGroup !== null && createElement('strong', {}, 'slowest: ', createGroupLink(slowestGroup)),
      createNote(`started ${formatDateTime(migration.started_at)}`),
      createNote(`elapsed ${formatSeconds(migration.elapsed_seconds)}`),
      createNote(`database ${migration.database}`),
      createNote(rollout ? `${groups.length}${migration.partial ? ' or more' : ''} groups` : ['group ', createGroupLink(groups[0].group)]),
      rollout && renderGroupCounts(groups)),
    createElement('code', {}, migration.statement),
    createProgressBar(migration.progress),
    createElement('p', {}, migration.error ?? migration.wait_reason),
    rollout ? renderBlockedGroups(groups) : showsNodes && renderGroupDetails(groups[0]));
}

export function renderMigrations(page, showsNodes) {
  if (page.migrations.length === 0) return [];
  const entries = page.migrations
    .map((migration) => renderMigration(migration, describeStaleness(migration, page), showsNodes));
  return [createHeading(`Unfinished migrations (${entries.length})`), createElement('div', { class: 'scroll' }, entries)];
}

function describeResult({ error, groups }) {
  const leftOutNodes = groups.flatMap((group) => group.left_out_nodes);
  if (error !== null || leftOutNodes.length === 0) return error;
  return `left out: ${groups.length > 1 ? `${leftOutNodes.length} nodes` : leftOutNodes.join(', ')}`;
}

function describeLayouts(groups) {
  return [...Map.groupBy(groups, (group) => group.layout)]
    .map(([layout, members]) => `${layout} in ${members.length > 1 ? `${members.length} groups` : members[0].group}`)
    .join(', ');
}

export function renderFinishedMigrations(migrations) {
  if (migrations.length === 0) return [];
  const rows = migrations.map((migration) => [
    formatDateTime(migration.started_at),
    migration.id,
    createBadge(migration.state),
    describeLayouts(migration.groups),
    formatSeconds(migration.elapsed_seconds),
    [createElement('code', {}, migration.statement), createElement('p', {}, describeResult(migration))],
  ]);
  const headers = ['Started (UTC)', 'Id', 'State', 'Layout', 'Duration', 'Statement'];
  const table = createTable(headers, rows, migrations.map(getKey));
  return [createHeading('Finished migrations'), createElement('div', { class: 'scroll' }, table)];
}
