"""An expression index must stay intact when the result of its expression changes.

`float8 || text` and `text || bytea` are built-in operators whose results depend on output settings.
"""

import psycopg
import pytest

from harness import Cluster
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres
from upgrade.archive import extract_archive

CASES = [
    ("float8", "0.30000000000000004", "SET extra_float_digits = 0"),
    ("bytea", r"\x616263", "SET bytea_output = escape"),
]


def change_and_look_up(url: str, type_name: str, value: str, setting: str) -> list[object]:
    """Updates one row and deletes another under `setting`. Returns the look-ups of their old values."""
    results: list[object] = []
    with psycopg.connect(url, autocommit=True) as reader, psycopg.connect(url, autocommit=True) as writer:
        reader.execute("DROP TABLE IF EXISTS samples")
        reader.execute(f"CREATE TABLE samples (id int PRIMARY KEY, name text, value {type_name})")
        reader.execute("CREATE INDEX ON samples ((name || ':' || value))")
        reader.execute(f"INSERT INTO samples VALUES (1, 'updated', '{value}'), (2, 'deleted', '{value}')")
        writer.execute(setting)
        writer.execute("UPDATE samples SET name = 'new' WHERE id = 1")
        writer.execute("DELETE FROM samples WHERE id = 2")
        reader.execute("SET enable_seqscan = off")
        for name in ("updated", "deleted"):
            query = "SELECT id, name FROM samples WHERE name || ':' || value = %s"
            try:
                results.append(reader.execute(query, [f"{name}:{value}"]).fetchall())
            except psycopg.Error as error:
                results.append(error.sqlstate)
    return results


@pytest.mark.parametrize(("type_name", "value", "setting"), CASES)
def test_old_entries_are_removed(shared_cluster: Cluster, type_name: str, value: str, setting: str) -> None:
    assert change_and_look_up(shared_cluster.get_postgres_url(), type_name, value, setting) == [[], []]


def test_default_settings_control(shared_cluster: Cluster) -> None:
    for type_name, value, _ in CASES:
        assert change_and_look_up(shared_cluster.get_postgres_url(), type_name, value, "RESET ALL") == [[], []]


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        for case in CASES:
            assert change_and_look_up(url, *case) == [[], []]


def test_indexes_of_format_2_stay_writable_and_intact() -> None:
    with (
        extract_archive(2, "-interrupted-ddl") as directory,
        Cluster.create(directory) as cluster,
        cluster.connect_postgres() as connection,
    ):
        connection.execute("UPDATE samples SET name = translate(name, 'ab', 'za'), value = 'y' WHERE id < 3")
        deletion = "SET LOCAL bytea_output = escape; DELETE FROM samples WHERE id = 3"
        assert run_statement(connection, deletion).sqlstate == "55000"
        cluster.tier()
        cluster.run_command("verify")
        connection.execute(f"REINDEX TABLE samples; {deletion}")
