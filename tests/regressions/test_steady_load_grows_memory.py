"""A node's anonymous memory must level off under steady load."""

import pytest

import test_tiering


@pytest.mark.xfail(reason="known issue", raises=AssertionError, strict=False)
def test_memory_levels_off(start_cluster, is_full_size: bool) -> None:
    if not is_full_size:
        pytest.skip("runs for two hours, which needs --full-size")
    test_tiering.test_counts_level_off_under_steady_load(start_cluster, is_full_size, "by_command")
