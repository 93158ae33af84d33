#!/usr/bin/env python3
"""Measure commits while standbys, copies and readers compete for an interface or a disk, with each binary in turn.

Each node of the main site has its own network namespace and a tbf queue, so this needs root. The main site and the
clients have five eighths of the cores, and the other sites the rest. Data goes under TMPDIR.

Usage: contention.py [--trials 20] [--scenarios full4,return] LABEL=BINARY ...
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

MAIN = ["main-1", "main-2", "main-3"]
EAST = ["east-1", "east-2", "east-3"]
REMOTE = [*EAST, "west-1", "west-2", "west-3"]
WITNESSES = {"witness-1": "main", "witness-2": "east", "witness-3": "west"}
# The last byte of each host's address is its index + 1. The clients and witnesses share a host.
HOSTS = [*MAIN, "client", "east", "west", "south"]
WIRE_BYTES_PER_RECORD = 1120
DISK_BYTES_PER_SECOND = 120_000_000
WARMUP_SECONDS = 2

Figures = dict[str, float]


def run_command(command: Sequence[str], text: str | None = None) -> str:
    result = subprocess.run(command, input=text, capture_output=True, text=True, timeout=120, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"{' '.join(command)} exited with status {result.returncode}: {(result.stderr or result.stdout)[-500:]}")
    return result.stdout


def get_host(name: str) -> str:
    return name if name in HOSTS else "client" if name in WITNESSES else name.split("-")[0]


def get_namespace(host: str) -> str:
    return f"epochlog-{os.getpid()}-{host}"


@contextlib.contextmanager
def create_network() -> Iterator[None]:
    with contextlib.ExitStack() as cleanup:
        for host in ["switch", *HOSTS]:
            run_command(["ip", "netns", "add", get_namespace(host)])
            cleanup.callback(run_command, ["ip", "netns", "del", get_namespace(host)])
        switch = ["ip", "-n", get_namespace("switch"), "-batch", "-"]
        run_command(switch, "link add hub up type bridge")
        for index, host in enumerate(HOSTS):
            run_command(switch, f"link add {host} up master hub type veth peer name eth0 netns {get_namespace(host)}")
            run_command(["ip", "-n", get_namespace(host), "-batch", "-"], f"address add 10.99.0.{index + 1}/24 dev eth0\nlink set eth0 up\nlink set lo up")
        yield


class Cluster:
    """Processes that are started from bundles, as on separate hosts."""

    def __init__(self, binary: str, directory: Path, arguments: argparse.Namespace):
        self.binary, self.directory, self.arguments = binary, directory, arguments
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.copy_bytes_per_second = arguments.rate * WIRE_BYTES_PER_RECORD

    def get_address(self, name: str) -> str:
        return f"10.99.0.{HOSTS.index(get_host(name)) + 1}:{7400 + int(name.split('-')[1])}"

    def build_command(self, host: str, arguments: str) -> list[str]:
        cores = sorted(os.sched_getaffinity(0))
        main_count = len(cores) * 5 // 8
        own_cores = cores[:main_count] if host in [*MAIN, "client"] else cores[main_count:]
        return ["ip", "netns", "exec", get_namespace(host), "taskset", "-c", ",".join(map(str, own_cores)), *arguments.split()]

    def build_client_command(self, arguments: str, host: str = "client") -> list[str]:
        return self.build_command(host, f"{self.binary} {arguments} --context {self.directory}/cluster/context.toml")

    def run(self, arguments: str) -> str:
        return run_command(self.build_client_command(arguments, "south"))

    def start(self, nodes: list[str], policy: str = 'history_bytes = "256MiB"') -> None:
        text = f"version = 1\n[policy]\n{policy}\n"
        for name in [*nodes, *WITNESSES]:
            table, site = ("witnesses", WITNESSES[name]) if name in WITNESSES else ("nodes", name.split("-")[0])
            text += f'[[{table}]]\nname = "{name}"\nsite = "{site}"\naddress = "{self.get_address(name)}"\n'
        (self.directory / "topology.toml").write_text(text)
        run_command([self.binary, "init", str(self.directory / "topology.toml"), "--output", str(self.directory / "cluster")])
        for name in [*WITNESSES, *nodes]:
            self.start_process(name)
        deadline = time.monotonic() + 30
        while subprocess.run(self.build_client_command("check"), capture_output=True, check=False).returncode != 0:
            if time.monotonic() > deadline:
                self.run("check")
            time.sleep(0.1)

    def start_process(self, name: str) -> None:
        configuration = next(self.directory.rglob(f"{name}/config.toml"))
        command = self.build_command(get_host(name), f"{self.binary} {'witness' if name in WITNESSES else 'node'} --config {configuration}")
        with (self.directory / f"{name}.log").open("w") as output:
            environment = os.environ | {"EPOCHLOG_DEV_LIMITS_ON_STDIN": str(configuration.parent)}
            self.processes[name] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output, stderr=output, env=environment, bufsize=0)
        self.limit_disks([name], 0)

    def stop(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.communicate()
        self.processes.clear()

    def limit_disks(self, names: list[str], bytes_per_second: int) -> None:
        """Give each process the emulated queue of `epochlog dev limit`."""
        for name in names:
            pipe = self.processes[name].stdin
            assert pipe is not None
            pipe.write(json.dumps({"disk_bytes_per_second": bytes_per_second}).encode())

    def limit_interfaces(self, copy_count: float) -> None:
        for host in MAIN:
            queue = f"tbf rate {int(copy_count * self.copy_bytes_per_second * 8)}bit burst 128kb latency 100ms" if copy_count else "pfifo"
            run_command(self.build_command(host, f"tc qdisc replace dev eth0 root {queue}"))

    def count_sent_bytes(self, host: str) -> int:
        return int(run_command(self.build_command(host, "cat /sys/class/net/eth0/statistics/tx_bytes")))

    def set_paused(self, names: list[str], is_paused: bool) -> None:
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    def add_standby(self, name: str) -> None:
        self.run(f"standby add {name} --site {get_host(name)} --address {self.get_address(name)} --yes")
        self.start_process(name)

    def write_history(self, mebibytes: int) -> None:
        self.run(f"bench --rate {mebibytes * 1024 // 3} --connections 8 --batch 32 --duration 3s --no-verify")

    def wait_for_standbys(self) -> None:
        deadline = time.monotonic() + 30
        while any((member["lag_bytes"] or 0) > 0 for member in json.loads(self.run("status --json"))["members"]):
            if time.monotonic() > deadline:
                raise TimeoutError("a standby still lags after 30 s")
            time.sleep(0.1)

    def start_reader(self, node: str, is_following: bool = False) -> None:
        start = f"--follow --from {json.loads(self.run('status --json'))['saved_offset']}" if is_following else "--from 0"
        command = self.build_client_command(f"read --node {node} {start}", "south")
        self.processes[f"reader-{len(self.processes)}"] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def measure_load(self, event: Callable[[], object] = lambda: None, load: str = "", warmup_seconds: int = WARMUP_SECONDS) -> Figures:
        """Start event once the warm-up has ended. Copies are what the main site's nodes sent, in multiples of the write rate."""
        arguments = self.arguments
        load = load or f"--rate {arguments.rate} --connections {arguments.connections} --batch {arguments.batch}"
        command = self.build_client_command(f"bench {load} --warmup {warmup_seconds}s --duration {arguments.seconds}s --no-verify --json")
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as generator:
            time.sleep(warmup_seconds + 0.3)
            started_at, sent_bytes = time.monotonic(), [self.count_sent_bytes(host) for host in MAIN]
            read_bytes = self.count_read_bytes()
            event()
            time.sleep(max(0, started_at + arguments.seconds - 0.5 - time.monotonic()))
            seconds = time.monotonic() - started_at
            copies = [(self.count_sent_bytes(host) - before) / seconds / self.copy_bytes_per_second for host, before in zip(MAIN, sent_bytes)]
            read_rate = (self.count_read_bytes() - read_bytes) / seconds / 1e6
            report = json.loads(generator.communicate()[0])
        members: list[dict[str, Any]] = json.loads(self.run("status --json"))["members"]
        return {
            "rate": report["records_per_second"], "p50": report["p50_ms"], "p99": report["p99_ms"], "longest": report["worst_pause_ms"],
            "copies": copies[0], "standby_copies": max(copies[1:]), "read_mb_s": read_rate,
            "lag_mib": max(member["lag_bytes"] or 0 for member in members) / 2**20, "relayed": sum(bool(member.get("relay")) for member in members),
        }

    def count_read_bytes(self) -> int:
        """Return what the nodes have read from the disk."""
        statistics_by_node = (Path(f"/proc/{self.processes[name].pid}/io").read_text().split() for name in MAIN + REMOTE if name in self.processes)
        return sum(int(words[words.index("read_bytes:") + 1]) for words in statistics_by_node)


LONG_HISTORY = 'history_bytes = "4GiB"'


def measure_full_interface(cluster: Cluster, is_control: bool, copy_count: int, policy: str = "", warmup_seconds: int = WARMUP_SECONDS) -> Figures:
    cluster.start(MAIN if is_control else MAIN + REMOTE, f'history_bytes = "256MiB"\n{policy}')
    cluster.limit_interfaces(copy_count)
    return cluster.measure_load(warmup_seconds=WARMUP_SECONDS if is_control else warmup_seconds)


def measure_return(cluster: Cluster, is_control: bool) -> Figures:
    cluster.start(MAIN + REMOTE)
    cluster.set_paused(EAST, True)
    cluster.write_history(300)
    cluster.limit_interfaces(10)
    return cluster.measure_load(lambda: cluster.set_paused(EAST, is_control))


def measure_beside_history(
    cluster: Cluster, is_control: bool, event: Callable[[], object], copy_count: float = 0, is_disk_limited: bool = False, peers: Sequence[str] = ()
) -> Figures:
    cluster.start([*MAIN, *peers], LONG_HISTORY)
    cluster.write_history(cluster.arguments.history_mib)
    cluster.wait_for_standbys()
    cluster.limit_interfaces(copy_count)
    cluster.limit_disks(MAIN, DISK_BYTES_PER_SECOND * is_disk_limited)
    return cluster.measure_load(lambda: is_control or event())


def measure_without_synchronous_standbys(cluster: Cluster, is_control: bool) -> Figures:
    cluster.start(["main-1", "east-1"], f"{LONG_HISTORY}\nsync_standbys = 0")
    cluster.write_history(cluster.arguments.history_mib)
    cluster.wait_for_standbys()
    cluster.limit_interfaces(2)
    return cluster.measure_load(lambda: is_control or [cluster.start_reader("main-1") for _ in range(4)])


def measure_burst(cluster: Cluster, is_control: bool) -> Figures:
    cluster.start(MAIN if is_control else MAIN + REMOTE)
    return cluster.measure_load(load="--connections 16 --batch 64", warmup_seconds=1)


def measure_healthy(cluster: Cluster, is_control: bool) -> Figures:
    return measure_full_interface(cluster, is_control, 0)


# Each takes a new cluster, and whether to leave out what competes with the commits.
SCENARIOS: dict[str, Callable[[Cluster, bool], Figures]] = {
    "healthy": measure_healthy,
    "full4": lambda c, is_control: measure_full_interface(c, is_control, 4),
    "full4-direct": lambda c, is_control: measure_full_interface(c, is_control, 4, "automatic_relay = false"),
    "full6": lambda c, is_control: measure_full_interface(c, is_control, 6, warmup_seconds=6),
    "return": measure_return,
    "join": lambda c, is_control: measure_beside_history(c, is_control, lambda: c.add_standby("south-1"), 4),
    "reader": lambda c, is_control: measure_beside_history(c, is_control, lambda: c.start_reader("main-1"), 4),
    "tail-reader": lambda c, is_control: measure_beside_history(c, is_control, lambda: c.start_reader("main-1", is_following=True), 2.5),
    "standby-reader": lambda c, is_control: measure_beside_history(c, is_control, lambda: [c.start_reader(name) for name in MAIN[1:] * 2], 2.5),
    "lone-reader": measure_without_synchronous_standbys,
    "disk-join": lambda c, is_control: measure_beside_history(c, is_control, lambda: c.add_standby("south-1"), is_disk_limited=True),
    "disk-reader": lambda c, is_control: measure_beside_history(c, is_control, lambda: [c.start_reader(name) for name in MAIN], is_disk_limited=True),
    "shared-join": lambda c, is_control: measure_beside_history(c, is_control, lambda: c.add_standby("east-2"), peers=["east-1"]),
    "deletion": lambda c, is_control: measure_beside_history(c, is_control, lambda: c.run("policy set history_bytes 64MiB --yes")),
    "burst": measure_burst,
}


def run_trial(binary: str, scenario: str, arguments: argparse.Namespace) -> Figures:
    runs = []
    for is_control in (True, False):
        with tempfile.TemporaryDirectory() as directory:
            cluster = Cluster(binary, Path(directory), arguments)
            try:
                cluster.limit_interfaces(0)
                runs.append(SCENARIOS[scenario](cluster, is_control))
            finally:
                cluster.stop()
    control, event = runs
    return (
        {f"control_{key}": control[key] for key in ("rate", "p50", "p99", "longest")} | event
        | {"p99_ratio": event["p99"] / control["p99"], "added_wait": event["longest"] - control["longest"]}
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binaries", nargs="+", metavar="LABEL=BINARY")
    parser.add_argument("--scenarios", default=",".join(SCENARIOS))
    for name, default in {"trials": 3, "seconds": 3, "rate": 40000, "connections": 300, "batch": 1, "history-mib": 600}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    if unknown := set(arguments.scenarios.split(",")) - SCENARIOS.keys():
        parser.error(f"unknown scenarios {sorted(unknown)}; expected some of {list(SCENARIOS)}")
    if any("=" not in binary for binary in arguments.binaries):
        parser.error("each binary must be given as LABEL=BINARY")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the processes and namespaces are removed.
    binaries = dict(binary.split("=", 1) for binary in arguments.binaries)
    with create_network():
        for scenario in arguments.scenarios.split(","):
            trials: dict[str, list[Figures]] = {label: [] for label in binaries}
            for _ in range(arguments.trials):
                for label, binary in binaries.items():
                    trials[label].append(run_trial(str(Path(binary).resolve()), scenario, arguments))
                    print(scenario, label, *(f"{key}={value:.2f}" for key, value in trials[label][-1].items()), flush=True)
            for label, figures in trials.items():
                columns = {key: [trial[key] for trial in figures] for key in figures[0]}
                print("median (range):", scenario, label, *(f"{key}={statistics.median(values):.2f} ({min(values):.2f}..{max(values):.2f})" for key, values in columns.items()), flush=True)


if __name__ == "__main__":
    main()
