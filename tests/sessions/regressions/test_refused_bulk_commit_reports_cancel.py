"""A large transaction that a full log refuses fails with 53100 and the cause, and not with 57014."""

import collections
import random

import psycopg
import pytest

LOG_BUDGET_MIB = 32
ATTEMPT_COUNT = 30


def count_sqlstates(start_cluster, isolation_level: str) -> dict[str | None, int]:
    cluster = start_cluster({"log.disk_budget": f"{LOG_BUDGET_MIB}MiB"}, log_nodes=1, page_servers=1, computes=1)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, note text); CREATE TABLE attachments (content bytea)")
    cluster.query("INSERT INTO orders SELECT generate_series(1, 10000)")
    cluster.kill_node("transcoder-0")
    sqlstate_counts: collections.Counter[str | None] = collections.Counter()
    with cluster.connect_postgres() as connection:
        with pytest.raises(psycopg.errors.DiskFull):
            for _ in range(2 * LOG_BUDGET_MIB):
                connection.execute("INSERT INTO attachments VALUES (%b)", [random.randbytes(1 << 19)])
        connection.execute(f"SET default_transaction_isolation = '{isolation_level}'")
        for _ in range(ATTEMPT_COUNT):
            # The writes take four intent records, all of which are sent before the first reply is read.
            with pytest.raises(psycopg.Error) as failure:
                connection.execute("UPDATE orders SET note = repeat('x', 380)")
            sqlstate_counts[failure.value.sqlstate] += 1
    return dict(sqlstate_counts)


def test_refused_serializable_update_reports_full_disk(start_cluster) -> None:
    assert count_sqlstates(start_cluster, "serializable") == {"53100": ATTEMPT_COUNT}


def test_refused_read_committed_update_reports_full_disk_control(start_cluster) -> None:
    assert count_sqlstates(start_cluster, "read committed") == {"53100": ATTEMPT_COUNT}
