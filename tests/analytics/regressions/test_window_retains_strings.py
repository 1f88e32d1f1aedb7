"""A window function whose frame ends at the current row must release the text of the rows that it has returned."""

from analytics.regressions.test_string_result_exceeds_memory_budget import check_peak_memory
from harness import Cluster

RANKING = "SELECT max(position) FROM (SELECT rank() OVER (ORDER BY body || id::text) AS position FROM orders) AS ranks"


def test_ranking_of_wide_rows_fits_the_budget(start_cluster) -> None:
    check_peak_memory(start_cluster, RANKING, 100_000)


def test_wide_argument_fits_the_budget(start_cluster) -> None:
    sql = "SELECT max(length(previous)) FROM (SELECT lag(label) OVER (ORDER BY label) AS previous FROM {}) AS pairs"
    check_peak_memory(start_cluster, sql.format("(SELECT body || id::text AS label FROM orders) AS labels"), 100_000)


def test_text_keys_across_batches(cluster: Cluster) -> None:
    cluster.query(
        """CREATE TABLE events AS
           SELECT id, 'a long name of a region ' || nullif(id % 3, 0) AS region,
                  md5(nullif(id % 701, 0)::text) AS label,
                  sha256((id % 5)::text::bytea) AS digest, nullif(id % 7, 0) AS weight, md5(id::text) AS body
           FROM generate_series(1, 30000) AS id"""
    )
    cluster.tier()
    for window in (
        "ORDER BY body",
        "ORDER BY region DESC",
        "ORDER BY weight, label DESC NULLS LAST, region NULLS FIRST",
        "PARTITION BY region ORDER BY region DESC, label DESC, label",
        "PARTITION BY weight, digest ORDER BY label GROUPS BETWEEN 2 PRECEDING AND 1 FOLLOWING",
        "PARTITION BY label ORDER BY digest DESC, region RANGE CURRENT ROW",
    ):
        sql = f"""SELECT *, rank() OVER w, dense_rank() OVER w, sum(id) OVER w FROM events
                  WINDOW w AS ({window}) ORDER BY id"""
        assert cluster.query(sql, "query-server") == cluster.query(sql), window


def test_ranking_of_narrow_rows_fits_the_budget_control(start_cluster) -> None:
    check_peak_memory(start_cluster, RANKING, 100)
