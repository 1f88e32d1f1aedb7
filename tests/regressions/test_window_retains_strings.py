"""A window function whose frame ends at the current row must release the text of the rows that it has returned."""

import pytest

from regressions.test_string_result_exceeds_memory_budget import check_peak_memory

RANKING = "SELECT max(position) FROM (SELECT rank() OVER (ORDER BY body || id::text) AS position FROM orders) AS ranks"


@pytest.mark.xfail(reason="known issue", strict=True)
def test_ranking_of_wide_rows_fits_the_budget(start_cluster) -> None:
    check_peak_memory(start_cluster, RANKING, 100_000)


def test_ranking_of_narrow_rows_fits_the_budget_control(start_cluster) -> None:
    check_peak_memory(start_cluster, RANKING, 100)
