"""A backup that is taken after `waterline purge` has returned does not contain the purged rows."""

import io
import re
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import pyarrow
import pyarrow.parquet

from harness import Cluster, reserve_ports

ERASED_EMAIL = "erased@example.com"


def has_erased_row(path: Path) -> bool:
    """Reads each of the Parquet files that are concatenated in the object."""
    content = path.read_bytes()
    for start, end in pairwise(re.finditer(b"PAR1", content)):
        with suppress(pyarrow.ArrowInvalid, OSError):
            table = pyarrow.parquet.ParquetFile(io.BytesIO(content[start.start() : end.end()])).read()
            if "email" in table.column_names and ERASED_EMAIL in table["email"].to_pylist():
                return True
    return False


def check_backup_after_purge(source: Cluster, directory: Path, other_table_count: int) -> None:
    statements = [f"CREATE TABLE orders_{index} AS SELECT 1 AS id" for index in range(other_table_count)]
    statements.append("CREATE TABLE customers (id int PRIMARY KEY, email text)")
    statements.append(f"INSERT INTO customers VALUES (1, '{ERASED_EMAIL}'), (2, 'kept@example.com')")
    source.query(";".join(statements))
    source.tier()
    assert any(map(has_erased_row, source.list_objects()))
    source.query("DELETE FROM customers WHERE id = 1")
    source.run_command("purge", "customers")
    backup = Cluster(directory)
    with reserve_ports() as base_port:
        backup.run_local("create", f"--base-port={base_port}")
        try:
            backup.run_command("restore", "--from", source.config_path)
        finally:
            backup.stop()
    assert [path.name for path in backup.list_objects() if has_erased_row(path)] == []


def test_backup_omits_the_purged_file_of_a_pack(cluster, tmp_path):
    check_backup_after_purge(cluster, tmp_path, other_table_count=40)


def test_backup_without_packs_control(cluster, tmp_path):
    check_backup_after_purge(cluster, tmp_path, other_table_count=2)
