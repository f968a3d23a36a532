#!/usr/bin/env python3
"""Plots a 'signonce bench --output json' report as SVG: latency and rate over time, with the faults marked."""

import argparse
import json
import math
from xml.sax.saxutils import escape

WIDTH = 1000
LEFT, RIGHT = 70, 850
LATENCY_TOP, LATENCY_BOTTOM = 50, 290
RATE_TOP, RATE_BOTTOM = 310, 400
FAULT_TOP, FAULT_ROW_HEIGHT = 412, 14
MIN_LATENCY_MILLIS, MAX_LATENCY_MILLIS, DEADLINE_MILLIS = 1, 3000, 300
PERCENTILES = [("p999", "p99.9", "#d55e00"), ("p99", "p99", "#e69f00"), ("p50", "p50", "#0072b2")]


def format_text(x, y, text, anchor="start", color="#333"):
    return f'<text x="{x:.1f}" y="{y + 4:.1f}" text-anchor="{anchor}" fill="{color}">{escape(text)}</text>'


def format_line(points, color, dash_pattern="none"):
    coordinates = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    return f'<polyline points="{coordinates}" fill="none" stroke="{color}" stroke-dasharray="{dash_pattern}"/>'


def format_grid_line(y, label):
    return format_line([(LEFT, y), (RIGHT, y)], "#ddd") + format_text(LEFT - 6, y, label, "end")


def scale_time(seconds, duration_seconds):
    return LEFT + (RIGHT - LEFT) * min(max(seconds, 0), duration_seconds) / duration_seconds


def scale_latency(latency_millis):
    bounded_millis = min(max(latency_millis, MIN_LATENCY_MILLIS), MAX_LATENCY_MILLIS)
    share = math.log(bounded_millis / MIN_LATENCY_MILLIS) / math.log(MAX_LATENCY_MILLIS / MIN_LATENCY_MILLIS)
    return LATENCY_BOTTOM - (LATENCY_BOTTOM - LATENCY_TOP) * share


def format_series(values, color):
    return format_line([(scale_time(index + 0.5, len(values)), y) for index, y in enumerate(values)], color)


def draw_latency(series):
    for latency_millis in (1, 10, 100, 1000):
        yield format_grid_line(scale_latency(latency_millis), f"{latency_millis} ms")
    deadline_y = scale_latency(DEADLINE_MILLIS)
    yield format_line([(LEFT, deadline_y), (RIGHT, deadline_y)], "#c00", "6 4")
    yield format_text(LEFT - 6, deadline_y, f"{DEADLINE_MILLIS} ms", "end", "#c00")
    for index, (key, label, color) in enumerate(PERCENTILES):
        yield format_series([scale_latency(second["latency_ms"][key]) for second in series], color)
        yield format_text(RIGHT + 8, LATENCY_TOP + 90 + 18 * index, label, color=color)


def draw_rate(series):
    max_rate = max(1, max(second["attempted"] for second in series))
    yield format_grid_line(RATE_TOP, f"{max_rate:,}/s")
    yield format_grid_line(RATE_BOTTOM, "0")
    curves = [("attempted", "attempted", "#999"), ("accepted_in_time", f"accepted in {DEADLINE_MILLIS} ms", "#009e73")]
    for index, (key, label, color) in enumerate(curves):
        yield format_series([RATE_BOTTOM - (RATE_BOTTOM - RATE_TOP) * second[key] / max_rate for second in series], color)
        yield format_text(RIGHT + 8, RATE_TOP + 10 + 18 * index, label, color=color)


def draw_faults(faults, fault_types, duration_seconds):
    for row, fault_type in enumerate(fault_types):
        yield format_text(RIGHT + 8, FAULT_TOP + FAULT_ROW_HEIGHT * row + 5, fault_type.replace("_", " "))
    for fault in faults:
        x = scale_time(fault["start_seconds"], duration_seconds)
        width = max(2, scale_time(fault["end_seconds"], duration_seconds) - x)
        y = FAULT_TOP + FAULT_ROW_HEIGHT * fault_types.index(fault["type"])
        yield f'<rect x="{x:.1f}" y="{y}" width="{width:.1f}" height="10" fill="#7b3294" opacity="0.5"/>'


def draw_report(report, title):
    series, faults = report["time_series"], report["faults"]
    fault_types = sorted({fault["type"] for fault in faults})
    axis_y = FAULT_TOP + FAULT_ROW_HEIGHT * len(fault_types) + 10
    yield f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {axis_y + 20}" font-family="sans-serif" font-size="12">'
    yield '<rect width="100%" height="100%" fill="white"/>'
    yield format_text(LEFT, 14, title)
    yield format_text(
        LEFT,
        32,
        f"{report['accepted_per_second']:,.0f} accepted/s; {report['success_ratio']:.4%} within {DEADLINE_MILLIS} ms; "
        f"{report['min_window_success_ratio']:.3%} in the worst 10 s; {len(report['violations'])} violations",
    )
    yield from draw_latency(series)
    yield from draw_rate(series)
    yield from draw_faults(faults, fault_types, len(series))
    for seconds in range(0, len(series) + 1, 10 * math.ceil(len(series) / 100)):
        yield format_text(scale_time(seconds, len(series)), axis_y, f"{seconds} s", "middle")
    yield "</svg>"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=argparse.FileType("r"), help="the JSON report")
    parser.add_argument("--title", default="Latency from the scheduled send time to the terminal's accept")
    arguments = parser.parse_args()
    print("\n".join(draw_report(json.load(arguments.report), arguments.title)))


if __name__ == "__main__":
    main()
