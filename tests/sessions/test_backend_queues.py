"""Batches that follow one another on a running backend get the same messages as from stock PostgreSQL.

In each round every client sends a batch before any reads its reply, so that the batches meet in the queues.
"""

import random
import time
from contextlib import ExitStack

import psycopg
import pytest

from harness import Cluster, wait_until, wire
from harness.sessions import KEEP_BACKEND
from harness.stock_postgres import run_stock_postgres
from harness.wire import WireClient, build_bind, build_execute, build_message, build_parse, build_query

CLIENT_COUNT = 32
SYNC = build_message(b"S")
QUEUED_BATCHES = "waterline_compute_queued_batches_total"
SCHEMA = f"""
    CREATE TABLE counters (id int PRIMARY KEY, value int CHECK (value >= 0));
    INSERT INTO counters SELECT id, 0 FROM generate_series(0, {CLIENT_COUNT}) AS id"""


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.backend_pool_size": 2}, computes=1)


def connect_clients(stack: ExitStack, url: str, **parameters: str) -> list[WireClient]:
    clients = [stack.enter_context(WireClient(url)) for _ in range(CLIENT_COUNT)]
    assert all(client.log_in(**parameters)[-1] == (b"Z", b"I") for client in clients)
    return clients


def read_reply(client: WireClient):
    def summarize_body(tag, body):
        # A column's description includes the OID of its table.
        return wire.parse_error(body)["C"] if tag in b"EN" else None if tag == b"T" else body

    return [(tag, summarize_body(tag, body)) for tag, body in client.read_until()]


def run_round(clients: list[WireClient], batches: list[bytes]):
    for client, batch in zip(clients, batches, strict=True):
        client.socket.sendall(batch)
    return [read_reply(client) for client in clients]


def generate_batch(generator: random.Random, index: int) -> bytes:
    """Each client has a row of its own, so its replies do not depend on the order of the batches."""
    amount = generator.choice([-3, 1, 2])
    common_statements = [
        f"UPDATE counters SET value = value + {amount} WHERE id = {index} RETURNING value",
        f"SELECT value, current_setting('work_mem') FROM counters WHERE id = {index}",
        f"SELECT {index} / {amount - 1}",
        "RESET work_mem",
    ]
    rare_statements = [
        f"SET work_mem = {1000 + index % 2}",
        f"SELECT set_config('work_mem', '{1000 + index % 2}', false)",
        f"DO $$ BEGIN RAISE NOTICE '{index}'; END $$",
        f"SELECT repeat('{index}', 100000)",
        f"SELECT {index} /* {'x' * 5000} */",
        "SELECT pg_sleep(0.01)",
        *("BEGIN", "COMMIT", "COMMIT", "COMMIT"),
    ]
    sql = generator.choice(rare_statements if generator.random() < 0.15 else common_statements)
    run_unnamed, run_named = (build_bind(name) + build_execute() + SYNC for name in ("", "named"))
    batches = [build_query(sql), build_parse("", sql) + run_unnamed, run_named, run_unnamed]
    batches += [build_message(b"C", b"Snamed\0") + build_parse("named", sql) + SYNC, build_parse("", sql) + SYNC]
    return generator.choices(batches, [8, 8, 8, 2, 1, 1])[0]


def test_concurrent_batches_give_the_same_messages(shared_cluster: Cluster, is_full_size):
    generator = random.Random(1)
    with run_stock_postgres("work_mem=8MB") as stock_url, ExitStack() as stack:
        urls = stock_url, shared_cluster.get_postgres_url()
        for url in urls:
            with psycopg.connect(url, application_name="setup") as connection:
                connection.execute(SCHEMA + "; ALTER DATABASE postgres SET work_mem = '8MB'")
        groups = [connect_clients(stack, url) for url in urls]
        for _ in range(5000 if is_full_size else 300):
            batches = [generate_batch(generator, index) for index in range(CLIENT_COUNT)]
            for batch, expected, actual in zip(batches, *(run_round(group, batches) for group in groups), strict=True):
                assert actual == expected, batch
    assert shared_cluster.get_metrics("compute-0")[QUEUED_BATCHES] > 100


@pytest.mark.parametrize(("function", "sqlstate"), [("pg_cancel_backend", "57014"), ("pg_terminate_backend", "57P01")])
def test_long_batch_delays_no_follower_and_its_signal_reaches_none(shared_cluster: Cluster, function, sqlstate):
    short_batch, url = build_query("SELECT 1"), shared_cluster.get_postgres_url()
    with ExitStack() as stack:
        clients = connect_clients(stack, url)
        for _ in range(10):
            with WireClient(url) as target:
                number = int.from_bytes(dict(target.log_in())[b"K"][:4])
                expected = [run_round([target, *clients], [short_batch] * (CLIENT_COUNT + 1)) for _ in range(3)][-1][1:]
                target.socket.sendall(build_query("SELECT pg_sleep(600)"))
                start_time = time.monotonic()
                assert run_round(clients, [short_batch] * CLIENT_COUNT) == expected
                assert time.monotonic() - start_time < 5
                is_sleeping = f"SELECT wait_event = 'PgSleep' FROM pg_stat_activity WHERE pid = {number}"
                wait_until(lambda sql=is_sleeping: shared_cluster.query(sql) == [(True,)])
                batches = [build_query(f"SELECT {function}({number})")] + [short_batch] * (CLIENT_COUNT - 1)
                assert run_round(clients, batches)[1:] == expected[1:]
                assert (b"E", sqlstate) in read_reply(target)


def test_cancel_requests_that_race_with_completions_reach_only_their_target(shared_cluster: Cluster):
    with ExitStack() as stack:
        clients = connect_clients(stack, shared_cluster.get_postgres_url())
        numbers = [
            dict(reply)[b"D"][6:].decode()
            for reply in run_round(clients, [build_query("SELECT pg_backend_pid()")] * CLIENT_COUNT)
        ]
        cancel = build_query("SELECT " + ", ".join(f"pg_cancel_backend({number})" for number in numbers[1::4]))
        for _ in range(300):
            replies = run_round(clients, [cancel] + [build_query("SELECT 1")] * (CLIENT_COUNT - 1))
            assert all(b"E" not in dict(reply) for index, reply in enumerate(replies) if index % 4 != 1)


def test_sessions_with_different_names_for_a_statement_share_its_plan(shared_cluster: Cluster):
    with ExitStack() as stack:
        # These parameters make the planner send each plan as a notice with the SQLSTATE 00000.
        parameters = {"debug_print_plan": "on", "client_min_messages": "log"}
        holder, *clients = connect_clients(stack, shared_cluster.get_postgres_url(), **parameters)[:4]
        # Parse analysis also sends a notice, about this precision.
        for index, client in enumerate(clients):
            client.exchange_messages(build_parse(f"name{index}", "SELECT NULL::timestamp(7)") + SYNC)
        # The backend that has parsed the statements is no longer available.
        holder.exchange_messages(build_query(f"BEGIN; {KEEP_BACKEND}; SELECT"))

        def call_statement(client_index: int, name_index: int):
            return dict(
                run_round([clients[client_index]], [build_bind(f"name{name_index}") + build_execute() + SYNC])[0]
            )

        replies = [call_statement(index % 3, index % 3) for index in range(9)]
        assert all(b"D" in reply for reply in replies)
        assert replies[0][b"N"] == "00000"
        assert sum(b"N" in reply for reply in replies) < 3
        assert call_statement(0, 2)[b"E"] == "26000"
