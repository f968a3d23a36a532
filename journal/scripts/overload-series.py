#!/usr/bin/env python3
"""Runs workloads/overload.json and prints a time series of one gateway, for gateway-overload.md.

Usage, from the repository root: SCRIPT RATE [throttle] [CORES]

CORES confines the nodes to that many CPUs, and the load generator to the others, from the warm-up's 45th second on.
"""

import json
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import time
import urllib.request

SAMPLE_SECONDS = 3


def list_node_pids(run_directory, name_pattern):
    return [int(file.read_text().split()[0]) for file in run_directory.glob(f"cluster/nodes/{name_pattern}/node.pid")]


def set_affinity(pid, cpus):
    subprocess.run(["taskset", "-apc", f"{cpus[0]}-{cpus[-1]}", str(pid)], stdout=subprocess.DEVNULL, check=False)


def read_loop_ticks(pid):
    """Returns the CPU time of the busiest event loop of a process."""
    records = [file.read_text().rsplit(")", 1) for file in pathlib.Path(f"/proc/{pid}/task").glob("*/stat")]
    return max(sum(map(int, fields.split()[11:13])) for name, fields in records if re.search(r"\((gateway-[\d-]*|lane-\d+-)lo", name))


def fetch_sample(run_directory, generator_pid):
    config_files = run_directory.glob("cluster/nodes/gateway-0-0/*.json")
    address = next(filter(None, (json.loads(file.read_text()).get("admin_address") for file in config_files)))
    lines = urllib.request.urlopen(f"http://{address}/metrics", timeout=2).read().decode().splitlines()
    sample = {line.rsplit(" ", 1)[0]: float(line.split()[-1]) for line in lines if not line.startswith("#")}
    idle_ticks = sum(map(int, pathlib.Path("/proc/stat").read_text().split()[4:6]))
    sample["gateway_ticks"] = read_loop_ticks(*list_node_pids(run_directory, "gateway-0-0"))
    sample["lane_ticks"] = read_loop_ticks(generator_pid)
    return {**sample, "unix_time": time.time(), "idle_ticks": idle_ticks}


def sum_series(sample, *name_parts):
    return sum(value for name, value in sample.items() if all(part in name for part in name_parts))


def format_interval(first, last):
    def get_rate(*name_parts):
        return (sum_series(last, *name_parts) - sum_series(first, *name_parts)) / (last["unix_time"] - first["unix_time"])

    rates = [get_rate("payments_total", outcome) for outcome in ["accepted", "overloaded", "timed_out"]]
    gauges = [sum_series(last, name) for name in ["payments_in_flight", "payment_limit"]]
    latency_millis = 1_000 * get_rate("accept_latency", "_sum") / max(1, get_rate("accept_latency", "_count"))
    thousands = [f"{value / 1_000:.1f}" for value in [*rates, get_rate("requested_votes"), *gauges]]
    loads = [get_rate(name) / 100 for name in ["idle_ticks", "gateway_ticks", "lane_ticks"]]
    return " ".join([*thousands, f"{latency_millis:.0f}", *(f"{load:.1f}" for load in loads)])


def run_workload(directory, rate, is_throttled, core_count):
    workload = json.loads(pathlib.Path("workloads/overload.json").read_text())
    workload["traffic"]["terminal_throttle"] = is_throttled
    (directory / "workload.json").write_text(json.dumps(workload))
    command = ["./signonce", "bench", "--workload", directory / "workload.json", "--rate", rate, "--output", "json"]
    samples = []
    warmup_sample_count = 0
    with open(directory / "report.json", "w") as report_file, open(directory / "progress", "w") as progress_file:
        process = subprocess.Popen([*command, "--run-directory", directory / "run"], stdout=report_file, stderr=progress_file)
        while process.poll() is None:
            time.sleep(SAMPLE_SECONDS)
            warmup_sample_count += "Warming up" in (directory / "progress").read_text()
            if core_count and warmup_sample_count == 45 // SAMPLE_SECONDS:
                set_affinity(process.pid, range(core_count, os.cpu_count()))
                for pid in list_node_pids(directory / "run", "*"):
                    set_affinity(pid, range(core_count))
            try:
                samples.append(fetch_sample(directory / "run", process.pid))
            except (OSError, StopIteration, TypeError, ValueError):
                pass  # The gateway is not running yet, or no longer.
    report_text = (directory / "report.json").read_text()
    if not report_text.startswith("{"):
        sys.exit((directory / "progress").read_text()[-1_500:])
    return json.loads(report_text), samples


def main():
    core_count = next((int(option) for option in sys.argv[2:] if option.isdigit()), None)
    with tempfile.TemporaryDirectory() as directory_name:
        report, samples = run_workload(pathlib.Path(directory_name), sys.argv[1], "throttle" in sys.argv[2:], core_count)
    print("s: accepted refused timed_out votes in_flight limit (thousands) latency_ms idle_cores gateway_loop terminal_loop")
    for first, last in zip(samples, samples[1:]):
        second = last["unix_time"] - report["start_time_ms"] / 1_000
        if 3 < second < len(report["time_series"]):
            print(f"{second:.0f}:", format_interval(first, last))
    print(*(second["accepted_in_time"] // 1_000 for second in report["time_series"]))
    for phase in report["phases"]:
        print(phase["rate_per_second"], round(phase["goodput_per_second"]), round(phase["success_ratio"], 4), *phase["latency_ms"].values())
    print(*(f"{role}={size >> 20}" for role, size in report["max_resident_bytes"].items()), "MiB")
    print(*(f"{role}={micros:.0f}" for role, micros in report["cpu_us_per_transfer"].items()))
    print(*(f"{name}={count}" for name, count in report["counters"].items() if count and not name.startswith("history")))
    print(*(f"{key}={str(report[key])[:200]}" for key in ["verify_us", "unsettled", "reversals", "violations"]))


if __name__ == "__main__":
    main()
