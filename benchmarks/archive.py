#!/usr/bin/env python3
"""Measure the archive against SeaweedFS, with each binary in turn, using only documented commands.

Usage: archive.py [--rounds 3] [--scenarios commits3,commits4,full,outage,idle,read,wal] LABEL=BINARY ...
"""

import argparse
import filecmp
import http.client
import json
import os
import re
import resource
import shutil
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, nullcontext
from pathlib import Path
from typing import Any

from commands import CommandRunner

LOCAL_ENDPOINT = "http://127.0.0.1:7107"
# The nodes sign their requests. The script's own are anonymous.
IDENTITIES = [
    {"name": "anonymous", "actions": ["Admin", "Read", "Write", "List"]},
    {"name": "nodes", "actions": ["Read", "Write", "List"], "credentials": [{"accessKey": "k", "secretKey": "s"}]},
]


def wait_until(condition: Callable[[], object], timeout_seconds: float = 120) -> float:
    """Return the seconds until condition is true."""
    started_at = time.monotonic()
    while not condition():
        if time.monotonic() - started_at > timeout_seconds:
            raise TimeoutError(f"the condition is still false after {timeout_seconds} s")
        time.sleep(0.05)
    return time.monotonic() - started_at


def create_bucket(url: str) -> bool:
    subprocess.run(["curl", "-s", "-X", "PUT", url], capture_output=True, check=False)
    return subprocess.run(["curl", "-sf", "-X", "PUT", "-d", "ready", url + "/ready"], check=False).returncode == 0


@contextmanager
def run_local_store() -> Iterator[None]:
    """Run SeaweedFS in memory and on a quarter of the cores, where it stands for other machines."""
    cores = sorted(os.sched_getaffinity(0))
    ports = "master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port.grpc s3.port".split()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        Path(directory, "identities.json").write_text(json.dumps({"identities": IDENTITIES}))
        command = "weed server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -volume.max=100 -filer -s3 -s3.config=identities.json -s3.port.iceberg=0"
        os.sched_setaffinity(0, cores[: len(cores) // 4])
        server = subprocess.Popen(
            command.split() + [f"-{name}={7100 + index}" for index, name in enumerate(ports)], cwd=directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        os.sched_setaffinity(0, cores[len(cores) // 4 :])
        try:
            yield
        finally:
            server.kill()
            server.wait()


class Cluster(CommandRunner):
    """One site, with a bucket of its own."""

    def __init__(self, binary: str, directory: Path, arguments: argparse.Namespace):
        super().__init__(binary, directory, arguments)
        self.bucket = f"archive-{time.time_ns()}"
        self.bucket_url = f"{arguments.endpoint}/{self.bucket}"

    def start(self, node_count: int, interval: str = "1m") -> None:
        wait_until(lambda: create_bucket(self.bucket_url))
        text = f'version = 1\n[policy]\narchive_interval = "{interval}"\nhistory_bytes = "128MiB"\n'
        text += "".join(f'[[nodes]]\nname = "main-{index + 1}"\nsite = "main"\n' for index in range(node_count))
        text += "".join(f'[[witnesses]]\nname = "witness-{index + 1}"\nsite = "main"\n' for index in range(3))
        (self.directory / "topology.toml").write_text(text)
        self.run("dev up --detach --direct-local --topology topology.toml")
        self.write_settings()
        if self.arguments.encrypt:
            self.run(f"policy set archive_key {self.run('archive key create archive.key').decode().strip()} --yes")

    def write_settings(self, secret: str = "s") -> None:
        text = f'version = 1\nendpoint = "{self.arguments.endpoint}"\naccess_key_id = "k"\nsecret_access_key = "{secret}"\n'
        if self.arguments.encrypt:
            text += f'key_files = ["{self.directory}/archive.key"]\n'
        for directory in [self.directory, *(path.parent for path in self.directory.rglob("main-?/config.toml"))]:
            (directory / "archive.toml").write_text(text)

    def get_status(self) -> Any:
        return json.loads(self.run("status --json"))

    def start_archive(self) -> None:
        self.run(f"policy set archive_url s3://{self.bucket}/{time.time_ns()} --yes")
        wait_until(lambda: self.get_status()["archive"].get("uploader"))

    def await_archived(self) -> float:
        saved_offset = self.get_status()["saved_offset"]
        return wait_until(lambda: (self.get_status()["archive"].get("end_offset") or 0) >= saved_offset)

    def sample_held_megabytes(self, load: subprocess.Popen[bytes], period_seconds: float) -> list[int]:
        samples = []
        while load.poll() is None:
            samples.append(round(self.get_status()["archive"]["held_bytes"] / 1e6))
            time.sleep(period_seconds)
        return samples

    def measure_store(self) -> float:
        """Return the MB/s of 16 parallel reads of 4 MiB, without a lookup or a check."""
        with urllib.request.urlopen(self.bucket_url + "?list-type=2") as response:
            objects = re.findall(r"<Key>([^<]*\.log[^<]*)</Key>.*?<Size>(\d+)</Size>", response.read().decode())

        ranges = iter([(key, offset) for key, size in objects for offset in range(0, int(size), 4 << 20)])

        def read_ranges(_: int) -> int:
            byte_count = 0
            with closing(http.client.HTTPConnection(self.arguments.endpoint.removeprefix("http://"))) as connection:
                for key, offset in ranges:
                    connection.request("GET", f"/{self.bucket}/{key}", headers={"Range": f"bytes={offset}-{offset + (4 << 20) - 1}"})
                    byte_count += len(connection.getresponse().read())
            return byte_count

        started_at = time.monotonic()
        with ThreadPoolExecutor(16) as executor:
            byte_count = sum(executor.map(read_ranges, range(16)))
        return byte_count / 1e6 / (time.monotonic() - started_at)


def measure_commits(cluster: Cluster, node_count: int) -> str:
    """Alternate in one cluster, since two clusters differ by more than the target."""
    cluster.start(node_count)
    load = f"bench --json --no-verify --warmup 1s --duration {cluster.arguments.seconds}s {cluster.arguments.load}"
    without_archive, with_archive = [], []
    cluster.run(load)  # Until segments are recycled, commits are slower.
    for _ in range(3):
        without_archive.append(json.loads(cluster.run(load)))
        cluster.start_archive()
        wait_until(lambda: cluster.get_status()["archive"]["held_bytes"] < 70e6)
        with_archive.append(json.loads(cluster.run(load)))
        archive = cluster.get_status()["archive"]
        cluster.run("policy set archive_url none --yes --allow-history-loss")
    results = []
    for key in ("p50_ms", "p99_ms"):
        before, after = ([round(report[key], 3) for report in reports] for reports in (without_archive, with_archive))
        results.append(f"{key} {before} to {after}, {statistics.median(after) / statistics.median(before):.2f}x")
    return f"{'; '.join(results)}; {archive['uploader']} is {archive['held_bytes'] / 1e6:.0f} MB behind"


def measure_full_load(cluster: Cluster) -> str:
    cluster.start(3, "2s")
    cluster.start_archive()
    load = cluster.spawn(f"bench --json --no-verify --rate 391000 --batch 64 --connections 32 --duration {2 * cluster.arguments.seconds}s")
    samples = cluster.sample_held_megabytes(load, 2)
    report = json.loads(cluster.finish(load))
    return f"writes {report['megabytes_per_second']:.0f} MB/s, p50 {report['p50_ms']:.1f} ms; MB behind {samples}; archived after {cluster.await_archived():.1f} s"


def measure_outage(cluster: Cluster) -> str:
    """Write 10 MB/s to disks of 30, while the store refuses the nodes' keys for 15 s."""
    cluster.start(3)
    cluster.start_archive()
    cluster.run("dev limit main-1 main-2 main-3 --disk-bandwidth 30MB")
    load = cluster.spawn("bench --json --no-verify --rate 10000 --batch 16 --connections 8 --duration 75s")
    time.sleep(5)
    cluster.write_settings("revoked")
    time.sleep(15)
    cluster.write_settings()
    samples = cluster.sample_held_megabytes(load, 5)
    report = json.loads(cluster.finish(load))
    cluster.run("dev limit main-1 main-2 main-3")
    return f"writes {report['megabytes_per_second']:.1f} MB/s; MB behind every 5 s after the outage {samples}"


def measure_idle(cluster: Cluster) -> str:
    cluster.start(3, "2s")
    cluster.start_archive()
    delays = []
    for index in range(6):
        time.sleep(index * 0.37)
        subprocess.run([cluster.binary, "append"], cwd=cluster.directory, input=b"record\n", capture_output=True, check=True)
        saved_at = time.monotonic()
        cluster.await_archived()
        delays.append(time.monotonic() - saved_at)
    return f"one record is archived after {min(delays):.2f} to {max(delays):.2f} s, with an interval of 2 s"


def measure_read(cluster: Cluster) -> str:
    cluster.start(3, "2s")
    cluster.start_archive()
    record_count = int(cluster.arguments.gigabytes * 1e9 / 1024)
    while min(member["first_offset"] for member in cluster.get_status()["members"]) < record_count:
        cluster.run("bench --no-verify --duration 2s --rate 200000 --batch 64 --connections 32")
        wait_until(lambda: cluster.get_status()["archive"]["held_bytes"] < 70e6)
    cluster.await_archived()
    store_rate = cluster.measure_store()
    started_at = time.monotonic()
    cluster.finish(cluster.spawn(f"read --node main-2 --from 0 --count {record_count} --format raw", subprocess.DEVNULL))
    rate = record_count * 1024 / 1e6 / (time.monotonic() - started_at)
    return f"{rate:.0f} MB/s, {rate / store_rate:.0%} of the store's {store_rate:.0f}"


def write_wal(cluster: Cluster, database: Path) -> list[Path]:
    """Return the complete segments of incompressible WAL that a database has written to the log."""
    user = "postgres" if os.geteuid() == 0 else None

    def run_postgres(program: str, *arguments: str) -> str:
        command = [os.path.join(cluster.arguments.bin_directory, program), *arguments]
        return subprocess.run(command, cwd=database, user=user, stdout=subprocess.PIPE, text=True, check=True).stdout.strip()

    def execute(statement: str) -> str:
        return run_postgres("psql", "-h", "127.0.0.1", "-p", "7110", "-U", "epochlog", "-d", "postgres", "-Atc", statement)

    cluster.directory.chmod(0o755)
    for directory in (database, cluster.directory / "backup"):
        directory.mkdir()
        shutil.chown(directory, user or os.geteuid())
    run_postgres("initdb", "-D", ".", "-U", "epochlog", "-A", "trust", "--no-sync")
    run_postgres("pg_ctl", "-D", ".", "-l", "log", "-o", "-p 7110 -h 127.0.0.1 -k '' -c wal_keep_size=64GB -c max_wal_size=64GB -c fsync=off", "start")
    try:
        cluster.run("postgres attach --host 127.0.0.1:7110 --yes")
        wait_until(lambda: execute("SELECT state FROM pg_stat_replication") == "streaming")
        first = execute("SELECT pg_walfile_name(pg_current_wal_lsn())")
        payload = "SELECT string_agg(sha512(n::text::bytea), '') FROM generate_series(1, 131072) n"
        execute(f"SELECT count(pg_logical_emit_message(true, '', ({payload}))) FROM generate_series(1, {int((cluster.arguments.gigabytes + 0.3) * 120)})")
        run_postgres("pg_basebackup", "-h", "127.0.0.1", "-p", "7110", "-U", "epochlog", "-D", "../backup", "-c", "fast", "-X", "none", "--no-sync")
        wait_until(lambda: execute("SELECT flush_lsn >= pg_current_wal_lsn() FROM pg_stat_replication") == "t")
    finally:
        run_postgres("pg_ctl", "-D", ".", "-m", "immediate", "stop")
    return sorted(path for path in (database / "pg_wal").glob("0*") if path.name > first)[: int(cluster.arguments.gigabytes * 60)]


def measure_wal(cluster: Cluster) -> str:
    """Call restore-wal as a recovery does, without the time of the replay."""
    cluster.start(3, "2s")
    cluster.start_archive()
    os.kill(os.getsid(0), 0)  # Read-ahead ends with the leader of its session, so that must be alive.
    segments = write_wal(cluster, cluster.directory / "database")
    cluster.await_archived()
    cluster.run("postgres trim backup --yes")
    wait_until(lambda: max(member["retained_bytes"] for member in cluster.get_status()["members"]) < 250e6)
    os.sync()
    store_rate, results = cluster.measure_store(), []
    (cluster.directory / "postmaster.pid").write_text(f"{os.getpid()}\n{cluster.directory}\n0\n7110\n")
    offline = f"--archive {cluster.get_status()['archive']['url']} --archive-settings archive.toml"
    for label, flags in (("through a node", "--node main-2"), ("without a cluster", offline)):
        started_at = time.monotonic()
        for segment in segments:
            subprocess.run([cluster.binary, "postgres", "restore-wal", *flags.split(), segment.name, segment.name], cwd=cluster.directory, check=True)
        rate = len(segments) * (16 << 20) / 1e6 / (time.monotonic() - started_at)
        results.append(f"{label} {rate:.0f} MB/s, {rate / store_rate:.0%}")
        for segment in segments:
            if not filecmp.cmp(segment, cluster.directory / segment.name, shallow=False):
                raise RuntimeError(f"the restored {segment.name} differs from the database's")
            (cluster.directory / segment.name).unlink()
        os.sync()
    return f"{'; '.join(results)} of the store's {store_rate:.0f}"


SCENARIOS: dict[str, Callable[[Cluster], str]] = {
    "commits3": lambda cluster: measure_commits(cluster, 3),
    "commits4": lambda cluster: measure_commits(cluster, 4),
    "full": measure_full_load,
    "outage": measure_outage,
    "idle": measure_idle,
    "read": measure_read,
    "wal": measure_wal,
}


def measure_flush(directory: Path) -> float:
    """Return the median milliseconds of a durable write of 4 KiB."""
    descriptor, durations = os.open(directory / "flush", os.O_WRONLY | os.O_CREAT | os.O_DSYNC), []
    for _ in range(200):
        started_at = time.monotonic()
        os.pwrite(descriptor, bytes(4096), 0)
        durations.append(time.monotonic() - started_at)
    os.close(descriptor)
    return statistics.median(durations) * 1e3


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("candidates", nargs="+", metavar="LABEL=BINARY")
    parser.add_argument("--scenarios", default=",".join(SCENARIOS))
    parser.add_argument("--encrypt", action="store_true", help="set archive_key")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--gigabytes", type=float, default=2, help="the log that is read")
    parser.add_argument("--load", default="--rate 40000 --connections 300", help="flags of `epochlog bench`")
    parser.add_argument("--seconds", type=int, default=8, help="of load in each sample")
    parser.add_argument("--directory", help="on the disk to measure")
    parser.add_argument("--bin-directory", default="", help="of PostgreSQL's programs, if they are not on PATH")
    parser.add_argument("--endpoint", default=LOCAL_ENDPOINT, help="a SeaweedFS of your own with this script's IDENTITIES (default: start one)")
    arguments = parser.parse_args()
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with run_local_store() if arguments.endpoint == LOCAL_ENDPOINT else nullcontext():
        for name in arguments.scenarios.split(","):
            for label, binary in [candidate.split("=", 1) for candidate in arguments.candidates] * arguments.rounds:
                cluster = Cluster(os.path.abspath(binary), Path(tempfile.mkdtemp(dir=arguments.directory)), arguments)
                try:
                    flush_ms = measure_flush(cluster.directory)
                    result = SCENARIOS[name](cluster)
                    cluster.run("verify")
                    print(f"{name} {label}: {result}; flush {flush_ms:.2f} ms", flush=True)
                finally:
                    cluster.spawn("dev down").communicate()
                    subprocess.run(["curl", "-s", "-X", "DELETE", cluster.bucket_url], check=False)
                    shutil.rmtree(cluster.directory)
                    os.sync()  # The deletion would otherwise delay the next trial's flushes.


if __name__ == "__main__":
    main()
