"""The messages of pgoutput must equal those of stock PostgreSQL, apart from positions, times and OIDs."""

from collections.abc import Iterator
from contextlib import ExitStack

import psycopg
import pytest

from harness import Cluster
from harness.change_feed import read_changes
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

TABLE = "CREATE TABLE t (id int PRIMARY KEY, v text, n int)"
ALL_TABLES = "CREATE PUBLICATION p FOR ALL TABLES"
ROWS = "INSERT INTO t VALUES (2, 'b', 20), (1, 'a', 10), (3, NULL, 30)"
CHANGES = f"{ROWS}|UPDATE t SET n = n + 1 WHERE id = 1|UPDATE t SET id = 12 WHERE id = 2|DELETE FROM t WHERE id = 3"
PARTITIONS = f"""{TABLE} PARTITION BY RANGE (id)|CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10)
    |CREATE TABLE high (n int, id int PRIMARY KEY, v text) PARTITION BY HASH (id)
    |CREATE TABLE leaf PARTITION OF high FOR VALUES WITH (MODULUS 1, REMAINDER 0)
    |ALTER TABLE t ATTACH PARTITION high FOR VALUES FROM (10) TO (99)"""
TYPES = rf"""CREATE TYPE mood AS ENUM ('sad', 'ok')|CREATE DOMAIN price AS numeric(8, 2)
    |CREATE TYPE pair AS (a regclass, b text)
    |CREATE TABLE t (id uuid PRIMARY KEY, a bool, b int2, c int8, d real, e float8, f numeric, g price, h date, i time,
        j timestamp, k timestamptz, l bytea, m jsonb, n int[], o interval, p char(3), q money, r name, s tsquery)
    |{ALL_TABLES}|INSERT INTO t VALUES (md5('')::uuid, true, -1, 1e18, 0.1, 'NaN', 1.50, 2, '2020-02-29', '24:00',
        'infinity', '2020-01-01 1:02+03', '\x00ff', '{{"é": [1]}}', '{{1,NULL}}', '1 day', 'a', 3.5, 'x', 'a & (b & c)')
    |INSERT INTO t (id, g) VALUES (md5('a')::uuid, 'NaN')|DELETE FROM t WHERE a"""
# Statements are separated by "|". One with the prefix ">" runs in a second session, on the other compute node.
SCRIPTS = {
    "operations": f"{TABLE}|{ALL_TABLES}|{CHANGES}|TRUNCATE t|{ROWS}",
    "order_in_transaction": f"{TABLE}|{ALL_TABLES}|BEGIN|{CHANGES}|INSERT INTO t VALUES (3)|COMMIT",
    "savepoints": f"{TABLE}|{ALL_TABLES}|BEGIN|{ROWS}|SAVEPOINT s|UPDATE t SET n = 0|TRUNCATE t|ROLLBACK TO s"
    "|DELETE FROM t WHERE id = 1|COMMIT|BEGIN|DELETE FROM t|ROLLBACK|INSERT INTO t VALUES (7), (2)",
    "upserts": f"{TABLE}|{ALL_TABLES}|{ROWS}|INSERT INTO t VALUES (1), (4) ON CONFLICT (id) DO UPDATE SET v = 'u'"
    "|INSERT INTO t VALUES (1), (5) ON CONFLICT DO NOTHING|SELECT FROM t FOR UPDATE|UPDATE t SET v = v WHERE id = 4"
    "|MERGE INTO t USING (VALUES (2)) s (id) ON s.id = t.id WHEN MATCHED THEN DELETE",
    "identities": f"CREATE TABLE t (id int, v text, n int NOT NULL UNIQUE)|{ALL_TABLES}|{CHANGES}|TRUNCATE t"
    f"|ALTER TABLE t REPLICA IDENTITY FULL|{CHANGES}|TRUNCATE t"
    f"|ALTER TABLE t REPLICA IDENTITY USING INDEX t_n_key|{CHANGES}",
    "ddl_between_changes": f"{ALL_TABLES}|BEGIN|{TABLE}|{ROWS}|ALTER TABLE t ADD d int DEFAULT 5, REPLICA IDENTITY FULL"
    "|DELETE FROM t WHERE id = 1|ALTER TABLE t DROP v|UPDATE t SET d = 6 WHERE id = 2|COMMIT|BEGIN"
    "|INSERT INTO t VALUES (4)|ALTER TABLE t ALTER n TYPE text|INSERT INTO t VALUES (5, 'x')"
    '|ALTER TABLE t RENAME TO "a""; b"|INSERT INTO "a""; b" VALUES (6)|DROP TABLE "a""; b"|COMMIT',
    "rewrites": f"CREATE TABLE t (id int, v text, n int)|{ALL_TABLES}|{ROWS}|ALTER TABLE t ADD PRIMARY KEY (id)"
    "|VACUUM FULL t|CLUSTER t USING t_pkey|ALTER TABLE t DROP CONSTRAINT t_pkey|CREATE MATERIALIZED VIEW m AS TABLE t"
    "|REFRESH MATERIALIZED VIEW m|CREATE UNLOGGED TABLE u AS TABLE t|ALTER TABLE u SET LOGGED|INSERT INTO u VALUES (9)"
    "|CREATE TABLE c AS SELECT * FROM t ORDER BY id|CREATE TEMP TABLE x AS TABLE t|TRUNCATE x",
    "truncation": f"{TABLE}|CREATE TABLE r (id serial PRIMARY KEY REFERENCES t ON DELETE CASCADE)|{ALL_TABLES}|{ROWS}"
    "|INSERT INTO r VALUES (1)|DELETE FROM t WHERE id = 1|CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS "
    "$$BEGIN INSERT INTO t VALUES (length(TG_WHEN)); RETURN NULL; END$$"
    "|CREATE TRIGGER b BEFORE TRUNCATE ON t EXECUTE FUNCTION f()"
    "|CREATE TRIGGER a AFTER TRUNCATE ON t EXECUTE FUNCTION f()"
    "|BEGIN|TRUNCATE t RESTART IDENTITY CASCADE|TRUNCATE t, r|COMMIT",
    "leaf_partitions": f"{TABLE} PARTITION BY RANGE (id)|CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10)"
    f"|CREATE PUBLICATION p FOR TABLE t|CREATE TABLE high PARTITION OF t DEFAULT|{CHANGES}|TRUNCATE t"
    "|ALTER TABLE t DETACH PARTITION low|INSERT INTO low VALUES (5)",
    "partition_root": f"{PARTITIONS}|CREATE PUBLICATION p FOR TABLE t WITH (publish_via_partition_root)"
    f"|CREATE PUBLICATION q FOR TABLE leaf|{CHANGES}|TRUNCATE low|TRUNCATE t",
    "filters": f"{TABLE}|CREATE PUBLICATION p FOR TABLE t (id, n) WHERE (id > 2)|{CHANGES}"
    "|UPDATE t SET id = 0 WHERE id = 12"
    "|CREATE PUBLICATION q FOR TABLE t (id, n) WHERE (v = 'a') WITH (publish = insert)"
    f"|TRUNCATE t|{CHANGES}",
    "generated_columns": "CREATE TABLE t (id int PRIMARY KEY, s int GENERATED ALWAYS AS (id * 2) STORED, "
    "v int GENERATED ALWAYS AS (id * 3))|CREATE PUBLICATION p FOR TABLE t WHERE (v > 3) WITH (publish = insert)"
    "|INSERT INTO t VALUES (1), (2)|ALTER PUBLICATION p SET (publish_generated_columns = stored)"
    "|INSERT INTO t VALUES (3)",
    "membership": f"{TABLE}|CREATE PUBLICATION p|BEGIN|INSERT INTO t VALUES (4)|>ALTER PUBLICATION p ADD TABLE t"
    "|INSERT INTO t VALUES (5)|COMMIT|>ALTER PUBLICATION p SET (publish = delete)|INSERT INTO t VALUES (6)"
    "|DELETE FROM t WHERE id = 4|CREATE SCHEMA s|>ALTER PUBLICATION p SET TABLES IN SCHEMA s|DELETE FROM t WHERE id = 5"
    "|>ALTER TABLE t SET SCHEMA s|DELETE FROM s.t|DROP SCHEMA s CASCADE",
    "messages": f"{TABLE}|{ALL_TABLES}|BEGIN|{ROWS}|SELECT pg_logical_emit_message(true, 'a', 'same') FROM t"
    "|SELECT pg_logical_emit_message(false, 'b', '\\x00'::bytea, true)|COMMIT"
    "|BEGIN|SELECT pg_logical_emit_message(true, 'a', 'aborted')|ROLLBACK|SELECT pg_logical_emit_message(true, '', '')",
    "types": f"{TYPES}|CREATE TABLE u (a mood, b mood[], c pair)|INSERT INTO u VALUES ('ok', '{{sad}}', ('u', 'x y'))"
    "|ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'|INSERT INTO u VALUES ('fine')|DROP TYPE mood CASCADE",
    "binary": TYPES,
    "large_transaction": f"{TABLE}|{ALL_TABLES}|SET waterline.transaction_memory = '1MB'|BEGIN"
    "|SET waterline.bulk_load_threshold = 0"
    "|INSERT INTO t SELECT i * 7919 % 100003, md5(i::text) FROM generate_series(1, 60000) i"
    "|UPDATE t SET n = 1 WHERE id = 7919|COMMIT|UPDATE t SET v = repeat('x', 3000000) WHERE id = 7919",
}


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(computes=2)


def run_script(urls: list[str], name: str) -> tuple[list[str | None], list[bytes]]:
    """Returns the SQLSTATE of each statement, and the messages that the second session reads afterwards."""
    with ExitStack() as stack:
        sessions = [stack.enter_context(psycopg.connect(url, autocommit=True)) for url in urls]
        sessions[0].execute("DROP PUBLICATION IF EXISTS p, q; DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        sessions[0].execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [name])
        stack.callback(sessions[1].execute, "SELECT pg_drop_replication_slot(%s)", [name])
        statements = SCRIPTS[name].split("|")
        sqlstates = [run_statement(sessions[sql[0] == ">"], sql.lstrip(">")).sqlstate for sql in statements]
        return sqlstates, read_changes(sessions[1], name, "p,q", binary=str(name == "binary"))


@pytest.mark.parametrize("name", SCRIPTS)
def test_messages_equal_those_of_stock_postgres(cluster: Cluster, stock_url: str, name: str) -> None:
    expected_sqlstates, expected_messages = run_script([stock_url] * 2, name)
    assert len(expected_messages) > 3
    assert set(filter(None, expected_sqlstates)) <= {"23505", "55000"}
    sqlstates, messages = run_script([cluster.get_postgres_url(index) for index in range(2)], name)
    assert sqlstates == expected_sqlstates
    for message, expected_message in zip(messages, expected_messages, strict=True):
        assert message == expected_message
