"""Close, a lone Sync and DEALLOCATE succeed in an overload and in an outage.

Drivers send them inside the call of another statement, after its commit, and report their errors as that statement's.
"""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import psycopg
import pytest

from harness import Cluster
from harness.wire import FLUSH, SYNC, WireClient, build_bind, build_execute, build_message, build_parse, build_query
from sessions.failed_batches import cancel_until_answered, run_until_served, suspend_catalog_lease
from sessions.test_refused_batches import MAX_BACKENDS, build_call, hold_all_backends, run_batch, summarize_reply

CLOSE = build_message(b"C", b"Sevicted\0")
DEALLOCATE = build_query("DEALLOCATE evicted")
# Each batch, the tags of its reply, and the statements that remain.
CASES = {
    "Close": (CLOSE + SYNC, b"3Z", "kept"),
    "Close and Flush": (CLOSE + FLUSH + SYNC, b"3Z", "kept"),
    "absent names": (
        build_message(b"C", b"Sabsent\0") + build_message(b"C", b"Pkept\0") + SYNC,
        b"33Z",
        "evicted kept",
    ),
    "Sync": (SYNC, b"Z", "evicted kept"),
    "Flush and Sync": (FLUSH + SYNC, b"Z", "evicted kept"),
    "DEALLOCATE": (DEALLOCATE, b"CZ", "kept"),
    "extended DEALLOCATE": (build_call('DEALLOCATE PREPARE "evicted"') + SYNC, b"12CZ", "kept"),
    "DEALLOCATE ALL": (build_query("DEALLOCATE ALL"), b"CZ", ""),
}
LIST_STATEMENTS = build_query("SELECT string_agg(name, ' ' ORDER BY name) FROM pg_prepared_statements")


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)


@pytest.fixture(scope="module")
def short_queue_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 3000}, computes=1)


@pytest.fixture(scope="module")
def dedicated_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.backend_pool_size": 0}, computes=1)


@contextmanager
def open_client(cluster: Cluster, timeout_ms: int) -> Iterator[tuple[WireClient, bytes]]:
    """Yields a client with the statements `evicted` and `kept`, and its key for cancel requests."""
    with WireClient(cluster.get_postgres_url()) as client:
        key_data = dict(client.log_in())[b"K"]
        for name in "evicted", "kept":
            assert run_until_served(client, build_parse(name, "SELECT 1") + SYNC) == ["I"]
        assert run_until_served(client, build_query(f"SET statement_timeout = {timeout_ms}")) == ["SET", "I"]
        yield client, key_data


def read_reply_tags(client: WireClient) -> bytes:
    return b"".join(tag for tag, _ in client.read_until())


def check_cases(cluster: Cluster, begin_fault, timeout_ms: int = 0, should_cancel: bool = False) -> None:
    """Runs all of `CASES` inside one `begin_fault(cluster)`."""
    with ExitStack() as stack:
        clients = {name: stack.enter_context(open_client(cluster, timeout_ms)) for name in CASES}
        with begin_fault(cluster):
            for name, (client, key_data) in clients.items():
                client.socket.sendall(CASES[name][0])
                if should_cancel:
                    cancel_until_answered(client, key_data)
            assert {name: read_reply_tags(client) for name, (client, _) in clients.items()} == {
                name: tags for name, (_, tags, _) in CASES.items()
            }
        for name, (client, _) in clients.items():
            assert run_until_served(client, LIST_STATEMENTS) == [CASES[name][2], "SELECT 1", "I"], name


def test_cleanup_survives_statement_timeout(shared_cluster: Cluster):
    check_cases(shared_cluster, hold_all_backends, timeout_ms=200)


def test_cleanup_survives_exhaustion_of_backends(shared_cluster: Cluster):
    check_cases(shared_cluster, hold_all_backends)


def test_cleanup_survives_max_queue_wait(short_queue_cluster: Cluster):
    check_cases(short_queue_cluster, hold_all_backends)


def test_cleanup_survives_cancel_request(shared_cluster: Cluster):
    check_cases(shared_cluster, hold_all_backends, should_cancel=True)


@pytest.mark.parametrize("cluster_name", ["shared_cluster", "dedicated_cluster"])
def test_cleanup_survives_outage(request, cluster_name: str):
    check_cases(request.getfixturevalue(cluster_name), suspend_catalog_lease, timeout_ms=500)


def test_cleanup_keeps_state_of_block(shared_cluster: Cluster):
    with open_client(shared_cluster, 200) as (client, _), hold_all_backends(shared_cluster):
        assert run_batch(client, build_query("BEGIN")) == ["BEGIN", "T"]
        assert run_batch(client, DEALLOCATE) == ["DEALLOCATE", "T"]
        assert run_batch(client, SYNC) == ["T"]
        # The statement no longer exists.
        assert run_batch(client, DEALLOCATE) == ["57014", "E"]
        assert run_batch(client, CLOSE + SYNC) == ["E"]
        assert run_batch(client, build_query("DEALLOCATE ALL")) == ["57014", "E"]


def test_statement_behind_close_still_fails(shared_cluster: Cluster):
    execute = build_bind("kept") + build_execute() + SYNC
    with open_client(shared_cluster, 200) as (client, _), hold_all_backends(shared_cluster):
        assert run_batch(client, CLOSE + execute) == ["57014", "I"]
        assert client.exchange_messages(CLOSE + FLUSH, b"3E") == [(b"3", b"")]
        assert run_batch(client, execute) == ["57014", "I"]


def test_deallocate_after_canceled_set_keeps_session(shared_cluster: Cluster):
    with open_client(shared_cluster, 0) as (client, key_data), hold_all_backends(shared_cluster):
        client.socket.sendall(build_query("SET search_path = other"))
        cancel_until_answered(client, key_data)
        assert summarize_reply(client.read_until()) == ["57014", "I"]
        assert run_batch(client, DEALLOCATE) == ["DEALLOCATE", "I"]


def test_committed_insert_reports_no_error(shared_cluster: Cluster, monkeypatch):
    """psycopg closes the statement that its cache evicts inside the `execute` of the INSERT."""
    shared_cluster.query("CREATE TABLE items (id int)")
    with ExitStack() as stack:
        connection = stack.enter_context(shared_cluster.connect_postgres(prepare_threshold=0))
        connection.prepared_max = 1
        connection.execute("SELECT 1")
        close_statement = psycopg.Connection._deallocate
        closed_names = []

        def close_in_overload(self, name):
            self.pgconn.exec_(b"SET statement_timeout = 200")
            stack.enter_context(hold_all_backends(shared_cluster))
            closed_names.append(name)
            return close_statement(self, name)

        monkeypatch.setattr(psycopg.Connection, "_deallocate", close_in_overload)
        assert connection.execute("INSERT INTO items VALUES (1)").rowcount == 1
        assert len(closed_names) == 1
    assert shared_cluster.query("TABLE items") == [(1,)]
