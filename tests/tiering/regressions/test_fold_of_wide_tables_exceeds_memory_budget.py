"""The transcoder must stay within `memory_budget` while it folds a few rows of each partition of a wide table."""

from pageserver.regressions.test_reads_exceed_memory_budget import get_peak_mib

BUDGET_MIB = 512
PARTITION_COUNT = 32
ROWS_PER_PARTITION = 20
COLUMN_COUNT = 1000
COLUMNS = ", ".join(f"metric_{index} int" for index in range(COLUMN_COUNT))


def check_fold_memory(start_cluster, partition_count: int) -> None:
    # One fold gets both statements of a round, and so writes the most files.
    settings = {"transcoder.memory_budget": f"{BUDGET_MIB}MiB", "settings.fold_interval_ms": 3_600_000}
    cluster = start_cluster(settings, log_nodes=1, page_servers=1, computes=1)
    cluster.query(f"CREATE TABLE metrics (id int PRIMARY KEY, {COLUMNS}) PARTITION BY HASH (id)")
    for index in range(partition_count):
        bounds = f"WITH (MODULUS {partition_count}, REMAINDER {index})"
        cluster.query(f"CREATE TABLE metrics_{index} PARTITION OF metrics FOR VALUES {bounds}")
    values = ", ".join(f"id + {index}" for index in range(COLUMN_COUNT))
    row_count = ROWS_PER_PARTITION * partition_count
    for first_id in (0, row_count):
        last_id = first_id + row_count - 1
        cluster.query(f"INSERT INTO metrics SELECT id, {values} FROM generate_series({first_id}, {last_id}) id")
        cluster.query("UPDATE metrics SET metric_0 = 0 WHERE id % 2 = 0")
        cluster.tier()
        assert get_peak_mib(cluster, "transcoder-0") <= BUDGET_MIB


def test_fold_of_many_partitions_stays_within_the_budget(start_cluster) -> None:
    check_fold_memory(start_cluster, PARTITION_COUNT)
