"""The files of a temporary table must not count against `disk_budget` after they are removed."""

import psycopg
import pytest

from harness import Cluster
from harness.live_files import get_directory_size

MIB = 1 << 20
ROWS_QUERY = "SELECT repeat(md5(i::text), 30) FROM generate_series(1, 1000) AS a, generate_series(1, {}) AS i"
# Two such tables exceed the budget.
CREATE_REPORT = f"CREATE TEMPORARY TABLE report AS {ROWS_QUERY.format(40)}"
CATCH_ERROR = f"""
DO $$ BEGIN CREATE TEMPORARY TABLE report AS {ROWS_QUERY.format(100)}; EXCEPTION WHEN disk_full THEN NULL; END $$
"""


@pytest.fixture(scope="module")
def small_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"compute.disk_budget": 64 * MIB}, computes=1)


def can_create_report(cluster: Cluster, holder_statements: list[str]) -> bool:
    """Runs `holder_statements` in a block of one session, and then `CREATE_REPORT` in another session."""
    with cluster.connect_postgres() as holder, cluster.connect_postgres() as other:
        for statement in ["BEGIN", *holder_statements]:
            holder.execute(statement)
        assert get_directory_size(cluster.directory / "compute-0", "**/t[0-9]*_[0-9]*") < MIB
        try:
            other.execute(f"{CREATE_REPORT}; DROP TABLE report")
        except psycopg.errors.DiskFull:
            return False
        finally:
            holder.execute("ROLLBACK")
        return True


@pytest.mark.parametrize(
    "holder_statements",
    [[CREATE_REPORT, "TRUNCATE report"], ["SAVEPOINT attempt", CREATE_REPORT, "ROLLBACK TO attempt"], [CATCH_ERROR]],
    ids=["TRUNCATE", "ROLLBACK TO", "exception handler"],
)
def test_removal_in_an_open_block_frees_the_budget(small_cluster: Cluster, holder_statements: list[str]) -> None:
    assert can_create_report(small_cluster, holder_statements)


def test_committed_removal_control(small_cluster: Cluster) -> None:
    assert can_create_report(small_cluster, [CREATE_REPORT, "TRUNCATE report", "COMMIT"])
