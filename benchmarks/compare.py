#!/usr/bin/env python3
"""Time epochlog binaries in turn, each with its own client unless --driver is given, using only documented commands.

Usage: compare.py [--rounds 3] [--scenarios single,birchmoor] LABEL=BINARY[,VARIABLE=VALUE...] ...
"""

import argparse
import json
import os
import resource
import shutil
import statistics
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

LOAD = "--rate 40000 --connections 3000"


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


SCENARIOS = {
    "polled": Scenario("birchmoor", LOAD + " --poll", replaces_standby=True, separates_cores=True),
    "polled-wal": Scenario("birchmoor", LOAD + " --poll --size wal --skew 1", replaces_standby=True, separates_cores=True),
    "polled-steady": Scenario("birchmoor", LOAD + " --poll", separates_cores=True),
    "polled-three": Scenario("three", LOAD + " --poll", separates_cores=True),
    "polled-bursty": Scenario("birchmoor", LOAD + " --poll --size wal --skew 1 --bursty", separates_cores=True),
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
COLUMNS = ["records/s", "p50", "p99", "p99.9", "max", "primary", "standby", "client"]


@dataclass(frozen=True)
class Candidate:
    label: str
    binary: str
    environment: dict[str, str]


def parse_candidate(text: str) -> Candidate:
    (label, binary), *variables = (part.split("=", 1) for part in text.split(","))
    return Candidate(label, os.path.abspath(binary), os.environ | dict(variables))


def write_three_node_topology(path: Path) -> None:
    nodes = "".join(f'[[nodes]]\nname = "main-{n}"\nsite = "main"\naddress = "127.0.0.1:{7000 + n}"\n' for n in (1, 2, 3))
    witnesses = "".join(f'[[witnesses]]\nname = "witness-{n}"\nsite = "main"\naddress = "127.0.0.1:{7010 + n}"\n' for n in (1, 2, 3))
    path.write_text(f'[policy]\nhistory_bytes = "128MiB"\n{nodes}{witnesses}')


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def pin_process(pid: int, cores: list[int]) -> None:
    subprocess.run(["taskset", "--all-tasks", "--cpu-list", "--pid", ",".join(map(str, cores)), str(pid)], check=True, stdout=subprocess.DEVNULL)


def run_trial(candidate: Candidate, scenario: Scenario, seconds: int, directory: Path, driver: str | None) -> list[float]:
    """Return the figures of COLUMNS: times in ms, and CPU time in cores."""

    def start_command(arguments: str, binary: str = candidate.binary, cores: range | None = None, **variables: str) -> subprocess.Popen[bytes]:
        prefix = ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else []
        return subprocess.Popen(
            [*prefix, binary, *arguments.split()], cwd=directory, env=candidate.environment | variables, stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )

    def finish_command(process: subprocess.Popen[bytes]) -> bytes:
        output, errors = process.communicate(timeout=120)
        if process.returncode != 0:
            raise RuntimeError(f"{process.args!r} exited with status {process.returncode}: {errors.decode()[-500:]}")
        return output

    write_three_node_topology(directory / "three")
    variables = {"GOMAXPROCS": str(scenario.core_count)} if scenario.core_count else {}
    flags = f"--topology {scenario.topology}"
    placement = SEPARATE_CORES if scenario.separates_cores else {}
    if b"--separate-cores" in finish_command(start_command("dev up --help")):
        flags, placement = f"{flags} --separate-cores={scenario.separates_cores}", {}
    started = finish_command(start_command(f"dev up --detach --direct-local --json --history-bytes 128MiB {flags}", **variables))
    try:
        pids = {process["name"]: process["pid"] for process in json.loads(started)["processes"]}
        if placement:
            supervisor_pid = int(Path(f"/proc/{pids['main-1']}/stat").read_text().rsplit(")", 1)[1].split()[1])
            for name, pid in (pids | {"supervisor": supervisor_pid}).items():
                pin_process(pid, list(placement.get(name, placement["others"])))
        if scenario.flush_delay:
            finish_command(start_command(f"dev limit {' '.join(MAIN_NODES)} --flush-delay {scenario.flush_delay}"))
        for index, name in enumerate(MAIN_NODES if scenario.core_count else []):
            pin_process(pids[name], sorted(os.sched_getaffinity(0))[index * scenario.core_count :][: scenario.core_count])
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
