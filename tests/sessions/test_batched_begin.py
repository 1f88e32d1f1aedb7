"""A BEGIN that the gateway answers, with options or before other statements, behaves as in stock PostgreSQL."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg
import pytest

from harness import Cluster, wire
from harness.stock_postgres import run_stock_postgres
from harness.wire import SYNC, WireClient, build_bind, build_execute, build_parse, build_query

SCHEMA = """
    DROP TABLE IF EXISTS accounts, children; DROP SEQUENCE IF EXISTS numbers; CREATE SEQUENCE numbers;
    CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0));
    CREATE TABLE children (id int PRIMARY KEY, account int REFERENCES accounts DEFERRABLE INITIALLY DEFERRED);
    INSERT INTO accounts SELECT generate_series(1, 1000), 0; ANALYZE accounts"""
SHOW_MODES = """SELECT current_setting('transaction_isolation'), current_setting('transaction_read_only'),
    current_setting('transaction_deferrable')"""
READ = "SELECT balance FROM accounts WHERE id = 1"
UPDATE = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
BEGINS = [
    "BEGIN",
    "BEGIN READ ONLY",
    "START TRANSACTION READ WRITE, DEFERRABLE",
    "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY, ISOLATION LEVEL READ COMMITTED",
]
BODIES = [
    [SHOW_MODES],
    [READ],
    [UPDATE],
    [UPDATE, READ, "COMMIT"],
    [UPDATE, "ROLLBACK", UPDATE],
    [UPDATE, "COMMIT", UPDATE, "SELECT 1 / 0"],
    [UPDATE, "COMMIT AND CHAIN", SHOW_MODES],
    ["COMMIT"],
    ["ROLLBACK AND CHAIN"],
    ["INSERT INTO accounts VALUES (1, 1)", "COMMIT"],
    ["INSERT INTO children VALUES (1, -1)", "COMMIT"],
    [f"{READ} FOR UPDATE"],
    ["SELECT nextval('numbers') > 0"],
    ["SET TRANSACTION READ WRITE", UPDATE],
    ["SAVEPOINT s", "SET TRANSACTION READ ONLY", "ROLLBACK TO s", UPDATE],
    ["SET LOCAL work_mem = '9MB'", "SHOW work_mem"],
    ["LOCK accounts"],
    ["VACUUM accounts"],
    ["DECLARE c CURSOR FOR SELECT 1", "FETCH c"],
    ["DO $$ BEGIN COMMIT; END $$"],
    [""],
]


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


def build_batch(*statements: str) -> bytes:
    return b"".join(build_parse("", sql) + build_bind("") + build_execute() for sql in statements) + SYNC


def summarize_messages(messages):
    return [(tag, wire.parse_error(body)["M"] if tag in b"EN" else body) for tag, body in messages if tag != b"T"]


def run_batch(client: WireClient, *statements: str):
    return summarize_messages(client.exchange_messages(build_batch(*statements)))


def open_client(stack: ExitStack, url: str, setup: str = READ) -> tuple[WireClient, bytes]:
    """Returns a client that is past its first batch, and its cancellation key."""
    client = stack.enter_context(WireClient(url))
    key_data = dict(client.log_in())[b"K"]
    assert b"E" not in dict(client.exchange_messages(build_query(setup)))
    return client, key_data


@pytest.mark.parametrize("defaults", ["READ WRITE", "READ ONLY, ISOLATION LEVEL REPEATABLE READ, DEFERRABLE"])
def test_modes_and_replies_match(server_urls, defaults: str):
    with ExitStack() as stack:
        setup = f"SET SESSION CHARACTERISTICS AS TRANSACTION {defaults}"
        clients = [open_client(stack, url, setup)[0] for url in server_urls]
        for begin, body, is_batched in itertools.product(BEGINS, BODIES, [True, False]):
            batches = [[begin, *body]] if is_batched else [[begin], body]
            for batch in *batches, [SHOW_MODES], ["COMMIT"], [READ, SHOW_MODES]:
                expected, actual = (run_batch(client, *batch) for client in clients)
                assert actual == expected, (batches, batch)


@pytest.mark.parametrize("ending", ["COMMIT", "cancel", "statement_timeout", "lock_timeout"])
@pytest.mark.parametrize("suffix", [[], ["COMMIT"]])
def test_wait_in_the_batch_of_begin(server_urls, ending: str, suffix: list[str]):
    def run_on_server(url):
        with ExitStack() as stack:
            (holder, _), (waiter, key_data) = open_client(stack, url), open_client(stack, url)
            run_batch(holder, "BEGIN", UPDATE)
            if ending.endswith("timeout"):
                run_batch(waiter, f"SET {ending} = 500")
            waiter.socket.sendall(build_batch("BEGIN", UPDATE, *suffix))
            time.sleep(0.3)
            if ending == "COMMIT":
                run_batch(holder, "COMMIT")
            elif ending == "cancel":
                with WireClient(url) as canceler:
                    canceler.exchange_messages(wire.build_cancel_request(key_data))
            replies = summarize_messages(waiter.read_until())
            return replies, run_batch(waiter, "END"), run_batch(holder, "ROLLBACK"), run_batch(holder, READ)

    assert run_on_server(server_urls[1]) == run_on_server(server_urls[0])


def test_conflicts_repeat_a_whole_transaction_with_its_begin(shared_cluster: Cluster, server_urls):
    transaction_count = 100

    def run_client(index: int):
        with ExitStack() as stack:
            client, _ = open_client(stack, shared_cluster.get_postgres_url(index % 2))
            for _ in range(transaction_count):
                replies = run_batch(client, "BEGIN", READ, UPDATE, "COMMIT")
                assert b"".join(tag for tag, _ in replies) == b"12C12DC12C12CZ", replies
                assert replies[-1] == (b"Z", b"I")

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(run_client, range(6)))
    with shared_cluster.connect_postgres() as connection:
        assert connection.execute(READ).fetchall() == [(6 * transaction_count,)]
