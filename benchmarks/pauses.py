#!/usr/bin/env python3
"""Check that replacing an async standby under load causes no failover, and no wait over 200 ms.

Runs with and without the replacement alternate, each on a new cluster under TMPDIR. A probe flushes a file on the same
disk meanwhile, which tells the host's stalls from the cluster's. Exits with 1 if a run with the replacement fails.

Usage: pauses.py [--runs 20] BINARY
"""

import argparse
import json
import os
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from commands import CommandRunner

MAX_PAUSE_MS = 200
CHANGE_DELAY_SECONDS = 6
PROBE_INTERVAL_SECONDS = 0.01


def measure_slowest_flush(path: Path, stop: threading.Event) -> tuple[float, float]:
    """Return the duration of the slowest flush and the time of its end, in seconds since the call."""
    started_at, slowest = time.monotonic(), (0.0, 0.0)
    with open(path, "wb", buffering=0) as file:
        while not stop.wait(PROBE_INTERVAL_SECONDS):
            written_at = time.monotonic()
            os.pwrite(file.fileno(), os.urandom(4096), 0)
            os.fdatasync(file.fileno())
            flushed_at = time.monotonic()
            slowest = max(slowest, (flushed_at - written_at, flushed_at - started_at))
    return slowest


def check_run(cluster: CommandRunner, replaces_standby: bool) -> bool:
    term, stop = json.loads(cluster.run("status --json"))["term"], threading.Event()
    load = f"--rate {cluster.arguments.rate} --connections {cluster.arguments.connections}"
    with ThreadPoolExecutor(1) as pool, cluster.spawn(f"bench {load} --duration 20s --timeline --json") as bench:
        probe = pool.submit(measure_slowest_flush, cluster.directory / "probe", stop)
        try:
            if replaces_standby:
                time.sleep(CHANGE_DELAY_SECONDS)
                cluster.run("standby remove west-2 --wait --yes")
                cluster.run("dev add east-4 --site east")
            is_under_load = bench.poll() is None
            report = json.loads(cluster.finish(bench))
        finally:
            stop.set()
            bench.kill()
    flush_seconds, flush_end = probe.result()
    worst = max(report["timeline"], key=lambda interval: interval["max_stall_ms"])
    has_failover = json.loads(cluster.run("status --json"))["term"] != term
    print(
        f"{'replacement' if replaces_standby else 'control':11}  longest wait {report['worst_pause_ms']:5.0f} ms  p99 {report['p99_ms']:5.1f} ms"
        f"  longest stall at {worst['end_seconds']:4.1f} s  slowest probe {flush_seconds * 1000:4.0f} ms at {flush_end:4.1f} s"
        f"  generator late by {report['schedule_delay']['max_ms']:4.0f} ms"
        + "  FAILOVER" * has_failover
        + "  THE CHANGE OUTLASTED THE LOAD" * (not is_under_load),
        flush=True,
    )
    return is_under_load and not has_failover and report["worst_pause_ms"] <= MAX_PAUSE_MS


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=20, help="runs of each kind")
    parser.add_argument("--rate", type=int, default=40_000)
    parser.add_argument("--connections", type=int, default=3_000)
    parser.add_argument("binary", type=os.path.abspath)
    arguments = parser.parse_args()
    failure_counts = {True: 0, False: 0}
    for replaces_standby in [True, False] * arguments.runs:
        with tempfile.TemporaryDirectory() as directory:
            cluster = CommandRunner(arguments.binary, Path(directory), arguments)
            cluster.run("dev up --detach --direct-local")
            try:
                failure_counts[replaces_standby] += not check_run(cluster, replaces_standby)
            finally:
                cluster.run("dev down")
        os.sync()  # The deletion of this run's files must not stall the next.
    print(f"{failure_counts[True]} of {arguments.runs} runs with a replacement failed, and {failure_counts[False]} of those without")
    sys.exit(failure_counts[True] > 0)


if __name__ == "__main__":
    main()
