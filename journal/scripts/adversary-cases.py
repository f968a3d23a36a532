#!/usr/bin/env python3
"""Runs cases of races.md and ask-all-or-hedge.md. Usage, from the repository root: SCRIPT CASE...

A case is a list of options joined by "+", such as "slow+silent+ask-all". Each one changes workloads/races.json, from
which the cheating is removed unless the case has "races". With "no-races" only the races are removed.
A number is the rate. The journal's figures are from when that workload had a 3-of-5 committee.
"""

import collections
import json
import pathlib
import subprocess
import sys
import tempfile
import time
import urllib.request

BEHAVIORS = {
    "slow": {"behavior": "slow", "delay_millis": 400},
    "silent": {"behavior": "silent"},
    "garbage": {"behavior": "invalid_votes"},
    "refusing": {"behavior": "false_refusals"},
    "equivocating": {"behavior": "equivocating", "bond": 1_000_000},
}
METRICS = ["request_spends_count", "log_fsync_seconds_count", "requested_votes_total", "hedged_rounds_total"]


def create_workload(options):
    workload = json.loads(pathlib.Path("workloads/races.json").read_text())
    rate = next((int(option) for option in options if option.isdigit()), 10_000)
    workload["traffic"]["phases"] = [{"rate_per_second": rate, "duration_seconds": 30}]
    workload["topology"].update(
        batch_interval_millis=3_000, settings={"gateway": {"ask_all_guarantors": "ask-all" in options}}
    )
    behaviors = [BEHAVIORS[option] for option in options if option in BEHAVIORS]
    workload["operators"] = [{"operator": index, **behavior} for index, behavior in enumerate(behaviors)]
    if "no-races" in options:
        del workload["cheating"]["races"]
    elif "races" not in options:
        workload["cheating"] = {}
    if "equivocating" in options:
        workload["cheating"]["double_spends"] = {"rate_per_second": 40}
    return workload


def sum_metrics(run_directory):
    """Returns the sum of each of METRICS over the nodes of each role."""
    totals = collections.Counter()
    for config_file in run_directory.glob("cluster/nodes/*/*.json"):
        address = json.loads(config_file.read_text()).get("admin_address")
        lines = urllib.request.urlopen(f"http://{address}/metrics").read().decode().splitlines() if address else []
        for line in lines:
            for metric in METRICS:
                if metric in line and not line.startswith("#"):
                    totals[config_file.parent.name.split("-")[0] + "." + metric] += float(line.split()[-1])
    return totals


def run_case(case):
    with tempfile.TemporaryDirectory() as directory_name:
        directory = pathlib.Path(directory_name)
        (directory / "workload.json").write_text(json.dumps(create_workload(case.split("+"))))
        command = ["./signonce", "bench", "--workload", directory / "workload.json", "--output", "json"]
        with open(directory / "report.json", "w") as report_file:
            process = subprocess.Popen(
                [*command, "--run-directory", directory / "run"], stdout=report_file, stderr=subprocess.PIPE, text=True
            )
            samples = [(time.time(), sum_metrics(directory / "run")) for line in process.stderr if is_sampled(line)]
            process.wait()
        report = json.loads((directory / "report.json").read_text())
    print(case, report["success_ratio"], *report["latency_ms"].values(), "verify_us", report["verify_us"])
    print({role: round(micros) for role, micros in report["cpu_us_per_transfer"].items()})
    print(*(f"{key}={str(report[key])[:200]}" for key in ["violations", "races", "double_certificates", "max_evidence_delay_ms"]))
    print("race refusal p99", report["counters"].get("max_race_refusal_p99_ms"))
    (start_time, first), (end_time, last) = samples
    print("per second", {key: round((last[key] - first[key]) / (end_time - start_time)) for key in sorted(last)})
    print("p99 by second", *(round(second["latency_ms"]["p99"]) for second in report["time_series"]))


def is_sampled(progress_line):
    return progress_line.split()[:2] in (["10", "s:"], ["20", "s:"])


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        run_case(argument)
