"""Random schemas, DML and DDL on two compute nodes give the same outcomes as on stock PostgreSQL, with folds,
evictions and compactions in between."""

import psycopg
import pytest
from psycopg.pq import TransactionStatus

from differential.schema import TABLE_NAMES
from differential.statements import StatementGenerator
from harness import Cluster, wait_until
from harness.oracle import Oracle

STATEMENT_COUNT = 500
STATEMENTS_PER_TIERING = 100
INTEGRITY_ERROR_CLASS = "23"
# The error of the first row that violates a constraint is reported, and these statements visit rows in any order.
UNORDERED_COMMANDS = (
    "UPDATE",
    "DELETE",
    "MERGE",
    "DO",
    "SELECT run_block",
    "SELECT change_row",
    "COMMIT",
    "SET CONSTRAINTS",
)
# Each is set on a node with a probability of one half.
SETTINGS = [
    *(f"enable_{method} = off" for method in ["seqscan", "sort", "hashjoin", "nestloop"]),
    "plan_cache_mode = force_generic_plan",
    "parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET min_parallel_table_scan_size = 0",
    "waterline.transaction_memory = 64",
]


@pytest.fixture(scope="module")
def tiering_cluster(start_shared_cluster) -> Cluster:
    """Frequent folds write enough small files to start compactions."""
    return start_shared_cluster({"settings.fold_interval_ms": 50})


def count_compactions(cluster: Cluster) -> float:
    return cluster.get_metrics("compactor-0").get("waterline_compactions_total", 0)


def has_other_index_order(oracle: Oracle, constraint_name: str | None) -> bool:
    """PostgreSQL maintains indexes in the order of their OIDs, and each compute node has its own range of those.
    Compares the order of the unique index `constraint_name` and its table's partial or expression indexes."""
    sql = """SELECT other.indexrelid::regclass::text, other.indexrelid < own.indexrelid
             FROM pg_class JOIN pg_index own ON own.indexrelid = oid JOIN pg_index other USING (indrelid)
             WHERE relnamespace = %s::regnamespace AND relname = %s
                 AND coalesce(other.indpred, other.indexprs) IS NOT NULL"""
    idle_node = next(node for node in oracle.nodes if node is not oracle.stored)
    with psycopg.connect(oracle.heap.info.dsn, options=f"-c search_path={oracle.schema}") as heap:
        parameters = [oracle.schema, constraint_name]
        actual, expected = (dict(connection.execute(sql, parameters).fetchall()) for connection in (idle_node, heap))
    return actual != expected and actual.keys() == expected.keys()


def check_statement(oracle: Oracle, history: list[str]) -> None:
    actual, expected = oracle.run_on_both(history[-1])
    sqlstates = [outcome.sqlstate or "" for outcome in (actual, expected)]
    if history[-1].startswith(UNORDERED_COMMANDS) and all(code.startswith(INTEGRITY_ERROR_CLASS) for code in sqlstates):
        return
    # A type change that fails for two reasons meets them in another order if only Waterline rewrites the table.
    if " TYPE " in history[-1] and set(sqlstates) == {"23505", "42804"}:
        return
    # A row can duplicate the key of one index, and overflow a cast in the predicate of another.
    constraint_name = actual.constraint_name or expected.constraint_name
    if set(sqlstates) == {"23505", "22003"} and has_other_index_order(oracle, constraint_name):
        return
    if (actual.sqlstate, actual.status, actual.rows) != (expected.sqlstate, expected.status, expected.rows):
        pytest.fail(";\n".join(history) + f"\nactual:   {actual}\nexpected: {expected}", pytrace=False)


def run_random_statements(cluster: Cluster, oracle: Oracle, seed: int) -> None:
    generator, history = StatementGenerator(seed), []
    compaction_count = count_compactions(cluster)
    for statement in generator.generate_schema():
        history.append(statement)
        check_statement(oracle, history)
    for node in oracle.nodes:
        for setting in SETTINGS:
            if generator.draw_boolean(0.5):
                node.execute(f"SET {setting}".encode())
    for number in range(1, STATEMENT_COUNT + 1):
        status = oracle.heap.info.transaction_status
        if status != TransactionStatus.INERROR:
            generator.read_columns(oracle.heap)
        if status == TransactionStatus.IDLE:
            oracle.stored = generator.choice(oracle.nodes)
        history.append(generator.generate_statement(status))
        check_statement(oracle, history)
        if number % STATEMENTS_PER_TIERING == 0:
            cluster.tier(evict=generator.draw_boolean(0.7))
    check_statement(oracle, [*history, "COMMIT"])
    wait_until(lambda: count_compactions(cluster) > compaction_count, "a compaction")
    cluster.tier(evict=True)
    for table_name in TABLE_NAMES:
        oracle.check_on_all_nodes(f"TABLE {table_name}")
    summary = f"SELECT count(*), sum(amount) FROM {oracle.schema}.subject"
    # The catalog refuses the whole table if a random column has a value that Iceberg cannot hold.
    assert cluster.query(f"{summary}__partial", "duckdb") == oracle.heap.execute(summary.encode()).fetchall()


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    if "seed" in metafunc.fixturenames:
        metafunc.parametrize("seed", range(400) if metafunc.config.getoption("--full-size") else [*range(6), 51])


def test_random_statements_match_stock_postgres(tiering_cluster: Cluster, seed: int) -> None:
    with Oracle.connect(tiering_cluster) as oracle:
        run_random_statements(tiering_cluster, oracle, seed)


def test_row_that_fails_in_two_indexes_has_the_error_of_the_lower_oid(tiering_cluster: Cluster) -> None:
    definitions = {"23505": "UNIQUE INDEX ON {} (id)", "22003": "INDEX ON {} (id) WHERE amount::int > 0"}
    order_sql = "SELECT indisunique FROM pg_index WHERE indrelid = %s::regclass ORDER BY indexrelid"
    with Oracle.connect(tiering_cluster) as oracle:
        for table, nodes in (("forward", oracle.nodes), ("backward", oracle.nodes[::-1])):
            oracle.check_statements(f"CREATE TABLE {table} AS SELECT 1 AS id, 1::bigint AS amount")
            for node, definition in zip(nodes, definitions.values(), strict=True):
                node.execute(f"CREATE {definition.format(table)}".encode())
            order = ["23505" if is_unique else "22003" for (is_unique,) in oracle.stored.execute(order_sql, [table])]
            for sqlstate in order:
                oracle.heap.execute(f"CREATE {definitions[sqlstate].format(table)}".encode())
            outcomes = oracle.run_on_both(f"INSERT INTO {table} VALUES (1, 1e12)")
            assert [outcome.sqlstate for outcome in outcomes] == [order[0]] * 2


def test_index_order_counts_only_for_the_violated_index(tiering_cluster: Cluster) -> None:
    definitions = ["CREATE UNIQUE INDEX by_id ON pairs (id)", "CREATE INDEX by_amount ON pairs (id) WHERE amount > 0"]
    with Oracle.connect(tiering_cluster) as oracle:
        oracle.check_statements("CREATE TABLE pairs (id int, amount int)", "CREATE TABLE others (id int PRIMARY KEY)")
        for connection, order in ((oracle.stored, definitions), (oracle.heap, definitions[::-1])):
            connection.execute("; ".join(order).encode())
        assert has_other_index_order(oracle, "by_id")
        assert not has_other_index_order(oracle, "others_pkey")
