// The progress of rollouts, and of the nodes in the migration of one group.
import {
  createBadge, createElement, createGroupLink, createHeading, createLine, createNote, createProgressBar, createTable,
  formatCount, formatDateTime, formatPercent, formatSeconds,
} from './elements.js';

const STATES = ['completed', 'ready', 'running', 'paused', 'blocked', 'queued', 'rolled_back'];
const MAX_LISTED_BLOCKED_GROUPS = 5;

export const isFinished = (migration) => ['completed', 'rolled_back'].includes(migration.state);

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
  return STATES.flatMap((state) => {
    const count = groups.filter((group) => group.state === state).length;
    return count > 0 ? createBadge(state, `${count} ${state.replace('_', ' ')}`) : [];
  });
}

function renderBlockedGroups(groups) {
  return groups
    .filter((group) => group.state === 'blocked')
    .slice(0, MAX_LISTED_BLOCKED_GROUPS)
    .map((group) => createLine(createBadge('blocked'), createGroupLink(group.group), group.wait_reason));
}

function renderGroupDetails(group) {
  const conflicts = group.conflicts.map((conflict) => createElement('code', {}, conflict));
  const hasActiveNode = group.nodes.some((node) => !isFinished(group) || node.left_out);
  return [...conflicts, hasActiveNode && renderNodeProgress(group)];
}

function renderMigration(migration, unwritableGroups) {
  const active = !isFinished(migration);
  const { groups } = migration;
  const rollout = groups.length > 1;
  const outdated = active && !rollout && unwritableGroups.includes(groups[0].group);
  return createElement('div', { class: 'migration' },
    createLine(
      createElement('strong', {}, migration.id),
      createBadge(migration.state),
      outdated && createBadge('warning', 'last report; the group has no primary'),
      active && createElement('strong', {}, formatPercent(migration.progress)),
      migration.state === 'running' && !outdated
        && createElement('strong', {}, `ETA ${formatSeconds(migration.eta_seconds)}`),
      createNote(`started ${formatDateTime(migration.started_at)}`),
      createNote(`elapsed ${formatSeconds(migration.elapsed_seconds)}`),
      createNote(`database ${migration.database}`),
      createNote(rollout ? `${groups.length} groups` : `group ${groups[0].group}`),
      rollout && renderGroupCounts(groups)),
    createElement('code', {}, migration.statement),
    active && createProgressBar(migration.progress),
    createElement('div', {}, migration.error ?? migration.wait_reason),
    rollout ? renderBlockedGroups(groups) : renderGroupDetails(groups[0]));
}

export function renderMigrations({ migrations, groups }) {
  if (migrations.length === 0) return [];
  const unwritableGroups = groups.filter((group) => group.primary === null).map((group) => group.name);
  return [createHeading('Migrations'), ...migrations.map((migration) => renderMigration(migration, unwritableGroups))];
}
