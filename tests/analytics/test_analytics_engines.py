"""Stock analytics engines return exactly what PostgreSQL holds, or an error."""

import json
import random
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from decimal import Decimal
from uuid import UUID

import pytest

from harness import Cluster, Engine, wait_until
from harness.engines import Row
from harness.readers import CATALOG_ENGINES, READER_ENGINES, attach_engine, quote_identifier
from harness.trino_server import start_trino
from harness.workload import INVARIANTS, REPORTS, load_history

ORDER_COUNT = 2000
HOSTILE_NAME = 'a"; b/../c'
IDENTIFIER = UUID("f0e1d2c3-b4a5-9687-7869-5a4b3c2d1e0f")
SCHEMA = f"""
CREATE TABLE sales (id bigint PRIMARY KEY, refunded numeric(12,2) NOT NULL);
CREATE TABLE returns (id bigserial PRIMARY KEY, sale_id bigint, amount numeric(12,2));

CREATE TABLE typed (id int PRIMARY KEY, flag boolean, small smallint, big bigint, single real, double float8,
    money numeric(38,10), day date, moment timestamp, instant timestamptz, label text);
INSERT INTO typed VALUES (1, true, -32768, 9223372036854775807, 1.5, -2.5e300,
    -9999999999999999999999999999.9999999999, '1999-12-31', '1969-12-31 23:59:59.999999',
    '2024-02-29 01:02:03+05', 'é');
INSERT INTO typed (id) VALUES (2);

CREATE TABLE unusual (id uuid PRIMARY KEY, payload bytea);
INSERT INTO unusual VALUES ('{IDENTIFIER}', '\\x0061');
CREATE TABLE ledger (id bigint PRIMARY KEY, amount numeric(12,2), label text, day date);
INSERT INTO ledger VALUES (-1, -1.29, 'a', '1969-12-31'), (2, -0.01, 'm', '1900-01-01');
CREATE TABLE measurements (id int PRIMARY KEY, single real, double float8);
INSERT INTO measurements VALUES (1, 1, 1), (2, 'NaN', 'NaN');

CREATE TABLE "a b" AS SELECT 'space' AS name;
CREATE TABLE "a+b" AS SELECT 'plus' AS name;
CREATE TABLE empty (id int PRIMARY KEY);
CREATE TABLE {quote_identifier(HOSTILE_NAME)} (id int PRIMARY KEY);
INSERT INTO {quote_identifier(HOSTILE_NAME)} VALUES (7);

CREATE TABLE evolved (id int PRIMARY KEY, removed text, old_name text);
INSERT INTO evolved VALUES (1, 'x', 'one'), (2, 'y', 'two');
CREATE TABLE swapped AS SELECT 1 AS a, 100 AS b;
CREATE TABLE defaulted (id int PRIMARY KEY);
INSERT INTO defaulted VALUES (1), (2), (3);

CREATE TABLE events (id int PRIMARY KEY, label text) PARTITION BY RANGE (id);
CREATE TABLE events_low PARTITION OF events FOR VALUES FROM (0) TO (50);
CREATE TABLE events_high PARTITION OF events FOR VALUES FROM (50) TO (200);
INSERT INTO events SELECT id, 'event ' || id FROM generate_series(1, 99) AS id;
CREATE TABLE reordered (id int PRIMARY KEY, a int, b int) PARTITION BY RANGE (id);
CREATE TABLE reordered_part (b int, a int, id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE reordered_leaf PARTITION OF reordered_part DEFAULT;
ALTER TABLE reordered ATTACH PARTITION reordered_part FOR VALUES FROM (0) TO (9);
INSERT INTO reordered VALUES (1, 2, 3);
"""
# Runs after the rows above are in column files.
CHANGES = """
ALTER TABLE evolved DROP COLUMN removed, ADD COLUMN added int;
ALTER TABLE evolved RENAME COLUMN old_name TO removed;
INSERT INTO evolved VALUES (3, 'three', 3);
ALTER TABLE swapped RENAME a TO old_a;
ALTER TABLE swapped RENAME b TO a;
ALTER TABLE defaulted ADD COLUMN fee numeric(6,2) DEFAULT -0.05, ADD COLUMN note text DEFAULT 'none',
    ADD COLUMN due timestamptz DEFAULT '2020-01-02 03:04:05+00', ADD COLUMN quantity int DEFAULT 4;
UPDATE defaulted SET fee = NULL, note = 'changed' WHERE id = 2;
INSERT INTO ledger VALUES (10, 1.28, 'é', '1970-01-01'), (11, 0, 'z', '2100-01-01');
UPDATE events SET id = id + 100 WHERE id % 10 = 0;
DELETE FROM events WHERE id % 7 = 0;
"""


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    """Has no compactor, so files keep the columns that they were written with. Staleness has its own tests."""
    settings = {"settings.fold_interval_ms": 1000, "settings.max_staleness_seconds": 1200}
    cluster: Cluster = start_shared_cluster(settings, compactors=0)
    for script in (SCHEMA, CHANGES):
        cluster.query(script)
        cluster.tier()
    return cluster


def read_expected_rows(cluster: Cluster, table: str) -> Counter[Row]:
    return Counter(cluster.query(f"SELECT * FROM {quote_identifier(table)}"))


@contextmanager
def refund_continuously(cluster: Cluster) -> Iterator[None]:
    """Starts from new files, because ClickHouse's time grows with the product of data files and delete files."""
    cluster.query(f"TRUNCATE sales, returns; INSERT INTO sales SELECT generate_series(1, {ORDER_COUNT}), 0")
    cluster.tier()
    is_stopping = threading.Event()

    def refund_sales() -> None:
        generator = random.Random(1)
        with cluster.connect_postgres() as connection:
            while not is_stopping.wait(0.005):
                values = (Decimal(generator.randint(1, 999)) / 100, generator.randint(1, ORDER_COUNT))
                with connection.transaction():
                    connection.execute("UPDATE sales SET refunded = refunded + %s WHERE id = %s", values)
                    connection.execute("INSERT INTO returns (amount, sale_id) VALUES (%s, %s)", values)

    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(refund_sales)
        try:
            yield
        finally:
            is_stopping.set()
        writer.result()


def wait_for_next_refund(cluster: Cluster) -> None:
    """Returns once the catalog serves a refund that it did not serve before."""
    sql = "SELECT count(*) FROM returns"
    old_count = cluster.query(sql)[0][0]
    wait_until(lambda: cluster.query(sql, "duckdb")[0][0] > old_count, "a fold")


def check_refunds(sales: list[Row], returns: list[Row]) -> None:
    expected = dict.fromkeys(range(1, ORDER_COUNT + 1), Decimal(0))
    for _, sale_id, amount in returns:
        expected[sale_id] += amount
    assert sorted(sales) == sorted(expected.items())


@pytest.mark.parametrize("engine", READER_ENGINES)
@pytest.mark.parametrize("table", ["typed", "empty", "evolved", "events", "events_low", "a+b", HOSTILE_NAME])
def test_table_equals_postgres(cluster: Cluster, engine: str, table: str) -> None:
    with attach_engine(cluster, engine) as reader:
        if (engine, table) == ("clickhouse", HOSTILE_NAME):
            # ClickHouse does not escape the slashes in its request.
            with pytest.raises(Exception, match="Exception"):
                reader.read_rows(table)
            return
        expected_rows = read_expected_rows(cluster, table)
        if (engine, table) == ("clickhouse", "typed"):
            # ClickHouse is refused the ten fractional digits of `money`, and has no timestamp without a time zone.
            expected_rows = Counter((*row[:6], *row[7:]) for row in expected_rows.elements())
            rows = [
                (*row[:7], row[7] and row[7].replace(tzinfo=None), *row[8:])
                for row in reader.read_rows("typed__partial")
            ]
        else:
            rows = reader.read_rows(table)
    assert Counter(rows) == expected_rows


@pytest.mark.parametrize("engine", READER_ENGINES)
def test_old_rows_show_the_default_of_an_added_column(cluster: Cluster, engine: str) -> None:
    with attach_engine(cluster, engine) as reader:
        assert Counter(reader.read_rows("defaulted")) == read_expected_rows(cluster, "defaulted")


@pytest.mark.parametrize("engine", READER_ENGINES)
def test_filters_and_counts_agree_with_postgres(cluster: Cluster, engine: str) -> None:
    """Engines answer these partly from the statistics in the Iceberg manifests."""
    conditions = {
        "ledger": ["id >= 10", "amount < 0", "amount > 1.27", "amount <= -1.29", "label > 'n'", "day < '1970-01-01'"],
        "evolved": ["added IS NULL", "added IS NOT NULL", "added = 3", "removed = 'one'"],
        "swapped": ["a = 100"],
        "defaulted": ["quantity = 4", "quantity <> 4", "note = 'none'", "fee IS NULL", "fee IS NOT NULL", "fee < 0"],
        "events": ["id > 95", "id < 15"],
    }
    with attach_engine(cluster, engine) as reader:
        for table, table_conditions in conditions.items():
            assert reader.count_rows(table) == read_expected_rows(cluster, table).total(), table
            for condition in table_conditions:
                expected = cluster.query(f"SELECT * FROM {table} WHERE {condition}")
                own_condition = condition.replace("day < ", "day < DATE ") if engine == "polars" else condition
                assert Counter(reader.read_rows(table, own_condition)) == Counter(expected), condition


@pytest.mark.parametrize("engine", READER_ENGINES)
def test_binary_types(cluster: Cluster, engine: str) -> None:
    with attach_engine(cluster, engine) as reader:
        [(identifier, payload)] = reader.read_rows("unusual")
    assert identifier in (IDENTIFIER, IDENTIFIER.bytes)
    assert payload in (b"\x00a", "\x00a")


@pytest.mark.parametrize("engine", READER_ENGINES)
def test_statistics_do_not_hide_nan(cluster: Cluster, engine: str) -> None:
    with attach_engine(cluster, engine) as reader:
        for condition in ("single <> 1", "double <> 1"):
            assert [row[0] for row in reader.read_rows("measurements", condition)] == [2]


@pytest.mark.parametrize("engine", ["query-server", "duckdb"])
def test_table_with_inheritance_children_or_foreign_partitions_is_hidden(cluster: Cluster, engine: Engine) -> None:
    cluster.query(
        """DROP SCHEMA IF EXISTS family CASCADE; DROP FOREIGN DATA WRAPPER IF EXISTS stub CASCADE; CREATE SCHEMA family;
        CREATE FOREIGN DATA WRAPPER stub; CREATE SERVER stub FOREIGN DATA WRAPPER stub;
        CREATE TABLE family.parent AS SELECT 1 AS id;
        CREATE TABLE family.root (id int) PARTITION BY LIST (id);
        CREATE TABLE family.branch PARTITION OF family.root DEFAULT PARTITION BY LIST (id);
        CREATE TABLE family.leaf PARTITION OF family.branch FOR VALUES IN (1); INSERT INTO family.root VALUES (1)"""
    )
    create_foreign_partition = "CREATE FOREIGN TABLE family.remote PARTITION OF family.branch DEFAULT SERVER stub"
    for statement, expected_names in (
        ("CREATE TABLE family.child () INHERITS (family.parent)", {"root", "branch", "leaf"}),
        ("ALTER TABLE family.child NO INHERIT family.parent", {"parent", "root", "branch", "leaf"}),
        (f"ALTER TABLE family.child INHERIT family.parent; {create_foreign_partition}", {"leaf"}),
        ("DROP TABLE family.child; DROP FOREIGN TABLE family.remote", {"parent", "root", "branch", "leaf"}),
    ):
        cluster.query(statement)
        cluster.tier()
        for name in ("parent", "root", "branch", "leaf"):
            if name in expected_names:
                assert cluster.query(f"SELECT id FROM family.{name}", engine) == [(1,)]
            else:
                with pytest.raises(Exception, match=r"does not exist|not found"):
                    cluster.query(f"SELECT id FROM family.{name}", engine)


def test_deletes_of_compacted_files_are_not_counted(start_cluster) -> None:
    """A delete file outlives the data files that compaction replaces, as long as one of its targets is left."""
    cluster = start_cluster({"settings.fold_interval_ms": 3_600_000}, computes=1)
    cluster.query("CREATE TABLE hashes (id int PRIMARY KEY, hash text)")
    for ids in ("1, 3000", "3001, 3100"):
        text = "encode(sha512(int4send(id)) || sha512(int4send(-id)), 'hex')"
        cluster.query(f"INSERT INTO hashes SELECT id, {text} FROM generate_series({ids}) AS id")
        cluster.tier()
    cluster.query("DELETE FROM hashes WHERE id BETWEEN 1000 AND 3001")
    cluster.run_command("tier", "--compact")
    files = json.loads(cluster.run_command("files", "--json", "--table=hashes"))["files"]
    assert sorted(file["row_count"] for file in files) == [100, 999, 2002]
    for engine in READER_ENGINES:
        with attach_engine(cluster, engine) as reader:
            assert reader.count_rows("hashes") == len(reader.read_rows("hashes")) == 1098, engine


def test_partition_with_another_column_order_is_read_by_name(cluster: Cluster) -> None:
    for engine in ("query-server", "duckdb"):
        assert cluster.query("SELECT * FROM reordered WHERE a = 2", engine) == [(1, 2, 3)]
        assert cluster.query("SELECT * FROM reordered_part WHERE a = 2", engine) == [(3, 2, 1)]


@pytest.mark.parametrize("engine", CATALOG_ENGINES)
def test_tables_loaded_across_folds_share_one_position(cluster: Cluster, engine: str) -> None:
    return_counts = []
    with refund_continuously(cluster):
        for _ in range(3):
            with attach_engine(cluster, engine) as reader:
                sales = reader.read_rows("sales")
                wait_for_next_refund(cluster)
                returns = reader.read_rows("returns")
            check_refunds(sales, returns)
            return_counts.append(len(returns))
    assert return_counts == sorted(set(return_counts))


def test_query_server_joins_at_one_position_during_writes(cluster: Cluster) -> None:
    sql = "SELECT (SELECT sum(refunded) FROM sales) - (SELECT coalesce(sum(amount), 0) FROM returns)"
    with refund_continuously(cluster):
        for _ in range(50):
            assert cluster.query(sql, "query-server") == [(0,)]


def test_trino_reads_positions_by_namespace(cluster: Cluster, tmp_path) -> None:
    load_history(cluster, 5000)
    cluster.tier()
    with start_trino(tmp_path, cluster.run_command("connect", "trino", "--object-store-key")) as trino:

        def get_newest_schema() -> str:
            return str(trino.query("SHOW SCHEMAS LIKE 'public_at_%'")[0][0])

        schema = get_newest_schema()
        for table in ("typed", "empty", "events", "a b", "a+b"):
            assert Counter(trino.query(f'SELECT * FROM "{table}"', schema)) == read_expected_rows(cluster, table)
        assert sorted(trino.query("SELECT * FROM evolved__partial", schema)) == [(1, None), (2, None), (3, 3)]
        for statement in (*INVARIANTS, *REPORTS):
            portable_statement = statement.replace("timestamptz '", "timestamp '")
            assert trino.query(portable_statement, schema) == cluster.query(statement)
        with pytest.raises(Exception, match="Failed to load table"):
            trino.query("SELECT * FROM swapped WHERE a = 100", schema)
        # This Trino predates format version 3, which the defaults of added columns need.
        with pytest.raises(Exception, match="Failed to load table"):
            trino.query("SELECT * FROM defaulted", schema)

        with refund_continuously(cluster):
            wait_for_next_refund(cluster)
            schema = get_newest_schema()
            sales = trino.query("SELECT * FROM sales", schema)
            wait_for_next_refund(cluster)
            check_refunds(sales, trino.query("SELECT * FROM returns", schema))
            assert get_newest_schema() != schema
