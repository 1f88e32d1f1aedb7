"""Random schemas, DML and DDL on two compute nodes give the same outcomes as on stock PostgreSQL, with folds,
evictions and compactions in between."""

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


def check_statement(oracle: Oracle, history: list[str]) -> None:
    actual, expected = oracle.run_on_both(history[-1])
    sqlstates = [outcome.sqlstate or "" for outcome in (actual, expected)]
    if history[-1].startswith(UNORDERED_COMMANDS) and all(code.startswith(INTEGRITY_ERROR_CLASS) for code in sqlstates):
        return
    # A type change that fails for two reasons meets them in another order if only Waterline rewrites the table.
    if " TYPE " in history[-1] and set(sqlstates) == {"23505", "42804"}:
        return
    if (actual.sqlstate, actual.status, actual.rows) != (expected.sqlstate, expected.status, expected.rows):
        pytest.fail(";\n".join(history) + f"\nactual:   {actual}\nexpected: {expected}", pytrace=False)


def run_random_statements(cluster: Cluster, oracle: Oracle, seed: int) -> None:
    generator, history = StatementGenerator(seed), []
    compaction_count = cluster.count_compactions()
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
    wait_until(lambda: cluster.count_compactions() > compaction_count, "a compaction")
    cluster.tier(evict=True)
    for table_name in TABLE_NAMES:
        oracle.check_on_all_nodes(f"TABLE {table_name}")
    summary = f"SELECT count(*), sum(amount) FROM {oracle.schema}.subject"
    # The catalog refuses the whole table if a random column has a value that Iceberg cannot hold.
    assert cluster.query(f"{summary}__partial", "duckdb") == oracle.heap.execute(summary.encode()).fetchall()


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    metafunc.parametrize("seed", range(400 if metafunc.config.getoption("--full-size") else 6))


def test_random_statements_match_stock_postgres(tiering_cluster: Cluster, seed: int) -> None:
    with Oracle.connect(tiering_cluster) as oracle:
        run_random_statements(tiering_cluster, oracle, seed)
