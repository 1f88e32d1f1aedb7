"""`waterline load` fills an empty table from CSV and Parquet files, wholly or not at all."""

import datetime
import random
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

import psycopg
import pyarrow
import pyarrow.parquet
import pytest

from harness import Cluster, CommandError, wait_until
from harness.bulk import (
    LOG_BUDGET_BYTES,
    SMALL_LOG,
    check_all_engines,
    commit_short_transactions,
    count_file_transfers,
    count_staged_bytes,
    count_table_objects,
    sum_metric,
)

SMALL_TASKS = "--task-size=1KiB"
LARGE_ROW_COUNT = 24_000
LARGE_COLUMNS = "(id bigint PRIMARY KEY, code int UNIQUE, note bytea)"
CSV_FORMS = {
    "header": (b'id,name\n1,"a, ""b"""\n2,\xc3\xa9\n3,\n', []),
    "no_header": (b'1,"a, ""b"""\n2,\xc3\xa9\n3,', []),
    "spreadsheet": (b'\xef\xbb\xbf"Name", ID\r\n"a, ""b""",1\r\n\xc3\xa9,2\r\n,3\r\n\r\n', []),
    "carriage_returns": (b'id,name\r1,"a, ""b"""\r2,\xc3\xa9\r3,\r', []),
    "options": (
        b'a;b\n1;"a, ""b"""\n2;\xe9\n3;\\N\n',
        ["--header=skip", "--delimiter=;", r"--null=\N", "--encoding=LATIN1"],
    ),
}
BAD_ROWS = {
    "type": ("x,1,a", r'line 402, column id: invalid input syntax for type integer: "x"'),
    "check": ("-1,-1,a", r"line 402: new row .* violates check constraint"),
    "missing_field": ("1000", r'line 402: missing data for column "code"'),
    "zero_byte": ("1000,1000,a\0b", r"line 402 has a zero byte"),
    "key_in_one_task": ("199,1000,a", r"line 402: duplicate key .* Key \(id\)=\(199\) already exists"),
    "key_in_two_tasks": ("3,1000,a", r"line 402: duplicate key .* Key \(id\)=\(3\) already exists"),
    "index_key_in_two_tasks": ("1000,3,a", r"line 402: duplicate key .* Key \(code\)=\(3\) already exists"),
}


@pytest.fixture(scope="module")
def load_cluster(start_shared_cluster) -> Cluster:
    settings = SMALL_LOG | {"settings.retention_seconds": 5, "settings.max_scan_seconds": 5}
    return start_shared_cluster(settings, log_nodes=1, page_servers=2)


@pytest.fixture(scope="module")
def large_csv(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path, generator = tmp_path_factory.mktemp("load") / "large.csv", random.Random(1)
    codes = generator.sample(range(LARGE_ROW_COUNT), LARGE_ROW_COUNT)
    path.write_text("".join(f"{key},{code},\\x{generator.randbytes(1000).hex()}\n" for key, code in enumerate(codes)))
    return path


def check_large_table(cluster: Cluster, table: str) -> None:
    expected_sum = sum(range(LARGE_ROW_COUNT))
    totals = cluster.query(f"SELECT count(*), sum(id), sum(code) FROM {table}")
    assert totals == [(LARGE_ROW_COUNT, expected_sum, expected_sum)]
    with pytest.raises(psycopg.errors.UniqueViolation):
        cluster.query(f"INSERT INTO {table} VALUES (-1, 5)")


def test_load_exceeds_the_log_budget_beside_short_transactions(load_cluster, large_csv):
    load_cluster.query(f"CREATE TABLE large {LARGE_COLUMNS}")
    staged_bytes, row_counts = count_staged_bytes(load_cluster), set()
    with commit_short_transactions(load_cluster), ThreadPoolExecutor(1) as executor:
        load = executor.submit(load_cluster.run_command, "load", "large", large_csv, "--task-size=2MiB", "--jobs=4")

        def is_load_finished() -> bool:
            row_counts.add(load_cluster.query("SELECT count(*) FROM large")[0][0])
            return load.done()

        wait_until(is_load_finished, "the end of the load", 600)
    assert f"loaded_rows {LARGE_ROW_COUNT}\n" in load.result()
    assert row_counts <= {0, LARGE_ROW_COUNT}
    assert count_staged_bytes(load_cluster) - staged_bytes > LOG_BUDGET_BYTES
    check_large_table(load_cluster, "large")
    with pytest.raises(CommandError, match="not empty"):
        load_cluster.run_command("load", "large", large_csv)


@pytest.mark.parametrize("form", CSV_FORMS)
def test_forms_of_csv_give_the_same_rows(load_cluster, tmp_path, form):
    content, options = CSV_FORMS[form]
    (tmp_path / "rows.csv").write_bytes(content)
    table = f'"{form}""; b/../c"'
    load_cluster.query(f"CREATE TABLE {table} (id int, name text)")
    load_cluster.run_command("load", f'{form}"; b/../c', tmp_path / "rows.csv", *options)
    assert load_cluster.query(f"TABLE {table} ORDER BY id") == [(1, 'a, "b"'), (2, "é"), (3, None)]


def test_tasks_keep_quoted_lines_together_and_route_rows_to_partitions(load_cluster, tmp_path):
    load_cluster.query(
        """CREATE TABLE notes (id int PRIMARY KEY, body text, number bigint GENERATED ALWAYS AS IDENTITY)
        PARTITION BY HASH (id);
        CREATE TABLE notes_0 PARTITION OF notes FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE notes_1 PARTITION OF notes FOR VALUES WITH (MODULUS 2, REMAINDER 1)"""
    )
    expected_rows = [(key, "\n\\.\n7,x" * (key % 7) ** 3) for key in range(20)]
    for name, rows in (("a.csv", expected_rows[:9]), ("b.csv", expected_rows[9:]), ("empty.csv", [])):
        (tmp_path / name).write_text("id,body\n" + "".join(f'{key},"{body}"\n' for key, body in rows))
    load_cluster.run_command("load", "notes", *sorted(tmp_path.glob("*.csv")), SMALL_TASKS)
    assert load_cluster.query("SELECT id, body FROM notes ORDER BY id") == expected_rows
    assert load_cluster.query("SELECT count(DISTINCT number) FROM notes", "query-server") == [(20,)]


@pytest.mark.parametrize("defect", BAD_ROWS)
def test_bad_row_gives_its_file_line_and_cause(load_cluster, tmp_path, defect):
    bad_row, expected_message = BAD_ROWS[defect]
    table, path = f"bad_{defect}", tmp_path / "rows.csv"
    load_cluster.query(f"CREATE TABLE {table} (id int PRIMARY KEY CHECK (id >= 0), code int UNIQUE, name text)")
    rows = ["id,code,name", *(f'{key},{key},"a\nb"' for key in range(300))]
    path.write_text("\n".join([*rows[:201], bad_row, *rows[201:]]))
    with pytest.raises(CommandError, match=rf"nothing was loaded: \S*rows\.csv[,:] {expected_message}"):
        load_cluster.run_command("load", table, path, SMALL_TASKS)
    assert load_cluster.query(f"SELECT count(*) FROM {table}") == [(0,)]
    with pytest.raises(CommandError, match="no interrupted load"):
        load_cluster.run_command("load", table, "--abort")


def test_parquet_values_and_bad_row(start_cluster, tmp_path):
    cluster, path = start_cluster(log_nodes=1, page_servers=1, computes=1), tmp_path / "rows.parquet"
    cluster.query(
        """CREATE TABLE typed (id smallint PRIMARY KEY, name text, content bytea, token uuid, amount numeric(9, 2),
        placed_at timestamptz, ratio float8, is_paid boolean)"""
    )
    token, placed_at = uuid.UUID(int=77), datetime.datetime(2024, 2, 29, 1, 2, 3, 456789, datetime.UTC)
    values = {"name": 'a\n"b",', "content": b"\0\xff", "token": token.bytes, "amount": Decimal("-1.50")}
    values |= {"placed_at": placed_at, "ratio": 0.1, "is_paid": True}
    rows = [{**values, "id": key} for key in range(50)] + [{"id": 50, "name": ""}]
    schema = pyarrow.Table.from_pylist(rows).schema.set(2, pyarrow.field("token", pyarrow.binary(16)))
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist([*rows[:36], {"id": 99_999}], schema), path, row_group_size=7)
    with pytest.raises(CommandError, match=r"rows\.parquet, row 37, column id: .* out of range"):
        cluster.run_command("load", "typed", path, SMALL_TASKS)
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows, schema), path, row_group_size=7)
    cluster.run_command("load", "typed", path, SMALL_TASKS)
    with cluster.connect_postgres() as connection:
        assert connection.execute("SELECT * FROM typed WHERE id >= 49 ORDER BY id").fetchall() == [
            (49, *(values | {"token": token}).values()),
            (50, "", *[None] * 6),
        ]
    check_all_engines(cluster, "SELECT count(*), sum(id), sum(amount) FROM typed", [(51, 1275, Decimal("-75"))])
    cluster.run_command("verify")


def test_table_with_a_foreign_key_is_refused(load_cluster, tmp_path):
    load_cluster.query("CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (id int REFERENCES parents)")
    (tmp_path / "rows.csv").write_text("1\n")
    with pytest.raises(CommandError, match="has the constraint children_id_fkey"):
        load_cluster.run_command("load", "children", tmp_path / "rows.csv")


def test_key_reservation_from_before_the_load_inserts_no_duplicate(load_cluster, tmp_path):
    load_cluster.query("CREATE TABLE tickets (id bigserial PRIMARY KEY); ALTER SEQUENCE tickets_id_seq CACHE 10000")
    metric = 'waterline_client_fast_paths_total{path="reserved_insert_commit"}'
    old_count = sum_metric(load_cluster, "compute", metric)
    with load_cluster.connect_postgres() as connection:

        def insert_ticket() -> int:
            [(ticket_id,)] = connection.execute("INSERT INTO tickets DEFAULT VALUES RETURNING id", prepare=True)
            return int(ticket_id)

        def has_reserved_keys() -> bool:
            for _ in range(100):
                insert_ticket()
            return sum_metric(load_cluster, "compute", metric) > old_count

        wait_until(has_reserved_keys, "an insert under a key reservation")
        last_id = insert_ticket()
        load_cluster.query("DELETE FROM tickets")
        (tmp_path / "rows.csv").write_text("".join(f"{key}\n" for key in range(last_id + 500_000)))
        load_cluster.run_command("load", "tickets", tmp_path / "rows.csv")
        with pytest.raises(psycopg.errors.UniqueViolation):
            insert_ticket()


def kill_load_before_commit(cluster: Cluster, table: str, file_count: int, *arguments: object) -> None:
    """Kills a sequential load once it has staged `file_count` files. An open insert blocks its commit."""
    command = [str(each) for each in (cluster.binary, "load", "--dir", cluster.directory, "-j1", table, *arguments)]
    with cluster.connect_postgres() as connection:
        connection.execute(f"BEGIN; INSERT INTO {table} VALUES (-1)")
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            try:
                wait_until(lambda: count_table_objects(cluster, table) >= file_count, "staged files")
            finally:
                process.kill()
        connection.execute("ROLLBACK")
    assert cluster.query(f"SELECT count(*) FROM {table}") == [(0,)]


def test_interrupted_load_is_discarded_by_abort_and_by_ddl(load_cluster, tmp_path):
    path = tmp_path / "rows.csv"
    path.write_text("".join(f"{key}\n" for key in range(1000)))
    for table in ("abandoned", "altered"):
        load_cluster.query(f"CREATE TABLE {table} (id int PRIMARY KEY)")
        kill_load_before_commit(load_cluster, table, 2, path, SMALL_TASKS)
    with pytest.raises(CommandError, match="unfinished load of other files or options"):
        load_cluster.run_command("load", "abandoned", path)
    load_cluster.run_command("load", "abandoned", "--abort")
    load_cluster.query("ALTER TABLE altered ADD CHECK (id > 0)")
    with pytest.raises(CommandError, match=r"line 1: .* violates check constraint"):
        load_cluster.run_command("load", "altered", path, SMALL_TASKS)
    for table in ("abandoned", "altered"):
        wait_until(lambda table=table: count_table_objects(load_cluster, table) == 0, "the collection of staged files")


def test_load_resumes_after_a_kill_of_the_command_and_every_node(load_cluster, large_csv):
    load_cluster.query(f"CREATE TABLE resumed {LARGE_COLUMNS}")
    task_bytes = 500_000
    kill_load_before_commit(load_cluster, "resumed", 40, large_csv, f"--task-size={task_bytes}")
    load_cluster.kill_node(*load_cluster.get_node_names())
    load_cluster.start()
    load_cluster.run_command("load", "resumed", large_csv, f"--task-size={task_bytes}", "--jobs=4")
    # The counters began again at the restart.
    assert count_file_transfers(load_cluster) < large_csv.stat().st_size / task_bytes
    check_large_table(load_cluster, "resumed")


def test_tasks_of_a_killed_compute_node_run_on_another(load_cluster, large_csv):
    load_cluster.query(f"CREATE TABLE moved {LARGE_COLUMNS}")
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(load_cluster.run_command, "load", "moved", large_csv, "--task-size=2MiB", "--jobs=4")
        wait_until(lambda: load.done() or count_table_objects(load_cluster, "moved"), "a staged file")
        load_cluster.kill_node("compute-1")
        load.result()
    load_cluster.restart_node("compute-1")
    check_large_table(load_cluster, "moved")
