import { createBadge, createElement, createLine, formatClockTime } from './elements.js';

const AREA = { left: 40, right: 415, top: 14, bottom: 108 };
const AXIS_FORMAT = new Intl.NumberFormat('en-US', { notation: 'compact', maximumSignificantDigits: 3 });
const LEGEND_MARKS = ['\u2500\u2500', '- -'];
const MAX_SAMPLE_GAP_MILLIS = 10000;
const MIN_LOGARITHMIC_VALUE = 0.1;

// An axis has the values of its grid lines, and maps a value to a fraction of the plot's height.
function createLinearAxis(largestValue) {
  const magnitude = 10 ** Math.floor(Math.log10(largestValue));
  const maximum = [1, 2, 5, 10].map((factor) => factor * magnitude).find((limit) => limit >= largestValue);
  return { ticks: [0, maximum / 2, maximum], toFraction: (value) => value / maximum };
}

/** Keeps normal latencies readable beside a spike. */
export function createLogarithmicAxis(largestValue) {
  const countDecades = (value) => Math.log10(Math.max(1, value / MIN_LOGARITHMIC_VALUE));
  const decadeCount = Math.ceil(countDecades(largestValue));
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, decade) => MIN_LOGARITHMIC_VALUE * 10 ** decade),
    toFraction: (value) => countDecades(value) / decadeCount,
  };
}

// A null value or a time without samples interrupts the line.
function buildPathData(samples, field, toX, toY) {
  return samples
    .map((sample, index) => {
      if (sample[field] === null) return '';
      const previous = samples[index - 1];
      const continues = index > 0 && previous[field] !== null
        && Date.parse(sample.time) - Date.parse(previous.time) < MAX_SAMPLE_GAP_MILLIS;
      return `${continues ? 'L' : 'M'}${toX(sample.time).toFixed(1)} ${toY(sample[field]).toFixed(1)}h0`;
    })
    .join('');
}

const formatValue = (value) => (value === null ? 'none' : AXIS_FORMAT.format(value));

// Each sample has a transparent column whose tooltip gives its time and values.
function createTooltips(samples, labels, toX) {
  const width = (AREA.right - AREA.left) / samples.length;
  return samples.map((sample) => {
    const values = Object.entries(labels).map(([field, label]) => `${label} ${formatValue(sample[field])}`);
    return createElement('rect', { x: toX(sample.time) - width / 2, y: AREA.top, width, height: AREA.bottom - AREA.top },
      createElement('title', {}, `${formatClockTime(sample.time)}: ${values.join(', ')}`));
  });
}

function createEventMark(event, x) {
  return createElement('path', { class: `event ${event.type}`, d: `M${x} ${AREA.bottom}V9l-4 -7h8l-4 7` },
    createElement('title', {}, `${formatClockTime(event.time)}: ${event.type.replace('_', '-')} ${event.subject}`));
}

export function createEventLegend(events) {
  const types = [...new Set(events.map((event) => event.type))].sort();
  return createLine(types.map((type) => createBadge(type, `\u25bc ${type.replace('_', ' ')}`)));
}

/**
 * Plots one or two fields of the non-empty array `samples` over time, and marks the `events` in that time. `labels` maps
 * each field to its legend text.
 */
export function createPlot(title, samples, labels, events, createAxis = createLinearAxis) {
  const fields = Object.keys(labels);
  const axis = createAxis(Math.max(1, ...samples.flatMap((sample) => fields.map((field) => sample[field]))));
  const [start, end] = [samples[0], samples.at(-1)].map((sample) => Date.parse(sample.time));
  const toX = (time) => AREA.left + ((AREA.right - AREA.left) * (Date.parse(time) - start)) / Math.max(1, end - start);
  const toY = (value) => AREA.bottom - (AREA.bottom - AREA.top) * axis.toFraction(value);
  const gridLines = axis.ticks.flatMap((value) => [
    createElement('line', { x1: AREA.left, x2: AREA.right, y1: toY(value), y2: toY(value) }),
    createElement('text', { x: AREA.left - 6, y: toY(value) + 4, 'text-anchor': 'end' }, AXIS_FORMAT.format(value)),
  ]);
  const legend = fields.map((field, index) =>
    createElement('span', { class: `series-${index}` },
      `${LEGEND_MARKS[index]} ${labels[field]} ${formatValue(samples.at(-1)[field])}`));
  const marks = events
    .filter((event) => Date.parse(event.time) >= start && Date.parse(event.time) <= end)
    .map((event) => createEventMark(event, toX(event.time)));
  const paths = fields.map((field, index) =>
    createElement('path', { class: `series-${index}`, d: buildPathData(samples, field, toX, toY) }));
  return createElement('div', {},
    createElement('h3', { class: 'line' }, title, legend),
    createElement('svg', { class: 'plot', viewBox: '0 0 420 128', role: 'img', 'aria-label': title },
      gridLines,
      createElement('text', { x: AREA.left, y: 124 }, formatClockTime(start)),
      createElement('text', { x: AREA.right, y: 124, 'text-anchor': 'end' }, `${formatClockTime(end)} UTC`),
      paths,
      createTooltips(samples, labels, toX),
      marks));
}
