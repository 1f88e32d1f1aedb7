"""Sequences and identity columns give unique values on every node and every path."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from harness import Cluster
from harness.sessions import open_sessions


def fetch_value(connection, sql: str):
    return connection.execute(sql).fetchone()[0]


def test_every_insert_path_takes_unique_values(shared_cluster: Cluster):
    shared_cluster.query("CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY, number bigserial, note text)")

    def insert_rows(compute_index: int) -> None:
        with shared_cluster.connect_postgres(compute_index) as connection:
            connection.execute("INSERT INTO tickets (note) SELECT 'select' FROM generate_series(1, 500)")
            connection.execute("INSERT INTO tickets VALUES (DEFAULT, DEFAULT, 'values'), (DEFAULT, DEFAULT, 'values')")
            connection.execute("WITH added AS (INSERT INTO tickets DEFAULT VALUES RETURNING id) SELECT id FROM added")
            connection.execute(
                "MERGE INTO tickets USING (SELECT) s ON false WHEN NOT MATCHED THEN INSERT DEFAULT VALUES"
            )
            with connection.cursor().copy("COPY tickets (note) FROM STDIN WHERE note <> 'skipped'") as copy:
                copy.write("copy\nskipped\n" * 496)

    with ThreadPoolExecutor() as pool:
        list(pool.map(insert_rows, [0, 1, 0, 1]))
    assert shared_cluster.query("SELECT count(*), count(DISTINCT id), count(DISTINCT number) FROM tickets") == [
        (4000, 4000, 4000)
    ]


def test_resets_discard_the_ranges_of_other_nodes(shared_cluster: Cluster):
    with shared_cluster.connect_postgres(0) as first, shared_cluster.connect_postgres(1) as second:
        first.execute("CREATE SEQUENCE cached CACHE 100")
        assert fetch_value(second, "SELECT nextval('cached')") == 1
        first.execute("SELECT setval('cached', 5000)")
        assert fetch_value(second, "SELECT nextval('cached')") == 5001
        first.execute("BEGIN; ALTER SEQUENCE cached RESTART WITH 7; ROLLBACK")
        assert fetch_value(second, "SELECT nextval('cached')") == 5002
        first.execute("ALTER SEQUENCE cached RESTART WITH 7")
        assert fetch_value(second, "SELECT nextval('cached')") == 7
        assert second.execute("SELECT currval('cached'), lastval(), last_value FROM cached").fetchall() == [(7, 7, 7)]


@pytest.mark.parametrize("increment", [1, -3])
def test_early_refills_leave_no_gap_on_one_node(shared_cluster: Cluster, increment: int):
    name = f"dense_{abs(increment)}"
    shared_cluster.query(f"CREATE SEQUENCE {name} INCREMENT {increment} START {increment} CACHE 1024")
    # The call after these is the first early refill.
    shared_cluster.query(f"SELECT max(nextval('{name}')) FROM generate_series(1, 960)")
    assert shared_cluster.query(f"SELECT last_value FROM {name}", compute_index=1) == [(1024 * increment,)]
    assert shared_cluster.query(f"SELECT nextval('{name}')") == [(961 * increment,)]
    assert shared_cluster.query(f"SELECT last_value FROM {name}") == [(961 * increment,)]
    assert shared_cluster.query(f"SELECT last_value / {increment} >= 2048 FROM {name}", compute_index=1) == [(True,)]

    def take_values(_: int) -> list[int]:
        return shared_cluster.query(
            f"SELECT array_agg(nextval('{name}') / {increment}) FROM generate_series(1, 20000)"
        )[0][0]

    with ThreadPoolExecutor() as pool:
        value_lists = list(pool.map(take_values, range(4)))
    assert all(values == sorted(values) for values in value_lists)
    assert sorted(value for values in value_lists for value in values) == list(range(962, 80_962))


def test_early_refill_respects_other_nodes_resets_and_bounds(shared_cluster: Cluster):
    with shared_cluster.connect_postgres(0) as first, shared_cluster.connect_postgres(1) as second:
        first.execute("CREATE SEQUENCE early CACHE 1024; CREATE SEQUENCE scarce CACHE 1024 MAXVALUE 5000")
        first.execute("SELECT nextval('early'), nextval('scarce') FROM generate_series(1, 960)")
        assert fetch_value(second, "SELECT nextval('early')") == 1025
        values = fetch_value(first, "SELECT array_agg(nextval('early')) FROM generate_series(1, 65)")
        assert values == [*range(961, 1025), 2049]
        first.execute("SELECT nextval('early') FROM generate_series(1, 10000)")
        second.execute("SELECT setval('early', 7)")
        assert fetch_value(first, "SELECT nextval('early')") == 8

        with pytest.raises(errors.SequenceGeneratorLimitExceeded):
            second.execute("SELECT nextval('scarce') FROM generate_series(1, 5000)")
        assert fetch_value(first, "SELECT max(nextval('scarce')) FROM generate_series(1, 64)") == 1024


def test_identity_added_to_a_populated_table_continues_on_other_nodes(shared_cluster: Cluster):
    shared_cluster.query("CREATE TABLE numbered AS SELECT generate_series(1, 3) AS value")
    shared_cluster.query("ALTER TABLE numbered ADD id int GENERATED ALWAYS AS IDENTITY")
    assert shared_cluster.query("INSERT INTO numbered VALUES (4) RETURNING id", compute_index=1) == [(4,)]
    shared_cluster.query("TRUNCATE numbered RESTART IDENTITY", compute_index=1)
    assert shared_cluster.query("INSERT INTO numbered VALUES (4) RETURNING id") == [(1,)]


def test_limits_and_privileges(shared_cluster: Cluster):
    with shared_cluster.connect_postgres() as connection:
        connection.execute("""CREATE SEQUENCE bounded MAXVALUE 2; CREATE SEQUENCE cyclic MAXVALUE 2 CYCLE;
            CREATE ROLE inserter; CREATE TABLE granted (id int GENERATED ALWAYS AS IDENTITY);
            GRANT INSERT ON granted TO inserter""")
        assert fetch_value(connection, "SELECT array_agg(nextval('cyclic')) FROM generate_series(1, 3)") == [1, 2, 1]
        with pytest.raises(errors.SequenceGeneratorLimitExceeded):
            connection.execute("SELECT nextval('bounded') FROM generate_series(1, 3)")
        connection.execute("SET ROLE inserter; INSERT INTO granted DEFAULT VALUES")
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute("SELECT nextval('granted_id_seq')")


def test_values_are_not_repeated_after_a_crash(cluster: Cluster):
    cluster.query("CREATE SEQUENCE durable")
    [(last_value,)] = cluster.query("SELECT max(nextval('durable')) FROM generate_series(1, 1000)")
    cluster.kill_node("compute-0")
    cluster.restart_node("compute-0")
    assert cluster.query("SELECT nextval('durable')")[0][0] > last_value


def test_reader_of_an_older_state_does_not_rewind_an_altered_sequence(shared_cluster: Cluster):
    """An event trigger stops ALTER SEQUENCE between its refresh of the local page and PostgreSQL's read of it."""
    with open_sessions(shared_cluster, 0, 0, 0) as (admin, reader, blocker):
        admin.run_checked("""CREATE SEQUENCE numbers; CREATE SEQUENCE other;
            CREATE FUNCTION wait_for_lock() RETURNS event_trigger LANGUAGE plpgsql
                AS 'BEGIN PERFORM pg_advisory_xact_lock(2); END';
            CREATE EVENT TRIGGER delay ON ddl_command_start WHEN tag IN ('ALTER SEQUENCE')
                EXECUTE FUNCTION wait_for_lock()""")
        blocker.run_checked("SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
        query = reader.start_blocked(
            "SELECT pg_get_sequence_data('other'), pg_advisory_xact_lock(1), pg_get_sequence_data('numbers')"
        )
        assert admin.run("SELECT nextval('numbers')") == "1"
        change = admin.start_blocked("ALTER SEQUENCE numbers MAXVALUE 1000; DROP EVENT TRIGGER delay")
        for key, request in enumerate((query, change), 1):
            blocker.run_checked(f"SELECT pg_advisory_unlock({key})")
            assert request.result().sqlstate is None
        assert admin.run("SELECT nextval('numbers')") == "2"


def test_values_that_one_node_takes_under_row_locks_have_no_gaps(shared_cluster: Cluster):
    with open_sessions(shared_cluster, 0) as (session,):
        session.run_checked("CREATE TABLE entries (id serial PRIMARY KEY, n int); INSERT INTO entries (n) VALUES (0)")
        for _ in range(10):
            session.run_checked("INSERT INTO entries (n) SELECT generate_series(1, 5)")
            session.run_checked("UPDATE entries SET n = n + 1 WHERE id = 1; INSERT INTO entries DEFAULT VALUES")
        assert session.run("SELECT count(*), max(id) FROM entries") == "61,61"


@pytest.mark.parametrize("lock", ["SELECT pg_advisory_xact_lock(7)", "LOCK entries IN EXCLUSIVE MODE"])
def test_values_ascend_with_the_holders_of_a_lock(shared_cluster: Cluster, lock: str):
    with open_sessions(shared_cluster, 0, 1) as sessions:
        sessions[0].run_checked("CREATE TABLE entries (id serial PRIMARY KEY, n int)")
        for session in sessions:
            session.run_checked("SELECT max(nextval('entries_id_seq')) FROM generate_series(1, 100)")
        for index in range(6):
            sessions[index % 2].run_checked(f"BEGIN; {lock}; INSERT INTO entries (n) VALUES ({index}); COMMIT")
        assert sessions[0].run("SELECT n FROM entries ORDER BY id") == "0 1 2 3 4 5"


@pytest.mark.parametrize("prefix", ["", "BEGIN; "])
def test_currval_does_not_show_a_value_after_a_duplicate_key(shared_cluster: Cluster, prefix: str):
    with shared_cluster.connect_postgres() as connection:
        connection.execute(
            """DROP TABLE IF EXISTS coupons; CREATE TABLE coupons (id int PRIMARY KEY, number serial);
            INSERT INTO coupons VALUES (2, 0)"""
        )
        with pytest.raises(errors.UniqueViolation):
            connection.execute(f"{prefix}INSERT INTO coupons SELECT generate_series(1, 40)")
        connection.execute("ROLLBACK")
        assert fetch_value(connection, "SELECT currval('coupons_number_seq')") == 2
