// The cluster summary, the grid of all groups and the topology of one.
import {
  createBadge, createElement, createGroupLink, createHeading, createLine, createNote, createProgressBar, formatCount,
  formatPercent, formatSeconds,
} from './elements.js';

const SEVERITIES = ['critical', 'warning', 'healthy'];
// A tile shows the migration whose state is first here.
const TILE_STATES = ['blocked', 'running', 'paused', 'ready', 'rolled_back', 'queued', 'completed'];

const getSeverity = (group) => group.problems[0]?.severity ?? 'healthy';
const getRank = (group) => (group.primary === null ? -1 : SEVERITIES.indexOf(getSeverity(group)));
const getNodeState = (node) => (node.role === 'primary' ? 'primary' : node.state);

function renderShare(items, isHealthy, severity) {
  const text = `${items.filter(isHealthy).length}/${items.length}`;
  return items.every(isHealthy) ? text : createBadge(severity, text);
}

export function renderSummary(groups) {
  const nodes = groups.flatMap((group) => group.nodes);
  const countPrimaries = (zone) => nodes.filter((node) => node.zone === zone && node.role === 'primary').length;
  const figures = {
    'writable groups': renderShare(groups, (group) => group.primary !== null, 'critical'),
    'reachable nodes': renderShare(nodes, (node) => node.state !== 'unreachable', 'warning'),
    'primaries by zone': listZones(nodes).map((zone) => `${zone}: ${countPrimaries(zone)}`).join(', '),
  };
  return Object.entries(figures).map(([label, value]) =>
    createElement('span', {}, createNote(`${label} `), createElement('strong', {}, value)));
}

function listZones(nodes) {
  return [...new Set(nodes.map((node) => node.zone))].sort();
}

function describeHealth(group) {
  if (group.primary === null) return 'no primary';
  const { reachable_count: reachableCount, nodes } = group;
  return reachableCount < nodes.length ? `${reachableCount}/${nodes.length} nodes` : getSeverity(group);
}

function describeLayout(group, migration) {
  if (migration === undefined) {
    return `schema ${formatCount(group.nodes.find((node) => node.role === 'primary')?.schema_version ?? null)}`;
  }
  if (group.primary === null) return `was at ${formatPercent(migration.progress)}`;
  return migration.state === 'running' ? `running ${formatPercent(migration.progress)}` : migration.state.replace('_', ' ');
}

function renderTile(group, migration) {
  const nodeMarks = group.nodes.map((node) =>
    createElement('i', { class: getNodeState(node), title: `${node.id}, zone ${node.zone}: ${getNodeState(node)}` }));
  const classes = `tile ${getSeverity(group)} ${group.primary === null ? 'unwritable' : ''}`;
  return createElement('a', { class: classes, href: `#${group.name}`, 'data-key': group.name },
    createElement('div', {}, createElement('strong', {}, group.name), nodeMarks),
    createElement('span', {}, describeHealth(group)),
    createNote(describeLayout(group, migration)),
    migration !== undefined && createProgressBar(migration.progress));
}

export function renderGrid({ groups, group_migrations: groupMigrations }) {
  const active = groupMigrations
    .toSorted((left, right) => TILE_STATES.indexOf(left.state) - TILE_STATES.indexOf(right.state));
  const tiles = groups
    .toSorted((left, right) => getRank(left) - getRank(right))
    .map((group) => renderTile(group, active.find((migration) => migration.group === group.name)));
  const legend = Object.entries({ primary: 'primary', streaming: 'replica', lagging: 'behind', unreachable: 'unreachable' })
    .map(([state, label]) => createNote([createElement('i', { class: state }), ` ${label}`]));
  return [createLine(createHeading('Groups'), legend), createElement('div', { class: 'tiles' }, tiles)];
}

function renderNode(node) {
  return createElement('div', { class: `node ${getNodeState(node)}` },
    createLine(
      createElement('strong', {}, node.id),
      createBadge(getNodeState(node)),
      ['unverified', 'stale'].includes(node.trust) && createBadge('warning', node.trust),
      !node.voter && createBadge('warning', 'no vote'),
      node.drained && createBadge('warning', 'drained'),
      createNote(node.sql_address)),
    createLine(
      createNote(`log ${formatCount(node.log_index)}`),
      createNote(`applied ${formatCount(node.applied_index)}`),
      createNote(`lag ${formatSeconds(node.lag_seconds)}`),
      createNote(`schema ${formatCount(node.schema_version)}`)));
}

export function renderTopology(group, groupCount) {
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
