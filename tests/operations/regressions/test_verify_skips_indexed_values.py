"""`waterline verify` must fail for an index whose entries do not match the rows, as PostgreSQL's `amcheck` does."""

import pytest

from harness.cluster import Cluster, CommandError
from harness.oracle import run_statement

FUNCTION = (
    "CREATE OR REPLACE FUNCTION adjust(total int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN {}; END'"
)


@pytest.mark.parametrize("index_definition", ["(adjust(total))", "(total) WHERE adjust(total) = 5"])
def test_verify_reports_outdated_index_entries(start_cluster, index_definition: str):
    cluster: Cluster = start_cluster(computes=1)
    cluster.query(FUNCTION.format("total"))
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, total int)")
    cluster.query("INSERT INTO orders SELECT id, id FROM generate_series(1, 100) AS id")
    cluster.query(f"CREATE INDEX ON orders {index_definition}")
    cluster.query(FUNCTION.format("total + 1"))
    cluster.tier()
    with cluster.connect_postgres(options="-c enable_seqscan=off") as connection:
        assert connection.execute("SELECT id FROM orders WHERE adjust(total) = 5").fetchall() != [(4,)]
    cluster.run_command("pin create", "outdated")
    cluster.tier()
    for options in ([], ["--pin=outdated"]):
        with pytest.raises(CommandError, match="do not have the values"):
            cluster.run_command("verify", *options)
    cluster.query("REINDEX TABLE orders")
    assert "recomputed the entries of 2 indexes" in cluster.run_command("verify")


def test_verify_passes_maintained_indexes(cluster: Cluster):
    cluster.query('CREATE DATABASE "host=other"')
    with cluster.connect_postgres(database="host=other") as connection:
        connection.execute(
            f"""{FUNCTION.format("total")}; CREATE TABLE orders (id numeric PRIMARY KEY, total int UNIQUE, note text);
                ALTER TABLE orders ADD UNIQUE (note) DEFERRABLE; CREATE INDEX ON orders (note DESC) WHERE total > 5;
                INSERT INTO orders SELECT id, nullif(id, 7), id FROM generate_series(1, 100) AS id"""
        )
        connection.execute("CREATE UNIQUE INDEX CONCURRENTLY ON orders (adjust(total))")
        connection.execute("UPDATE orders SET id = -id WHERE id < 20; DELETE FROM orders WHERE id > 90")
        connection.execute("UPDATE orders SET total = NULL WHERE id > 80; ALTER TABLE orders ADD code int DEFAULT 1")
        connection.execute("CREATE INDEX ON orders (code)")
    cluster.tier(evict=True)
    cluster.kill_node("compute-0")
    assert "recomputed the entries of 6 indexes" in cluster.run_command("verify")
    cluster.kill_node("compute-1")
    with pytest.raises(CommandError, match=r"(?s)status 3:.*recomputed the entries of only 0 indexes"):
        cluster.run_command("verify")


def test_expressions_run_as_table_owner(cluster: Cluster):
    with cluster.connect_postgres() as connection:
        connection.execute(
            f"""CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk; SET ROLE clerk;
                {FUNCTION.format("length(current_user)")};
                CREATE TABLE orders AS SELECT 1 AS total; CREATE INDEX by_total ON orders (adjust(total))"""
        )
        assert run_statement(connection, "SELECT waterline.verify_index('by_total')").sqlstate == "42501"
    assert cluster.query("SELECT waterline.verify_index('by_total'), current_user") == [(True, "postgres")]
