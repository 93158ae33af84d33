#!/usr/bin/env python3
"""Measure a cluster with many logs against its targets, and print each figure as met or missed.

It starts the topology `estate` under TMPDIR. The defaults need about 32 idle cores; --logs scales the load and the count of active logs.
Exits with 1 if a target is missed. A record that does not read back, or a failed append, ends the run with an error.

Usage: estate.py [--logs 3000] [--steps cold-start,kill] BINARY
"""

import argparse
import functools
import json
import os
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from commands import CommandRunner

MAX_LOG_COUNT = 10_000
FULL_LOG_COUNT, FULL_RATE, ACTIVE_SHARE, LOG_SKEW = 3000, 200_000, 0.4, 1.2
MAX_PAUSE_MS, MAX_FAILOVER_MS, FAILURE_TIMEOUT_MS = 200, 500, 2000
IDLE_SECONDS, SETTLE_SECONDS, FAULT_DELAY_SECONDS, DRAIN_TIMEOUT_SECONDS = 5, 10, 3, 25


@dataclass
class Usage:
    cpu_seconds: float
    memory_kib: int
    disk_kib: int
    file_count: int


class Estate(CommandRunner):
    miss_count = 0
    empty_usage: dict[str, Usage]

    def scale_limit(self, limit: float) -> float:
        """Let a cost grow with the count of logs beyond FULL_LOG_COUNT, and no faster."""
        return limit * max(1, self.arguments.logs / FULL_LOG_COUNT)

    def report_figure(self, description: str, actual: float, limit: float, unit: str) -> None:
        self.miss_count += actual > limit
        print(f"{'met' if actual <= limit else 'MISSED':6}  {description}: {actual:.4g} {unit} (limit {limit:g})", flush=True)

    def list_logs(self) -> dict[str, dict[str, Any]]:
        return {log["name"]: log for log in json.loads(self.run("log list --json"))["logs"]}

    def wait_until_healthy(self) -> None:
        deadline = time.monotonic() + 300
        while any(not log["writable"] or log.get("unreadable") or log.get("move") for log in self.list_logs().values()):
            if time.monotonic() > deadline:
                raise TimeoutError("the logs are not healthy after 300 s")
            time.sleep(0.5)

    def count_failovers(self, before: dict[str, dict[str, Any]]) -> int:
        """Count the appointments without the primary's consent since before, a result of list_logs."""
        return sum(
            entry["change"]["kind"] in ("failover", "recover") and entry["epoch"] > before[name]["epoch"]
            for name, log in self.list_logs().items()
            if log["term"] != before[name]["term"]
            for entry in json.loads(self.run(f"history --json --log {name}"))["entries"]
        )

    def measure_seconds(self, arguments: str) -> float:
        started_at = time.monotonic()
        self.run(arguments)
        return time.monotonic() - started_at

    def read_usage(self) -> dict[str, Usage]:
        usage = {}
        for process in json.loads(self.run("dev list --json"))["processes"]:
            if not process["is_witness"]:
                directory = Path("/proc", str(process["pid"]))
                fields = (directory / "stat").read_text().rpartition(")")[2].split()
                files = (self.directory / ".epochlog" / process["name"]).glob("*/log/log-*/**/*")
                usage[process["name"]] = Usage(
                    cpu_seconds=(int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
                    memory_kib=int(fields[21]) * os.sysconf("SC_PAGESIZE") // 1024,
                    disk_kib=sum(path.stat().st_blocks // 2 for path in files),
                    file_count=sum("/log/log-" in os.path.realpath(link) for link in (directory / "fd").iterdir()),
                )
        return usage

    def run_load(self, action: Callable[[], object]) -> tuple[dict[str, Any], dict[str, float]]:
        """Call action under load, and return the report and the longest wait of each active log."""
        log_count = self.arguments.logs
        rate = self.arguments.rate or FULL_RATE * log_count // FULL_LOG_COUNT
        load = f"--logs {log_count} --active-logs {max(1, int(log_count * ACTIVE_SHARE))} --log-skew {LOG_SKEW} --rate {rate}"
        with self.spawn(f"bench {load} --warmup 1s --duration {self.arguments.duration}s --json") as bench:
            try:
                assert bench.stderr is not None
                while (line := bench.stderr.readline()) and b"Offering load" not in line:
                    pass
                time.sleep(FAULT_DELAY_SECONDS)
                action()
                if bench.poll() is not None:
                    print("        the load ended before the change did; raise --duration")
                    self.miss_count += 1
                report = json.loads(self.finish(bench))
            finally:
                bench.kill()
        return report, {f"bench-{index + 1}": wait for index, wait in enumerate(report["logs"]["longest_waits_ms"])}


def format_names(prefix: str, count: int) -> str:
    return " ".join(f"{prefix}-{index + 1}" for index in range(count))


def measure_creation(estate: Estate) -> None:
    log_count = estate.arguments.logs
    creation = f"log create --yes --wait --set segment_bytes=1MiB --set history_bytes=2MiB {format_names('bench', log_count)}"
    estate.report_figure(f"create {log_count} logs", estate.measure_seconds(creation), estate.scale_limit(10), "s")
    # The reader that verifies a busy log would fall out of 2 MiB within a fraction of a second.
    for pattern in ["bench-?", "bench-??"][: len(str(log_count))]:
        estate.run(f"policy set history_bytes 128MiB --yes --log {pattern}")


def measure_refusal(estate: Estate) -> None:
    log_count = len(estate.list_logs())
    started_at = time.monotonic()
    _, errors = estate.spawn(f"log create --yes {format_names('excess', MAX_LOG_COUNT - estate.arguments.logs + 1)}").communicate()
    elapsed_seconds = time.monotonic() - started_at
    if f"at most {MAX_LOG_COUNT} logs".encode() not in errors:
        raise RuntimeError(f"a creation beyond the limit printed {errors.decode()[-500:]!r}, expected a refusal")
    estate.report_figure("refusal of one log too many", elapsed_seconds, 2, "s")
    estate.report_figure("logs that it created", len(estate.list_logs()) - log_count, 0, "logs")


def measure_idle_logs(estate: Estate) -> None:
    empty = estate.empty_usage
    replica_count = sum(len(log["replicas"]) for name, log in estate.list_logs().items() if name != "default")
    time.sleep(SETTLE_SECONDS)
    started_at, before = time.monotonic(), estate.read_usage()
    time.sleep(IDLE_SECONDS)
    elapsed_seconds, after = time.monotonic() - started_at, estate.read_usage()
    cores = max(after[name].cpu_seconds - before[name].cpu_seconds for name in after) / elapsed_seconds
    estate.report_figure("the busiest idle node", cores, 0.05, "cores")
    memory_kib = sum(after[name].memory_kib - empty[name].memory_kib for name in after)
    estate.report_figure("memory of an idle replica", memory_kib / replica_count, 100, "KiB")
    estate.report_figure("disk of an idle replica", sum(node.disk_kib for node in after.values()) / replica_count, 64, "KiB")
    estate.report_figure("open files of idle replicas", sum(node.file_count for node in after.values()), 0, "files")


def measure_status(estate: Estate) -> None:
    time.sleep(FAULT_DELAY_SECONDS)
    for command in ["status", "check", "log list"]:
        started_at = time.monotonic()
        estate.spawn(command).communicate()  # A warning is an exit status of `check`.
        estate.report_figure(f"`{command}`", (time.monotonic() - started_at) * 1000, estate.scale_limit(500), "ms")


def measure_cold_start(estate: Estate) -> None:
    estate.run("dev kill main east west")
    started_at = time.monotonic()
    estate.run("dev start main east west")
    while time.monotonic() - started_at < 300:
        output, _ = estate.spawn("log list --json").communicate()
        logs = json.loads(output)["logs"] if output else []
        if len(logs) > estate.arguments.logs and all(log["writable"] for log in logs):
            break
        time.sleep(0.2)  # Each list costs every process.
    estate.report_figure("every log is writable after a cold start", time.monotonic() - started_at, estate.scale_limit(5), "s")


def measure_steady_load(estate: Estate) -> None:
    report, waits = estate.run_load(lambda: None)
    quiet = report["logs"].get("quiet")
    print(f"        {report['megabytes_per_second']:.1f} MB/s; p99 of the busy logs {report['logs']['busy']['p99_ms']} ms", end="")
    print(f", and of the quiet ones {quiet['p99_ms']} ms" if quiet else "")
    estate.report_figure("longest wait without a fault", max(waits.values()), MAX_PAUSE_MS, "ms")


def measure_node_fault(estate: Estate, fault: str, repair: str, limit_ms: float) -> None:
    logs = estate.list_logs()
    node = logs["bench-1"]["primary"]
    _, waits = estate.run_load(lambda: estate.run(f"dev {fault} {node}"))
    estate.run(f"dev {repair} {node}")
    affected = {name for name, log in logs.items() if node == log["primary"] or node in log.get("synchronous", [])}
    for description, names, limit in [("affected", waits.keys() & affected, limit_ms), ("other", waits.keys() - affected, MAX_PAUSE_MS)]:
        longest_ms = max((waits[name] for name in names), default=0)
        estate.report_figure(f"`dev {fault} {node}`, longest wait of {len(names)} {description} logs", longest_ms, limit, "ms")


def measure_site_loss(estate: Estate, site: str, fault: str, repair: str) -> None:
    _, waits = estate.run_load(lambda: estate.run(f"dev {fault} {site}"))
    estate.report_figure(f"`dev {fault} {site}`, longest wait of any log", max(waits.values()), FAILURE_TIMEOUT_MS + 1000, "ms")
    _, waits = estate.run_load(lambda: estate.run(f"dev {repair} {site}"))
    estate.report_figure(f"longest wait while site {site} returns", max(waits.values()), MAX_PAUSE_MS, "ms")


def measure_replacement(estate: Estate) -> None:
    before = estate.list_logs()

    def replace_node() -> None:
        estate.run("dev add west-5 --site west")
        estate.run("standby remove west-2 --wait --yes")

    _, waits = estate.run_load(replace_node)
    after = estate.list_logs()
    estate.report_figure("longest wait while a node is replaced", max(waits.values()), MAX_PAUSE_MS, "ms")
    estate.report_figure("failovers meanwhile", estate.count_failovers(before), 0, "logs")
    estate.report_figure("replicas on the removed node", sum("west-2" in log["replicas"] for log in after.values()), 0, "logs")


def measure_rolling_restart(estate: Estate) -> None:
    """Restart each process under a load of its own, since the stops alone outlast one."""
    before, longest_ms, stop_seconds = estate.list_logs(), {}, []

    def restart_process(name: str) -> None:
        stop_seconds.append(estate.measure_seconds(f"dev stop {name}"))
        estate.run(f"dev start {name}")

    for process in json.loads(estate.run("dev list --json"))["processes"]:
        _, waits = estate.run_load(functools.partial(restart_process, process["name"]))
        longest_ms[process["name"]] = max(waits.values())
        estate.wait_until_healthy()
    print("        longest wait by process:", ", ".join(f"{name} {wait:.0f} ms" for name, wait in longest_ms.items()))
    estate.report_figure(f"longest wait while {len(longest_ms)} processes restart in turn", max(longest_ms.values()), MAX_PAUSE_MS, "ms")
    estate.report_figure("failovers meanwhile", estate.count_failovers(before), 0, "logs")
    estate.report_figure("longest stop", max(stop_seconds), DRAIN_TIMEOUT_SECONDS, "s")


STEPS: dict[str, Callable[[Estate], None]] = {
    "idle": measure_idle_logs,
    "status": measure_status,
    "refusal": measure_refusal,
    "cold-start": measure_cold_start,
    "load": measure_steady_load,
    "kill": lambda estate: measure_node_fault(estate, "kill", "start", MAX_FAILOVER_MS),
    "freeze": lambda estate: measure_node_fault(estate, "pause", "resume", FAILURE_TIMEOUT_MS + MAX_FAILOVER_MS),
    "rolling-restart": measure_rolling_restart,
    "replacement": measure_replacement,
    "site-kill": lambda estate: measure_site_loss(estate, "main", "kill", "start"),
    "site-freeze": lambda estate: measure_site_loss(estate, "east", "pause", "resume"),
}


def parse_steps(text: str) -> list[str]:
    steps = text.split(",")
    if unknown := set(steps) - STEPS.keys():
        raise argparse.ArgumentTypeError(f"{', '.join(sorted(unknown))} is not one of {', '.join(STEPS)}")
    return steps


def measure_estate(estate: Estate) -> None:
    estate.run(f"policy set failure_timeout {FAILURE_TIMEOUT_MS}ms --yes")
    if "idle" in estate.arguments.steps:
        time.sleep(SETTLE_SECONDS)
        estate.empty_usage = estate.read_usage()
    for measure in [measure_creation, *(STEPS[step] for step in estate.arguments.steps)]:
        estate.wait_until_healthy()
        measure(estate)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--logs", type=int, default=FULL_LOG_COUNT)
    parser.add_argument("--rate", type=int, help=f"records of 1 KiB each second (default: {FULL_RATE} for {FULL_LOG_COUNT} logs)")
    parser.add_argument("--duration", type=int, default=20, help="seconds of each load")
    parser.add_argument("--steps", type=parse_steps, default=list(STEPS), help=f"after the creation (default: {','.join(STEPS)})")
    parser.add_argument("binary", type=os.path.abspath)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        estate = Estate(arguments.binary, Path(directory), arguments)
        estate.run("dev up --detach --topology estate --direct-local --separate-cores=false")
        try:
            measure_estate(estate)
        finally:
            estate.run("dev down")
    print("Not measured: flushes of a quiet append, the archive, the dashboard, a log that floods or is damaged, and one log (compare.py).")
    sys.exit(estate.miss_count > 0)


if __name__ == "__main__":
    main()
