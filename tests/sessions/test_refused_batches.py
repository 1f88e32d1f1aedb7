"""What follows a batch that fails in the gateway's queue, while open blocks hold every backend."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import pytest

from harness import Cluster, wire
from harness.sessions import KEEP_BACKEND
from harness.wire import FLUSH, SYNC, WireClient, build_bind, build_execute, build_message, build_parse, build_query

MAX_BACKENDS = 10
INSERT = "INSERT INTO items VALUES (1)"
LONG_COMMENT = f"/* {'x' * 2_000_000} */"


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    cluster = start_shared_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)
    cluster.query("CREATE TABLE items (id int)")
    return cluster


@pytest.fixture
def client(shared_cluster: Cluster) -> Iterator[WireClient]:
    with WireClient(shared_cluster.get_postgres_url()) as client:
        client.log_in()
        yield client
    assert shared_cluster.query("TABLE items") == []


def open_block(stack: ExitStack, cluster: Cluster) -> WireClient:
    """Logs in again while a busy machine takes longer than `max_queue_wait_ms` to start a backend."""
    while True:
        client = stack.enter_context(WireClient(cluster.get_postgres_url()))
        reply = summarize_reply(client.log_in())
        if reply == ["I"]:
            reply = run_batch(client, build_query(f"BEGIN; {KEEP_BACKEND}; SELECT"))
        if reply not in (["40001"], ["53300"]):
            assert reply[-1] == "T", reply
            return client


@contextmanager
def hold_all_backends(cluster: Cluster) -> Iterator[None]:
    with ExitStack() as stack:
        holders = [open_block(stack, cluster) for _ in range(MAX_BACKENDS)]
        yield
        for holder in holders:
            holder.exchange_messages(build_query("COMMIT"))


@contextmanager
def expire_statements(cluster: Cluster, client: WireClient) -> Iterator[None]:
    """Makes the batches of `client` reach `statement_timeout` in the queue."""
    assert run_batch(client, build_query("SET statement_timeout = 1000")) == ["SET", "I"]
    with hold_all_backends(cluster):
        yield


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
def test_canceled_start_of_a_block_fails_that_block(shared_cluster: Cluster, client: WireClient, batch):
    with expire_statements(shared_cluster, client):
        assert run_batch(client, batch) == ["57014", "E"]
    assert run_batch(client, build_query(INSERT)) == ["25P02", "E"]
    assert run_batch(client, build_query("COMMIT")) == ["ROLLBACK", "I"]


@pytest.mark.parametrize(("timeout_ms", "expected_reply"), [(1000, ["57014", "E"]), (0, ["53300"])])
def test_failure_in_a_queue_rolls_back_a_detached_block(
    shared_cluster: Cluster, client: WireClient, timeout_ms: int, expected_reply: list[str]
):
    batch = build_query(f"BEGIN; {INSERT}; SET LOCAL statement_timeout = {timeout_ms}")
    assert run_batch(client, batch) == ["BEGIN", "INSERT 0 1", "SET", "T"]
    with hold_all_backends(shared_cluster):
        assert run_batch(client, build_query("SELECT")) == expected_reply
    # This waits for the block's table lock, which its client has not released.
    shared_cluster.query("BEGIN; SET LOCAL lock_timeout = '60s'; LOCK items; COMMIT")
    if timeout_ms:
        assert run_batch(client, build_query("SELECT")) == ["25P02", "E"]
        assert run_batch(client, build_query("COMMIT")) == ["ROLLBACK", "I"]


def test_prepared_rollback_needs_no_backend(shared_cluster: Cluster, client: WireClient):
    with expire_statements(shared_cluster, client):
        for rollback in build_call("ROLLBACK", "end"), build_bind("end") + build_execute():
            assert run_batch(client, build_query(f"BEGIN; {INSERT}")) == ["57014", "E"]
            assert run_batch(client, rollback + SYNC) == ["ROLLBACK", "I"]
    assert run_batch(client, build_query(f"BEGIN; {INSERT}")) == ["BEGIN", "INSERT 0 1", "T"]
    assert run_batch(client, build_bind("end") + build_execute() + SYNC) == ["ROLLBACK", "I"]


@pytest.mark.parametrize("pause", [b"", FLUSH], ids=["adjacent", "behind a Flush"])
def test_batches_behind_a_canceled_one_do_not_run(shared_cluster: Cluster, client: WireClient, pause: bytes):
    first_batch = build_query("SELECT set_config('app.tenant', 'b', false)")
    with expire_statements(shared_cluster, client):
        [(tag, body)] = client.exchange_messages(first_batch + pause + (build_call(INSERT) + SYNC) * 100)
    assert (tag, wire.parse_error(body)["V"], wire.parse_error(body)["C"]) == (b"E", "FATAL", "57014")


@pytest.mark.parametrize(
    "batch",
    [
        build_call(INSERT) + SYNC + FLUSH,
        build_query("COPY items FROM STDIN") + build_message(b"d", b"1\n" * 10_000) + build_message(b"c"),
    ],
    ids=["Flush", "COPY"],
)
def test_messages_without_a_reply_are_no_later_batch(shared_cluster: Cluster, client: WireClient, batch: bytes):
    with expire_statements(shared_cluster, client):
        assert run_batch(client, batch) == ["57014", "I"]
    assert run_batch(client, build_query("SET statement_timeout = 0")) == ["SET", "I"]
    assert run_batch(client, build_query("SELECT 1")) == ["1", "SELECT 1", "I"]


def test_canceled_stream_skips_messages_until_its_sync(shared_cluster: Cluster, client: WireClient):
    with expire_statements(shared_cluster, client):
        assert summarize_reply(client.exchange_messages(build_call("SELECT 1") + FLUSH, b"E")) == ["57014"]
    assert run_batch(client, build_call(INSERT) + build_query(INSERT) + SYNC) == ["I"]
    assert run_batch(client, build_query("SET statement_timeout = 0; SELECT 1")) == ["SET", "1", "SELECT 1", "I"]


def test_pipeline_without_a_pause_behind_a_failed_set_ends_the_session(shared_cluster: Cluster, client: WireClient):
    chunk = build_query(f"{INSERT} /* {'x' * 200} */") * 1000

    def send_until_closed() -> None:
        with suppress(ConnectionError):
            client.socket.sendall(build_query("SET search_path = other") + chunk)
            while True:
                client.socket.sendall(chunk)

    with ThreadPoolExecutor(1) as executor, expire_statements(shared_cluster, client):
        executor.submit(send_until_closed)
        assert summarize_reply(client.read_until()) == ["53300"]
