"""A few idle cursors must not make a scan reopen its overlapping column files for each batch."""

import random
from pathlib import Path

from harness import Cluster

TASK_COUNT = 130
ROWS_PER_TASK = 128
FIRST_ID = 1_000_000
CURSOR_COUNT = 4
SPILLED_BYTES = "waterline_column_spilled_bytes_total"


def test_scan_beside_idle_cursors(start_cluster, tmp_path: Path) -> None:
    settings = {"compute.memory_budget": "512MiB", "settings.max_resident_table_rows": 0}
    cluster: Cluster = start_cluster(settings, log_nodes=1, page_servers=1, computes=1)
    ids = list(range(FIRST_ID, FIRST_ID + TASK_COUNT * ROWS_PER_TASK))
    path = tmp_path / "ids.csv"
    path.write_text("id\n" + "".join(f"{key}\n" for key in random.Random(1).sample(ids, len(ids))))
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, body text DEFAULT repeat(md5(random()::text), 250))")
    # Compaction would merge the tasks' files.
    cluster.pause_node("compactor-0")
    cluster.run_command("load", "orders", path, f"--task-size={8 * ROWS_PER_TASK}", "--jobs=3")
    expected_rows = [(key, 8000) for key in ids]

    def measure_spilled_bytes() -> float:
        initial_bytes = cluster.get_metrics("compute-0").get(SPILLED_BYTES, 0)
        with cluster.connect_postgres(options="-c statement_timeout=60s") as reader:
            assert reader.execute("SELECT id, length(body) FROM orders ORDER BY id").fetchall() == expected_rows
        return cluster.get_metrics("compute-0").get(SPILLED_BYTES, 0) - initial_bytes

    baseline_bytes = measure_spilled_bytes()
    with cluster.connect_postgres() as holder, holder.transaction():
        for index in range(CURSOR_COUNT):
            holder.execute(f"DECLARE cursor_{index} CURSOR FOR SELECT id, length(body) FROM orders ORDER BY id")
            holder.execute(f"MOVE 100 IN cursor_{index}")
        # The scan has 130 batches. It reopens the files only until a cursor has been idle for 1 s.
        assert measure_spilled_bytes() <= 20 * baseline_bytes
        for index in range(CURSOR_COUNT):
            assert holder.execute(f"FETCH 1000 FROM cursor_{index}").fetchall() == expected_rows[100:1100]
