"""A compute node must stay within `memory_budget` when it reads a table that was loaded from unsorted input."""

import random
from pathlib import Path

from pageserver.regressions.test_reads_exceed_memory_budget import get_peak_mib

BUDGET_MIB = 512
TASK_COUNT = 300
ROWS_PER_TASK = 256
# Each line has seven digits and a line end.
TASK_BYTES = 8 * ROWS_PER_TASK
FIRST_ID = 1_000_000


def test_unsorted_load_stays_within_the_budget(start_cluster, tmp_path: Path) -> None:
    """The default of `body` gives each task 2 MB of rows without a large input file."""
    cluster = start_cluster({"compute.memory_budget": f"{BUDGET_MIB}MiB"}, log_nodes=1, page_servers=1, computes=1)
    ids = list(range(FIRST_ID, FIRST_ID + TASK_COUNT * ROWS_PER_TASK))
    random.Random(1).shuffle(ids)
    path = tmp_path / "ids.csv"
    path.write_text("id\n" + "".join(f"{key}\n" for key in ids))
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, body text DEFAULT repeat(md5(random()::text), 250))")
    # Compaction would merge the tasks' files.
    cluster.pause_node("compactor-0")
    cluster.run_command("load", "orders", path, f"--task-size={TASK_BYTES}", "--jobs=3")
    assert cluster.query("SELECT id, length(body) FROM orders ORDER BY id LIMIT 1") == [(FIRST_ID, 8000)]
    # The scan returns the rows that it has spilled, in order.
    rows = cluster.query("SELECT id, length(body) FROM orders ORDER BY id DESC LIMIT 5000")
    assert rows == [(key, 8000) for key in sorted(ids, reverse=True)[:5000]]
    assert get_peak_mib(cluster, "compute-0") <= BUDGET_MIB
