"""Short key ranges, insert loops and changes in WITH queries give the results of stock PostgreSQL."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres


@pytest.fixture(scope="module")
def stock_url():
    with run_stock_postgres() as url:
        yield url


@pytest.fixture(scope="module")
def connections(shared_cluster: Cluster, stock_url):
    with psycopg.connect(stock_url, autocommit=True) as control, shared_cluster.connect_postgres(0) as connection:
        for each in control, connection:
            each.execute("SET enable_seqscan = off; SET enable_bitmapscan = off")
        yield control, connection


def get_result(connection: psycopg.Connection, sql: str):
    notices: list[str | None] = []

    def record_notice(notice: psycopg.errors.Diagnostic) -> None:
        notices.append(notice.message_primary)

    connection.add_notice_handler(record_notice)
    try:
        cursor = connection.execute(sql)
        return cursor.fetchall() if cursor.description else cursor.statusmessage, notices
    except psycopg.Error as error:
        return error.sqlstate, error.diag.message_primary, error.diag.message_detail, notices
    finally:
        connection.remove_notice_handler(record_notice)


def compare_results(connections, *statements: str) -> None:
    for sql in statements:
        expected, actual = (get_result(connection, sql) for connection in connections)
        assert actual == expected, sql


def run_on_both(connections, sql: str) -> None:
    for connection in connections:
        connection.execute(sql)


@pytest.mark.parametrize(
    ("type_name", "constraint", "center"),
    [
        ("smallint", "", 32767),
        ("smallint", "", -32768),
        ("int", "", 2**31 - 1),
        ("int", "DEFERRABLE", 0),
        ("bigint", "", -(2**63)),
        ("bigint", "", 2**63 - 1),
    ],
)
def test_extreme_and_reversed_bounds(connections, type_name: str, constraint: str, center: int):
    generator = random.Random(center)
    keys = [center + offset for offset in range(-60, 60) if offset % 7 and (center == 0 or offset * center < 0)]
    run_on_both(
        connections,
        f"""DROP TABLE IF EXISTS bounded;
        CREATE TABLE bounded (value int DEFAULT 1, id {type_name} PRIMARY KEY {constraint});
        INSERT INTO bounded (id) SELECT unnest('{{{center},{",".join(map(str, keys))}}}'::{type_name}[])""",
    )
    compare_results(connections, *(f"SELECT * FROM bounded WHERE id = {key}" for key in keys[::5]))
    for _ in range(60):
        low, high = (max(-(2**63), min(2**63 - 1, center + generator.randint(-70, 70))) for _ in range(2))
        lower, upper = f"id {generator.choice(['>', '>='])} {low}", f"id {generator.choice(['<', '<='])} {high}"
        condition = generator.choice([lower, upper, *[f"{lower} AND {upper}"] * 4])
        compare_results(
            connections,
            f"SELECT * FROM bounded WHERE {condition} ORDER BY id {generator.choice(['', 'DESC'])}",
            f"SELECT min(id), max(id) FROM bounded WHERE {condition}",
        )


@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
def test_scrollable_cursor_keeps_its_snapshot(shared_cluster: Cluster, stock_url, connections, isolation_level: str):
    generator = random.Random(2)
    run_on_both(
        connections,
        """DROP TABLE IF EXISTS scrolled; CREATE TABLE scrolled (id int PRIMARY KEY, value int);
        INSERT INTO scrolled SELECT id, 0 FROM generate_series(1, 2000) id WHERE id % 9 > 0; ANALYZE scrolled""",
    )
    query = "SELECT * FROM scrolled WHERE id BETWEEN 10 AND 130 ORDER BY id"
    compare_results(
        connections, "SELECT * FROM scrolled WHERE id = 11", query, f"BEGIN ISOLATION LEVEL {isolation_level}"
    )
    compare_results(connections, f"DECLARE c SCROLL CURSOR FOR {query}", "FETCH 1 FROM c")
    with psycopg.connect(stock_url, autocommit=True) as control, shared_cluster.connect_postgres(1) as writer:
        for _ in range(40):
            key = 2 * generator.randrange(5, 65)
            upsert = "INSERT INTO scrolled VALUES ({}, 1) ON CONFLICT (id) DO UPDATE SET value = scrolled.value + 1"
            change = generator.choice([upsert, "DELETE FROM scrolled WHERE id = {}"])
            run_on_both([control, writer], change.format(key))
            fetch = generator.choice(["FORWARD 45", "BACKWARD 40", "PRIOR", "NEXT", "LAST", "ABSOLUTE 50"])
            compare_results(connections, change.format(key + 1), f"FETCH {fetch} FROM c", query)
    compare_results(connections, "ROLLBACK", query)


@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "REPEATABLE READ"])
def test_range_is_one_snapshot_while_another_node_moves_rows(shared_cluster: Cluster, isolation_level: str):
    """Rows 1 to 50 exchange amounts, and one row moves among the keys 51 to 60."""
    deadline = time.monotonic() + 2

    def move_rows() -> None:
        with shared_cluster.connect_postgres(1) as writer:
            while time.monotonic() < deadline:
                source, target = random.sample(range(1, 51), 2)
                writer.execute(f"""UPDATE moved SET value = value - 1 WHERE id = {source};
                    UPDATE moved SET value = value + 1 WHERE id = {target};
                    UPDATE moved SET id = {random.randint(51, 60)} WHERE id BETWEEN 51 AND 60""")

    with shared_cluster.connect_postgres(0) as reader, ThreadPoolExecutor(1) as executor:
        reader.execute(f"""DROP TABLE IF EXISTS moved; CREATE TABLE moved (id int PRIMARY KEY, value int);
            INSERT INTO moved SELECT id, 0 FROM generate_series(-2000, 51) id; ANALYZE moved; SET enable_seqscan = off;
            SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL {isolation_level}""")
        reader.execute("SELECT * FROM moved WHERE id = 1")
        future = executor.submit(move_rows)
        while not future.done():
            for high, row_count in (50, 50), (60, 51):
                query = f"SELECT sum(value), count(*) FROM moved WHERE id BETWEEN 1 AND {high}"
                assert reader.execute(query).fetchall() == [(0, row_count)]
        future.result()


def test_cold_and_wide_rows(shared_cluster: Cluster, connections):
    run_on_both(
        connections,
        """CREATE TABLE wide (id int PRIMARY KEY, body text, value int);
        INSERT INTO wide SELECT id, repeat(md5(id::text), CASE WHEN id <= 120 THEN 1500 ELSE 1 END), id
            FROM generate_series(1, 3000) id WHERE id <> 77; ANALYZE wide; ALTER TABLE wide ADD extra int DEFAULT 4""",
    )
    for is_cold in False, True:
        if is_cold:
            shared_cluster.tier(evict=True)
        compare_results(
            connections,
            "SELECT value FROM wide WHERE id = 125",
            "SELECT sum(value), sum(extra) FROM wide WHERE id BETWEEN 1 AND 126",
            "SELECT id, md5(wide::text) FROM wide WHERE id BETWEEN 1 AND 126 ORDER BY id DESC",
        )


LOOP_SCHEMA = """
    DROP TABLE IF EXISTS stock, line; CREATE TABLE stock (id int PRIMARY KEY, amount int CHECK (amount >= 0));
    INSERT INTO stock SELECT id, (id <> 30)::int FROM generate_series(1, 2000) id; ANALYZE stock;
    CREATE TABLE line (id int PRIMARY KEY); INSERT INTO line VALUES ({duplicate});
    CREATE OR REPLACE FUNCTION report_row() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN RAISE NOTICE '%', NEW; RETURN NEW; END $$"""


@pytest.mark.parametrize("duplicate", [12, 30, 31])
def test_insert_loop_reports_its_first_error(connections, duplicate: int):
    body = "INSERT INTO line VALUES (n); UPDATE stock SET amount = amount - 1 WHERE id = n;"
    loops = [
        f"FOR n IN 1..40 LOOP {body} END LOOP;",
        f"FOR n IN 1..40 LOOP {body} END LOOP; EXCEPTION WHEN unique_violation THEN RAISE NOTICE 'duplicate';",
        f"FOR n IN 1..40 LOOP BEGIN {body} EXCEPTION WHEN OTHERS THEN RAISE NOTICE '% %', n, SQLSTATE; END; END LOOP;",
        f"FOR n IN 1..40 LOOP {body} IF n > 10 THEN RAISE NOTICE '%', n; END IF; END LOOP;",
    ]
    for loop in loops:
        run_on_both(connections, LOOP_SCHEMA.format(duplicate=duplicate))
        run_on_both(
            connections,
            f"CREATE OR REPLACE FUNCTION run_loop() RETURNS void LANGUAGE plpgsql AS $$ BEGIN {loop} END $$",
        )
        compare_results(connections, "SELECT run_loop()", "SELECT count(*), (SELECT sum(amount) FROM stock) FROM line")


def test_change_in_with_query_keeps_the_order_of_rows_and_errors(connections):
    run_on_both(connections, LOOP_SCHEMA.format(duplicate=0))
    run_on_both(
        connections,
        """CREATE TABLE detail (a int, b int, number int, amount int CHECK (amount < 100), PRIMARY KEY (a, b, number));
        INSERT INTO detail SELECT id, id, number, number FROM generate_series(1, 300) id, generate_series(1, 20) number;
        ANALYZE detail""",
    )
    prefix = "a = 7 AND b = 7"
    statements = [
        f"WITH c AS (UPDATE detail SET amount = 700 / (10 - number) WHERE {prefix} RETURNING *) TABLE c",
        f"WITH c AS (UPDATE detail SET amount = 9 / (10 - number) WHERE {prefix} RETURNING *) TABLE c LIMIT 2",
        f"WITH c AS (UPDATE detail SET amount = 1 WHERE {prefix} RETURNING *) SELECT 1 / (3 - number) FROM c",
        f"WITH c AS (UPDATE detail SET number = number + 100 WHERE {prefix} RETURNING *) TABLE c LIMIT 2",
        f"WITH c AS (UPDATE detail SET number = number + 1 WHERE {prefix} RETURNING *) TABLE c",
        f"""WITH c AS (UPDATE detail SET amount = 0 WHERE {prefix} RETURNING *),
            d AS (DELETE FROM detail WHERE {prefix} AND number % 2 = 0 RETURNING *)
            (TABLE c LIMIT 3) UNION ALL TABLE d UNION ALL TABLE c""",
        f"WITH c AS (DELETE FROM detail WHERE {prefix} RETURNING *) INSERT INTO line SELECT number % 15 FROM c",
        f"WITH c AS (INSERT INTO line SELECT 30 / (10 - number) FROM detail WHERE {prefix} RETURNING *) TABLE c",
        f"WITH c AS (SELECT * FROM detail WHERE {prefix} FOR UPDATE) TABLE c LIMIT 2",
    ]
    for _ in range(2):
        for sql in statements:
            compare_results(
                connections, "BEGIN", sql, f"SELECT * FROM detail WHERE {prefix} ORDER BY number", "ROLLBACK"
            )
        run_on_both(
            connections,
            "CREATE OR REPLACE TRIGGER report BEFORE UPDATE ON detail FOR EACH ROW EXECUTE FUNCTION report_row()",
        )


@pytest.mark.parametrize(
    "statement",
    [
        "WITH c AS (SELECT * FROM queued WHERE a = 7 AND b = 7 FOR UPDATE) TABLE c LIMIT 1",
        "SELECT EXISTS (SELECT FROM queued WHERE a = 7 AND b = 7 FOR UPDATE)",
        "SELECT (SELECT number FROM queued WHERE a = 7 AND b = 7 ORDER BY number LIMIT 1 FOR UPDATE SKIP LOCKED)",
    ],
)
def test_subquery_locks_only_the_rows_that_it_returns(shared_cluster: Cluster, statement: str):
    with shared_cluster.connect_postgres(0) as holder, shared_cluster.connect_postgres(1) as observer:
        holder.execute("""DROP TABLE IF EXISTS queued;
            CREATE TABLE queued (a int, b int, number int, PRIMARY KEY (a, b, number));
            INSERT INTO queued SELECT id, id, generate_series(1, 20) FROM generate_series(1, 300) id; ANALYZE queued""")
        holder.execute("BEGIN")
        holder.execute(statement)
        assert len(observer.execute("SELECT FROM queued WHERE a = 7 AND b = 7 FOR UPDATE SKIP LOCKED").fetchall()) == 19
        holder.execute("ROLLBACK")
