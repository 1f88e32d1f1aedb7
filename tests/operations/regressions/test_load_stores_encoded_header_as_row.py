"""`waterline load --encoding` must apply to the header of a CSV file too."""

import pytest

from harness import Cluster

# The file's columns are in another order than the table's.
CSV_LINES = [("город", "имя"), ("Москва", "Иван")]


@pytest.fixture(scope="module")
def load_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(log_nodes=1, page_servers=1, computes=1)


def load_customers(cluster: Cluster, table: str, path, python_encoding: str, postgres_encoding: str) -> list[tuple]:
    path.write_bytes("".join(",".join(fields) + "\n" for fields in CSV_LINES).encode(python_encoding))
    cluster.query(f'CREATE TABLE {table} ("имя" text, "город" text)')
    cluster.run_command("load", table, path, f"--encoding={postgres_encoding}")
    return cluster.query(f"TABLE {table}")


def test_header_in_the_given_encoding_names_columns(load_cluster, tmp_path):
    rows = load_customers(load_cluster, "customers", tmp_path / "rows.csv", "cp1251", "WIN1251")
    assert rows == [("Иван", "Москва")]


def test_header_in_utf8_names_columns_control(load_cluster, tmp_path):
    rows = load_customers(load_cluster, "control_customers", tmp_path / "rows.csv", "utf-8", "UTF8")
    assert rows == [("Иван", "Москва")]


@pytest.mark.parametrize(
    "table, column, content, options",
    [
        ("latin", "straße", "straße,id\nx,1\n".encode("latin-1"), ["--encoding=LATIN1", "--header=names"]),
        # The second byte of the character is the delimiter.
        ("shift_jis", "ポ", "ポ|id\nx|1\n".encode("sjis"), ["--encoding=SJIS", "--delimiter=|"]),
        ("decomposed", "caf\u00e9", "cafe\u0301,id\nx,1\n".encode(), []),
        ("magic_number", "par1", b"PAR1,id\nx,1\n", []),
    ],
)
def test_other_headers_name_columns(load_cluster, tmp_path, table, column, content, options):
    (tmp_path / "rows.csv").write_bytes(content)
    load_cluster.query(f'CREATE TABLE {table} (id int, "{column}" text)')
    load_cluster.run_command("load", table, tmp_path / "rows.csv", *options)
    assert load_cluster.query(f"TABLE {table}") == [(1, "x")]
