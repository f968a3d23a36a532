#!/usr/bin/env python3
"""Prints a compact summary of a soak run. Usage: soak-summary.py REPORT_JSON RUN_DIRECTORY"""
import collections
import json
import pathlib
import re
import sys

REPORT_FIELDS = """attempted accepted refused timed_out success_ratio min_window_success_ratio latency_ms unsettled
    closed_locks live_heap_growth_ratio faults_injected reversals cpu_us_per_transfer verify_us settlement_lag_ms""".split()


def print_compact(value):
    print(json.dumps(value, separators=(",", ":")).replace('"', ""))


def print_report(report):
    print_compact({field: report[field] for field in REPORT_FIELDS})
    print("violations", len(report["violations"]), [violation["message"] for violation in report["violations"][:2]])
    print_compact({name: count for name, count in report["counters"].items() if not name.startswith("payment_bytes.")})
    for fault in report["faults"]:
        print(fault["type"], *fault["nodes"], round(fault["start_seconds"]), round(fault["end_seconds"]))
    failures = [(second["attempted"] - second["accepted_in_time"], index) for index, second in enumerate(report["time_series"])]
    worst_seconds = sorted((index, count) for count, index in sorted(failures)[-70:] if count)
    print("failures by second", *(f"{index}:{count}" for index, count in worst_seconds))


def read_histogram(path):
    rows = re.findall(r"^ *\d+: +\d+ +(\d+) +(\S+)", path.read_text(), re.MULTILINE)
    return collections.Counter({name: int(byte_count) for byte_count, name in rows})


def print_heap_growth(run_directory):
    for final_path in sorted(run_directory.glob("heap/*.final.txt")):
        node_name = final_path.name.removesuffix(".final.txt")
        half_time_path = final_path.with_name(node_name + ".half-time.txt")
        before = read_histogram(half_time_path) if half_time_path.exists() else collections.Counter()
        after = read_histogram(final_path)
        growth = [f"{name.split('.')[-1]}+{size >> 20}" for name, size in (after - before).most_common(3) if size >> 20]
        print(node_name, before.total() >> 20, after.total() >> 20, *growth)


if __name__ == "__main__":
    print_report(json.loads(pathlib.Path(sys.argv[1]).read_text()))
    print_heap_growth(pathlib.Path(sys.argv[2]))
