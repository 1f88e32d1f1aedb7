"""Stock tools and frameworks run unchanged, and data moves in and out with pg_dump."""

import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
import sqlalchemy
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy import Column, ForeignKey, Integer, Numeric, String, orm
from sqlalchemy.ext.automap import automap_base

from harness import POSTGRES_BIN_DIRECTORY, Cluster, wait_until
from harness.cluster import run_process
from harness.stock_postgres import run_stock_postgres

SOURCE_SQL = """
CREATE TYPE state AS ENUM ('open', 'paid');
CREATE TABLE customers (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, email text UNIQUE, tags text[], data jsonb);
CREATE TABLE orders (id bigserial, customer_id int REFERENCES customers, state state DEFAULT 'open', total numeric(8,2),
    tax numeric GENERATED ALWAYS AS (total * 0.08) STORED, PRIMARY KEY (id)) PARTITION BY HASH (id);
CREATE TABLE even_orders PARTITION OF orders FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE odd_orders PARTITION OF orders FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE INDEX ON orders (customer_id DESC) WHERE state = 'open';
CREATE TABLE notes (note text);
INSERT INTO customers (email, tags, data) SELECT n || '@example.com', '{a,b}', '{"k": 1}' FROM generate_series(1, 50) n;
INSERT INTO orders (customer_id, total) SELECT 1 + n % 50, n FROM generate_series(1, 500) n;
INSERT INTO notes VALUES (E'tab\\there'), (NULL);
CREATE MATERIALIZED VIEW totals AS SELECT customer_id, sum(total) FROM orders GROUP BY 1;
ANALYZE;
"""


@pytest.fixture
def database(shared_cluster: Cluster, request: pytest.FixtureRequest) -> str:
    shared_cluster.query(f'CREATE DATABASE "{request.node.name}"')
    return str(request.node.name)


@pytest.fixture
def stock_url() -> Iterator[str]:
    with run_stock_postgres() as url:
        yield url


def dump_sorted_lines(url: str) -> list[str]:
    """Sequence positions are omitted: a node's unused range leaves a gap."""
    dump = run_process(POSTGRES_BIN_DIRECTORY / "pg_dump", "--restrict-key=key", url)
    return sorted(line for line in dump.splitlines() if "setval" not in line)


def test_dump_and_restore_in_both_directions(shared_cluster: Cluster, database: str, stock_url: str, tmp_path: Path):
    def copy_database(source_url: str, target_url: str) -> None:
        run_process(POSTGRES_BIN_DIRECTORY / "pg_dump", "-Fc", "--statistics", "-f", tmp_path / "dump", source_url)
        run_process(POSTGRES_BIN_DIRECTORY / "pg_restore", "-e", "-j4", "-d", target_url, tmp_path / "dump")

    def run_sql(url: str, sql: str) -> str:
        return run_process(POSTGRES_BIN_DIRECTORY / "psql", "-XqAt", "-vON_ERROR_STOP=1", "-c", sql, url)

    first_url, second_url = (shared_cluster.get_postgres_url(index, database) for index in range(2))
    run_sql(stock_url, SOURCE_SQL)
    copy_database(stock_url, first_url)
    assert dump_sorted_lines(second_url) == dump_sorted_lines(stock_url)
    assert run_sql(second_url, "INSERT INTO orders (customer_id) VALUES (1) RETURNING id") == "501\n"
    shared_cluster.tier(evict=True)
    run_sql(stock_url, "CREATE DATABASE returned")
    returned_url = stock_url.replace("/postgres?", "/returned?")
    copy_database(first_url, returned_url)
    assert run_sql(returned_url, "REFRESH MATERIALIZED VIEW totals; SELECT nextval('orders_id_seq')") == "502\n"
    assert dump_sorted_lines(returned_url) == dump_sorted_lines(first_url)


def test_pgbench_initializes_and_runs(shared_cluster: Cluster, database: str):
    shared_cluster.run_postgres_client("pgbench", "-i", "--foreign-keys", database=database)
    for compute_index, script in enumerate(["tpcb-like", "select-only"]):
        arguments = ("-b", script, "-c4", "-t25")
        output = shared_cluster.run_postgres_client(
            "pgbench", *arguments, "-n", compute_index=compute_index, database=database
        )
        assert "processed: 100/100" in output
    sums = ", ".join(
        f"(SELECT sum({column}) FROM pgbench_{table})"
        for table, column in [
            ("accounts", "abalance"),
            ("branches", "bbalance"),
            ("tellers", "tbalance"),
            ("history", "delta"),
        ]
    )
    assert len(set(shared_cluster.run_psql("-c", f"SELECT {sums}", database=database).strip().split("|"))) == 1


def test_django_migrates_and_queries(shared_cluster: Cluster, database: str):
    urls = [shared_cluster.get_postgres_url(index, database) for index in range(2)]
    run_process(sys.executable, Path(__file__).parent / "django_shop.py", *urls)
    assert shared_cluster.run_psql("-c", "SELECT to_regclass('auth_user') IS NULL", database=database) == "t\n"


def test_sqlalchemy_and_alembic(shared_cluster: Cluster, database: str):
    urls = [shared_cluster.get_postgres_url(index, database).replace("://", "+psycopg://") for index in range(2)]
    first, second = (sqlalchemy.create_engine(url, poolclass=sqlalchemy.NullPool) for url in urls)
    with first.begin() as connection:
        operations = Operations(MigrationContext.configure(connection))
        operations.create_table("author", Column("id", Integer, primary_key=True), Column("name", String(20)))
        author_id = Column("author_id", Integer, ForeignKey("author.id"), index=True)
        operations.create_table("book", Column("id", Integer, primary_key=True), author_id)
        operations.execute("INSERT INTO author (name) VALUES ('first'); INSERT INTO book (author_id) VALUES (1)")
    with second.begin() as connection:
        operations = Operations(MigrationContext.configure(connection))
        operations.add_column("book", Column("price", Numeric(6, 2), nullable=False, server_default="9.50"))
        operations.alter_column("author", "name", type_=String(80), new_column_name="full_name")
        operations.create_unique_constraint("author_name", "author", ["full_name"])
    base = automap_base()
    base.prepare(autoload_with=first)
    with orm.Session(first) as session, session.begin():
        books = [base.classes.book(price=price) for price in (1, 2)]
        session.add(base.classes.author(full_name="second" * 10, book_collection=books))
    with orm.Session(second) as session:
        authors = session.query(base.classes.author).order_by("id")
        assert [sum(book.price for book in author.book_collection) for author in authors] == [9.5, 3]


def test_statistics_arrive_without_analyze(start_cluster):
    cluster = start_cluster({"compute.postgres_settings": ["autovacuum_naptime = 1"]})
    cluster.query("CREATE TABLE unanalyzed (id int); INSERT INTO unanalyzed SELECT generate_series(1, 5000)")
    sql = "SELECT n_distinct FROM pg_stats WHERE tablename = 'unanalyzed'"
    wait_until(lambda: cluster.query(sql, compute_index=1) == [(-1,)], timeout_seconds=120)


def test_imported_snapshot_reads_at_the_exported_position(shared_cluster: Cluster):
    shared_cluster.query("CREATE TABLE exported AS SELECT 1 AS id")
    with shared_cluster.connect_postgres() as exporter, shared_cluster.connect_postgres() as importer:
        exporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        [(identifier,)] = exporter.execute("SELECT pg_export_snapshot()").fetchall()
        shared_cluster.query("INSERT INTO exported VALUES (2)")
        importer.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{identifier}'")
        assert importer.execute("TABLE exported").fetchall() == [(1,)]
