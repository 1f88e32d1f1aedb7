"""Unpatched PyIceberg in a child process, since the patches that `waterline connect` prints are process-wide."""

import multiprocessing
from multiprocessing.pool import Pool
from pathlib import Path

import pyarrow.parquet
from pyiceberg.expressions.parser import parse
from pyiceberg.io.pyarrow import ArrowScan, PyArrowFileIO, pyarrow_to_schema
from pyiceberg.manifest import DataFile, FileFormat
from pyiceberg.partitioning import PartitionSpec
from pyiceberg.table import FileScanTask
from pyiceberg.table.metadata import new_table_metadata
from pyiceberg.table.sorting import SortOrder

from harness.engines import Row
from harness.readers import PyIcebergReader, convert_arrow_table, execute_python_settings


def start_stock_process() -> Pool:
    """Returns a pool whose `apply` runs the other functions of this module."""
    return multiprocessing.get_context("spawn").Pool(1)


def scan_catalog_table(settings: str, table: str, condition: str) -> list[Row]:
    """Executes only the end of `settings`, which creates the catalog."""
    variables = execute_python_settings(settings[settings.index("from pyiceberg.catalog.rest import") :])
    return PyIcebergReader(variables["catalog"]).read_rows(table, condition)


def scan_parquet_file(path: Path, condition: str) -> list[Row]:
    schema = pyarrow_to_schema(pyarrow.parquet.read_schema(path))
    file = DataFile.from_args(file_path=str(path), file_format=FileFormat.PARQUET)
    file.spec_id = 0
    metadata = new_table_metadata(schema, PartitionSpec(), SortOrder(), str(path.parent), {})
    scan = ArrowScan(metadata, PyArrowFileIO(), schema, parse(condition))
    return convert_arrow_table(scan.to_table([FileScanTask(file)]))
