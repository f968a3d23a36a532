#!/usr/bin/env python3
"""Runs workloads/peak.json with one change. Usage, from the repository root: SCRIPT VARIANT RATE"""

import json
import subprocess
import sys
import tempfile
from typing import Any

Json = dict[str, Any]


def create_phases(rates: list[float], duration_seconds: int) -> Json:
    return {"phases": [{"rate_per_second": rate, "duration_seconds": duration_seconds} for rate in rates]}


def create_variants(rate: float) -> dict[str, Json]:
    lost_nodes = ["operator-0-1", "ledger-1-0", "gateway-0-2"]
    kills = [
        {"at_seconds": 20 * index + 2, "fault": {"type": "kill", "node": node, "duration_millis": 60_000}}
        for index, node in enumerate(lost_nodes)
    ]
    return {
        "reference": {},
        "steps": {"traffic": create_phases([rate * (1 + step / 6) for step in range(5)], 15)},
        "node-loss": {"traffic": create_phases([rate] * len(lost_nodes), 20), "faults": {"timed": kills}},
        "many-wallets": {"traffic": {"wallets": {"count": 10_000_000}}},
        "hot-wallet": {"traffic": {"wallets": {"hottest_share": 0.1}}},
        "hot-merchant": {"traffic": {"merchants": {"hottest_share": 0.1}}},
        "5-of-7": {"topology": {"operators": 7, "committee_size": 7, "threshold": 5}},
    }


def merge_objects(base: Json, changes: Json) -> Json:
    return base | {
        key: merge_objects(base.get(key, {}), value) if isinstance(value, dict) else value
        for key, value in changes.items()
    }


def run_variant(name: str, rate: float) -> int:
    with open("workloads/peak.json", encoding="utf-8") as peak_file:
        workload = merge_objects(json.load(peak_file), {"traffic": create_phases([rate], 30)})
    with tempfile.NamedTemporaryFile("w", suffix=".json") as workload_file:
        json.dump(merge_objects(workload, create_variants(rate)[name]), workload_file)
        workload_file.flush()
        command = ["./signonce", "bench", "--workload", workload_file.name, "--output", "json"]
        process = subprocess.run(command, stdout=subprocess.PIPE, check=False)
    report = json.loads(process.stdout)
    print(name, rate)
    for key in ["cpu_us_per_transfer", "verify_us", "max_resident_bytes", "unsettled", "violations"]:
        print(key, str(report[key])[:300])
    print("max_funding_ms", report["counters"]["max_funding_ms"])
    for phase in report["phases"]:
        print(phase["rate_per_second"], phase["success_ratio"], phase["min_window_success_ratio"], phase["latency_ms"])
    return process.returncode


if __name__ == "__main__":
    sys.exit(run_variant(sys.argv[1], float(sys.argv[2])))
