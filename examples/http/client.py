#!/usr/bin/env python3
"""An epochlog client on the HTTP API, with the standard library only (Python 3.11).

    python3 client.py append CONTEXT_FILE < lines.txt
    python3 client.py follow CONTEXT_FILE 0 COUNT
    python3 client.py follow CONTEXT_FILE @CURSOR_FILE COUNT
    python3 client.py consume CONTEXT_FILE CONSUMER COUNT

Appends are stored once, and a follower sees each record once, through any failover.

A follower starts at offset 0, or resumes after the cursor that it keeps in CURSOR_FILE. It cannot resume at
an offset: a failover with data loss reuses offsets, and only a cursor detects that.

A consumer, which `epochlog consumer create` has registered, leaves its cursor to the cluster. The nodes keep the
records after its last commit, even through a trim. If it is killed, it gets those again.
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
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, suppress
from itertools import islice
from pathlib import Path
from typing import Any
from urllib.parse import quote

SOCKET_TIMEOUT_SECONDS = 5.0
RETRY_INTERVAL_SECONDS = 0.1
COMMIT_INTERVAL_SECONDS = 1.0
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
        self._witness_addresses: list[str] = [witness["address"] for witness in context.get("witnesses", [])]
        self._timeout_seconds = timeout_seconds
        self._connection = self._create_connection()
        self._producer: str | None = None
        self._sequence = 0

    def append_records(self, records: Sequence[bytes], after: str | None = None) -> str:
        """Append the records atomically, and return the cursor of the last. With after, the log must end with that cursor."""
        body = b"".join(struct.pack(">I", len(record)) + record for record in records)
        condition = "" if after is None else f"&after={quote(after)}"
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
                return str(reply["cursor"])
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

    def call_consumer(self, name: str, action: str, body: dict[str, Any] | None = None) -> dict[str, Any]:
        """Send "resume" or "commit" to the primary, and return the consumer. Both are safe to repeat."""
        encoded = b"" if body is None else json.dumps(body).encode()
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            try:
                reply = self._post(f"/v1/consumers/{quote(name, safe='')}/{action}", encoded, "application/json")
            except TRANSPORT_ERRORS as error:
                reply = {"code": "unavailable", "message": repr(error)}
            if "code" not in reply:
                return dict(reply["consumer"])
            if reply["code"] not in RETRYABLE_CODES:
                raise RefusedError(reply["message"])
            if time.monotonic() > deadline:
                raise UnknownOutcomeError(reply["message"])
            self._select_next_node(reply.get("primary", {}).get("address"))

    def follow_records(self, after: str | None, on_progress: Callable[[], None] = lambda: None, max_lag: str = "5s") -> Iterator[tuple[str, bytes, bool]]:
        """Yield (cursor, record, is_continued) after a cursor, or from offset 0, moving to another node when one fails or lags.

        It calls on_progress after each group of records, and twice a second while there is none.
        """
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            failure: dict[str, Any] = {"code": "unavailable", "message": "the stream was interrupted"}
            try:
                with closing(self._create_connection()) as connection:
                    start = "from=0" if after is None else f"after={quote(after)}"
                    connection.request("GET", f"/v1/records?{start}&follow=true&max_lag={quote(max_lag)}")
                    response = connection.getresponse()
                    for text in response:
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
                            after = line["cursor"]
                            yield after, record, line.get("continued", False)
                        else:
                            on_progress()
                        deadline = time.monotonic() + self._timeout_seconds
            except TRANSPORT_ERRORS as error:
                failure["message"] = repr(error)
            # out_of_range can mean that this node is behind the previous one.
            if failure["code"] not in RETRYABLE_CODES | {"out_of_range"} or time.monotonic() > deadline:
                raise RefusedError(failure["message"])
            self._select_next_node(None)

    def _create_connection(self, address: str | None = None) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(address or self._addresses[0], context=self._tls, timeout=SOCKET_TIMEOUT_SECONDS)

    def _refresh_addresses(self) -> None:
        """Ask one witness for the nodes, since those of the context file may all have retired."""
        if not self._witness_addresses:
            return
        self._witness_addresses.append(self._witness_addresses.pop(0))
        with suppress(*TRANSPORT_ERRORS), closing(self._create_connection(self._witness_addresses[0])) as connection:
            connection.request("GET", "/v1/configuration")
            configuration = json.load(connection.getresponse())
            if current := [member["address"] for member in configuration.get("members", [])]:
                self._addresses = [address for address in dict.fromkeys(self._addresses + current) if address in current]
                self._witness_addresses = list(dict.fromkeys(self._witness_addresses + [witness["address"] for witness in configuration["witnesses"]]))

    def _select_next_node(self, preferred_address: str | None) -> None:
        time.sleep(RETRY_INTERVAL_SECONDS)
        self._addresses.append(self._addresses.pop(0))
        if preferred_address is None:
            self._refresh_addresses()
        else:
            self._addresses = [preferred_address, *(address for address in self._addresses if address != preferred_address)]
        self._connection.close()
        self._connection = self._create_connection()

    def _post(self, path: str, body: bytes, content_type: str = "application/vnd.epochlog.records") -> dict[str, Any]:
        digest = base64.b64encode(hashlib.sha256(body).digest()).decode()
        headers = {"Content-Type": content_type, "Content-Digest": f"sha-256=:{digest}:"}
        self._connection.request("POST", path, body, headers)
        reply: dict[str, Any] = json.load(self._connection.getresponse())
        return reply


def print_records(client: Client, cursor_path: Path | None, count: int) -> None:
    """Print count records. An application would store the cursor in the transaction that applies its record."""
    after = cursor_path.read_text().strip() if cursor_path and cursor_path.exists() else None
    for cursor, record, _ in islice(client.follow_records(after), count):
        sys.stdout.buffer.write(record + b"\n")
        sys.stdout.buffer.flush()
        if cursor_path:
            temporary_path = cursor_path.with_name(cursor_path.name + ".new")
            temporary_path.write_text(cursor + "\n")
            temporary_path.replace(cursor_path)


def consume_records(client: Client, name: str, count: int) -> None:
    """Print count records after the consumer's cursor, and commit once a second and at the end."""
    consumer = client.call_consumer(name, "resume")
    committed = printed = consumer.get("cursor")
    committed_at = time.monotonic()

    def commit_printed(min_interval_seconds: float = COMMIT_INTERVAL_SECONDS) -> None:
        nonlocal committed, committed_at
        if printed != committed and time.monotonic() - committed_at >= min_interval_seconds:
            client.call_consumer(name, "commit", {"id": consumer["id"], "cursor": printed})
            committed, committed_at = printed, time.monotonic()

    for number, (cursor, record, is_continued) in enumerate(islice(client.follow_records(committed, commit_printed), count), 1):
        sys.stdout.buffer.write(record + b"\n")
        sys.stdout.buffer.flush()
        if not is_continued or number == count:  # After a crash, the next run then starts with a whole append.
            printed = cursor
    commit_printed(0)


def main() -> None:
    match sys.argv[1:]:
        case ["append", context_path]:
            client = Client(Path(context_path))
            for line in sys.stdin.buffer:
                print(client.append_records([line.removesuffix(b"\n")]), flush=True)
        case ["follow", context_path, "0", count]:
            print_records(Client(Path(context_path)), None, int(count))
        case ["follow", context_path, start, count] if start.startswith("@"):
            print_records(Client(Path(context_path)), Path(start[1:]), int(count))
        case ["consume", context_path, name, count]:
            consume_records(Client(Path(context_path)), name, int(count))
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
