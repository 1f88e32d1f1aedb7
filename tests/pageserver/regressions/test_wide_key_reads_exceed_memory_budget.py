"""A page server must stay within `memory_budget` however many sessions read wide rows by their keys at once."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Barrier

import psycopg
import pytest

from pageserver.regressions.test_reads_exceed_memory_budget import get_peak_mib

REASON = (
    "crash: Sessions that each read many 1 MB rows by key at once take a page server far beyond its `memory_budget`,"
    " and can fail with 58000. With 128 sessions of 16 rows, it used 3.7 GiB of a 512 MiB budget."
)
BUDGET_MIB = 512
SESSION_COUNT = 64
KEYS = list(range(16))
ROW_BYTES = 1_024_000
INSERT_SQL = f"INSERT INTO images SELECT id, repeat(md5(id::text), {ROW_BYTES // 32}) FROM unnest(%s::int[]) AS id"
READ_SQL = "SELECT octet_length(body) FROM images WHERE id = ANY (%s)"


# The peak depends on how many replies overlap.
@pytest.mark.xfail(reason=REASON, strict=False)
@pytest.mark.timeout(300, func_only=True)
def test_concurrent_key_reads_stay_within_the_budget(start_cluster) -> None:
    budgets = {f"{role}.memory_budget": f"{BUDGET_MIB}MiB" for role in ("compute", "pageserver")}
    cluster = start_cluster(budgets, log_nodes=1, page_servers=1, computes=1)
    with cluster.connect_postgres() as connection:
        connection.execute("CREATE TABLE images (id int PRIMARY KEY, body text)")
        connection.execute(INSERT_SQL, [KEYS])
    barrier = Barrier(SESSION_COUNT)

    def read_rows(_) -> None:
        # The statement timeout only limits the duration of the load.
        with cluster.connect_postgres(options="-c statement_timeout=4s") as connection:
            barrier.wait(120)
            with suppress(psycopg.errors.QueryCanceled):
                assert connection.execute(READ_SQL, [KEYS]).fetchall() == [(ROW_BYTES,)] * len(KEYS)

    with ThreadPoolExecutor(SESSION_COUNT) as executor:
        list(executor.map(read_rows, range(SESSION_COUNT)))
    assert get_peak_mib(cluster, "pageserver-0") <= BUDGET_MIB
