"""Nodes must stay within `memory_budget` however many sessions read or lock wide rows at once."""

from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

import pytest

from pageserver.regressions.test_reads_exceed_memory_budget import get_peak_mib

BUDGET_MIB = 512
SESSION_COUNT = 64
KEY_COUNT = 16
ROW_BYTES = 1_024_000
INSERT_SQL = f"INSERT INTO images SELECT id, repeat(md5(id::text), {ROW_BYTES // 32}) FROM generate_series(0, %s) AS id"
READ_SQL = "SELECT octet_length(body) FROM images WHERE id = ANY (%s)"


def check_concurrent_reads(start_cluster, session_count: int, clause: str, is_cold: bool) -> None:
    budgets = {f"{role}.memory_budget": f"{BUDGET_MIB}MiB" for role in ("compute", "pageserver")}
    cluster = start_cluster(budgets | {"settings.max_resident_table_rows": 0}, log_nodes=1, page_servers=1, computes=1)
    with cluster.connect_postgres() as connection:
        connection.execute("CREATE TABLE images (id int PRIMARY KEY, body text)")
        connection.execute(INSERT_SQL, [KEY_COUNT - 1])
    if is_cold:
        cluster.tier(evict=True)
    barrier = Barrier(session_count)

    def read_rows(_) -> None:
        with cluster.connect_postgres() as connection:
            barrier.wait(120)
            rows = connection.execute(f"{READ_SQL} {clause}", [list(range(KEY_COUNT))]).fetchall()
            assert rows == [(ROW_BYTES,)] * KEY_COUNT

    with ThreadPoolExecutor(session_count) as executor:
        list(executor.map(read_rows, range(session_count)))
    peaks = {name: get_peak_mib(cluster, name) for name in cluster.get_node_names("compute", "pageserver")}
    assert max(peaks.values()) <= BUDGET_MIB, peaks


@pytest.mark.parametrize(("clause", "is_cold"), [("", False), ("FOR SHARE", False), ("", True)])
@pytest.mark.timeout(300, func_only=True)
def test_concurrent_key_reads_stay_within_the_budget(start_cluster, clause: str, is_cold: bool) -> None:
    check_concurrent_reads(start_cluster, SESSION_COUNT, clause, is_cold)


@pytest.mark.timeout(900, func_only=True)
def test_replies_do_not_accumulate_on_the_compute_node(start_cluster, is_full_size: bool) -> None:
    if not is_full_size:
        pytest.skip("reads 10 GB in 640 backends, which needs --full-size")
    check_concurrent_reads(start_cluster, 10 * SESSION_COUNT, clause="", is_cold=False)
