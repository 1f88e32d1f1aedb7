"""Random concurrent programs give only replies that stock PostgreSQL could give, and the checker of that is right."""

from collections.abc import Iterator

import pytest

from harness.stock_postgres import run_stock_postgres
from programs import runner
from programs.checker import Outcome, check_history
from programs.model import ConnectionHistory, History, Operation, Program, Request, Session, Statement
from programs.routines import APPEND_RESULT
from programs.targets import CLUSTER_OPTIONS, COMPUTE_COUNT, ClusterTarget, Target

SEEDS = {"stalls": 5, "ddl": 7, "ddl-and-restart": 26}
SCHEMA_SQL = "CREATE TABLE parents (id int PRIMARY KEY, link int, amount int)"
INITIAL_ROWS_SQL = "TRUNCATE parents; INSERT INTO parents VALUES (1, 1, 0)"
LOCK_SQL = "SELECT id FROM parents WHERE id = 1 FOR UPDATE"


@pytest.fixture(scope="module")
def reference_url() -> Iterator[str]:
    with runner.run_reference_server() as url:
        yield url


def assert_round_is_valid(target: Target, reference_url: str, seed: int) -> None:
    plan = runner.plan_round(seed, target.fast_path_settings)
    runner.record_round(target, plan)
    valid_count = 0
    for lane in plan.lanes:
        results = runner.check_lane(reference_url, lane, plan.fault)
        assert not results.counts["invalid"] + results.counts["failed"], "\n\n".join(results.reports.values())
        valid_count += results.counts["valid"]
    assert valid_count >= 0.9 * sum(len(lane.programs) for lane in plan.lanes)


@pytest.mark.parametrize("name", SEEDS)
def test_cluster_gives_valid_histories(start_cluster, reference_url: str, name: str) -> None:
    settings = {"settings.injected_delay_ms": 3, "settings.backend_pool_size": 2, "settings.range_cache_min_reads": 1}
    cluster = start_cluster(settings, **CLUSTER_OPTIONS)
    assert_round_is_valid(ClusterTarget(cluster), reference_url, SEEDS[name])


def test_stock_postgres_gives_valid_histories(reference_url: str) -> None:
    with run_stock_postgres("max_connections=300") as url:
        target = Target([url] * COMPUTE_COUNT)
        for seed in SEEDS.values():
            assert_round_is_valid(target, reference_url, seed)


@pytest.mark.parametrize(
    ("first_sql", "start_time", "end_time", "reply", "expected"),
    [
        pytest.param(LOCK_SQL, 3, 7, "D #0:1,2,", Outcome.VALID, id="read after a lock wait"),
        pytest.param(LOCK_SQL, 3, 7, "D #0:1,1,", Outcome.INVALID, id="stale read after a lock wait"),
        pytest.param(LOCK_SQL, 0, 7, "D #0:1,1,", Outcome.VALID, id="first holder with a late reply"),
        pytest.param(LOCK_SQL, 3, 4, "D #0:1,1,", Outcome.INVALID, id="lock granted twice"),
        pytest.param("SELECT 1", 3, 7, "D #0:1,1,", Outcome.VALID, id="read concurrent with the commit"),
        pytest.param("SELECT 1", 3, 4, "D #0:1,2,", Outcome.INVALID, id="dirty read"),
        pytest.param("SELECT 1", 7, 8, "D #0:1,1,", Outcome.INVALID, id="stale read after the commit"),
        pytest.param(LOCK_SQL, 3, 7, "E 40001", Outcome.INVALID, id="40001 without a cause"),
    ],
)
def test_checker_decides_a_call_beside_a_writer(reference_url, first_sql, start_time, end_time, reply, expected):
    body = f"{first_sql} INTO x;{APPEND_RESULT} SELECT count(*) FROM parents INTO x;{APPEND_RESULT} RETURN trace;"
    block = f"DECLARE x int; BEGIN {body} END"
    routine = f"CREATE FUNCTION count_rows(trace text) RETURNS text LANGUAGE plpgsql AS $$ {block} $$"
    statements = (Statement("BEGIN"), Statement(LOCK_SQL), Statement("INSERT INTO parents VALUES (2, 2, 0)"))
    writer = [
        Operation(Request(statements), 1, 2, ["C BEGIN", "T id:23", "D 1", "C SELECT 1", "C INSERT 0 1", "Z T"]),
        Operation(Request((Statement("COMMIT"),)), 5, 6, ["C COMMIT", "Z I"]),
    ]
    messages = ["T count_rows:25", reply, *(["C SELECT 1"] if reply[0] == "D" else []), "Z I"]
    reader = [Operation(Request((Statement("SELECT count_rows('#0:')"),)), start_time, end_time, messages)]
    history = History([ConnectionHistory(Session(0), operations) for operations in (writer, reader)])
    program = Program((routine,), INITIAL_ROWS_SQL, (), ())
    outcome, mismatch = check_history(runner.get_replay(reference_url), SCHEMA_SQL, program, history)
    assert outcome == expected, mismatch


@pytest.mark.parametrize(("start_time", "expected"), [(3, Outcome.VALID), (6, Outcome.INVALID)])
def test_checker_decides_snapshots_of_two_table_lock_waiters(reference_url, start_time, expected):
    """Both readers miss the holder's row, which is right only if they started before its commit."""
    sqls = ("BEGIN", "LOCK TABLE parents", "INSERT INTO parents VALUES (2, 2, 0)")
    holder = [
        Operation(Request(tuple(map(Statement, sqls))), 1, 2, ["C BEGIN", "C LOCK TABLE", "C INSERT 0 1", "Z T"]),
        Operation(Request((Statement("COMMIT"),)), 4, 5, ["C COMMIT", "Z I"]),
    ]
    session = Session(0, (Request((Statement("SET default_transaction_isolation = 'REPEATABLE READ'"),)),))
    request = Request((Statement("SELECT id FROM parents"),))
    reader = ConnectionHistory(session, [Operation(request, start_time, 7, ["T id:23", "D 1", "C SELECT 1", "Z I"])])
    history = History([ConnectionHistory(Session(0), holder), reader, reader])
    program = Program((), INITIAL_ROWS_SQL, (), ())
    outcome, mismatch = check_history(runner.get_replay(reference_url), SCHEMA_SQL, program, history)
    assert outcome == expected, mismatch


@pytest.mark.parametrize(("is_allowed", "expected"), [(True, Outcome.VALID), (False, Outcome.INVALID)])
def test_checker_decides_a_failed_commit_at_the_end_of_a_pipeline(reference_url, is_allowed, expected):
    sqls = ("BEGIN", "REVOKE ALL ON parents FROM PUBLIC", "INSERT INTO parents VALUES (2, 2, 0)", "COMMIT")
    results = ("C BEGIN", "C REVOKE", "C INSERT 0 1", "E 40001")
    messages = [*(message for result in results for message in ("1", "2", "n", result)), "Z I"]
    statements = tuple(Statement(sql, allows_breakpoint=sql not in ("BEGIN", "COMMIT")) for sql in sqls)
    operation = Operation(Request(statements, is_extended=True), 1, 2, messages)
    history = History([ConnectionHistory(Session(0), [operation])], allows_serialization_failure=is_allowed)
    program = Program((), INITIAL_ROWS_SQL, (), ())
    outcome, mismatch = check_history(runner.get_replay(reference_url), SCHEMA_SQL, program, history)
    assert outcome == expected, mismatch


@pytest.mark.parametrize("ending", ["ROLLBACK TO first", "RELEASE first"])
def test_replay_trigger_is_created_with_its_table(reference_url: str, ending: str) -> None:
    """A later CREATE TRIGGER would lock the old table after the rollback, and so block writers only in the replay."""
    replay = runner.get_replay(reference_url)
    replay.restart_program(SCHEMA_SQL, Program((), INITIAL_ROWS_SQL, (), ()), [], breaks_at_rows=False)
    sql = f"""BEGIN; SAVEPOINT first;
        ALTER TABLE parents RENAME TO old_parents; CREATE TABLE parents (LIKE old_parents INCLUDING ALL); {ending};
        SELECT tgname FROM pg_trigger WHERE tgrelid = 'parents'::regclass; ROLLBACK"""
    assert replay.controller.run_query(sql) == ["A"]
