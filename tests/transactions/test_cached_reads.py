"""P3 for each way of reading a row. The row cache of an idle compute node is stale for up to a heartbeat."""

from collections.abc import Iterator
from contextlib import nullcontext

import psycopg
import pytest

from harness.cluster import Cluster
from harness.engines import Row
from harness.polling import wait_until

Connections = list[psycopg.Connection[Row]]
ROUND_COUNT = 12
READ = "(SELECT value FROM source WHERE id = 1)"
SCHEMA = f"""
    CREATE TABLE source (id int PRIMARY KEY, value int NOT NULL, code int UNIQUE, label int);
    CREATE INDEX ON source (label);
    CREATE TABLE parents (id int PRIMARY KEY);
    CREATE TABLE children (id serial PRIMARY KEY, parent_id int REFERENCES parents ON DELETE CASCADE);
    CREATE TABLE target (id serial PRIMARY KEY, value int);
    CREATE TABLE triggered (id serial PRIMARY KEY, value int);
    INSERT INTO source VALUES (1, 0, 1, 1), (2, 0, 2, 2);
    INSERT INTO target VALUES (0, 0);
    CREATE FUNCTION copy_value() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.value := {READ}; RETURN NEW; END $$;
    CREATE TRIGGER copy_value BEFORE INSERT ON triggered FOR EACH ROW EXECUTE FUNCTION copy_value();
"""
WRITE = """
    WITH updated AS (UPDATE source SET value = value + 1 WHERE id = 1 RETURNING value),
         deleted AS (DELETE FROM parents WHERE id = (SELECT value - 1 FROM updated))
    INSERT INTO parents SELECT value FROM updated RETURNING id"""
# Each returns the newest value, which is also its parameter.
STATEMENTS = {
    "insert": f"INSERT INTO target (value) SELECT {READ} + 0 * %s RETURNING value",
    "insert_select": "INSERT INTO target (value) SELECT value + 0 * %s FROM source WHERE id = 1 RETURNING value",
    "upsert": f"INSERT INTO target VALUES (0, %s) ON CONFLICT (id) DO UPDATE SET value = {READ} RETURNING value",
    "filtered_update": "UPDATE source SET label = label WHERE id = 1 AND value = %s RETURNING value",
    "joined_update": "UPDATE target SET value = s.value + 0 * %s FROM source AS s WHERE s.id = 1 AND target.id = 0"
    " RETURNING target.value",
    "foreign_key": "INSERT INTO children (parent_id) VALUES (%s) RETURNING parent_id",
    "trigger": "INSERT INTO triggered (value) VALUES (0 * %s) RETURNING value",
}
# Bodies of functions of `expected` that set `result`.
FUNCTION_BODIES = {
    "key": "SELECT value INTO result FROM source WHERE id = 1",
    "whole_row": "SELECT (to_jsonb(source) ->> 'value')::int INTO result FROM source WHERE id = 1",
    "unique_index": "SELECT value INTO result FROM source WHERE code = 1",
    "index": "SELECT value INTO result FROM source WHERE label = 1",
    "scan": "SELECT max(value) INTO result FROM source",
    "filter": "SELECT expected INTO result FROM source WHERE id = 1 AND value = expected",
    "key_list": "SELECT max(value) INTO result FROM source WHERE id IN (1, 2)",
    "new_key": "SELECT id INTO result FROM parents WHERE id = expected",
    "deleted_key": "SELECT expected - count(*) INTO result FROM parents WHERE id = expected - 1;"
    " PERFORM FROM parents WHERE id = expected",
    "key_share": "SELECT value INTO result FROM source WHERE id = 1 FOR KEY SHARE",
    "after_write": f"UPDATE target SET value = 0 WHERE id = 0; result := {READ}",
    "before_scan": f"result := {READ}; PERFORM count(*) FROM source",
    "exception": f"BEGIN result := {READ}; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN NULL; END",
    "swallowed_error": f"result := {READ}; BEGIN PERFORM count(*) FROM source; EXCEPTION WHEN OTHERS THEN NULL; END",
    "loop": "FOR result IN SELECT value FROM source WHERE id = 1 LOOP NULL; END LOOP",
    "dynamic": "EXECUTE 'SELECT value FROM source WHERE id = 1' INTO result",
}
STATEMENTS |= {name: f"SELECT read_{name}(%s)" for name in [*FUNCTION_BODIES, "stable", "sql"]}


@pytest.fixture(scope="module")
def connections(shared_cluster: Cluster) -> Iterator[Connections]:
    with shared_cluster.connect_postgres(0) as writer, shared_cluster.connect_postgres(1) as reader:
        writer.execute(SCHEMA)
        for name, body in (FUNCTION_BODIES | {"stable": FUNCTION_BODIES["key"]}).items():
            options = "LANGUAGE plpgsql" + (" STABLE" if name == "stable" else "")
            writer.execute(
                f"CREATE FUNCTION read_{name}(expected int, OUT result int) {options} AS $$BEGIN {body}; END$$"
            )
        writer.execute(f"CREATE FUNCTION read_sql(int) RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT {READ}'")
        yield [writer, reader]


@pytest.mark.parametrize("is_in_block", [False, True])
def test_every_read_sees_the_write_acknowledged_on_another_node(connections: Connections, is_in_block: bool) -> None:
    writer, reader = connections
    stale_names = set()
    for name, statement in STATEMENTS.items():
        for _ in range(ROUND_COUNT):
            with reader.transaction() if is_in_block else nullcontext():
                [(value,)] = writer.execute(WRITE)
                if reader.execute(statement, [value]).fetchall() != [(value,)]:
                    stale_names.add(name)
    assert not stale_names


def test_row_cache_follows_the_log_across_changes_of_leader(cluster: Cluster) -> None:
    with cluster.connect_postgres(0) as writer, cluster.connect_postgres(1) as reader:
        writer.execute(SCHEMA)

        def check_reads() -> None:
            for _ in range(ROUND_COUNT):
                [(value,)] = writer.execute(WRITE)
                assert reader.execute(f"SELECT {READ}").fetchall() == [(value,)]

        check_reads()
        for stop_node, start_node in (
            (cluster.pause_node, cluster.resume_node),
            (cluster.kill_node, cluster.restart_node),
        ):
            leader = wait_until(cluster.get_leader, "a log leader")
            stop_node(leader)
            check_reads()
            start_node(leader)
            check_reads()
