"""Run the commands of an epochlog binary, for the benchmark scripts."""

import argparse
import subprocess
from pathlib import Path


def finish_command(process: subprocess.Popen[bytes], timeout_seconds: float = 120) -> bytes:
    output, errors = process.communicate(timeout=timeout_seconds)
    if process.returncode != 0:
        raise RuntimeError(f"{process.args!r} exited with status {process.returncode}: {errors.decode()[-500:]}")
    return output


class CommandRunner:
    """Runs binary in the directory of one cluster."""

    def __init__(self, binary: str, directory: Path, arguments: argparse.Namespace):
        self.binary, self.directory, self.arguments = binary, directory, arguments

    def spawn(self, arguments: str, output: int = subprocess.PIPE) -> subprocess.Popen[bytes]:
        return subprocess.Popen([self.binary, *arguments.split()], cwd=self.directory, stdout=output, stderr=subprocess.PIPE)

    def finish(self, process: subprocess.Popen[bytes]) -> bytes:
        return finish_command(process, timeout_seconds=600)

    def run(self, arguments: str) -> bytes:
        return self.finish(self.spawn(arguments))
