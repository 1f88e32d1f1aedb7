"""A `nextval` that follows a wait on a unique key must exceed the values of the key's previous holder."""

import pytest

from harness import Cluster
from harness.oracle import Oracle
from harness.sessions import get_summary, open_sessions


@pytest.mark.parametrize(
    "waiter_sql",
    [
        "SELECT insert_streams()",
        "INSERT INTO streams (id) VALUES (1), (2)",
        "INSERT INTO streams VALUES (1, DEFAULT), (2, DEFAULT)",
        "BEGIN; INSERT INTO streams (id) SELECT generate_series(-3000, 100)",
        "SET waterline.enable_input_lookahead = off; INSERT INTO streams (id) SELECT generate_series(-40, 40)",
    ],
    ids=["function", "values_list", "default_keyword", "select_in_block", "without_lookahead"],
)
def test_value_after_unique_wait_exceeds_holder_value(shared_cluster: Cluster, waiter_sql: str) -> None:
    with open_sessions(shared_cluster, 0, 1) as (waiter, holder):
        waiter.run_checked(
            """CREATE SEQUENCE event_ids;
            CREATE TABLE streams (id int PRIMARY KEY, event_id bigint DEFAULT nextval('event_ids'));
            CREATE FUNCTION insert_streams() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
                FOR call_number IN 1..20 LOOP PERFORM nextval('event_ids'); END LOOP;
                INSERT INTO streams (id) VALUES (1);
                INSERT INTO streams (id) VALUES (2);
            END $$"""
        )
        holder.run_checked("BEGIN; INSERT INTO streams VALUES (1, 0)")
        future = waiter.start_blocked(waiter_sql)
        holder_value = int(holder.run("SELECT nextval('event_ids')"))
        holder.run_checked("ROLLBACK")
        get_summary(future)
        assert int(waiter.run("SELECT event_id FROM streams WHERE id = 2")) > holder_value


@pytest.mark.parametrize("prefix", ["", "BEGIN;"])
@pytest.mark.parametrize("takes_value", [False, True])
def test_wait_on_generated_key_keeps_no_smaller_value(shared_cluster: Cluster, prefix: str, takes_value: bool) -> None:
    with open_sessions(shared_cluster, 0, 1) as (waiter, holder):
        waiter.run_checked("CREATE TABLE events (id serial PRIMARY KEY, number int)")
        holder.run_checked("BEGIN; INSERT INTO events VALUES (1, 0)")
        future = waiter.start_blocked(f"{prefix} INSERT INTO events (number) VALUES (1), (2)")
        holder_value = int(holder.run("SELECT nextval('events_id_seq')")) if takes_value else 1
        holder.run_checked("ROLLBACK")
        if get_summary(future) != "40001" or not takes_value:
            assert int(waiter.run("SELECT id FROM events WHERE number = 2")) > holder_value


NEXT_ID = "nextval('accounts_id_seq')"
ACCOUNTS = """CREATE TABLE accounts (
    id serial PRIMARY KEY, email text UNIQUE, divisor int DEFAULT 1 CHECK (divisor >= 0),
    number bigint GENERATED ALWAYS AS IDENTITY, label text DEFAULT 'A-' || nextval('accounts_id_seq'));
    CREATE UNIQUE INDEX ON accounts (lower(email), (1 / divisor))"""


def test_rows_take_their_values_in_order(shared_cluster: Cluster) -> None:
    statements = [
        "INSERT INTO accounts (email) VALUES ('a'), ('b'), (NULL), (NULL) RETURNING *",
        "INSERT INTO accounts (id, email) VALUES (DEFAULT, 'c'), (DEFAULT, 'd') RETURNING *",
        "INSERT INTO accounts (id, email) VALUES (DEFAULT, 'e'), (-1, 'f'), (DEFAULT, 'g') RETURNING *, lastval()",
        "INSERT INTO accounts (email) VALUES ('h'), ('A'), ('i')",
        "INSERT INTO accounts (email) VALUES ('h'), ('h'), ('i')",
        "INSERT INTO accounts (email, divisor) VALUES ('h', 1), ('i', -1), ('j', 0)",
        "INSERT INTO accounts (email, divisor) VALUES ('h', 1), ('i', 0), ('j', -1)",
        "INSERT INTO accounts (email) SELECT n FROM generate_series(1, 5000) n ORDER BY n DESC",
        "INSERT INTO accounts (email) SELECT email || '@' FROM accounts WHERE id < 100 ORDER BY id",
        f"INSERT INTO accounts (label, email) VALUES ({NEXT_ID}, 'k'), ({NEXT_ID}, 'l') RETURNING *",
        f"INSERT INTO accounts (label, id) VALUES ({NEXT_ID}, {NEXT_ID}), ({NEXT_ID}, {NEXT_ID}) RETURNING *",
    ]
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(ACCOUNTS)
        for sql in statements:
            oracle.check_statements(sql, "SELECT last_value, currval('accounts_number_seq') FROM accounts_id_seq")
        oracle.check_statements("SELECT * FROM accounts ORDER BY id")


def test_bulk_insert_checks_its_keys_in_batches(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0) as (loader,):
        loader.run_checked(f"{ACCOUNTS}; ALTER TABLE accounts ADD token uuid UNIQUE DEFAULT gen_random_uuid()")
        old_count = shared_cluster.get_metrics("compute-0")["waterline_client_requests_total"]
        loader.run_checked("INSERT INTO accounts (email) SELECT generate_series(1, 10000)")
        loader.run_checked("ALTER TABLE accounts DROP token")
        with loader.connection.cursor().copy(b"COPY accounts (email) FROM STDIN") as copy:
            copy.write("".join(f"{number}@\n" for number in range(10000)))
        assert shared_cluster.get_metrics("compute-0")["waterline_client_requests_total"] - old_count < 2000
