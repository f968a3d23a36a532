import { formatNumber, getElement } from "./dom.js";

export const LATENCY_LIMIT_MILLIS = 300;
const PLOT_HEIGHT = 170;
const MIN_WINDOW_SECONDS = 60;
/** Samples further apart than this are not joined: the console did not run in between. */
const MAX_GAP_MILLIS = 10_000;
const [BLUE, VIOLET, AMBER, RED] = ["#2563eb", "#8b5cf6", "#d97706", "#dc2626"];

/** @typedef {import("uplot").Series & { getValue: (sample: Sample) => number | null | undefined }} Series */

/**
 * Returns a function that redraws the plot.
 * @param {string} id
 * @param {number} minTop the least upper end of the y axis
 * @param {Series[]} series
 * @returns {(samples: Sample[]) => void}
 */
function createPlot(id, minTop, series) {
  const container = getElement(id);
  const axis = { stroke: "#5d6b80", grid: { stroke: "#edf0f5", width: 1 }, ticks: { show: false } };
  /** @type {import("uplot").Series.Value} Without a cursor, the legend shows the newest value. */
  const formatValue = (plot, value, seriesIndex, index) =>
    formatNumber(index === null ? plot.data[seriesIndex]?.at(-1) : value, 1);
  const plot = new uPlot(
    {
      width: container.clientWidth,
      height: PLOT_HEIGHT,
      padding: [8, 4, 0, 0],
      cursor: { y: false, drag: { x: false }, sync: { key: "time" } },
      scales: {
        x: { range: (_plot, min, max) => [Math.min(min, max - MIN_WINDOW_SECONDS), max] },
        y: { range: (_plot, _min, max) => [0, Math.max(minTop, 1.1 * max)] },
      },
      axes: [
        { ...axis, size: 26, gap: 8, space: 80, values: "{HH}:{mm}:{ss}" },
        { ...axis, size: 56 },
      ],
      series: [{}, ...series.map((line) => ({ width: 1.5, points: { show: false }, value: formatValue, ...line }))],
    },
    [[], ...series.map(() => [])],
    container,
  );
  new ResizeObserver(() => plot.setSize({ width: container.clientWidth, height: PLOT_HEIGHT })).observe(container);
  return (samples) => {
    const points = insertGaps(samples);
    plot.setData([
      points.map((sample) => sample.time_millis / 1000),
      ...series.map((line) => points.map((sample) => line.getValue(sample) ?? null)),
    ]);
  };
}

/**
 * @param {Sample[]} samples
 * @returns {Sample[]}
 */
function insertGaps(samples) {
  return samples.flatMap((sample, index) => {
    const previousMillis = samples[index - 1]?.time_millis ?? sample.time_millis;
    return sample.time_millis - previousMillis > MAX_GAP_MILLIS
      ? [{ time_millis: previousMillis + 1 }, sample]
      : [sample];
  });
}

/** Returns a function that redraws all plots. */
export function createPlots() {
  const plots = [
    createPlot("throughput-plot", 10, [
      { label: "failed", stroke: RED, getValue: (sample) => sample.gateways?.failed_per_second },
      { label: "conflicts", stroke: AMBER, getValue: (sample) => sample.gateways?.conflicts_per_second },
      { label: "accepted", stroke: BLUE, fill: `${BLUE}18`, getValue: (sample) => sample.gateways?.accepted_per_second },
    ]),
    createPlot("latency-plot", 1.15 * LATENCY_LIMIT_MILLIS, [
      { label: "p50", stroke: BLUE, getValue: (sample) => sample.gateways?.p50_millis },
      { label: "p99", stroke: VIOLET, getValue: (sample) => sample.gateways?.p99_millis },
      { label: "gate limit", stroke: RED, dash: [6, 4], getValue: () => LATENCY_LIMIT_MILLIS },
    ]),
    createPlot("settlement-plot", 5, [
      { label: "last confirmed batch", stroke: BLUE, getValue: (sample) => sample.settlement_lag_seconds },
      { label: "gateway backlog", stroke: AMBER, getValue: (sample) => sample.gateways?.backlog_age_seconds },
    ]),
  ];
  return (/** @type {Sample[]} */ samples) => {
    for (const drawPlot of plots) drawPlot(samples);
  };
}
