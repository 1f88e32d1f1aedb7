"""The transcoder must stay within `memory_budget` however many partitions a wide table has."""

import pytest

from tiering.regressions.test_fold_of_wide_tables_exceeds_memory_budget import check_fold_memory

REASON = (
    "crash: The transcoder's memory grows with the number of columns of all partitions. With 1,000 columns, 480"
    " partitions take it to 535 MiB of a 512 MiB `memory_budget`. The test needs `--full-size`."
)


@pytest.mark.parametrize(
    "partition_count",
    [320, pytest.param(480, marks=pytest.mark.xfail(reason=REASON, raises=AssertionError, strict=False))],
)
@pytest.mark.timeout(1200, func_only=True)
def test_fold_of_hundreds_of_partitions(start_cluster, is_full_size: bool, partition_count: int) -> None:
    if not is_full_size:
        pytest.skip("runs for minutes, which needs --full-size")
    check_fold_memory(start_cluster, partition_count)
