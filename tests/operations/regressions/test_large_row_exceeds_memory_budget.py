"""A large row must keep each node within its `memory_budget`, or be refused."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster
from pageserver.regressions.test_reads_exceed_memory_budget import get_peak_mib

XFAIL_REASON = (
    "crash: A row for which a `memory_budget` is too small is refused, but concurrent commits of rows near that limit"
    " can exceed it. With 512 MiB, 16 rows of 49 MiB took the log's leader to between 419 and 636 MiB. The test needs"
    " `--full-size`."
)
BUDGET_MIB = 512
ROLES = ("log", "pageserver", "transcoder")


def start_documents_cluster(start_cluster) -> Cluster:
    cluster: Cluster = start_cluster({f"{role}.memory_budget": f"{BUDGET_MIB}MiB" for role in ROLES}, computes=1)
    cluster.query("CREATE TABLE documents (id int PRIMARY KEY, body bytea); INSERT INTO documents VALUES (0, '')")
    return cluster


def insert_rows(cluster: Cluster, row_mib: int, row_count: int = 1, first_id: int = 1) -> None:
    body = f"(SELECT string_agg(sha512(int4send(part)), '') FROM generate_series(1, {row_mib * 2**20 // 64}) AS part)"
    ids = f"generate_series({first_id}, {first_id + row_count - 1})"
    cluster.query(f"INSERT INTO documents SELECT id, {body} FROM {ids} AS id")


def check_peak_memory(cluster: Cluster, roles: tuple[str, ...] = ROLES) -> None:
    cluster.tier()
    peaks = {name: get_peak_mib(cluster, name) for name in cluster.get_node_names(*roles)}
    assert max(peaks.values()) <= BUDGET_MIB, peaks


def test_large_row_fits_the_budget_or_is_refused(start_cluster):
    cluster = start_documents_cluster(start_cluster)
    with pytest.raises(
        psycopg.errors.ProgramLimitExceeded, match=r"limit of 52195783, .* memory_budget of transcoder-0"
    ):
        insert_rows(cluster, 80)
    insert_rows(cluster, 40)
    check_peak_memory(cluster)
    assert cluster.query("SELECT id, length(body) FROM documents ORDER BY id") == [(0, 0), (1, 40 * 2**20)]


def test_fold_of_several_large_rows_fits_the_budget(start_cluster):
    cluster = start_documents_cluster(start_cluster)
    insert_rows(cluster, 49, row_count=4)
    cluster.tier()
    assert get_peak_mib(cluster, "transcoder-0") <= BUDGET_MIB


@pytest.mark.parametrize(
    "roles",
    [
        pytest.param(("pageserver", "transcoder"), id="readers"),
        pytest.param(
            ("log",), id="log", marks=pytest.mark.xfail(reason=XFAIL_REASON, raises=AssertionError, strict=False)
        ),
    ],
)
@pytest.mark.timeout(600, func_only=True)
def test_concurrent_large_rows_fit_the_budget(start_cluster, is_full_size: bool, roles: tuple[str, ...]):
    if not is_full_size:
        pytest.skip("writes 800 MB, which needs --full-size")
    cluster = start_documents_cluster(start_cluster)
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda first_id: insert_rows(cluster, 49, 2, first_id), range(1, 17, 2)))
    check_peak_memory(cluster, roles)
