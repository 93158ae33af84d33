#!/usr/bin/env python3
"""Show where the time of the main job goes: a steady load, a retirement, an addition and a failover, on one cluster under TMPDIR.

For each phase it prints the appends' latency, when half, 90% and all of the nodes had finished, and how the nodes spent the time.
It needs 24 cores, since the commit set and the load generator get cores of their own.

Usage: phases.py [--rate 40000] [--history-bytes 512MiB] [--bench-flags "--size wal --skew 1"] BINARY
"""

import argparse
import json
import math
import os
import re
import resource
import ssl
import tempfile
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from commands import CommandRunner

SAMPLE_SECONDS = 0.05
# A node that reads less than this in a phase has no part in its work.
MIN_READ_BYTES = 4 << 20
# The kernel's counters of one process: user and system seconds, seconds that its threads waited for a core, and bytes read from the device.
Counters = tuple[float, float, float, int]


@dataclass(frozen=True)
class Phase:
    name: str
    started_at: float
    ended_at: float
    finish_seconds: dict[str, float]
    lines: list[str]


def read_device_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/io").read_text().split("read_bytes: ")[1].split()[0])


def read_counters(pid: int) -> Counters:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    wait_nanoseconds = sum(int(path.read_text().split()[1]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    user, system = (int(field) / os.sysconf("SC_CLK_TCK") for field in fields[11:13])
    return user, system, wait_nanoseconds / 1e9, read_device_bytes(pid)


class Cluster(CommandRunner):
    def list_nodes(self) -> dict[str, dict]:
        processes = json.loads(self.run("dev list --json"))["processes"]
        return {process["name"]: process for process in processes if not process["is_witness"] and process["state"] == "running"}

    def read_metrics(self, address: str) -> dict[str, float]:
        files = self.directory / ".epochlog/admin/tls"
        context = ssl.create_default_context(cafile=files / "authority.pem")
        context.check_hostname = False  # The certificates name processes, not addresses.
        context.load_cert_chain(files / "certificate.pem", files / "key.pem")
        with urllib.request.urlopen(f"https://{address}/metrics", context=context) as reply:
            return {name: float(value) for name, value in re.findall(r"^epochlog_(\w+) (\S+)$", reply.read().decode(), re.MULTILINE)}

    def find_term_start(self, name: str) -> float:
        """Return when the node last logged that it follows a primary."""
        entries = map(json.loads, (self.directory / ".epochlog" / name / "output.log").read_text().splitlines())
        times = [entry["time"] for entry in entries if entry["msg"] == "following the primary"]
        return datetime.fromisoformat(times[-1]).timestamp() if times else 0


def measure_phase(cluster: Cluster, name: str, action: Callable[[], object], excluded: set[str]) -> Phase:
    """Run action. A node has finished once it has stopped reading its disk."""
    nodes = {name: node for name, node in cluster.list_nodes().items() if name not in excluded}
    timed = [name for name in ("main-1", "main-2") if name in nodes]
    old_metrics = {name: cluster.read_metrics(nodes[name]["address"]) for name in timed}
    old_counters = {name: read_counters(node["pid"]) for name, node in nodes.items()}
    started_at, samples = time.time(), []
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(action)
        while not result.done():
            time.sleep(SAMPLE_SECONDS)
            samples.append((time.time() - started_at, {name: read_device_bytes(node["pid"]) for name, node in nodes.items()}))
        result.result()
    seconds = time.time() - started_at
    used = {name: [new - old for new, old in zip(read_counters(node["pid"]), old_counters[name])] for name, node in nodes.items()}
    finish_seconds = {
        name: next(elapsed for elapsed, totals in samples if totals[name] >= samples[-1][1][name] - MIN_READ_BYTES)
        for name in nodes
        if used[name][3] >= MIN_READ_BYTES
    }
    lines = []
    for title, names in [(name, [name]) for name in timed] + [("async", [name for name in nodes if not name.startswith("main")])]:
        user, system, wait, read_bytes = (sum(used[name][index] for name in names) / len(names) for index in range(4))
        line = f"{title} cores user {user / seconds:.2f} sys {system / seconds:.2f} queued {wait / seconds:.2f} read {read_bytes / 2**20:.0f}M"
        if title in timed:
            delta = {key: value - old_metrics[title].get(key, 0) for key, value in cluster.read_metrics(nodes[title]["address"]).items()}
            line += f" disk {delta['flush_duration_seconds_sum'] / seconds:.0%}"
            for kind in ("flush", "commit"):
                if count := delta[f"{kind}_duration_seconds_count"]:
                    line += f" {kind} {1000 * delta[f'{kind}_duration_seconds_sum'] / count:.2f}"
        lines.append(line)
    return Phase(name, started_at, started_at + seconds, finish_seconds, lines)


def measure_failover(cluster: Cluster) -> Phase:
    """A node has finished once it follows the successor."""
    started_at = time.time()
    cluster.run("dev kill main-1")
    time.sleep(3)
    times = {name: cluster.find_term_start(name) - started_at for name in cluster.list_nodes()}
    return Phase("failover", started_at, time.time(), {name: seconds for name, seconds in times.items() if seconds > 0}, [])


def select_quantile(values: list[float], quantile: float) -> float:
    return sorted(values)[math.ceil(quantile * len(values)) - 1]


def print_phase(phase: Phase, report: dict) -> None:
    load_started_at = datetime.fromisoformat(report["start"]).timestamp()
    intervals = [entry for entry in report["timeline"] if entry["saved"] and phase.started_at < load_started_at + entry["end_seconds"] <= phase.ended_at]
    if not intervals or load_started_at + report["seconds"] < phase.ended_at:
        raise RuntimeError(f"the load ended before the phase {phase.name}; raise --seconds")
    p50, p99 = (select_quantile([entry[key] for entry in intervals], 0.5) for key in ("p50_ms", "p99_ms"))
    line = f"{phase.name} {phase.ended_at - phase.started_at:.1f}s: p50 {p50:.2f} p99 {p99:.2f} max {max(entry['max_ms'] for entry in intervals):.0f}"
    if finished := phase.finish_seconds:
        quantiles = "/".join(f"{select_quantile(list(finished.values()), quantile):.2f}" for quantile in (0.5, 0.9, 1))
        line += f"; {len(finished)} nodes done at {quantiles}s, last {max(finished, key=finished.__getitem__)}"
    print(line, *phase.lines, sep="\n  ")


def run_phases(cluster: Cluster) -> None:
    options = cluster.arguments
    load = f"--rate {options.rate} --connections 3000 --poll --duration {options.seconds}s --timeline --json {options.bench_flags}"
    with ThreadPoolExecutor(1) as pool, cluster.spawn(f"bench {load}") as bench:
        output = pool.submit(cluster.finish, bench)
        time.sleep(options.fill_seconds)
        phases = [
            measure_phase(cluster, "steady", lambda: time.sleep(4), set()),
            measure_phase(cluster, "retirement", lambda: cluster.run("standby remove west-3 --wait --yes"), {"west-3"}),
            measure_phase(cluster, "addition", lambda: cluster.run("dev add west-4 --site west"), {"west-3"}),
            measure_failover(cluster),
        ]
        report = json.loads(output.result())
    print("Latency in ms: the median p50 and p99 of 100 ms intervals, and mean flushes and commits")
    for phase in phases:
        print_phase(phase, report)
    print(f"{report['records_per_second']:.0f}/s, generator late by p99 {report['schedule_delay']['p99_ms']:.2f}, verified {report['verified']}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=40_000)
    parser.add_argument("--history-bytes", default="512MiB")
    parser.add_argument("--fill-seconds", type=int, default=15, help="load before the first phase, which should fill the window")
    parser.add_argument("--seconds", type=int, default=40, help="the duration of the load")
    parser.add_argument("--bench-flags", default="")
    parser.add_argument("binary", type=os.path.abspath)
    arguments = parser.parse_args()
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(arguments.binary, Path(directory), arguments)
        cluster.run(f"dev up --detach --direct-local --history-bytes {arguments.history_bytes}")
        try:
            run_phases(cluster)
        finally:
            cluster.run("dev down")


if __name__ == "__main__":
    main()
