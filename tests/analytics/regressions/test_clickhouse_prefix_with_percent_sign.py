"""ClickHouse must read a cluster with any accepted `object_store.prefix`. It percent-decodes a table's location."""

import pytest

from analytics.regressions.test_prefix_with_number_sign import check_read


@pytest.mark.parametrize("prefix", ["shop%41", "100%/a%2Fb"])
def test_prefix_with_percent_sign(start_cluster, prefix: str) -> None:
    check_read(start_cluster, prefix)
