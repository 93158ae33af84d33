#!/usr/bin/env python3
"""Time epochlog binaries in turn, each with its own client unless --driver is given, using only documented commands.

Usage: compare.py [--rounds 3] [--scenarios single,birchmoor] LABEL=BINARY[,VARIABLE=VALUE...] ...
"""

import argparse
import contextlib
import json
import os
import resource
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from commands import finish_command

LOAD = "--rate 40000 --connections 3000"
MODERATE_LOAD = "--rate 10000 --connections 300"


@dataclass(frozen=True)
class Scenario:
    topology: str
    bench_flags: str
    replaces_standby: bool = False
    # Added to each flush of the main site's nodes. It needs a version that has `dev limit`.
    flush_delay: str = ""
    # If set, each node of the main site runs on that many cores of its own.
    core_count: int = 0
    # The main site's nodes, the other processes and the load generator then have the cores of SEPARATE_CORES.
    separates_cores: bool = False
    # If set, each node of the main site has a CPU quota of that many cores. It needs root.
    quota_cores: float = 0
    # If set, these nodes share one quota, which none of them sees in its own control group.
    shared_quota_cores: float = 0
    # The number of other processes that never sleep, for each core of the machine.
    busy_loops_per_core: float = 0


SCENARIOS = {
    "polled": Scenario("birchmoor", LOAD + " --poll", replaces_standby=True, separates_cores=True),
    "polled-wal": Scenario("birchmoor", LOAD + " --poll --size wal --skew 1", replaces_standby=True, separates_cores=True),
    "polled-steady": Scenario("birchmoor", LOAD + " --poll", separates_cores=True),
    "polled-three": Scenario("three", LOAD + " --poll", separates_cores=True),
    "separate": Scenario("birchmoor", LOAD, replaces_standby=True, separates_cores=True),
    "separate-single": Scenario("three", "", separates_cores=True),
    "single": Scenario("three", ""),
    "three": Scenario("three", LOAD),
    "steady": Scenario("birchmoor", LOAD),
    "birchmoor": Scenario("birchmoor", LOAD, replaces_standby=True),
    "wal": Scenario("birchmoor", LOAD + " --size wal --skew 1", replaces_standby=True),
    "bursty": Scenario("birchmoor", LOAD + " --size wal --skew 1 --bursty"),
    "shared": Scenario("birchmoor", LOAD + " --clients 8"),
    "two-cores": Scenario("birchmoor", LOAD, core_count=2),
    "idle": Scenario("three", "--rate 1"),
    "light": Scenario("three", "--rate 100 --connections 10"),
    "light-1000": Scenario("three", "--rate 1000 --connections 100"),
    "moderate": Scenario("three", MODERATE_LOAD),
    "moderate-two-cores": Scenario("three", MODERATE_LOAD, core_count=2),
    "quota": Scenario("three", LOAD, quota_cores=3),
    "shared-quota": Scenario("three", MODERATE_LOAD, shared_quota_cores=3),
    "half-loaded": Scenario("three", MODERATE_LOAD, busy_loops_per_core=0.5),
    "overloaded": Scenario("three", MODERATE_LOAD, busy_loops_per_core=1.5),
    "flush-1ms": Scenario("birchmoor", LOAD, flush_delay="1ms"),
    "flush-5ms": Scenario("birchmoor", LOAD, flush_delay="5ms"),
    "concurrent": Scenario("three", "--connections 3000"),
    "batched": Scenario("three", "--connections 16 --depth 8 --batch 128"),
    "large": Scenario("three", "--connections 64 --size 16MiB"),
    "mixed": Scenario("three", "--rate 1000 --connections 10 --size 100 --large-writers 64"),
}
MAIN_NODES = ["main-1", "main-2", "main-3"]
# What `dev up` chooses on 32 cores, for the versions that do not.
SEPARATE_CORES = {"main-1": range(0, 10), "main-2": range(10, 14), "main-3": range(14, 18), "others": range(18, 25), "client": range(25, 32)}
IS_CGROUP_V2 = Path("/sys/fs/cgroup/cgroup.controllers").exists()
CGROUP_ROOT = Path("/sys/fs/cgroup" if IS_CGROUP_V2 else "/sys/fs/cgroup/cpu")
CGROUP_PERIOD_US = 100_000
COLUMNS = ["records/s", "p50", "p99", "p99.9", "max", "primary", "standby", "client"]


@dataclass(frozen=True)
class Candidate:
    label: str
    binary: str
    environment: dict[str, str]
    # Lines for each node's entry in the topology "three".
    node_settings: str


def parse_candidate(text: str) -> Candidate:
    (label, binary), *variables = (part.split("=", 1) for part in text.split(","))
    node_settings = "".join(f"{name} = {value}\n" for name, value in variables if name.islower())
    return Candidate(label, os.path.abspath(binary), os.environ | dict(variables), node_settings)


def write_three_node_topology(path: Path, node_settings: str) -> None:
    nodes = "".join(f'[[nodes]]\nname = "main-{n}"\nsite = "main"\naddress = "127.0.0.1:{7000 + n}"\n{node_settings}' for n in (1, 2, 3))
    witnesses = "".join(f'[[witnesses]]\nname = "witness-{n}"\nsite = "main"\naddress = "127.0.0.1:{7010 + n}"\n' for n in (1, 2, 3))
    path.write_text(f'[policy]\nhistory_bytes = "128MiB"\n{nodes}{witnesses}')


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def pin_process(pid: int, cores: list[int]) -> None:
    subprocess.run(["taskset", "--all-tasks", "--cpu-list", "--pid", ",".join(map(str, cores)), str(pid)], check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def create_control_group(path: Path, quota_cores: float) -> Iterator[Path]:
    if IS_CGROUP_V2:
        (path.parent / "cgroup.subtree_control").write_text("+cpu")
    path.mkdir()
    try:
        if quota_cores:
            (path / ("cpu.max" if IS_CGROUP_V2 else "cpu.cfs_quota_us")).write_text(str(round(quota_cores * CGROUP_PERIOD_US)))
        yield path
    finally:
        path.rmdir()


def restrict_cpu(scenario: Scenario, node_pids: list[int], seconds: int, cleanup: contextlib.ExitStack) -> None:
    if scenario.quota_cores or scenario.shared_quota_cores:
        parent = cleanup.enter_context(create_control_group(CGROUP_ROOT / f"epochlog-compare-{os.getpid()}", scenario.shared_quota_cores))
        for pid in node_pids:
            group = cleanup.enter_context(create_control_group(parent / str(pid), scenario.quota_cores))
            (group / "cgroup.procs").write_text(str(pid))
    for _ in range(round(scenario.busy_loops_per_core * len(os.sched_getaffinity(0)))):
        cleanup.callback(cleanup.enter_context(subprocess.Popen(["timeout", str(seconds), "sh", "-c", "while :; do :; done"])).terminate)


def run_trial(candidate: Candidate, scenario: Scenario, seconds: int, directory: Path, driver: str | None) -> list[float]:
    """Return the figures of COLUMNS: times in ms, and CPU time in cores."""

    def start_command(arguments: str, binary: str = candidate.binary, cores: range | None = None, **variables: str) -> subprocess.Popen[bytes]:
        prefix = ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else []
        return subprocess.Popen(
            [*prefix, binary, *arguments.split()], cwd=directory, env=candidate.environment | variables, stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )

    if candidate.node_settings and scenario.topology != "three":
        raise ValueError(f"{candidate.label} has node settings, but the scenario's topology is {scenario.topology}, expected three")
    write_three_node_topology(directory / "three", candidate.node_settings)
    variables = {"GOMAXPROCS": str(scenario.core_count)} if scenario.core_count else {}
    flags = f"--topology {scenario.topology}"
    placement = SEPARATE_CORES if scenario.separates_cores else {}
    if b"--separate-cores" in finish_command(start_command("dev up --help")):
        flags, placement = f"{flags} --separate-cores={scenario.separates_cores}", {}
    if scenario.core_count:
        placement = {name: range(index * scenario.core_count, (index + 1) * scenario.core_count) for index, name in enumerate(MAIN_NODES)}
        placement |= dict.fromkeys(["others", "client"], range(len(MAIN_NODES) * scenario.core_count, os.cpu_count() or 0))
    started = finish_command(start_command(f"dev up --detach --direct-local --json --history-bytes 128MiB {flags}", **variables))
    cleanup = contextlib.ExitStack()
    try:
        pids = {process["name"]: process["pid"] for process in json.loads(started)["processes"]}
        if placement:
            supervisor_pid = int(Path(f"/proc/{pids['main-1']}/stat").read_text().rsplit(")", 1)[1].split()[1])
            for name, pid in (pids | {"supervisor": supervisor_pid}).items():
                pin_process(pid, list(placement.get(name, placement["others"])))
        if scenario.flush_delay:
            finish_command(start_command(f"dev limit {' '.join(MAIN_NODES)} --flush-delay {scenario.flush_delay}"))
        restrict_cpu(scenario, [pids[name] for name in MAIN_NODES], seconds + 60, cleanup)
        bench = start_command(f"bench --json --warmup 5s --duration {seconds}s {scenario.bench_flags}", driver or candidate.binary, placement.get("client"))
        assert bench.stderr is not None
        bench.stderr.readline()
        time.sleep(6)
        measured = [pids["main-1"], pids["main-2"], bench.pid]
        before, started_at = [read_cpu_seconds(pid) for pid in measured], time.monotonic()
        time.sleep(1)
        cores = [(read_cpu_seconds(pid) - start) / (time.monotonic() - started_at) for pid, start in zip(measured, before)]
        if scenario.replaces_standby:
            finish_command(start_command("standby remove west-3 --yes"))
            joining = start_command("dev add west-4 --site west")
        report = json.loads(finish_command(bench))
        if scenario.replaces_standby:
            finish_command(joining)
        return [report[key] for key in ("records_per_second", "p50_ms", "p99_ms", "p999_ms", "max_ms")] + cores
    finally:
        with cleanup:
            finish_command(start_command("dev down"))


def format_row(title: str, values: list[float]) -> str:
    return f"{title:22}{values[0]:10.0f}" + "".join(f"{value:8.2f}" for value in values[1:])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("candidates", nargs="+", type=parse_candidate)
    parser.add_argument("--scenarios", default="single,birchmoor,wal,concurrent,batched", help="any of " + ",".join(SCENARIOS))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--directory", help="on the disk to measure")
    parser.add_argument("--driver", type=os.path.abspath, help="one load generator for all candidates; the polled scenarios need one that has `bench --poll`")
    arguments = parser.parse_args()
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    header = f"{'':22}{COLUMNS[0]:>10}" + "".join(f"{name:>8}" for name in COLUMNS[1:])
    trials: dict[str, list[list[float]]] = {}
    print(header)
    for name in arguments.scenarios.split(","):
        for _ in range(arguments.rounds):
            for candidate in arguments.candidates:
                directory, title = Path(tempfile.mkdtemp(dir=arguments.directory)), f"{name} {candidate.label}"
                try:
                    trials.setdefault(title, []).append(run_trial(candidate, SCENARIOS[name], arguments.seconds, directory, arguments.driver))
                finally:
                    shutil.rmtree(directory)
                    os.sync()  # The deletion would otherwise delay the next trial's flushes.
                print(format_row(title, trials[title][-1]), flush=True)
    if arguments.rounds > 1:
        print("Medians, and the range of p99")
        for title, rows in trials.items():
            columns = list(zip(*rows))
            print(format_row(title, [statistics.median(column) for column in columns]), f"{min(columns[2]):.1f}-{max(columns[2]):.1f}")


if __name__ == "__main__":
    main()
