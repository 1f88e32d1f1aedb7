"""A sequence with CACHE 1 ascends across all compute nodes, and takes few requests and log records for that."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, wait_until
from harness.network import create_network
from harness.oracle import Oracle
from harness.sessions import get_summary, open_sessions

NEXT_VALUE = "SELECT nextval('order_ids')"
BULK_ROW_COUNT = 20_000


def fetch_next_value(connection) -> int:
    return int(connection.execute(NEXT_VALUE).fetchone()[0])


def count_leader_requests(cluster: Cluster) -> float:
    return cluster.get_metrics("compute-0").get("waterline_client_sequence_batches_total", 0)


def test_sequence_ascends_across_nodes(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (first, second):
        first.run_checked("CREATE SEQUENCE order_ids")
        first.run_checked(f"{NEXT_VALUE} FROM generate_series(1, 50)")
        assert [session.run(NEXT_VALUE) for session in (first, second, first)] == ["51", "52", "53"]


def test_concurrent_calls_exceed_every_value_returned_before(shared_cluster: Cluster) -> None:
    values = [0]

    def take_values(session) -> None:
        for _ in range(500):
            earlier_value = max(values[-20:])
            value = fetch_next_value(session.connection)
            assert value > earlier_value
            values.append(value)

    with open_sessions(shared_cluster, 0, 0, 0, 1, 1, 1) as sessions, ThreadPoolExecutor(len(sessions)) as executor:
        sessions[0].run_checked("CREATE SEQUENCE order_ids")
        start_lsn = shared_cluster.get_current_lsn()
        list(executor.map(take_values, sessions))
        sessions[0].run_checked("CREATE TABLE later_commit ()")
        assert sorted(values) == list(range(3001))
        assert shared_cluster.get_current_lsn() - start_lsn < 500


def test_value_exceeds_the_ids_that_its_statement_has_read(shared_cluster: Cluster) -> None:
    """The reads conflict, so many speculations run again after another session has taken a value."""

    def append_events(session) -> None:
        for _ in range(150):
            session.run_checked("SELECT append_event()")

    with open_sessions(shared_cluster, 0, 0, 1, 1) as sessions, ThreadPoolExecutor(len(sessions)) as executor:
        sessions[0].run_checked(
            """CREATE TABLE heads (id int PRIMARY KEY, event_id int); INSERT INTO heads VALUES (1, 0);
            CREATE TABLE events (id serial PRIMARY KEY, parent_id int);
            CREATE FUNCTION append_event() RETURNS void LANGUAGE plpgsql AS $$
            DECLARE head_id int := (SELECT event_id FROM heads WHERE id = 1); BEGIN
                INSERT INTO events (parent_id) VALUES (head_id) RETURNING id INTO head_id;
                UPDATE heads SET event_id = head_id WHERE id = 1;
            END $$"""
        )
        list(executor.map(append_events, sessions))
        assert sessions[0].run("SELECT count(*), count(*) FILTER (WHERE id <= parent_id) FROM events") == "600,0"


@pytest.mark.parametrize(
    ("holder_sql", "waiter_sql"),
    [
        ("SELECT FROM streams FOR UPDATE", "PERFORM FROM streams WHERE id = 1 FOR UPDATE"),
        ("SELECT FROM streams FOR UPDATE", "INSERT INTO readers VALUES (1)"),
        ("INSERT INTO streams VALUES (2)", "INSERT INTO streams VALUES (2)"),
        ("LOCK readers", "PERFORM FROM readers"),
        ("SELECT pg_advisory_xact_lock(91)", "PERFORM pg_advisory_xact_lock(91)"),
    ],
    ids=["row", "foreign_key", "unique_key", "table", "advisory"],
)
@pytest.mark.parametrize("earlier_call_count", [0, 40])
def test_value_after_a_wait_exceeds_that_of_the_holder(
    shared_cluster: Cluster, holder_sql: str, waiter_sql: str, earlier_call_count: int
) -> None:
    with open_sessions(shared_cluster, 0, 1) as (waiter, holder):
        waiter.run_checked(
            f"""CREATE SEQUENCE order_ids; CREATE TABLE streams (id int PRIMARY KEY); INSERT INTO streams VALUES (1);
            CREATE TABLE readers (stream_id int REFERENCES streams);
            CREATE FUNCTION take_value() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
                PERFORM nextval('order_ids') FROM generate_series(1, {earlier_call_count});
                {waiter_sql};
                RETURN nextval('order_ids');
            END $$"""
        )
        waiter.run_checked("INSERT INTO readers VALUES (1)")
        holder.run_checked(f"BEGIN; {holder_sql}")
        future = waiter.start_blocked("SELECT take_value()")
        holder_value = int(holder.run(NEXT_VALUE))
        holder.run_checked("ROLLBACK")
        assert int(get_summary(future)) == holder_value + 1


@pytest.mark.parametrize("options", ["", "INCREMENT -3", "MAXVALUE 7 CYCLE", "START 9223372036854775790"])
def test_unused_values_of_a_statement_leave_no_gap(shared_cluster: Cluster, options: str) -> None:
    state_query = "SELECT last_value, is_called FROM order_ids"
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            f"CREATE SEQUENCE order_ids {options}",
            "CREATE TABLE orders (id bigint DEFAULT nextval('order_ids'), total int CHECK (total > 0))",
            "INSERT INTO orders (total) VALUES (1), (0), (1), (1)",
            state_query,
            "INSERT INTO orders (total) SELECT 7 - n FROM generate_series(1, 9) n",
            state_query,
            f"{NEXT_VALUE} FROM generate_series(1, 5)",
            """DO $$ BEGIN
                PERFORM nextval('order_ids') FROM generate_series(1, 3); ALTER SEQUENCE order_ids CACHE 1;
            END $$""",
            state_query,
            f"{NEXT_VALUE} FROM generate_series(1, 50)",
            state_query,
            f"{NEXT_VALUE}, CASE n WHEN 5 THEN setval('order_ids', lastval(), false) END FROM generate_series(1, 9) n",
        )


@pytest.mark.parametrize(
    "sql",
    [
        f"INSERT INTO orders (total) SELECT generate_series(1, {BULK_ROW_COUNT})",
        f"""CREATE FUNCTION load_orders() RETURNS void LANGUAGE plpgsql
            AS 'BEGIN FOR n IN 1..{BULK_ROW_COUNT} LOOP INSERT INTO orders (total) VALUES (n); END LOOP; END';
        SELECT load_orders()""",
        "COPY orders (total) FROM STDIN",
    ],
    ids=["select", "loop", "copy"],
)
def test_bulk_statement_takes_ranges(shared_cluster: Cluster, sql: str) -> None:
    with open_sessions(shared_cluster, 0, 1) as (loader, other):
        loader.run_checked("CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, total int)")
        old_count = count_leader_requests(shared_cluster)
        if sql.startswith("COPY"):
            with loader.connection.cursor().copy(sql.encode()) as copy:
                copy.write("1\n" * BULK_ROW_COUNT)
        else:
            loader.run_checked(sql)
        assert 0 < count_leader_requests(shared_cluster) - old_count < BULK_ROW_COUNT / 10
        assert other.run("INSERT INTO orders DEFAULT VALUES RETURNING id") == str(BULK_ROW_COUNT + 1)


def test_values_list_takes_one_request(shared_cluster: Cluster) -> None:
    def insert_rows() -> float:
        old_count = count_leader_requests(shared_cluster)
        session.run_checked("INSERT INTO orders (total) VALUES (1), (2), (3), (4), (5)")
        return count_leader_requests(shared_cluster) - old_count

    with open_sessions(shared_cluster, 0) as (session,):
        session.run_checked("CREATE TABLE orders (id serial PRIMARY KEY, total int)")
        # A range also ends if the backend is descheduled.
        assert min(insert_rows() for _ in range(20)) == 1


@pytest.mark.parametrize("fault", ["kill", "partition"])
def test_values_ascend_across_a_change_of_the_log_leader(cluster: Cluster, fault: str) -> None:
    with (
        create_network(cluster) as network,
        cluster.connect_postgres(0) as first,
        cluster.connect_postgres(1) as second,
    ):
        first.execute("CREATE SEQUENCE order_ids")
        old_leader = wait_until(cluster.get_leader, "a log leader")
        others = [name for name in cluster.get_node_names("log") if name != old_leader]
        values = [fetch_next_value(connection) for connection in [first, second] * 300]
        if fault == "kill":
            cluster.kill_node(old_leader)
        else:
            # Only the first compute node still reaches the old leader, whose reservation has values left.
            names = [*others, "compute-1"]
            network.set_blocked_links(link for name in names for link in [(old_leader, name), (name, old_leader)])
        values += [fetch_next_value(connection) for connection in [second, first] * 20]
    assert values == sorted(set(values))
