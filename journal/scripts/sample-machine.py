#!/usr/bin/env python3
"""Usage: sample-machine.py [METRICS_URL] > samples.jsonl

Prints this machine's cumulative counters every 5 s: processor time by state, bytes sent, packets received, sent and dropped, disk use, the run time and the
run queue time of each group of Java threads, the processor time of other programs, the node's metrics, and
how late a sleeping thread woke up. summarize-machines.py reads the output.
"""
import collections
import json
import pathlib
import re
import subprocess
import sys
import threading
import time
import urllib.request

INTERVAL_SECONDS = 5
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
PROC = pathlib.Path("/proc")
# Runs in its own process, because this one holds the interpreter lock while it samples. Prints each delay of 2 ms or more.
WAKE_UP_PROBE = """
import time
while True:
    start = time.monotonic()
    time.sleep(0.01)
    delay_millis = int((time.monotonic() - start) * 1000) - 10
    if delay_millis >= 2:
        print(delay_millis, flush=True)
"""
wake_up_delays_millis: collections.deque[int] = collections.deque()


def record_wake_up_delays() -> None:
    for line in subprocess.Popen([sys.executable, "-c", WAKE_UP_PROBE], stdout=subprocess.PIPE).stdout:
        wake_up_delays_millis.append(int(line))


def read_processes() -> dict:
    """Returns each Java thread's name, run time and queue time, and the other programs' time, in milliseconds."""
    threads, programs, resident_mib = {}, collections.Counter(), 0
    for process in PROC.glob("[0-9]*"):
        try:
            name, fields = re.fullmatch(r"\d+ \((.*)\) (.*)\n", (process / "stat").read_text()).groups()
            if name != "java":
                programs[re.sub(r"[/\d].*", "", name)] += 10 * sum(map(int, fields.split()[11:13]))
                continue
            resident_mib += int(fields.split()[21]) // 256
            for task in (process / "task").iterdir():
                run_nanos, queue_nanos, _ = map(int, (task / "schedstat").read_text().split())
                if run_nanos > 20_000_000:
                    threads[task.name] = [(task / "comm").read_text().strip(), run_nanos // 10**6, queue_nanos // 10**6]
        except (FileNotFoundError, ProcessLookupError):
            continue
    return {"threads": threads, "programs": +programs, "resident_mib": resident_mib}


def read_metrics(url: str) -> dict[str, float]:
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=2) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    pairs = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
    return {name: float(value) for name, value in pairs if float(value) != 0}


def read_sample() -> dict:
    interfaces = [line.replace(":", " ").split() for line in (PROC / "net/dev").read_text().splitlines()[2:]]
    disks = [line.split() for line in (PROC / "diskstats").read_text().splitlines()]
    return {
        "time": time.time(),
        "cpu": dict(zip(CPU_STATES, map(int, (PROC / "stat").read_text().split()[1:]))),
        "sent_bytes": {fields[0]: int(fields[9]) for fields in interfaces},
        "packets": {fields[0]: [int(fields[index]) for index in (2, 10, 12)] for fields in interfaces},
        "disk_busy_millis": max(int(fields[12]) for fields in disks),
        "metrics": read_metrics(sys.argv[1]) if len(sys.argv) > 1 else {},
        "wake_up_delays_millis": [wake_up_delays_millis.popleft() for _ in range(len(wake_up_delays_millis))],
        **read_processes(),
    }


threading.Thread(target=record_wake_up_delays, daemon=True).start()
while True:
    time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
    print(json.dumps(read_sample(), separators=(",", ":")), flush=True)
