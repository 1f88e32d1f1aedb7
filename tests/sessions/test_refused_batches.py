"""What follows a batch that fails in the gateway's queue, while open blocks hold every backend."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import pytest

from harness import Cluster, wire
from harness.sessions import KEEP_BACKEND
from harness.wire import FLUSH, SYNC, WireClient, build_bind, build_execute, build_parse, build_query

MAX_BACKENDS = 10
QUEUE_WAIT_MS = 1000
INSERT = "INSERT INTO items VALUES (1)"
LONG_COMMENT = f"/* {'x' * 2_000_000} */"


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": QUEUE_WAIT_MS}
    cluster = start_shared_cluster(settings, computes=1)
    cluster.query("CREATE TABLE items (id int)")
    return cluster


@pytest.fixture
def client(shared_cluster: Cluster) -> Iterator[WireClient]:
    with WireClient(shared_cluster.get_postgres_url()) as client:
        client.log_in()
        yield client
    assert shared_cluster.query("TABLE items") == []


@contextmanager
def hold_all_backends(cluster: Cluster) -> Iterator[None]:
    with ExitStack() as stack:
        holders = [stack.enter_context(WireClient(cluster.get_postgres_url())) for _ in range(MAX_BACKENDS)]
        for holder in holders:
            holder.log_in()
            # A busy machine can take longer than the queue's timeout to start a backend.
            while "40001" in summarize_reply(holder.exchange_messages(build_query(f"BEGIN; {KEEP_BACKEND}; SELECT"))):
                holder.exchange_messages(build_query("ROLLBACK"))
        yield
        for holder in holders:
            holder.exchange_messages(build_query("COMMIT"))


def summarize_reply(messages) -> list[str]:
    """Returns the SQLSTATEs, command tags, single values and transaction states."""
    summaries = {
        b"E": lambda body: wire.parse_error(body)["C"],
        b"C": lambda body: body[:-1].decode(),
        b"D": lambda body: body[6:].decode(),
        b"Z": bytes.decode,
    }
    return [summaries[tag](body) for tag, body in messages if tag in summaries]


def run_batch(client: WireClient, batch: bytes) -> list[str]:
    return summarize_reply(client.exchange_messages(batch))


def build_call(sql: str, name: str = "") -> bytes:
    return build_parse(name, sql) + build_bind(name) + build_execute()


@pytest.mark.parametrize("name", ["", "begin"])
def test_lone_begin_succeeds_with_its_modes(shared_cluster: Cluster, client: WireClient, name):
    begin = build_call("BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY", name) + SYNC
    show = build_query("SELECT current_setting('transaction_isolation') || current_setting('transaction_read_only')")
    with hold_all_backends(shared_cluster):
        assert run_batch(client, begin) == ["BEGIN", "T"]
    assert run_batch(client, show) == ["serializableon", "SELECT 1", "T"]
    assert run_batch(client, build_query("COMMIT")) == ["COMMIT", "I"]
    if name:
        assert run_batch(client, build_bind(name) + build_execute() + SYNC) == ["BEGIN", "T"]


@pytest.mark.parametrize(
    "batch",
    [
        build_query(f"BEGIN; {INSERT}"),
        build_query(f"BEGIN; {INSERT} {LONG_COMMENT}"),
        build_call("BEGIN") + build_call(INSERT) + SYNC,
        build_call("BEGIN") + FLUSH + build_call(INSERT + LONG_COMMENT) + SYNC,
    ],
    ids=["query", "long query", "extended", "stream"],
)
def test_refused_start_of_a_block_fails_that_block(shared_cluster: Cluster, client: WireClient, batch):
    with hold_all_backends(shared_cluster):
        assert run_batch(client, batch) == ["40001", "E"]
    assert run_batch(client, build_query(INSERT)) == ["25P02", "E"]
    assert run_batch(client, build_query("COMMIT")) == ["ROLLBACK", "I"]


def test_prepared_rollback_needs_no_backend(shared_cluster: Cluster, client: WireClient):
    with hold_all_backends(shared_cluster):
        for rollback in build_call("ROLLBACK", "end"), build_bind("end") + build_execute():
            assert run_batch(client, build_query(f"BEGIN; {INSERT}")) == ["40001", "E"]
            assert run_batch(client, rollback + SYNC) == ["ROLLBACK", "I"]
    assert run_batch(client, build_query(f"BEGIN; {INSERT}")) == ["BEGIN", "INSERT 0 1", "T"]
    assert run_batch(client, build_bind("end") + build_execute() + SYNC) == ["ROLLBACK", "I"]


def test_batches_behind_a_refused_one_do_not_run(shared_cluster: Cluster, client: WireClient):
    batches = [build_query("SELECT set_config('app.tenant', 'b', false)"), *[build_call(INSERT) + SYNC] * 100]
    with hold_all_backends(shared_cluster):
        client.socket.sendall(b"".join(batches))
        assert summarize_reply(client.read_until()) == ["40001", "I"]
    assert [summarize_reply(client.read_until()) for _ in batches[1:]] == [["40001", "I"]] * 100
    assert run_batch(client, batches[0]) == ["b", "SELECT 1", "I"]
    assert run_batch(client, build_query("SELECT 1")) == ["1", "SELECT 1", "I"]


def test_refused_stream_skips_messages_until_its_sync(shared_cluster: Cluster, client: WireClient):
    with hold_all_backends(shared_cluster):
        assert summarize_reply(client.exchange_messages(build_call("SELECT 1") + FLUSH, b"E")) == ["40001"]
    time.sleep(0.1)
    assert run_batch(client, build_call(INSERT) + build_query(INSERT) + SYNC) == ["I"]
    assert run_batch(client, build_query("SELECT 1")) == ["1", "SELECT 1", "I"]


def test_batch_behind_a_set_that_waits_for_the_catalog_does_not_run(cluster: Cluster):
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in(statement_timeout="1000")
        paused_nodes = cluster.get_node_names("log")[:2]
        cluster.pause_node(*paused_nodes)
        try:
            # The node's catalog lease lasts 500 ms.
            time.sleep(1)
            client.socket.sendall(build_query("SET search_path = other") + build_query("SHOW search_path"))
            assert summarize_reply(client.read_until()) == ["57014", "I"]
        finally:
            cluster.resume_node(*paused_nodes)
        assert summarize_reply(client.read_until()) == ["40001", "I"]


def test_pipeline_without_a_pause_behind_a_refused_set_ends_the_session(shared_cluster: Cluster, client: WireClient):
    # A full socket buffer keeps a slow machine from causing a pause of the input.
    chunk = build_query(f"{INSERT} /* {'x' * 200} */") * 1000

    def send_until_closed() -> None:
        with suppress(ConnectionError):
            client.socket.sendall(build_query("SET search_path = other") + chunk)
            while True:
                client.socket.sendall(chunk)

    with ThreadPoolExecutor(1) as executor:
        with hold_all_backends(shared_cluster):
            sending = executor.submit(send_until_closed)
            assert summarize_reply(client.read_until()) == ["40001", "I"]
        with suppress(ConnectionError):
            while reply := client.read_until():
                assert b"C" not in dict(reply)
        sending.result()
