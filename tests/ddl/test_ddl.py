"""DDL on one compute node takes effect on all, in one commit with its data."""

import json
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from typing import get_args

import psycopg
import pytest
from psycopg import errors

from harness import Cluster, wait_until
from harness.engines import Engine
from harness.sessions import get_summary, open_sessions


@pytest.fixture
def first(shared_cluster: Cluster):
    with shared_cluster.connect_postgres(0) as connection:
        yield connection


@pytest.fixture
def second(shared_cluster: Cluster):
    with shared_cluster.connect_postgres(1) as connection:
        yield connection


def fetch_rows(connection, sql: str):
    return connection.execute(sql).fetchall()


def dump_schema(cluster: Cluster, compute_index: int) -> str:
    return cluster.run_postgres_client(
        "pg_dumpall", "--schema-only", "--no-role-passwords", "--restrict-key=key", compute_index=compute_index
    )


def test_open_session_sees_new_objects_at_once(first, second):
    for index in range(20):
        writer, reader = (first, second) if index % 2 else (second, first)
        writer.execute(f"CREATE OR REPLACE FUNCTION get_version() RETURNS int LANGUAGE sql RETURN {index}")
        writer.execute(f"CREATE TABLE fresh_{index} AS SELECT {index} AS id")
        assert fetch_rows(reader, f"SELECT id, get_version() FROM fresh_{index}") == [(index, index)]


def test_rollback_and_savepoints_leave_nothing(first, second):
    first.execute("BEGIN; CREATE TABLE undone (id int PRIMARY KEY); INSERT INTO undone VALUES (1); ROLLBACK")
    first.execute("""BEGIN; CREATE TABLE kept (id int PRIMARY KEY); INSERT INTO kept VALUES (1);
        SAVEPOINT s; ALTER TABLE kept ADD extra int; TRUNCATE kept; CREATE TABLE undone (id int); ROLLBACK TO s;
        INSERT INTO kept VALUES (2); COMMIT""")
    assert fetch_rows(second, "SELECT * FROM kept ORDER BY id") == [(1,), (2,)]
    assert fetch_rows(second, "SELECT to_regclass('undone')") == [(None,)]


def test_column_changes_keep_rows_in_every_engine(shared_cluster, first, second):
    first.execute("CREATE TABLE items (id int PRIMARY KEY, price numeric(6,2), note varchar(5), unused int)")
    first.execute("INSERT INTO items VALUES (1, 2.50, 'a', 9)")
    shared_cluster.tier(evict=True)
    second.execute("ALTER TABLE items ADD stock int DEFAULT 7, ADD added_at timestamptz DEFAULT now(), DROP unused")
    first.execute("ALTER TABLE items RENAME note TO label")
    assert fetch_rows(first, "SELECT added_at FROM items") == fetch_rows(second, "SELECT added_at FROM items")
    second.execute("ALTER TABLE items ALTER price TYPE numeric(12,2), ALTER id TYPE bigint, ALTER label TYPE text")
    first.execute("INSERT INTO items (id, price, label) VALUES (2, 1234567.89, 'long label')")
    shared_cluster.tier()
    expected_rows = [(1, Decimal("2.50"), "a", 7), (2, Decimal("1234567.89"), "long label", 7)]
    for engine in ("postgres", "duckdb"):
        assert shared_cluster.query("SELECT id, price, label, stock FROM items ORDER BY id", engine) == expected_rows


def test_wider_precision_rewrites_nothing(shared_cluster, first, second):
    first.execute("CREATE TABLE prices (id int PRIMARY KEY, price numeric(5,2)); INSERT INTO prices VALUES (0, -1.25)")
    file_query, expected_prices = "SELECT pg_relation_filenode('prices')", [Decimal("-1.25")]
    old_file = fetch_rows(first, file_query)
    # Each precision has another physical type in Parquet.
    for precision in (15, 25):
        shared_cluster.tier(evict=True)
        expected_prices.append(Decimal(10 ** (precision - 3)))
        second.execute(f"ALTER TABLE prices ALTER price TYPE numeric({precision},2)")
        first.execute(f"INSERT INTO prices VALUES ({precision}, {expected_prices[-1]})")
    shared_cluster.tier(evict=True)
    assert fetch_rows(first, file_query) == old_file
    for engine in get_args(Engine):
        rows = shared_cluster.query("SELECT price FROM prices WHERE price > -2 ORDER BY id", engine)
        assert rows == [(price,) for price in expected_prices]


def test_binary_compatible_type_change_rewrites_the_stored_form(first, second):
    first.execute("CREATE TABLE amounts (amount numeric(6,2)); INSERT INTO amounts VALUES (1.25)")
    first.execute("ALTER TABLE amounts ALTER amount TYPE numeric")
    assert fetch_rows(second, "SELECT amount FROM amounts") == [(Decimal("1.25"),)]


def test_index_keeps_its_storage_when_a_column_widens(first, second):
    first.execute("CREATE TABLE codes (code varchar(2) UNIQUE); INSERT INTO codes VALUES ('a')")
    first.execute("ALTER TABLE codes ALTER code TYPE varchar(9)")
    with pytest.raises(errors.UniqueViolation):
        second.execute("INSERT INTO codes VALUES ('a')")


def test_tables_swap_names(first, second):
    first.execute("CREATE TABLE left_side AS SELECT 1 AS id; CREATE TABLE right_side AS SELECT 2 AS id")
    first.execute("""ALTER TABLE left_side RENAME TO swapped; ALTER TABLE right_side RENAME TO left_side;
        ALTER TABLE swapped RENAME TO right_side""")
    assert fetch_rows(second, "SELECT * FROM left_side, right_side") == [(2, 1)]


def test_index_promoted_to_primary_key_finds_rows(first, second):
    first.execute("CREATE TABLE promoted AS SELECT generate_series(1, 100) AS id")
    first.execute("CREATE UNIQUE INDEX promoted_id ON promoted (id)")
    first.execute("ALTER TABLE promoted ADD PRIMARY KEY USING INDEX promoted_id")
    second.execute("SET enable_seqscan = off")
    assert fetch_rows(second, "SELECT id FROM promoted WHERE id = 42") == [(42,)]
    with pytest.raises(errors.UniqueViolation):
        second.execute("INSERT INTO promoted VALUES (42)")


def test_partitioned_table_is_one_table_for_analytics(shared_cluster, first, second):
    first.execute("""CREATE TABLE events (id int, kind text, PRIMARY KEY (id)) PARTITION BY RANGE (id);
        CREATE TABLE early_events PARTITION OF events FOR VALUES FROM (0) TO (10);
        CREATE TABLE late_events (LIKE events); INSERT INTO late_events VALUES (15, 'b')""")
    second.execute("ALTER TABLE events ATTACH PARTITION late_events FOR VALUES FROM (10) TO (20)")
    first.execute("INSERT INTO events VALUES (1, 'a'), (2, 'c'); UPDATE events SET id = 12 WHERE id = 2")
    shared_cluster.tier()
    for engine in ("postgres", "duckdb"):
        assert shared_cluster.query("SELECT * FROM events ORDER BY id", engine) == [(1, "a"), (12, "c"), (15, "b")]


def test_partitions_stay_one_table_through_column_changes(shared_cluster, first, second):
    first.execute("""CREATE TABLE sales_log (unused int, month int, amount int) PARTITION BY LIST (month);
        CREATE TABLE january PARTITION OF sales_log FOR VALUES IN (1); INSERT INTO sales_log VALUES (0, 1, 10);
        CREATE TABLE march (amount int, month int); INSERT INTO march VALUES (30, 3)""")
    shared_cluster.tier()
    second.execute("ALTER TABLE sales_log DROP unused; CREATE TABLE february PARTITION OF sales_log FOR VALUES IN (2)")
    first.execute("ALTER TABLE sales_log ATTACH PARTITION march FOR VALUES IN (3); INSERT INTO february VALUES (2, 20)")
    shared_cluster.tier()
    second.execute("ALTER TABLE sales_log ADD currency text DEFAULT 'EUR'; INSERT INTO sales_log VALUES (2, 21, 'USD')")
    shared_cluster.tier(evict=True)
    expected_rows = [(1, 10, "EUR"), (2, 20, "EUR"), (2, 21, "USD"), (3, 30, "EUR")]
    for engine in get_args(Engine):
        assert shared_cluster.query("SELECT * FROM sales_log WHERE amount >= 10 ORDER BY 2", engine) == expected_rows
    first.execute("ALTER TABLE sales_log DETACH PARTITION february; ALTER TABLE february ADD note text")
    first.execute("INSERT INTO february VALUES (2, 22, NULL, 'late')")
    shared_cluster.tier()
    rows = shared_cluster.query("SELECT * FROM february ORDER BY amount", "duckdb")
    assert rows == [(2, 20, "EUR", None), (2, 21, "USD", None), (2, 22, None, "late")]


def test_roles_and_grants_apply_on_every_node(shared_cluster, first):
    first.execute("CREATE ROLE clerk LOGIN PASSWORD 'secret'; CREATE TABLE ledger AS SELECT 1 AS id")
    with shared_cluster.connect_postgres(1, user="clerk", password="secret") as clerk:
        first.execute("GRANT SELECT ON ledger TO clerk")
        assert fetch_rows(clerk, "SELECT id FROM ledger") == [(1,)]
        first.execute("REVOKE SELECT ON ledger FROM clerk")
        with pytest.raises(errors.InsufficientPrivilege):
            clerk.execute("SELECT id FROM ledger")
        with pytest.raises(errors.InsufficientPrivilege):
            clerk.execute("SET waterline.read_lsn = 1")
        first.execute("GRANT SET ON PARAMETER waterline.read_lsn TO clerk")
        clerk.execute("SET waterline.read_lsn = 1")


def test_databases_are_created_renamed_and_dropped(shared_cluster, first, second):
    first.execute("CREATE DATABASE shop")
    shared_cluster.run_psql("-c", "CREATE TABLE stock AS SELECT 5 AS count", compute_index=1, database="shop")
    first.execute("ALTER DATABASE shop RENAME TO store")
    assert shared_cluster.run_psql("-c", "TABLE stock", database="store") == "5\n"
    shared_cluster.tier()
    assert shared_cluster.connect_duckdb("store").execute("FROM stock").fetchall() == [(5,)]
    with shared_cluster.connect_postgres(0, "store"), pytest.raises(errors.ObjectInUse):
        second.execute("DROP DATABASE store")
    second.execute("DROP DATABASE store")
    assert fetch_rows(first, "SELECT 1 FROM pg_database WHERE datname = 'store'") == []


def test_database_with_an_icu_collation_orders_its_indexes(shared_cluster, first):
    first.execute("CREATE DATABASE linguistic TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'")
    shared_cluster.run_psql("-c", "CREATE TABLE names (name text PRIMARY KEY)", database="linguistic")
    with shared_cluster.connect_postgres(1, "linguistic") as connection:
        connection.execute("INSERT INTO names VALUES ('Zoe'), ('émile'), ('adam'), ('Bob')")
        query = "SELECT name FROM names WHERE name > 'b' ORDER BY name LIMIT 3"
        assert "Sort" not in str(fetch_rows(connection, f"EXPLAIN {query}"))
        assert fetch_rows(connection, query) == [("Bob",), ("émile",), ("Zoe",)]


def test_temporary_objects_stay_in_their_session(shared_cluster, first, second):
    first.execute("""CREATE TEMPORARY TABLE scratch (id serial PRIMARY KEY, note text DEFAULT 'x' CHECK (note <> ''));
        INSERT INTO scratch DEFAULT VALUES; CREATE VIEW scratch_view AS TABLE scratch; ANALYZE scratch""")
    assert fetch_rows(first, "TABLE scratch_view") == [(1, "x")]
    assert fetch_rows(second, "SELECT relname FROM pg_class WHERE relname LIKE 'scratch%'") == []
    with pytest.raises(errors.FeatureNotSupported):
        first.execute("CREATE TABLE dependent (id int DEFAULT nextval('scratch_id_seq'))")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT lo_create(0)",
        "SELECT pg_current_snapshot()",
        "SELECT txid_status(3)",
        "CREATE TABLE fees (fee numeric(4,2) GENERATED ALWAYS AS (1) STORED); ALTER TABLE fees ALTER fee TYPE numeric",
        """CREATE FOREIGN DATA WRAPPER wrapper; CREATE SERVER server FOREIGN DATA WRAPPER wrapper;
        CREATE FOREIGN TABLE remote (fee numeric(4,2)) SERVER server; CREATE TABLE child () INHERITS (remote);
        ALTER FOREIGN TABLE remote ALTER fee TYPE numeric""",
        "CREATE TYPE stage AS ENUM ('new'); UPDATE pg_enum SET enumlabel = 'open' WHERE enumlabel = 'new'",
        "DELETE FROM pg_enum WHERE enumlabel = 'new'",
        "UPDATE pg_attribute SET atttypmod = 24 WHERE attname = 'fee'",
        "CREATE EXTENSION amcheck",
        "CREATE SUBSCRIPTION copy CONNECTION '' PUBLICATION everything WITH (connect = false)",
        "CREATE TABLE on_one_node (id int) USING local_heap",
        "CREATE DATABASE latin TEMPLATE template0 ENCODING LATIN1 LOCALE_PROVIDER libc LOCALE 'C'",
    ],
)
def test_node_local_features_are_refused_with_a_hint(first, sql):
    with pytest.raises(errors.FeatureNotSupported) as error:
        first.execute(sql)
    assert error.value.diag.message_hint


@pytest.mark.parametrize(
    ("setup", "change"),
    [
        ("CREATE TYPE r AS (a int); CREATE TABLE t (v r[])", "ALTER TYPE r ADD ATTRIBUTE b int"),
        ("CREATE VIEW r AS SELECT 1 AS a; CREATE TABLE t (v r)", "CREATE OR REPLACE VIEW r AS SELECT 1 AS a, 2 AS b"),
        ("CREATE TABLE p (a int); CREATE TABLE r () INHERITS (p); CREATE TABLE t (v r)", "ALTER TABLE p ADD b int"),
        ("CREATE DOMAIN d AS int; CREATE TYPE r AS (a d, b int); CREATE TABLE t (v r)", "DROP DOMAIN d CASCADE"),
    ],
)
def test_a_stored_row_type_keeps_its_attributes(first, setup, change):
    first.execute(f"CREATE SCHEMA shapes; SET search_path = shapes; {setup}")
    with pytest.raises(errors.FeatureNotSupported, match="stores that type"):
        first.execute(change)
    first.execute("COMMENT ON TABLE t IS 'unchanged'")
    first.execute("DROP SCHEMA shapes CASCADE")


def test_statistics_are_shared(first, second):
    first.execute("CREATE TABLE measured AS SELECT id, id % 7 AS remainder FROM generate_series(1, 1000) AS id")
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda node: [node.execute("ANALYZE measured") for _ in range(10)], (first, second)))
    first.execute("INSERT INTO measured VALUES (0, 7); ANALYZE measured")
    assert fetch_rows(second, "SELECT reltuples FROM pg_class WHERE relname = 'measured'") == [(1001,)]
    assert fetch_rows(second, "SELECT n_distinct FROM pg_stats WHERE attname = 'remainder'") == [(8,)]


def test_one_of_two_tables_with_the_same_name_commits(first, second):
    first.execute("BEGIN; CREATE TABLE contested AS SELECT 1 AS id")
    second.execute("BEGIN; CREATE TABLE contested AS SELECT 2 AS id")
    with pytest.raises(errors.SerializationFailure):
        first.execute("COMMIT")
    second.execute("COMMIT")
    assert fetch_rows(first, "TABLE contested") == [(2,)]


def test_writers_on_all_nodes_continue_through_ddl(shared_cluster, first, second):
    first.execute("CREATE TABLE busy (id serial PRIMARY KEY, value int NOT NULL)")
    is_done = threading.Event()

    def insert_rows(compute_index: int) -> int:
        with shared_cluster.connect_postgres(compute_index) as connection:
            row_count = 0
            while not is_done.is_set():
                row_count += connection.execute("INSERT INTO busy (value) VALUES (%s)", [row_count]).rowcount
            return row_count

    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(insert_rows, index % 2) for index in range(4)]
        try:
            for index in range(3):
                first.execute(f"CREATE INDEX busy_{index} ON busy (value)")
                second.execute(f"ALTER TABLE busy ADD extra_{index} int DEFAULT {index}")
                first.execute(f"ALTER TABLE busy ALTER extra_{index} TYPE bigint, ADD CHECK (value >= -{index})")
                second.execute(f"ALTER SEQUENCE busy_id_seq INCREMENT {index + 1}")
                second.execute(f"CREATE INDEX CONCURRENTLY ON busy (extra_{index}, value)")
                first.execute("REINDEX TABLE CONCURRENTLY busy")
            second.execute("DROP INDEX CONCURRENTLY busy_0")
        finally:
            is_done.set()
    expected_count = sum(writer.result() for writer in writers)
    assert fetch_rows(first, "SELECT count(*) FROM busy") == [(expected_count,)]
    second.execute("SET enable_seqscan = off")
    for condition in ("value >= 0", "extra_2 = 2"):
        assert fetch_rows(second, f"SELECT count(*) FROM busy WHERE {condition}") == [(expected_count,)]


def test_rebuilt_catalog_equals_the_replicated_one(cluster: Cluster):
    cluster.run_psql(
        "-c",
        """CREATE ROLE auditor; CREATE SCHEMA "a""; b/../c" AUTHORIZATION auditor; CREATE TYPE mood AS ENUM ('calm');
        CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TABLE parents (id positive PRIMARY KEY, mood mood);
        CREATE TABLE children (id int GENERATED ALWAYS AS IDENTITY, parent_id int REFERENCES parents);
        CREATE MATERIALIZED VIEW parent_count AS SELECT count(*) FROM parents; COMMENT ON TABLE parents IS 'note';
        CREATE POLICY positive_ids ON parents USING (id > 0); GRANT SELECT ON pg_authid TO auditor;
        CREATE EXTENSION citext; ALTER ROLE auditor SET work_mem = '1MB'; COMMENT ON SCHEMA public IS NULL""",
        "-c",
        "CREATE DATABASE other",
        "-c",
        "VACUUM FULL pg_class, pg_description",
    )
    cluster.run_psql("-c", "CREATE FUNCTION get_one() RETURNS int RETURN 1", compute_index=1, database="template1")
    cluster.run_psql("-c", "CREATE DATABASE copied")
    expected_dump = dump_schema(cluster, 0)
    assert expected_dump.count("CREATE FUNCTION public.get_one") == 2
    assert dump_schema(cluster, 1) == expected_dump
    cluster.tier(evict=True)
    cluster.kill_node("compute-1")
    cluster.delete_node_data("compute-1")
    cluster.restart_node("compute-1")
    assert dump_schema(cluster, 1) == expected_dump


def test_paused_node_cannot_write_under_an_old_schema(cluster: Cluster):
    with cluster.connect_postgres(0) as first, cluster.connect_postgres(1) as second:
        first.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        second.execute("BEGIN; INSERT INTO accounts VALUES (1, -5)")
        cluster.pause_node("compute-1")
        first.execute("ALTER TABLE accounts ADD CHECK (balance >= 0)")
        cluster.resume_node("compute-1")
        with pytest.raises(psycopg.OperationalError):
            second.execute("COMMIT")
    assert cluster.query("TABLE accounts", compute_index=1) == []
    with pytest.raises(errors.CheckViolation):
        cluster.query("INSERT INTO accounts VALUES (1, -5)", compute_index=1)


def test_concurrent_index_build_covers_changing_rows(shared_cluster, first, second):
    first.execute("""CREATE TABLE churn (id int PRIMARY KEY, code int, bucket int);
        INSERT INTO churn SELECT id, id, id % 10 FROM generate_series(1, 20000) AS id""")
    is_done = threading.Event()

    def change_rows(seed: int) -> None:
        generator = random.Random(seed)
        with shared_cluster.connect_postgres(seed % 2) as connection:
            while not is_done.is_set():
                row_id = generator.randrange(5000) * 4 + seed
                connection.execute("UPDATE churn SET code = -code, bucket = bucket + 1 WHERE id = %s", [row_id])
                connection.execute(
                    "UPDATE churn SET id = id + 20000 WHERE id = %s", [generator.randrange(5000) * 4 + seed]
                )

    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(change_rows, seed) for seed in range(4)]
        try:
            first.execute("CREATE UNIQUE INDEX CONCURRENTLY ON churn (code)")
            second.execute("CREATE INDEX CONCURRENTLY ON churn (bucket)")
        finally:
            is_done.set()
    assert [writer.result() for writer in writers] == [None] * 4
    expected_rows = sorted(fetch_rows(first, "TABLE churn"))
    second.execute("SET enable_seqscan = off; SET enable_sort = off")
    for column in ("code", "bucket"):
        assert f"churn_{column}_idx" in str(fetch_rows(second, f"EXPLAIN TABLE churn ORDER BY {column}"))
        assert sorted(fetch_rows(second, f"TABLE churn ORDER BY {column}")) == expected_rows
    with pytest.raises(errors.UniqueViolation):
        first.execute("CREATE UNIQUE INDEX CONCURRENTLY ON churn (abs(code % 19999))")


@pytest.mark.parametrize(
    "ddl", ["ALTER TABLE public.readings ALTER value TYPE bigint", "CREATE INDEX ON public.readings (value)"]
)
def test_ddl_blocks_the_insert_of_a_node_without_the_lock(cluster: Cluster, ddl: str):
    cluster.query("CREATE TABLE readings (value int); INSERT INTO readings VALUES (0)")
    cluster.kill_node("compute-1")
    insert_sql = "INSERT INTO public.readings VALUES (1)"
    with open_sessions(cluster, 0) as (holder,):
        holder.run_checked(f"BEGIN; {ddl}")
        cluster.restart_node("compute-1")
        with open_sessions(cluster, 1) as (writer,):
            insert = writer.start_blocked(insert_sql)
            holder.run_checked("COMMIT")
            if get_summary(insert) == "40001":
                writer.run_with_retries(insert_sql)
    with cluster.connect_postgres(0) as connection:
        connection.execute("SET enable_seqscan = off")
        assert connection.execute("SELECT * FROM readings WHERE value >= 0 ORDER BY 1").fetchall() == [(0,), (1,)]


def test_concurrent_refresh_of_a_materialized_view(first, second):
    first.execute("""CREATE TABLE sales (id int PRIMARY KEY); CREATE MATERIALIZED VIEW sale_ids AS TABLE sales;
        CREATE UNIQUE INDEX ON sale_ids (id); INSERT INTO sales VALUES (1)""")
    second.execute("REFRESH MATERIALIZED VIEW CONCURRENTLY sale_ids")
    assert fetch_rows(first, "TABLE sale_ids") == [(1,)]


def test_maintenance_runs_index_functions_as_the_owner(first):
    first.execute("""CREATE ROLE table_owner; CREATE SCHEMA owned AUTHORIZATION table_owner; SET ROLE table_owner;
        CREATE FUNCTION owned.check_user() RETURNS bool IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN ASSERT current_user = ''table_owner''; RETURN true; END';
        CREATE TABLE owned.items (id int); CREATE INDEX ON owned.items (id) WHERE owned.check_user()""")
    first.execute("RESET ROLE")
    assert first.execute("VACUUM FULL owned.items").statusmessage == "VACUUM"


@pytest.mark.parametrize("definition", ["USING gist (words)", "(words)"])
def test_refused_concurrent_index_leaves_nothing(first, definition):
    first.execute("DROP TABLE IF EXISTS documents; CREATE TABLE documents (words tsvector)")
    with pytest.raises(errors.FeatureNotSupported, match='index "documents_words_idx" of table "documents"'):
        first.execute(f"CREATE INDEX CONCURRENTLY ON documents {definition}")
    assert fetch_rows(first, "SELECT 1 FROM pg_indexes WHERE tablename = 'documents'") == []
    assert fetch_rows(first, "TABLE documents") == []


def test_concurrent_index_drop_waits_for_readers_and_blocks_nobody(shared_cluster, first, second):
    first.execute("""CREATE TABLE tickets (id int PRIMARY KEY, owner int); CREATE INDEX ticket_owner ON tickets (owner);
        INSERT INTO tickets VALUES (1, 1)""")
    second.execute("BEGIN; DECLARE reader CURSOR FOR SELECT id FROM tickets WHERE owner = 1")
    state_query = "SELECT indisvalid, indisready FROM pg_index WHERE indexrelid = 'ticket_owner'::regclass"
    with ThreadPoolExecutor() as pool:
        drop = pool.submit(first.execute, "DROP INDEX CONCURRENTLY ticket_owner")
        wait_until(lambda: shared_cluster.query(state_query, compute_index=1) == [(False, True)])
        for compute_index in range(2):
            shared_cluster.query("UPDATE tickets SET owner = owner + 1", compute_index=compute_index)
        assert fetch_rows(second, "FETCH ALL reader") == [(1,)]
        assert not drop.done()
        second.execute("COMMIT")
        drop.result()


def test_older_snapshot_ignores_a_new_index(first, second):
    first.execute("CREATE TABLE visits AS SELECT generate_series(1, 100) AS page")
    second.execute("SET enable_seqscan = off; PREPARE find_page AS SELECT page FROM visits WHERE page = 5")
    second.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    first.execute("DELETE FROM visits WHERE page = 5; CREATE INDEX ON visits (page)")
    assert fetch_rows(second, "EXECUTE find_page") == [(5,)]
    second.execute("COMMIT")
    assert "visits_page_idx" in str(fetch_rows(second, "EXPLAIN EXECUTE find_page"))


def test_transaction_ids_are_unique_across_nodes(first, second):
    prefixes = {fetch_rows(node, "SELECT txid_current() >> 32")[0] for node in (first, second)}
    assert len(prefixes) == 2
    first.execute("CREATE TABLE audited (id int)")
    first.execute("BEGIN; INSERT INTO audited VALUES (1)")
    [(transaction_id,)] = fetch_rows(first, "SELECT txid_current_if_assigned()")
    first.execute("COMMIT")
    assert fetch_rows(first, f"SELECT txid_status({transaction_id}), txid_current_if_assigned()") == [
        ("committed", None)
    ]


def test_concurrent_index_build_blocks_nobody_behind_a_long_writer(shared_cluster, first, second):
    first.execute("CREATE TABLE clicks (page int)")
    second.execute("BEGIN; INSERT INTO clicks VALUES (1)")
    with ThreadPoolExecutor() as pool:
        build = pool.submit(first.execute, "CREATE INDEX CONCURRENTLY ON clicks (page)")
        wait_until(lambda: shared_cluster.query("SELECT 1 FROM pg_locks WHERE NOT granted", compute_index=1))
        for compute_index in range(2):
            shared_cluster.query("SET lock_timeout = '10s'; INSERT INTO clicks VALUES (2)", compute_index=compute_index)
        second.execute("COMMIT")
        build.result()
    assert fetch_rows(first, "SELECT count(*) FROM clicks WHERE page = 1") == [(1,)]


def test_sizes_are_those_of_the_column_files(shared_cluster, first):
    first.execute("""CREATE TABLE sized (id int PRIMARY KEY, digest text UNIQUE);
        CREATE TABLE sized_parent (LIKE sized) PARTITION BY RANGE (id);
        ALTER TABLE sized_parent ATTACH PARTITION sized DEFAULT;
        INSERT INTO sized SELECT id, md5(id::text) FROM generate_series(1, 5000) AS id""")
    shared_cluster.tier()
    table_bytes, index_bytes = (
        sum(
            file["size_bytes"]
            for file in json.loads(shared_cluster.run_command("files", "--json", "--table", name))["files"]
        )
        for name in ("sized_parent", "sized_digest_key")
    )
    assert min(table_bytes, index_bytes) > 5000 * 10
    query = """SELECT pg_relation_size('sized'), pg_table_size('sized'), pg_indexes_size('sized'),
        pg_total_relation_size('sized'), pg_relation_size('sized', 'fsm'), pg_table_size(99999999),
        pg_database_size('postgres') >= pg_total_relation_size('sized')
            + (SELECT sum((pg_stat_file('base/5/' || name, true)).size) FROM pg_ls_dir('base/5') AS name)"""
    assert fetch_rows(first, query) == [
        (table_bytes, table_bytes, index_bytes, table_bytes + index_bytes, 0, None, True)
    ]
