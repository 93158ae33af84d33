#!/usr/bin/env python3
"""Time how standbys join and catch up, with each binary in turn, using only documented commands.

Usage: join.py [--rounds 3] [--scenarios peer,site40,site150,paused,segments] LABEL=BINARY ...
"""

import argparse
import json
import os
import re
import resource
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from commands import CommandRunner

LINK_BYTES_PER_SECOND = 100e6
NODES = {"main-1": "main", "main-2": "main", "main-3": "main", "east-1": "east"}
# The witness makes the site south exist before it has a node.
WITNESSES = {"witness-1": "main", "witness-2": "main", "witness-3": "south"}


class Cluster(CommandRunner):
    """Three nodes, and one 40 ms away, that release no log."""

    def start(self, policy: str = "") -> None:
        text = f'[policy]\n{policy}\n[[links]]\nsites = ["main", "east"]\nround_trip = "40ms"\n'
        for table, sites, port in (("nodes", NODES, 7001), ("witnesses", WITNESSES, 7011)):
            for index, (name, site) in enumerate(sites.items()):
                text += f'[[{table}]]\nname = "{name}"\nsite = "{site}"\naddress = "127.0.0.1:{port + index}"\n'
        (self.directory / "topology.toml").write_text(text)
        self.run("dev up --detach --direct-local --history-bytes 64GiB --topology topology.toml")

    def get_member(self, name: str) -> dict[str, Any]:
        return next(member for member in json.loads(self.run("status --json"))["members"] if member["name"] == name)

    def get_metric(self, address: str, name: str) -> float:
        """Return 0 if the process does not answer, or lacks the metric."""
        tls = ".epochlog/admin/tls"
        command = f"curl -s -m 2 --cacert {tls}/authority.pem --cert {tls}/certificate.pem --key {tls}/key.pem https://{address}/metrics"
        text = subprocess.run(command.split(), cwd=self.directory, capture_output=True, text=True, check=False).stdout
        found = re.search(rf"^epochlog_{name} (\S+)$", text, re.MULTILINE)
        return float(found[1]) if found else 0

    def find_address(self, name: str) -> str:
        listed = json.loads(self.run("dev list --json"))["processes"]
        return next((process["address"] for process in listed if process["name"] == name), "")

    def sum_metric(self, nodes: list[str], name: str) -> float:
        return sum(self.get_metric(self.find_address(node), name) for node in nodes)

    def fill(self) -> None:
        while self.get_member("main-1")["retained_bytes"] < self.arguments.gigabytes * 1e9:
            self.run("bench --no-verify --duration 1s --connections 8 --depth 4 --batch 128")
        wait_until(lambda: self.get_member("east-1")["held_bytes"] == 0)

    def start_load(self) -> subprocess.Popen[bytes]:
        load = self.spawn(f"bench --json --timeline --warmup 2s --duration 0 {self.arguments.load}")
        assert load.stderr is not None
        load.stderr.readline()
        time.sleep(2 + self.arguments.seconds)
        return load

    def compare_latency(self, load: subprocess.Popen[bytes], busy_seconds: float) -> str:
        """Compare the mean of the p99s of each 100 ms, before the event and during it."""
        load.send_signal(signal.SIGINT)
        periods = [period["p99_ms"] for period in json.loads(load.communicate(timeout=600)[0])["timeline"]]
        before, during = periods[: 10 * self.arguments.seconds], periods[10 * self.arguments.seconds :][: max(1, int(10 * busy_seconds))]
        return f"p99 {sum(before) / len(before):.2f} -> {sum(during) / len(during):.2f} ms"

    def add_standbys(self, names: list[str], site: str) -> tuple[float, float]:
        """Return the seconds until the first is current, and until all are complete."""
        started_at, additions = time.monotonic(), [self.spawn(f"dev add {name} --site {site}") for name in names]
        wait_until(lambda: bool(self.find_address(names[0])))
        address = self.find_address(names[0])
        wait_until(lambda: self.get_metric(address, "node_readable") == 1 or additions[0].poll() is not None)
        current_seconds = time.monotonic() - started_at
        for addition in additions:
            self.finish(addition)
        return current_seconds, time.monotonic() - started_at


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 600
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("the condition is still false after 600 s")
        time.sleep(0.02)


def measure_peer(cluster: Cluster, is_loaded: bool = True) -> str:
    cluster.start()
    cluster.fill()
    load = cluster.start_load() if is_loaded else None
    history_bytes = cluster.get_member("main-1")["retained_bytes"]
    current, complete = cluster.add_standbys(["east-2"], "east")
    remote_bytes = cluster.sum_metric(["main-1", "main-2", "main-3"], "backfill_sent_bytes_total")
    return (
        f"{history_bytes / 1e9:.2f} GB: current {current:.2f} s, complete {complete:.2f} s, {history_bytes / complete / 1e6:.0f} MB/s, "
        f"backfill from the main site {remote_bytes / 1e6:.0f} MB; {cluster.compare_latency(load, complete) if load else 'no load'}"
    )


def measure_site(cluster: Cluster, round_trip: str) -> str:
    cluster.start()
    cluster.fill()
    for site in ("main", "east"):
        cluster.run(f"dev link {site} south --rtt {round_trip} --bandwidth {LINK_BYTES_PER_SECOND / 1e6:.0f}MB/s")
    history_bytes = cluster.get_member("main-1")["retained_bytes"]
    count_sent = lambda: sum(cluster.sum_metric(list(NODES), name) for name in ("backfill_sent_bytes_total", "replication_bytes_total"))
    sent_bytes = count_sent()
    current, complete = cluster.add_standbys(["south-1", "south-2", "south-3"], "south")
    return (
        f"{history_bytes / 1e9:.2f} GB to 3 nodes: current {current:.2f} s, complete {complete:.2f} s, "
        f"{history_bytes / complete / LINK_BYTES_PER_SECOND:.0%} of the link, crossed it {(count_sent() - sent_bytes) / history_bytes:.2f} times"
    )


def measure_paused(cluster: Cluster) -> str:
    cluster.start()
    cluster.run("dev add east-2 --site east")
    cluster.run("dev pause east-2")
    cluster.fill()
    load, address = cluster.start_load(), cluster.find_address("east-2")
    lag_bytes, started_at = cluster.get_member("main-1")["retained_bytes"], time.monotonic()
    cluster.run("dev resume east-2")
    wait_until(lambda: 0 < cluster.get_metric(address, "node_lag_seconds") < 0.5)
    seconds = time.monotonic() - started_at
    return f"{lag_bytes / 1e9:.2f} GB behind: caught up in {seconds:.2f} s, {lag_bytes / seconds / 1e6:.0f} MB/s; {cluster.compare_latency(load, seconds)}"


def measure_segments(cluster: Cluster) -> str:
    """Each batch ends a segment, so a small log has the segment count of a large one."""
    cluster.start('segment_bytes = "1KiB"')
    log_directory = next(cluster.directory.glob(".epochlog/east-1/**/log"))
    while len(os.listdir(log_directory)) < cluster.arguments.segments:
        cluster.run("bench --no-verify --duration 5s --depth 1 --size 1024")
    segment_count = len(os.listdir(log_directory))
    current, complete = cluster.add_standbys(["east-2"], "east")
    return f"{segment_count} segments, as in {segment_count * 64 / 2**20:.1f} TiB: current {current:.2f} s, complete {complete:.2f} s"


SCENARIOS: dict[str, Callable[[Cluster], str]] = {
    "peer": measure_peer,
    "quiet": lambda cluster: measure_peer(cluster, is_loaded=False),
    "site40": lambda cluster: measure_site(cluster, "40ms"),
    "site150": lambda cluster: measure_site(cluster, "150ms"),
    "paused": measure_paused,
    "segments": measure_segments,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("candidates", nargs="+", metavar="LABEL=BINARY")
    parser.add_argument("--scenarios", default="peer,site40,site150,paused", help="any of " + ",".join(SCENARIOS))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--gigabytes", type=float, default=2, help="the history before the event")
    parser.add_argument("--segments", type=int, default=163840)
    parser.add_argument("--load", default="--rate 40000 --connections 3000", help="flags of `epochlog bench`")
    parser.add_argument("--seconds", type=int, default=8, help="of load before the event")
    parser.add_argument("--directory", help="on the disk to measure")
    arguments = parser.parse_args()
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    for name in arguments.scenarios.split(","):
        for label, binary in [candidate.split("=", 1) for candidate in arguments.candidates] * arguments.rounds:
            cluster = Cluster(os.path.abspath(binary), Path(tempfile.mkdtemp(dir=arguments.directory)), arguments)
            try:
                result = SCENARIOS[name](cluster)
                cluster.run("verify")
                address = cluster.find_address("main-1")
                flush_seconds = cluster.get_metric(address, "flush_duration_seconds_sum") / cluster.get_metric(address, "flush_duration_seconds_count")
                print(f"{name} {label}: {result}; mean flush {flush_seconds * 1e3:.2f} ms", flush=True)
            finally:
                cluster.spawn("dev down").communicate()
                shutil.rmtree(cluster.directory)
                os.sync()  # The deletion would otherwise delay the next trial's flushes.


if __name__ == "__main__":
    main()
