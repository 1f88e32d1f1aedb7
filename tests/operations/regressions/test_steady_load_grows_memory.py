"""A node's anonymous memory must level off under steady load."""

import pytest

from tiering import test_tiering

XFAIL_REASON = (
    "other: In 100 minutes of steady load with repeated `waterline tier --evict`, the transcoder's memory rose from 90 "
    "to 107 MiB after its warm-up, ever more slowly. The cause is unconfirmed. The test needs `--full-size`."
)


@pytest.mark.xfail(reason=XFAIL_REASON, raises=AssertionError, strict=False)
def test_memory_levels_off(start_cluster, is_full_size: bool) -> None:
    if not is_full_size:
        pytest.skip("runs for two hours, which needs --full-size")
    test_tiering.test_counts_level_off_under_steady_load(start_cluster, is_full_size, "by_command")
