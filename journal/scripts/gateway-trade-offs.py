#!/usr/bin/env python3
"""Runs one case of ask-all-or-hedge.md or gateway-batching.md. Usage, from the repository root: SCRIPT CASE"""

import json
import os
import subprocess
import sys
import tempfile

HIGH_LOAD = [(30_000, 20)]
LOW_LOAD = [(2_000, 15)]
RAMP = [(40_000, 8), (55_000, 8), (70_000, 8), (180_000, 12), (20_000, 5), (20_000, 8)]
FAULTY_OPERATORS = [{"operator": 0, "behavior": "slow", "delay_millis": 150}, {"operator": 1, "behavior": "silent"}]
OVERLOAD = [(50_000, 10), (150_000, 12), (25_000, 5), (25_000, 8)]
ALIGNED = {"shards_per_committee": 3, "ledger_partitions": 3}
JVM_TUNING = "-XX:FreqInlineSize=120 -XX:InlineSmallCode=1000 -Xms1g -Xmn512m"

# Name: phases as (rate, seconds), gateway settings, operators, and optionally topology keys and JVM options.
CASES = {
    "default": (HIGH_LOAD, {}, []),
    "ask-all": (HIGH_LOAD, {"ask_all_guarantors": True}, []),
    "interval-0": (HIGH_LOAD, {"batch_interval_micros": 0}, []),
    "interval-15": (HIGH_LOAD, {"batch_interval_micros": 15_000}, []),
    "faulty": (HIGH_LOAD, {}, FAULTY_OPERATORS),
    "faulty-ask-all": (HIGH_LOAD, {"ask_all_guarantors": True}, FAULTY_OPERATORS),
    "low": (LOW_LOAD, {}, []),
    "low-unbatched": (LOW_LOAD, {"max_batch_size": 1}, []),
    "ramp": (RAMP, {}, []),
    "50k": ([(50_000, 20)], {}, []),
    "50k-aligned-jvm": ([(50_000, 20)], {}, [], ALIGNED, JVM_TUNING),
    "overload": (OVERLOAD, {}, [], ALIGNED, JVM_TUNING),
}


def create_workload(phases, settings, operators, topology=None):
    return {
        "topology": {"batch_interval_millis": 3_000, "settings": {"gateway": settings}, **(topology or {})},
        "traffic": {
            "phases": [{"rate_per_second": rate, "duration_seconds": seconds} for rate, seconds in phases],
            "warmup_seconds": 55,
            "wallets": {"count": 300_000},
            "tap_timeout_millis": 300,
        },
        "operators": operators,
    }


def run_case(name):
    os.environ["SIGNONCE_NODE_JAVA_OPTS"] = " ".join(CASES[name][4:])
    with tempfile.NamedTemporaryFile("w", suffix=".json") as workload_file:
        json.dump(create_workload(*CASES[name][:4]), workload_file)
        workload_file.flush()
        command = ["./signonce", "bench", "--workload", workload_file.name, "--output", "json"]
        report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    keys = ["success_ratio", "latency_ms", "cpu_us_per_transfer", "verify_us", "unsettled", "violations"]
    print(name, *(report[key] for key in keys), sep="\n")
    for phase in report["phases"]:
        print(phase["goodput_per_second"], round(phase["success_ratio"], 4), *phase["latency_ms"].values())


if __name__ == "__main__":
    run_case(sys.argv[1])
