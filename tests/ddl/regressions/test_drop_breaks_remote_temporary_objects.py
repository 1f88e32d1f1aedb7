"""DROP must see the temporary objects that depend on its target, on every node."""

import pytest

from harness import Cluster, wait_until
from harness.sessions import get_summary, open_sessions


def check_cascade(cluster: Cluster, reader_compute_index: int) -> None:
    with open_sessions(cluster, 0, reader_compute_index) as (owner, reader):
        owner.run_checked("CREATE TYPE mood AS ENUM ('happy')")
        reader.run_checked("CREATE TEMPORARY TABLE answers AS SELECT 1 AS id, 'happy'::mood AS answer")
        owner.run_checked("DROP TYPE mood CASCADE")
        assert reader.run("SELECT * FROM answers") == "1"


def test_drop_cascades_to_another_node(shared_cluster: Cluster):
    check_cascade(shared_cluster, 1)


def test_drop_cascades_on_one_node_control(shared_cluster: Cluster):
    check_cascade(shared_cluster, 0)


SCHEMA = """
    CREATE TABLE orders (id int PRIMARY KEY, total int, note text); CREATE SEQUENCE numbers;
    CREATE TYPE mood AS ENUM ('happy'); CREATE FUNCTION double(int) RETURNS int IMMUTABLE RETURN 2 * $1;
    CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'"""
VIEW = "CREATE TEMPORARY VIEW answers AS SELECT total FROM orders GROUP BY id"
TABLE = "CREATE TEMPORARY TABLE answers"
INSERT = "INSERT INTO answers VALUES (1) RETURNING *"
# The temporary object, the change of a permanent one, and a statement that uses the former.
CASES = [
    (VIEW, "DROP TABLE orders", "TABLE answers"),
    (f"{VIEW}; CREATE TEMPORARY VIEW copies AS TABLE answers", "ALTER TABLE orders DROP total", "TABLE copies"),
    (VIEW, "ALTER TABLE orders DROP IF EXISTS note", "TABLE answers"),
    (VIEW, "ALTER TABLE orders DROP CONSTRAINT orders_pkey", "TABLE answers"),
    (VIEW, "ALTER TABLE orders ALTER total TYPE text, DROP note", "TABLE answers"),
    (f"{TABLE} (id int, moods mood[] UNIQUE)", "DROP TYPE mood", INSERT),
    (f"{TABLE} (id int, mood mood) PARTITION BY LIST (mood)", "DROP TYPE mood", INSERT),
    (f"{TABLE} () INHERITS (orders)", "DROP TABLE orders", INSERT),
    (f"{TABLE} (id int, number int DEFAULT nextval('numbers'))", "DROP SEQUENCE numbers", INSERT),
    (f"{TABLE} (id int CHECK (double(id) = 0)); CREATE INDEX ON answers (double(id))", "DROP FUNCTION double", INSERT),
    (f"{TABLE} (id int, total int GENERATED ALWAYS AS (double(id)) STORED)", "DROP FUNCTION double", INSERT),
    (
        f"{TABLE} (id int); CREATE TRIGGER skip BEFORE INSERT ON answers FOR EACH ROW EXECUTE FUNCTION skip_row()",
        "DROP FUNCTION skip_row",
        INSERT,
    ),
    (
        "CREATE FUNCTION pg_temp.get_four() RETURNS int RETURN double(2)",
        "DROP FUNCTION double",
        "SELECT pg_temp.get_four()",
    ),
]


@pytest.mark.parametrize(("creation", "change", "probe"), CASES)
def test_results_equal_those_of_one_node(shared_cluster: Cluster, creation: str, change: str, probe: str):
    def list_results(reader_compute_index: int) -> list[str]:
        with open_sessions(shared_cluster, 0, reader_compute_index) as (owner, reader):
            owner.run_checked(SCHEMA)
            reader.run_checked(creation)
            results = []
            for sql in (change, f"BEGIN; SAVEPOINT first; {change} CASCADE; ROLLBACK TO first", f"{change} CASCADE"):
                results += [owner.run(sql), owner.run("COMMIT"), reader.run(probe)]
            return results

    assert list_results(1) == list_results(0)


def test_cascade_waits_for_user_of_temporary_table(shared_cluster: Cluster):
    with open_sessions(shared_cluster, 0, 1) as (owner, reader):
        owner.run_checked(SCHEMA)
        reader.run_checked(f"{TABLE} (id int, mood mood)")
        reader.run_checked(f"BEGIN; {INSERT}")
        drop = owner.start_blocked("DROP TYPE mood CASCADE")
        reader.run_checked("COMMIT")
        assert (get_summary(drop), reader.run("TABLE answers")) == ("DROP TYPE", "1")


def test_skipped_node_drops_its_dependents(cluster: Cluster):
    with open_sessions(cluster, 0, 1) as (owner, reader):
        owner.run_checked(SCHEMA)
        reader.run_checked(VIEW)
        cluster.pause_node("compute-1")
        owner.run_checked("DROP TABLE orders CASCADE")
        cluster.resume_node("compute-1")
        wait_until(lambda: reader.run("TABLE answers") == "42P01")
