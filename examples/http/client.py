#!/usr/bin/env python3
"""An epochlog client on the HTTP API, with the standard library only (Python 3.11).

    python3 client.py append CONTEXT_FILE < lines.txt
    python3 client.py follow CONTEXT_FILE OFFSET COUNT

Appends are stored once, and a follower sees each record once, through any failover.
"""

import base64
import hashlib
import http.client
import json
import ssl
import struct
import sys
import time
import tomllib
import zlib
from collections.abc import Iterator, Sequence
from contextlib import closing
from itertools import islice
from pathlib import Path
from typing import Any

SOCKET_TIMEOUT_SECONDS = 5.0
RETRY_INTERVAL_SECONDS = 0.1
TRANSPORT_ERRORS = (OSError, http.client.HTTPException)
RETRYABLE_CODES = {"not_primary", "unavailable", "overloaded", "deposed", "timeout", "removed", "lagging", "damaged"}


class RefusedError(Exception):
    """The request failed. If it was an append, it is not in the log and never will be."""


class UnknownOutcomeError(Exception):
    """The append may be in the log, or may yet be."""


class Client:
    """One producer, with one append in flight. It is not safe for concurrent use."""

    def __init__(self, context_path: Path, timeout_seconds: float = 30.0) -> None:
        context = tomllib.loads(context_path.read_text(encoding="utf-8-sig"))
        files = {key: context_path.parent / path for key, path in context["tls"].items()}
        self._tls = ssl.create_default_context(cafile=files["authority"])
        self._tls.load_cert_chain(files["certificate"], files["key"])
        self._addresses: list[str] = [node["address"] for node in context["nodes"]]
        self._timeout_seconds = timeout_seconds
        self._connection = self._create_connection()
        self._producer: str | None = None
        self._sequence = 0

    def append_records(self, records: Sequence[bytes], expected_offset: int | None = None) -> int:
        """Append the records atomically, and return the offset of the first."""
        body = b"".join(struct.pack(">I", len(record)) + record for record in records)
        condition = "" if expected_offset is None else f"&expected_offset={expected_offset}"
        self._sequence += 1
        may_be_stored = False
        failure: object = None
        deadline = time.monotonic() + self._timeout_seconds
        while time.monotonic() < deadline:
            is_sent = False
            try:
                if self._producer is None:
                    reply = self._post("/v1/producers", b"")
                    self._producer = reply.get("producer")
                if self._producer is not None:
                    if self._connection.sock is None:
                        self._connection.connect()
                    is_sent = True
                    reply = self._post(f"/v1/records?producer={self._producer}&sequence={self._sequence}&timeout=3s{condition}", body)
            except TRANSPORT_ERRORS as error:
                reply = {"code": "unavailable", "message": repr(error)}
            if reply.get("outcome") == "saved":
                return int(reply["offset"])
            failure = reply["message"]
            if reply["code"] == "expired":
                self._producer = None
                if may_be_stored:
                    break
                continue  # No attempt can have been stored, so a new producer is safe.
            # A refused retry does not settle an earlier attempt.
            may_be_stored |= is_sent and reply.get("outcome") != "refused"
            if reply["code"] not in RETRYABLE_CODES:
                break
            self._select_next_node(reply.get("primary", {}).get("address"))
        raise UnknownOutcomeError(failure) if may_be_stored else RefusedError(failure)

    def follow_records(self, offset: int, max_lag: str = "5s") -> Iterator[tuple[int, bytes]]:
        """Yield (offset, record) from offset on, moving to another node when one fails or lags."""
        previous_term = 0
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            failure: dict[str, Any] = {"code": "unavailable", "message": "the stream was interrupted"}
            try:
                with closing(self._create_connection()) as connection:
                    connection.request("GET", f"/v1/records?from={offset}&previous_term={previous_term}&follow=true&max_lag={max_lag}")
                    for text in connection.getresponse():
                        if not text.endswith(b"\n"):
                            break
                        line = json.loads(text)
                        if "code" in line:
                            failure = line
                            break
                        if line["type"] == "record":
                            record = base64.b64decode(line["base64"])
                            if zlib.crc32(record) != line["crc32"]:
                                failure = {"code": "damaged", "message": f"record {line['offset']} does not match its crc32"}
                                break
                            yield line["offset"], record
                            offset, previous_term = line["offset"] + 1, line["term"]
                        deadline = time.monotonic() + self._timeout_seconds
            except TRANSPORT_ERRORS as error:
                failure["message"] = repr(error)
            # out_of_range can mean that this node is behind the previous one.
            if failure["code"] not in RETRYABLE_CODES | {"out_of_range"} or time.monotonic() > deadline:
                raise RefusedError(failure["message"])
            self._select_next_node(None)

    def _create_connection(self) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(self._addresses[0], context=self._tls, timeout=SOCKET_TIMEOUT_SECONDS)

    def _select_next_node(self, preferred_address: str | None) -> None:
        time.sleep(RETRY_INTERVAL_SECONDS)
        self._addresses.append(self._addresses.pop(0))
        if preferred_address is not None:
            self._addresses = [preferred_address, *(address for address in self._addresses if address != preferred_address)]
        self._connection.close()
        self._connection = self._create_connection()

    def _post(self, path: str, body: bytes) -> dict[str, Any]:
        digest = base64.b64encode(hashlib.sha256(body).digest()).decode()
        headers = {"Content-Type": "application/vnd.epochlog.records", "Content-Digest": f"sha-256=:{digest}:"}
        self._connection.request("POST", path, body, headers)
        reply: dict[str, Any] = json.load(self._connection.getresponse())
        return reply


def main() -> None:
    match sys.argv[1:]:
        case ["append", context_path]:
            client = Client(Path(context_path))
            for line in sys.stdin.buffer:
                print(client.append_records([line.removesuffix(b"\n")]), flush=True)
        case ["follow", context_path, offset, count]:
            for _, record in islice(Client(Path(context_path)).follow_records(int(offset)), int(count)):
                sys.stdout.buffer.write(record + b"\n")
                sys.stdout.buffer.flush()
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
