"""`waterline load` gives a `bytea` column the bytes of its Hive directory's value."""

from pathlib import Path

from harness import Cluster


def test_backslash_starts_no_escape_sequence(shared_cluster: Cluster, tmp_path: Path) -> None:
    shared_cluster.query("CREATE TABLE blobs (id int PRIMARY KEY, tag bytea)")
    paths = [tmp_path / f"tag={value}" / "part.csv" for value in ["a%5C101", "%5Cx41"]]
    for index, path in enumerate(paths):
        path.parent.mkdir()
        path.write_text(f"id\n{index}\n")
    shared_cluster.run_command("load", "blobs", *paths)
    assert shared_cluster.query("SELECT tag FROM blobs ORDER BY id") == [(rb"a\101",), (b"A",)]
