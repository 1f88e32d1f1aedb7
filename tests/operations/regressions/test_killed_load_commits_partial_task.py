"""A task whose `waterline load` is killed must commit all of its rows or none."""

import subprocess

from harness import Cluster, wait_until

# More bytes than a pipe holds.
KEYS = range(1_000_000, 1_030_000)
COPY_SQL = "SELECT wait_event_type FROM pg_stat_activity WHERE query LIKE 'COPY %'"


def test_resumed_load_has_every_row(start_cluster, tmp_path) -> None:
    cluster: Cluster = start_cluster(computes=1)
    path = tmp_path / "keys.csv"
    path.write_text("".join(f"{key}\n" for key in KEYS))
    cluster.query("CREATE TABLE items (id int PRIMARY KEY)")
    with cluster.connect_postgres() as connection:
        connection.execute("BEGIN; LOCK items IN SHARE MODE")
        with subprocess.Popen([cluster.binary, "load", "--dir", cluster.directory, "items", path]) as process:
            try:
                wait_until(lambda: ("Lock",) in cluster.query(COPY_SQL), "the task's lock wait")
            finally:
                process.kill()
        connection.execute("ROLLBACK")
    wait_until(lambda: not cluster.query(COPY_SQL), "the end of the task's session")
    cluster.run_command("load", "items", path)
    assert cluster.query("SELECT count(*), sum(id) FROM items") == [(len(KEYS), sum(KEYS))]
