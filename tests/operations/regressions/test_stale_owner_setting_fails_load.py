"""`waterline load` ignores a setting of the owner that a login ignores, such as a dropped text search configuration."""

from pathlib import Path

from harness import Cluster


def check_load(cluster: Cluster, directory: Path, name: str, is_configuration_dropped: bool) -> None:
    """`name` is that of the table, its owner and the text search configuration."""
    cluster.query(
        f"""CREATE ROLE {name} LOGIN PASSWORD 'shop'; CREATE TEXT SEARCH CONFIGURATION {name} (COPY = english);
        ALTER ROLE {name} SET default_text_search_config = 'public.{name}';
        CREATE TABLE {name} (id int); ALTER TABLE {name} OWNER TO {name}"""
    )
    if is_configuration_dropped:
        cluster.query(f"DROP TEXT SEARCH CONFIGURATION {name}")
    with cluster.connect_postgres(user=name, password="shop") as owner:
        with owner.cursor().copy(f"COPY {name} FROM STDIN") as copy:
            copy.write("1\n")
        owner.execute(f"TRUNCATE {name}")
    path = directory / "rows.csv"
    path.write_text("id\n1\n")
    cluster.run_command("load", name, path)
    assert cluster.query(f"TABLE {name}") == [(1,)]


def test_dropped_configuration(shared_cluster: Cluster, tmp_path: Path) -> None:
    check_load(shared_cluster, tmp_path, "orders", is_configuration_dropped=True)


def test_existing_configuration_control(shared_cluster: Cluster, tmp_path: Path) -> None:
    check_load(shared_cluster, tmp_path, "refunds", is_configuration_dropped=False)
