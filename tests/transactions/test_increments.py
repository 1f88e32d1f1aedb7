"""An UPDATE that runs as an increment, on an outdated cached row, has stock PostgreSQL's result."""

import itertools
import random
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.fast_paths import FastPathMeter
from harness import wait_until
from harness.cluster import Cluster
from harness.oracle import Oracle
from harness.sessions import Session, get_summary, open_sessions

SCHEMA = """
    CREATE TABLE owners (id int PRIMARY KEY);
    INSERT INTO owners SELECT generate_series(0, 9);
    CREATE DOMAIN digit AS int CHECK (VALUE BETWEEN 0 AND 9);
    CREATE TABLE items (
        id int PRIMARY KEY,
        stock int DEFAULT 5 CHECK (stock >= 0 AND 12 > stock),
        small smallint DEFAULT 32760,
        big bigint DEFAULT 9223372036854775800,
        amount numeric(3,2) DEFAULT 0,
        balance numeric(12,2) DEFAULT 3 CHECK (balance > 0.5),
        nullable int DEFAULT 0,
        parity int DEFAULT 0 CHECK (parity % 7 <> 3),
        used int DEFAULT 0,
        quota int DEFAULT 5 CHECK (used <= quota),
        indexed int DEFAULT 0,
        owner int DEFAULT 5 REFERENCES owners,
        digit digit DEFAULT 5,
        label text
    );
    CREATE INDEX ON items (indexed);
    INSERT INTO items (id) VALUES (1);
    ALTER TABLE items ADD late int DEFAULT 3;
    CREATE TABLE lines (item int REFERENCES items);
    CREATE FUNCTION add_and_read(delta int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        UPDATE items SET stock = stock + delta WHERE id = 1;
        RETURN (SELECT stock FROM items WHERE id = 1);
    END $$;
    CREATE FUNCTION add_twice(delta int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        UPDATE items SET stock = stock + delta WHERE id = 1;
        UPDATE items SET stock = stock + delta, used = used - 1 WHERE id = 1;
    END $$;
    CREATE FUNCTION add_and_scan(delta int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
        UPDATE items SET stock = stock + delta WHERE id = 1;
        RETURN (SELECT sum(stock) FROM items);
    END $$;
    CREATE FUNCTION try_sell(quantity int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
        UPDATE items SET stock = stock - quantity WHERE id = 1 AND stock >= quantity;
        IF FOUND THEN INSERT INTO lines VALUES (1); END IF;
        RETURN FOUND;
    END $$"""
# Each ends an UPDATE of `items`. {0} is a small integer.
INCREMENTS = [
    "stock = stock + {0} WHERE id = 1",
    "stock = {0}::bigint + stock, label = 'label {0}' WHERE id = 1 RETURNING id",
    "stock = stock - {0} WHERE id = 1 AND stock > {0} + 2",
    "small = small + {0}, big = big - {0} WHERE id = 1",
    "amount = amount + {0} * 1.005 WHERE id = 1",
    "balance = balance - {0} * 0.5 WHERE id = 1 AND 6.5 >= balance",
    "nullable = nullable + {0}, late = late + {0} WHERE id = 1",
    "nullable = nullable + stock * {0} WHERE id = 1 RETURNING quota",
]
OTHER_UPDATES = [
    "nullable = CASE WHEN {0} > -3 THEN 0 END WHERE id = 1",
    "stock = stock + {0} WHERE id = 1 RETURNING old.stock",
    "stock = {0} - stock WHERE id = 1",
    "stock = stock + {0}, label = stock WHERE id = 1",
    "stock = stock + {0} * 0.5 WHERE id = 1",
    "stock = stock + {0} WHERE id = 1 AND stock % 2 = 0",
    "amount = (amount + {0} * 0.3)::numeric(3,0) WHERE id = 1",
    "balance = 3 WHERE id = 1",
    "parity = parity + {0} WHERE id = 1",
    "used = used + {0} WHERE id = 1",
    "quota = quota + {0} WHERE id = 1",
    "indexed = indexed + {0} WHERE id = 1",
    "owner = owner + {0} WHERE id = 1",
    "digit = digit + {0} WHERE id = 1",
]
FUNCTION_CALLS = [f"SELECT {name}({{0}})" for name in ("add_and_read", "add_twice", "add_and_scan", "try_sell")]


@pytest.fixture(scope="module")
def delayed_cluster(start_shared_cluster: Callable[..., Cluster]) -> Cluster:
    return start_shared_cluster({"settings.injected_delay_ms": 2}, computes=2)


@pytest.fixture
def sessions(delayed_cluster: Cluster) -> Iterator[list[Session]]:
    with open_sessions(delayed_cluster, *[0, 1] * 4) as sessions:
        sessions[0].run_checked(SCHEMA)
        sessions[0].run_checked("ALTER TABLE items DROP CONSTRAINT items_stock_check; UPDATE items SET stock = 300")
        for session in sessions:
            session.run_checked("SELECT * FROM items WHERE id = 1")
        yield sessions


def count_path_uses(cluster: Cluster, path: str) -> int:
    return sum(FastPathMeter(cluster).read_counters(name)[path] for name in cluster.get_node_names("compute"))


def compare_with_stock_postgres(oracle: Oracle, templates: list[str], statement_count: int) -> None:
    generator = random.Random(1)
    for _ in range(statement_count):
        oracle.stored = generator.choice(oracle.nodes)
        oracle.check_statements(generator.choice(templates).format(f"({generator.randint(-4, 4)})"))
    oracle.check_statements("SELECT * FROM items", "SELECT count(*) FROM items WHERE indexed > -1000")


def test_each_update_matches_stock_postgres(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(SCHEMA)
        for key, update in enumerate(INCREMENTS + OTHER_UPDATES, 2):
            old_count = count_path_uses(shared_cluster, "increment_commit")
            oracle.check_statements(f"INSERT INTO items (id) VALUES ({key})")
            compare_with_stock_postgres(oracle, ["UPDATE items SET " + update.replace("id = 1", f"id = {key}")], 50)
            has_increments = count_path_uses(shared_cluster, "increment_commit") > old_count
            assert has_increments == (update in INCREMENTS), update


def test_mixed_statements_match_stock_postgres(shared_cluster: Cluster) -> None:
    increments = [f"UPDATE items SET {update}" for update in INCREMENTS]
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(SCHEMA)
        for statement in [f"UPDATE items SET {update}" for update in OTHER_UPDATES] + FUNCTION_CALLS:
            # New storage has no record of conflicts, which would disable increments.
            oracle.check_statements("TRUNCATE items, lines; INSERT INTO items (id) VALUES (1)")
            compare_with_stock_postgres(oracle, increments + [statement] * 3, 60)


@pytest.mark.parametrize(
    ("statement", "success", "failure"),
    [("SELECT try_sell(1)", "t", "f"), ("UPDATE items SET stock = stock - 1 WHERE id = 1", "UPDATE 1", "23514")],
)
def test_concurrent_sales_stop_at_zero(sessions: list[Session], statement: str, success: str, failure: str) -> None:
    if failure == "23514":
        sessions[0].run_checked("ALTER TABLE items ADD CHECK (stock >= 0)")
    old_count = count_path_uses(sessions[0].cluster, "increment_commit")
    with ThreadPoolExecutor(len(sessions)) as executor:
        results = executor.map(lambda session: [session.run(statement) for _ in range(50)], sessions)
        assert Counter(itertools.chain.from_iterable(results)) == {success: 300, failure: 100}
    assert sessions[0].run("SELECT stock FROM items") == "0"
    assert count_path_uses(sessions[0].cluster, "increment_commit") - old_count > 200


@pytest.mark.parametrize("strength", ["SHARE", "UPDATE"])
def test_increment_waits_for_a_row_lock(sessions: list[Session], strength: str) -> None:
    holder, waiter = sessions[:2]
    update = "UPDATE items SET stock = stock + 1 WHERE id = 1"
    holder.run_checked(f"BEGIN; SELECT FROM items FOR {strength}")
    waiter.run_checked("SET lock_timeout = 100")
    assert waiter.run(update) == "55P03"
    waiter.run_checked("RESET lock_timeout")
    increment = waiter.start_blocked(update)
    holder.run_checked("UPDATE items SET stock = 2 * stock; COMMIT")
    assert get_summary(increment) == "UPDATE 1"
    assert holder.run("SELECT stock FROM items") == "601"


def test_prefetched_rows_are_incremented_without_blocking_writers(sessions: list[Session]) -> None:
    sessions[0].run_checked(
        """CREATE TABLE accounts (id int PRIMARY KEY, balance int);
           INSERT INTO accounts SELECT generate_series(0, 199), 1;
           CREATE FUNCTION deposit(account int, amount int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
               IF amount > 0 THEN UPDATE accounts SET balance = balance + amount WHERE id = account;
               ELSE PERFORM pg_sleep(0.02); END IF;
           END $$"""
    )
    depositor, writer = sessions[:2]
    old_count = count_path_uses(writer.cluster, "increment_commit")
    for key in range(200):
        # The last deposits only have their rows prefetched.
        amount = 1000 if key < 150 else 0
        deposit = depositor.executor.submit(depositor.connection.execute, "SELECT deposit(%s, %s)", [key, amount])
        if not amount:
            writer.run_checked(f"SELECT FROM accounts WHERE id = {key} FOR UPDATE NOWAIT")
        balance = writer.run(f"UPDATE accounts SET balance = 2 * balance WHERE id = {key} RETURNING balance")
        deposit.result()
        expected = {2: 2 + amount, 2 + 2 * amount: 2 + 2 * amount}[int(balance)]
        assert writer.run(f"SELECT balance FROM accounts WHERE id = {key}") == str(expected)
    assert count_path_uses(writer.cluster, "increment_commit") > old_count


def test_explicit_keys_conflict_with_reserved_ones(sessions: list[Session]) -> None:
    sessions[0].run_checked(
        """CREATE TABLE tickets (id bigint GENERATED BY DEFAULT AS IDENTITY (CACHE 128) PRIMARY KEY, token text);
           INSERT INTO tickets (token) VALUES ('first')"""
    )
    inserted_rows = ["1,first"]

    def insert_tickets(session_index: int) -> None:
        for index in range(150):
            is_explicit = index % 50 == 49
            key = int(inserted_rows[-1].split(",")[0]) + 2 if is_explicit else "DEFAULT"
            statement = f"INSERT INTO tickets VALUES ({key}, '{session_index}-{index}') RETURNING *"
            if (result := sessions[session_index].run(statement)) != "23505":
                inserted_rows.append(result)

    with ThreadPoolExecutor(len(sessions)) as executor:
        list(executor.map(insert_tickets, range(len(sessions))))
    cluster = sessions[0].cluster

    def revoke_reservation() -> int:
        """Each explicit key above may have been a duplicate, or in the range of its own node."""
        for session in sessions[:2]:
            key = int(inserted_rows[-1].split(",")[0]) + 2 if session is sessions[1] else "DEFAULT"
            if (result := session.run(f"INSERT INTO tickets VALUES ({key}, 'last') RETURNING *")) != "23505":
                inserted_rows.append(result)
        return count_path_uses(cluster, "reservation_revocation")

    wait_until(revoke_reservation, "a revoked reservation")
    cluster.tier(evict=True)
    assert sorted(sessions[0].run("SELECT * FROM tickets").split()) == sorted(inserted_rows)
    assert count_path_uses(cluster, "reserved_insert_commit") > 0
