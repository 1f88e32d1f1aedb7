"""An Iceberg engine must not read the damaged bytes of a packed column file without an error."""

import json
import random
import re

import duckdb
import psycopg
import pytest

from harness import Cluster, CommandError, reserve_ports

ROW_COUNT = 200
QUERY = "SELECT id, token FROM vouchers_0 ORDER BY id"


def flip_bit(cluster: Cluster, table_count: int) -> list[tuple[int, bytes]]:
    """Writes `table_count` tables in one fold, and flips one bit of a value on the store's disk. Returns the rows."""
    generator = random.Random(1)
    expected_rows = [(index, generator.randbytes(24)) for index in range(ROW_COUNT)]
    values = ", ".join(f"({index}, '\\x{token.hex()}')" for index, token in expected_rows)
    statements = [f"CREATE TABLE vouchers_{index} (id int PRIMARY KEY, token bytea)" for index in range(table_count)]
    statements += [f"INSERT INTO vouchers_{index} VALUES (1, 'a')" for index in range(1, table_count)]
    cluster.query("; ".join([*statements, f"INSERT INTO vouchers_0 VALUES {values}"]))
    cluster.tier(evict=True)

    [file] = json.loads(cluster.run_command("files", "--table", "vouchers_0", "--json"))["files"]
    [path] = [path for path in cluster.list_objects() if file["path"].endswith(path.name)]
    assert path.suffix == (".pack" if table_count > 32 else ".parquet")
    # Random bytes do not compress, so the value is in the object as it is.
    offset = path.read_bytes().index(expected_rows[100][1])
    with path.open("r+b") as output:
        output.seek(offset)
        output.write(bytes([expected_rows[100][1][0] ^ 1]))
    with pytest.raises(psycopg.errors.DataCorrupted):
        cluster.query(QUERY)
    return expected_rows


def read_after_bit_flip(cluster: Cluster, table_count: int, error_pattern: str) -> None:
    expected_rows = flip_bit(cluster, table_count)
    try:
        actual_rows = cluster.query(QUERY, "duckdb")
    except duckdb.HTTPException as error:
        assert re.search(error_pattern, str(error))
        return
    assert [row for row in actual_rows if row not in expected_rows] == []


def test_duckdb_does_not_read_a_damaged_packed_file(start_cluster) -> None:
    # DuckDB omits the body of the catalog's response.
    read_after_bit_flip(start_cluster(computes=1), table_count=40, error_pattern="HTTP 500 .*/tables/vouchers_0")


@pytest.mark.parametrize("table_count", [2, 40])
def test_restore_does_not_copy_a_damaged_file(start_cluster, tmp_path, table_count: int) -> None:
    source, backup = start_cluster(computes=1), Cluster(tmp_path)
    flip_bit(source, table_count)
    with reserve_ports() as base_port:
        backup.run_local("create", f"--base-port={base_port}", "--computes=1")
        try:
            for _ in range(2):
                with pytest.raises(CommandError, match="checksum mismatch"):
                    backup.run_command("restore", "--from", source.config_path)
        finally:
            backup.stop()


def test_duckdb_does_not_read_a_damaged_file_control(start_cluster) -> None:
    read_after_bit_flip(start_cluster(computes=1), table_count=2, error_pattern="fails its checksum")
