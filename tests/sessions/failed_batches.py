"""Fails a batch in each way that precedes its start, and checks that nothing then runs under the previous role.

Every case runs in three sessions of `tenant_a`, and all cases share one overload or outage:

| The batch fails at | A later batch has arrived | Expected |
|---|---|---|
| A limit of the node | No | FATAL 53300 or 58000 |
| A cancel request or `statement_timeout` | Yes | FATAL 57014 |
| A cancel request or `statement_timeout` | No | ERROR 57014, and the session continues as in PostgreSQL |
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from enum import Enum, auto
from itertools import product
from typing import NamedTuple

from harness import Cluster, wait_until
from harness.polling import wait_for_readable
from harness.wire import SYNC, WireClient, build_bind, build_execute, build_parse, build_query, parse_error
from sessions.regressions.test_cancel_lost_in_pipeline import send_cancel_request
from sessions.test_refused_batches import MAX_BACKENDS, hold_all_backends, run_batch, summarize_reply

SCHEMA = """
CREATE ROLE tenant_a; CREATE ROLE tenant_b;
CREATE TABLE notes (owner text, body text); INSERT INTO notes VALUES ('tenant_a', 'of a'), ('tenant_b', 'of b');
ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own_notes ON notes USING (owner = current_user);
GRANT SELECT ON notes TO PUBLIC; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC;
CREATE FUNCTION enter_tenant(name text) RETURNS text RETURN set_config('role', name, false);
CREATE FUNCTION enter_b() RETURNS void LANGUAGE plpgsql AS $$ BEGIN IF true THEN SET ROLE tenant_b; END IF; END $$;
CREATE FUNCTION run_text(sql text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE sql; END $$"""
READ = build_query("SELECT body FROM notes")
SET_ROLE = build_query("SET ROLE tenant_b")
BEGIN, COMMIT, ROLLBACK = (build_query(command) for command in ("BEGIN", "COMMIT", "ROLLBACK"))
# The replies to READ.
AS_A, AS_B = ["of a", "SELECT 1", "I"], ["of b", "SELECT 1", "I"]
OVERLOAD_SETTINGS = {"settings.max_backends": MAX_BACKENDS}
OUTAGE_SETTINGS = {
    "pooled": {"settings.retry_timeout_ms": 5000},
    "dedicated": {"settings.retry_timeout_ms": 5000, "settings.backend_pool_size": 0},
}
TIMEOUT_MS = 500


class Failure(Enum):
    NODE_LIMIT = auto()
    CLIENT_LIMIT_IN_PIPELINE = auto()
    CLIENT_LIMIT = auto()


class QueueCase(NamedTuple):
    # With more than one, the session never continues.
    failed_batches: Sequence[bytes]
    # What a session that continues sends before READ, and the errors of those batches.
    later_batches: Sequence[bytes] = ()
    expected_reply: list[str] = AS_A
    expected_sqlstates: Sequence[str] = ()


class OutageCase(NamedTuple):
    # Gives the session its state and `statement_timeout`.
    prepare_session: Callable[[WireClient, int], None]
    failed_messages: bytes
    # What a session that continues sends before READ.
    later_batches: Sequence[bytes] = ()
    expected_reply: list[str] = AS_A
    # The rest of the failed batch, which the client sends once it has read the error.
    skipped_messages: bytes = b""


def build_queries(*statements: str) -> list[bytes]:
    return [build_query(sql) for sql in statements]


def build_calls(sql: str, *rows: tuple[str, ...]) -> bytes:
    return build_parse("", sql) + b"".join(build_bind("", *row) + build_execute() for row in rows) + SYNC


def send_input(client: WireClient, data: bytes) -> None:
    with suppress(ConnectionError):
        client.socket.sendall(data)


def read_session_end(client: WireClient) -> str:
    """Returns the SQLSTATE of the FATAL error. No batch may be answered after the first error, even one sent later."""
    messages = client.read_until(b"E")[-1:]
    send_input(client, READ)
    messages += client.read_until(b"CDZ")
    assert {tag for tag, _ in messages} == {b"E"}, messages
    error = parse_error(messages[-1][1])
    assert (error["S"], error["V"]) == ("FATAL", "FATAL"), messages
    return error["C"]


def cancel_until_answered(client: WireClient, key_data: bytes) -> None:
    """The gateway ignores a request that precedes the batch."""

    def is_answered() -> bool:
        send_cancel_request(client, key_data)
        return bool(wait_for_readable([client.socket], 0.05))

    wait_until(is_answered, "a reply", 60)


def run_until_served(client: WireClient, batch: bytes) -> list[str]:
    """Repeats `batch` while a stall of the machine causes a timeout."""
    while (reply := run_batch(client, batch))[-2:] == ["57014", "I"]:
        pass
    return reply


def open_session(stack: ExitStack, cluster: Cluster) -> tuple[WireClient, bytes]:
    """Returns a client with the role `tenant_a`, and its key for cancel requests."""
    client = stack.enter_context(WireClient(cluster.get_postgres_url()))
    key_data = dict(client.log_in())[b"K"]
    assert run_batch(client, build_query("SET ROLE tenant_a")) == ["SET", "I"]
    return client, key_data


def check_queue_errors(start_cluster, cases: Mapping[str, QueueCase], schema: str = "") -> Cluster:
    cluster = start_cluster(OVERLOAD_SETTINGS, computes=1)
    cluster.query(f"{SCHEMA}; {schema}")
    keys = [
        (name, failure)
        for name, failure in product(cases, Failure)
        if failure != Failure.CLIENT_LIMIT or len(cases[name].failed_batches) == 1
    ]
    with ExitStack() as stack, ThreadPoolExecutor(len(keys)) as sender:
        sessions = {key: open_session(stack, cluster) for key in keys}
        with hold_all_backends(cluster):
            for (name, failure), (client, key_data) in sessions.items():
                later_batch = READ if failure == Failure.CLIENT_LIMIT_IN_PIPELINE else b""
                # A long batch fills the socket's buffers.
                sender.submit(send_input, client, b"".join(cases[name].failed_batches) + later_batch)
                if failure != Failure.NODE_LIMIT:
                    cancel_until_answered(client, key_data)
            for (name, failure), (client, _) in sessions.items():
                if failure == Failure.CLIENT_LIMIT:
                    assert summarize_reply(client.read_until()) == ["57014", "I"], name
                else:
                    assert read_session_end(client) == ("53300" if failure == Failure.NODE_LIMIT else "57014"), name
        for (name, failure), (client, _) in sessions.items():
            if failure == Failure.CLIENT_LIMIT:
                messages = [each for batch in cases[name].later_batches for each in client.exchange_messages(batch)]
                sqlstates = [parse_error(body)["C"] for tag, body in messages if tag == b"E"]
                assert sqlstates == list(cases[name].expected_sqlstates), name
                assert run_batch(client, READ) == cases[name].expected_reply, name
    return cluster


def check_failed_statements(start_cluster, statements: Sequence[str], schema: str = "") -> None:
    check_queue_errors(start_cluster, {sql: QueueCase(build_queries(sql)) for sql in statements}, schema)


@contextmanager
def suspend_catalog_lease(cluster: Cluster) -> Iterator[None]:
    with WireClient(cluster.get_postgres_url()) as probe:

        def is_lease_expired() -> bool:
            # A stall of the machine can cause a single timeout.
            return all("57014" in run_batch(probe, build_query("SELECT now()")) for _ in range(2))

        probe.log_in(statement_timeout=str(TIMEOUT_MS))
        # PREPARE pins the session, so that it needs no other backend in the outage.
        wait_until(lambda: "PREPARE" in run_batch(probe, build_query("PREPARE one AS SELECT 1")), "a backend", 60)
        paused_nodes = cluster.get_node_names("log")[:2]
        cluster.pause_node(*paused_nodes)
        try:
            wait_until(is_lease_expired, "the end of the lease", 60)
            yield
        finally:
            cluster.resume_node(*paused_nodes)
        wait_until(lambda: "SELECT 1" in run_batch(probe, build_query("SELECT now()")), "a new lease", 60)


def check_outage_errors(start_cluster, settings, cases: Mapping[str, OutageCase], schema: str = "") -> None:
    """Each session must keep its backend until the outage."""
    cluster = start_cluster(settings, computes=1)
    cluster.query(f"{SCHEMA}; {schema}")
    with ExitStack() as stack:
        clients = {key: open_session(stack, cluster)[0] for key in product(cases, Failure)}
        for (name, failure), client in clients.items():
            cases[name].prepare_session(client, 0 if failure == Failure.NODE_LIMIT else TIMEOUT_MS)
        with suspend_catalog_lease(cluster):
            for (name, failure), client in clients.items():
                rest = cases[name].skipped_messages + READ if failure == Failure.CLIENT_LIMIT_IN_PIPELINE else b""
                send_input(client, cases[name].failed_messages + rest)
            for (name, failure), client in clients.items():
                if failure == Failure.CLIENT_LIMIT:
                    assert summarize_reply(client.read_until(b"E")) == ["57014"], name
                    assert run_batch(client, cases[name].skipped_messages) in (["I"], ["E"]), name
                else:
                    assert read_session_end(client) == ("58000" if failure == Failure.NODE_LIMIT else "57014"), name
        replies = {}
        for name, case in cases.items():
            for batch in [*case.later_batches, READ]:
                replies[name] = run_until_served(clients[name, Failure.CLIENT_LIMIT], batch)
        assert replies == {name: case.expected_reply for name, case in cases.items()}


def prepare_block(*batches: bytes) -> Callable[[WireClient, int], None]:
    """Returns an `OutageCase.prepare_session` that runs `batches` in a block."""

    def prepare_session(client: WireClient, timeout_ms: int) -> None:
        # A named portal keeps the unnamed one open. It comes last, so that a stall of the machine fails nothing.
        set_timeout = build_parse("timeout", f"SET LOCAL statement_timeout = {timeout_ms}")
        set_timeout += build_bind("timeout", portal="timeout") + build_execute("timeout") + SYNC
        for batch in [BEGIN, *batches, set_timeout]:
            assert run_batch(client, batch)[-1] == "T"

    return prepare_session
