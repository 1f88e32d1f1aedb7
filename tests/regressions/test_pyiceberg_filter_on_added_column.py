"""A PyIceberg filter on a column that older files lack must select PostgreSQL's rows, or the catalog must refuse."""

import pytest
from pyiceberg.exceptions import BadRequestError

from harness import Cluster
from harness.readers import attach_engine

CASES = {
    "date": ("date DEFAULT '2024-03-01'", "added = '2024-03-01'"),
    "date_not_equal": ("date DEFAULT '2024-03-01'", "added != '2024-03-01'"),
    "date_range": ("date DEFAULT '2024-03-01'", "added >= '2024-01-01'"),
    "timestamptz": ("timestamptz DEFAULT '2024-03-01 10:00+00'", "added = '2024-03-01T10:00:00+00:00'"),
    "uuid": ("uuid DEFAULT '00000000-0000-0000-0000-0000000000f1'", "added = '00000000-0000-0000-0000-0000000000f1'"),
    "no_default": ("int", "added != 3"),
}


def compare_filter(cluster: Cluster, table: str, case: str, is_rewritten: bool) -> None:
    definition, condition = CASES[case]
    cluster.query(f"CREATE TABLE {table} (id int PRIMARY KEY); INSERT INTO {table} SELECT generate_series(1, 100)")
    cluster.tier()
    cluster.query(f"ALTER TABLE {table} ADD added {definition}")
    if is_rewritten:
        cluster.query(f"VACUUM FULL {table}")
    cluster.tier()
    [(expected_count,)] = cluster.query(f"SELECT count(*) FROM {table} WHERE {condition}")
    with attach_engine(cluster, "pyiceberg") as reader:
        try:
            rows = reader.read_rows(table, condition)
        except BadRequestError:
            assert not is_rewritten
            return
    assert len(rows) == expected_count


@pytest.mark.parametrize("case", CASES)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_filter_on_added_column(shared_cluster: Cluster, case: str) -> None:
    compare_filter(shared_cluster, f"orders_{case}", case, is_rewritten=False)


@pytest.mark.parametrize("case", CASES)
def test_filter_on_added_column_control(shared_cluster: Cluster, case: str) -> None:
    compare_filter(shared_cluster, f"rewritten_{case}", case, is_rewritten=True)
