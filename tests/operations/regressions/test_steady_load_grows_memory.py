"""A node's anonymous memory must level off under steady load."""

import pytest

from tiering import test_tiering

XFAIL_REASON = (
    "other: Under steady load on a small history, a transcoder's or page server's memory rises by up to 20 MiB in 40 "
    "minutes, while its cache follows the growing data. A transcoder's is level on constant data. "
    "The test needs `--full-size`."
)


@pytest.mark.xfail(reason=XFAIL_REASON, raises=AssertionError, strict=False)
def test_memory_levels_off(start_cluster, is_full_size: bool) -> None:
    if not is_full_size:
        pytest.skip("runs for two hours, which needs --full-size")
    test_tiering.test_counts_level_off_under_steady_load(start_cluster, is_full_size, "by_command")
