"""A row below the size limit must keep log nodes, page servers and the transcoder within their `memory_budget`."""

import pytest

from pageserver.regressions.test_reads_exceed_memory_budget import get_peak_mib

XFAIL_REASON = (
    "crash: A very large row takes log nodes, page servers and the transcoder past their `memory_budget`. The "
    "transcoder needs about nine times the row's size, and the others about five."
)
BUDGET_MIB = 512
ROLES = ("log", "pageserver", "transcoder")


def check_peak_memory(start_cluster, row_mib: int) -> None:
    cluster = start_cluster({f"{role}.memory_budget": f"{BUDGET_MIB}MiB" for role in ROLES}, computes=1)
    cluster.query("CREATE TABLE documents (id int PRIMARY KEY, body bytea)")
    body = f"(SELECT string_agg(sha512(int4send(part)), '') FROM generate_series(1, {row_mib * 2**20 // 64}) AS part)"
    cluster.query(f"INSERT INTO documents VALUES (1, {body})")
    cluster.tier()
    assert max(get_peak_mib(cluster, name) for name in cluster.get_node_names(*ROLES)) <= BUDGET_MIB


@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_large_row_fits_the_budget(start_cluster):
    check_peak_memory(start_cluster, 80)


def test_small_row_fits_the_budget_control(start_cluster):
    check_peak_memory(start_cluster, 1)
