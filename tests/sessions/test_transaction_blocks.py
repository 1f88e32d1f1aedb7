"""The gateway answers BEGIN and runs a block's insert checks, with the same messages as stock PostgreSQL."""

import random
import time
from contextlib import ExitStack

import psycopg
import pytest

from harness import Cluster, wait_until, wire
from harness.sessions import KEEP_BACKEND
from harness.stock_postgres import run_stock_postgres
from harness.wire import WireClient, build_bind, build_execute, build_message, build_parse, build_query

SYNC = build_message(b"S")
DEFERRED_BEGINS = "waterline_compute_deferred_begins_total"
DEFERRED_CHECKS = 'waterline_client_fast_paths_total{path="deferred_checks"}'
DETACHED_BATCHES = "waterline_compute_detached_batches_total"
SCHEMA = """
    DROP TABLE IF EXISTS items, copies, redirected;
    CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE);
    CREATE TABLE copies (id int PRIMARY KEY);
    CREATE TABLE redirected (id int);
    CREATE RULE redirect AS ON INSERT TO redirected DO INSTEAD INSERT INTO copies VALUES (NEW.id)"""
STATEMENTS = [
    "INSERT INTO items VALUES ({0}, {1})",
    "INSERT INTO items VALUES ({0}, {1}), ({1}, {0}) RETURNING *",
    "INSERT INTO items VALUES ({0}, {1}) RETURNING repeat('x', 100000)",
    "INSERT INTO items VALUES ({0}, {1}); SELECT 1",
    "INSERT INTO redirected VALUES ({0}); SELECT 1",
    "INSERT INTO redirected VALUES ({0})",
    "WITH inserted AS (INSERT INTO items VALUES ({0}, {1}) RETURNING id) SELECT * FROM inserted",
    "DO $$ BEGIN INSERT INTO items VALUES ({0}, {1}); END $$",
    "UPDATE items SET code = {1} WHERE id = {0}",
    "DELETE FROM items WHERE id = {0}",
    "SELECT * FROM items ORDER BY id",
    "SHOW transaction_isolation",
    "SAVEPOINT s",
    "ROLLBACK TO s",
    "BEGIN",
]


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.backend_pool_size": 1}, computes=1)


@pytest.fixture(scope="module")
def stock_url():
    with run_stock_postgres() as url:
        yield url


@pytest.fixture
def server_urls(stock_url, shared_cluster: Cluster):
    urls = [stock_url, shared_cluster.get_postgres_url()]
    for url in urls:
        with psycopg.connect(url) as connection:
            connection.execute(SCHEMA)
    return urls


def build_unnamed_call(sql: str) -> bytes:
    return build_parse("", sql) + build_bind("") + build_message(b"D", b"P\0") + build_execute()


def summarize_messages(messages):
    def summarize_body(tag, body):
        if tag in b"EN":
            return [wire.parse_error(body).get(field) for field in "SCMD"]
        # A column's description includes the OID of its table.
        return None if tag == b"T" else body

    return [(tag, summarize_body(tag, body)) for tag, body in messages]


def run_query(client: WireClient, sql: str):
    return summarize_messages(client.exchange_messages(build_query(sql)))


def open_block(stack: ExitStack, url: str, setup: str = "") -> WireClient:
    """Returns a client in its second block, whose BEGIN the gateway can answer."""
    client = stack.enter_context(WireClient(url))
    client.log_in()
    for sql in setup, "BEGIN", "COMMIT", "BEGIN":
        assert b"E" not in dict(run_query(client, sql))
    return client


def generate_batches(generator: random.Random):
    """Yields the client index and the bytes of each batch. Clients have separate keys, so none waits."""
    begins = [build_query("BEGIN"), build_query("start transaction"), build_query("BEGIN READ ONLY")]
    begins += [build_unnamed_call("BEGIN") + SYNC, build_bind("begin") + build_execute() + SYNC]

    def generate_block(index):
        yield generator.choice(begins)
        for _ in range(generator.randrange(4)):
            texts = [generator.choice(STATEMENTS) for _ in range(2)]
            first, second = (text.format(*(10 * index + generator.randrange(6) for _ in "ab")) for text in texts)
            call = build_unnamed_call(first)
            yield generator.choice([build_query(first), call + SYNC, call + build_unnamed_call(second) + SYNC])
        yield build_query(generator.choice(["COMMIT", "COMMIT", "ROLLBACK"]))
        if generator.random() < 0.05:
            yield build_message(b"C", b"Sbegin\0") + build_parse("begin", generator.choice(["BEGIN", "SELECT"])) + SYNC

    clients = [[batch for _ in range(150) for batch in generate_block(index)][::-1] for index in range(4)]
    while indexes := [index for index, batches in enumerate(clients) if batches]:
        index = generator.choice(indexes)
        yield index, clients[index].pop()


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("can_detach", [False, True])
def test_interleaved_blocks_give_the_same_messages(shared_cluster: Cluster, server_urls, seed, can_detach: bool):
    with ExitStack() as stack:
        pairs = [[stack.enter_context(WireClient(url)) for url in server_urls] for _ in range(4)]
        assert all(client.log_in() for pair in pairs for client in pair)
        for _, client in pairs:
            run_query(client, f"SET waterline.enable_detached_blocks = {can_detach}")
        old_metrics = shared_cluster.get_metrics("compute-0")
        for index, batch in generate_batches(random.Random(seed)):
            expected, actual = (summarize_messages(client.exchange_messages(batch)) for client in pairs[index])
            assert actual == expected, batch
    metrics = shared_cluster.get_metrics("compute-0")
    names = DEFERRED_BEGINS, DETACHED_BATCHES if can_detach else DEFERRED_CHECKS
    assert all(metrics[name] - old_metrics.get(name, 0) > 10 for name in names)


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK", "cancel", "timeout"])
def test_insert_waits_for_a_concurrent_insert(server_urls, ending):
    def run_on_server(url):
        with ExitStack() as stack, psycopg.connect(url, autocommit=True) as monitor:
            holder = open_block(stack, url)
            run_query(holder, "INSERT INTO items VALUES (1, 1)")
            # `monitor` must get a backend and observe the lock wait within `statement_timeout`.
            setup = f"SET statement_timeout = {5000 if ending == 'timeout' else 60_000}"
            waiter = open_block(stack, url, setup + "; SET idle_in_transaction_session_timeout = 4000")
            sql = "INSERT INTO items VALUES (1, 2) RETURNING code"
            waiter.socket.sendall(build_query(sql))
            waiters = "FROM pg_stat_activity WHERE state = 'active' AND wait_event_type = 'Lock' AND query = %s"
            wait_until(lambda: monitor.execute(f"SELECT pid {waiters}", [sql]).fetchall())
            if ending == "cancel":
                monitor.execute(f"SELECT pg_cancel_backend(pid) {waiters}", [sql])
            elif ending != "timeout":
                run_query(holder, ending)
            messages = summarize_messages(waiter.read_until())
            return messages + run_query(waiter, "COMMIT") + run_query(waiter, "TABLE items")

    assert run_on_server(server_urls[1]) == run_on_server(server_urls[0])


def test_block_keeps_the_time_and_the_timeout_of_its_begin(shared_cluster: Cluster):
    open_blocks_sql = "SELECT query FROM pg_stat_activity WHERE state = 'idle in transaction'"
    wait_until(lambda: shared_cluster.query(open_blocks_sql) == [], "the sessions of the previous test to end")
    with ExitStack() as stack:
        client = open_block(stack, shared_cluster.get_postgres_url())
        assert shared_cluster.query(open_blocks_sql) == [("BEGIN",)]
        time.sleep(0.2)
        sql = "SELECT statement_timestamp() - now() BETWEEN '0.2 s' AND '1 min'"
        assert dict(run_query(client, sql))[b"D"].endswith(b"t")
        for name, sqlstate in ("idle_in_transaction_session_timeout", "25P03"), ("transaction_timeout", "25P04"):
            client = open_block(stack, shared_cluster.get_postgres_url(), f"SET {name} = 1000")
            assert wire.parse_error(dict(client.read_until())[b"E"])["C"] == sqlstate


@pytest.mark.parametrize(("has_active_backend", "expected_sqlstate"), [(False, "53300"), (True, "40001")])
def test_limit_of_a_queue_ends_the_session_of_a_block(start_cluster, has_active_backend: bool, expected_sqlstate: str):
    # `max_queue_wait_ms` also applies while each of the first 20 clients waits for its backend to start.
    cluster = start_cluster({"settings.max_backends": 20, "settings.max_queue_wait_ms": 10_000}, computes=1)
    with ExitStack() as stack:
        clients = [open_block(stack, cluster.get_postgres_url()) for _ in range(21)]
        for client in clients[:-1]:
            run_query(client, KEEP_BACKEND)
        if has_active_backend:
            run_query(clients[0], "SELECT pg_advisory_xact_lock(1)")
            clients[1].socket.sendall(build_query("SELECT pg_advisory_xact_lock(1)"))
        [(tag, body)] = clients[-1].exchange_messages(build_query("SELECT"))
        assert (tag, wire.parse_error(body)["V"], wire.parse_error(body)["C"]) == (b"E", "FATAL", expected_sqlstate)
