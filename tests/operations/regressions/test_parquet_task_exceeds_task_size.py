"""The memory of `waterline load` must follow `--task-size`, however well a Parquet file compresses."""

import re
import subprocess
import time
from pathlib import Path

import pyarrow
import pyarrow.parquet
import pytest

from harness import Cluster

ROW_COUNT = 20_000
TERMS = "x" * 20_000
# 40 times the size of the one running task.
MAX_PEAK_MIB = 320


@pytest.fixture(scope="module")
def load_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(log_nodes=1, page_servers=1, computes=1)


def load_and_measure_peak_mib(cluster: Cluster, table: str, path) -> int:
    batch_row_count = 1000
    schema = pyarrow.schema({"id": pyarrow.int32(), "terms": pyarrow.string()})
    with pyarrow.parquet.ParquetWriter(path, schema, use_dictionary=True, compression="zstd") as writer:
        for start in range(0, ROW_COUNT, batch_row_count):
            columns = {"id": range(start, start + batch_row_count), "terms": [TERMS] * batch_row_count}
            writer.write_table(pyarrow.table(columns, schema))
    cluster.query(f"CREATE TABLE {table} (id int PRIMARY KEY, terms text)")
    command = [cluster.binary, "load", "--dir", cluster.directory, table, path, "--task-size=8MiB", "--jobs=1"]
    peak_mib = 0
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        while process.poll() is None:
            # A process that has exited has no such line.
            if match := re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text()):
                peak_mib = int(match[1]) // 1024
            time.sleep(0.05)
    assert cluster.query(f"SELECT count(*) FROM {table}") == [(ROW_COUNT,)]
    return peak_mib


def test_dictionary_encoded_file_is_cut_by_its_decoded_size(load_cluster, tmp_path):
    assert load_and_measure_peak_mib(load_cluster, "orders", tmp_path / "rows.parquet") <= MAX_PEAK_MIB
