#!/usr/bin/env python3
"""Usage: summarize-machines.py DIRECTORY START_UNIX_SECONDS END_UNIX_SECONDS

Prints Markdown tables from the NAME.samples files of sample-machine.py: how each role's machines spent the interval,
and the time that accepted payments spent in each stage of a gateway. A machine's role is the first word of NAME.
"""
import collections
import json
import pathlib
import re
import statistics
import sys

TICKS_PER_SECOND = 100
STAGES = ("arrival", "batch_wait", "validation", "quorum", "payment_id", "outbox", "reply")


def read_interval(file: pathlib.Path, start_seconds: float, end_seconds: float) -> tuple[dict, dict]:
    samples = [json.loads(line) for line in file.read_text().splitlines(keepends=True) if line.endswith("\n")]
    first, last = (min(samples, key=lambda sample: abs(sample["time"] - time)) for time in (start_seconds, end_seconds))
    return first, last


def compute_shares(first: dict, last: dict) -> dict[str, float]:
    """Returns percentages of the machine's processor time, and of the elapsed time for the busiest thread and the disk."""
    seconds = last["time"] - first["time"]
    ticks = collections.Counter(last["cpu"]) - collections.Counter(first["cpu"])
    total_millis = ticks.total() * 1000 / TICKS_PER_SECOND
    threads = [
        [value - earlier for value, earlier in zip(times, first["threads"].get(thread_id, ["", 0, 0])[1:])]
        for thread_id, (_, *times) in last["threads"].items()
    ]
    run_millis, queue_millis = max(threads, default=[0, 0])
    java_percent = 100 * sum(thread[0] for thread in threads) / total_millis
    waiting_ticks = ticks["idle"] + ticks["iowait"] + ticks["steal"]
    return {
        "Java": java_percent,
        "Other programs and interrupts": 100 - 100 * waiting_ticks / ticks.total() - java_percent,
        "Withheld by the host": 100 * ticks["steal"] / ticks.total(),
        "Idle, disk pending": 100 * ticks["iowait"] / ticks.total(),
        "Idle": 100 * ticks["idle"] / ticks.total(),
        "Busiest thread running": run_millis / seconds / 10,
        "It waits for a core": queue_millis / seconds / 10,
        "Disk busy": (last["disk_busy_millis"] - first["disk_busy_millis"]) / seconds / 10,
        "Sent, MB/s": (last["sent_bytes"]["eth0"] - first["sent_bytes"]["eth0"]) / seconds / 1e6,
    }


def format_spread(values: list[float]) -> str:
    ordered = sorted(values)
    return f"{statistics.median(ordered):.0f} / {ordered[int(0.9 * (len(ordered) - 1) + 0.5)]:.0f} / {ordered[-1]:.0f}"


def interpolate_quantile(counts_by_bound: dict[float, float], quantile: float) -> float:
    rank, lower_bound, lower_count = quantile * max(counts_by_bound.values()), 0.0, 0.0
    for bound, count in sorted(counts_by_bound.items()):
        if count >= rank:
            fraction = (rank - lower_count) / (count - lower_count)
            return lower_bound if bound == float("inf") else lower_bound + (bound - lower_bound) * fraction
        lower_bound, lower_count = bound, count
    raise ValueError(f"quantile={quantile} exceeds 1")


def print_row(*cells: object) -> None:
    print("| " + " | ".join(map(str, cells)) + " |")


shares_by_role = collections.defaultdict(list)
metrics = collections.Counter()
for sample_file in sorted(pathlib.Path(sys.argv[1]).glob("*.samples")):
    first_sample, last_sample = read_interval(sample_file, float(sys.argv[2]), float(sys.argv[3]))
    shares_by_role[sample_file.name.split("-")[0]].append(compute_shares(first_sample, last_sample))
    metrics.update(collections.Counter(last_sample["metrics"]) - collections.Counter(first_sample["metrics"]))

print_row("Percent: median / 90th percentile / highest machine", *(f"{len(v)} x {k}" for k, v in shares_by_role.items()))
print_row(*["---"] * (len(shares_by_role) + 1))
for row_name in next(iter(shares_by_role.values()))[0]:
    print_row(row_name, *(format_spread([shares[row_name] for shares in role]) for role in shares_by_role.values()))
print()
print_row("Stage, ms", "Mean", "p50", "p99")
print_row(*["---"] * 4)
for stage in STAGES:
    prefix, label = "signonce_gateway_stage_seconds", f'stage="{stage}"'
    buckets = {
        float(re.search(r'le="([^"]+)"', name)[1]): count
        for name, count in metrics.items()
        if name.startswith(prefix + "_bucket") and label in name
    }
    if buckets:
        mean_seconds = metrics[f"{prefix}_sum{{{label}}}"] / metrics[f"{prefix}_count{{{label}}}"]
        quantiles = (interpolate_quantile(buckets, quantile) for quantile in (0.5, 0.99))
        print_row(stage, *(f"{1000 * seconds:.0f}" for seconds in (mean_seconds, *quantiles)))
