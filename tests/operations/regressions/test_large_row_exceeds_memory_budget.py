"""A large row must keep each node within its `memory_budget`, or be refused."""

import psycopg
import pytest

from harness import Cluster
from pageserver.regressions.test_reads_exceed_memory_budget import get_peak_mib

XFAIL_REASON = (
    "crash: The transcoder needs about nine times a row's size, and log nodes and page servers about five. A row "
    "for which a `memory_budget` is too small is refused, but several rows near that limit can together exceed it."
)
BUDGET_MIB = 512
ROLES = ("log", "pageserver", "transcoder")


def start_documents_cluster(start_cluster) -> Cluster:
    cluster: Cluster = start_cluster({f"{role}.memory_budget": f"{BUDGET_MIB}MiB" for role in ROLES}, computes=1)
    cluster.query("CREATE TABLE documents (id int PRIMARY KEY, body bytea); INSERT INTO documents VALUES (0, '')")
    return cluster


def insert_rows(cluster: Cluster, row_mib: int, row_count: int = 1) -> None:
    body = f"(SELECT string_agg(sha512(int4send(part)), '') FROM generate_series(1, {row_mib * 2**20 // 64}) AS part)"
    cluster.query(f"INSERT INTO documents SELECT id, {body} FROM generate_series(1, {row_count}) AS id")


def check_peak_memory(cluster: Cluster) -> None:
    cluster.tier()
    peaks = {name: get_peak_mib(cluster, name) for name in cluster.get_node_names(*ROLES)}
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


@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_several_large_rows_fit_the_budget(start_cluster):
    cluster = start_documents_cluster(start_cluster)
    insert_rows(cluster, 49, row_count=4)
    check_peak_memory(cluster)
