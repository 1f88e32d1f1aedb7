"""The files that the clients of one machine write: Parquet for operations, and JSON lines for the rest."""

import json
import re
import time
from array import array
from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path

import numpy
import pyarrow
import pyarrow.parquet

REPLY_COLUMNS = (
    *(f"{table}_{field}" for table in ("customer", "order", "product") for field in ("id", "version", "checksum")),
    "amount",
)
OPERATION_COLUMNS = (
    *("machine", "compute_index", "session", "sequence", "token", "kind", "start_time", "end_time", "outcome"),
    *REPLY_COLUMNS,
)
OPERATIONS_PER_FILE = 50_000


class Outcome(IntEnum):
    """`history.sql` lists the same values."""

    ACKNOWLEDGED = 0
    REFUSED = 1
    UNKNOWN = 2


@dataclass(frozen=True)
class Machine:
    index: int
    output_directory: Path
    # Wall time minus monotonic time, taken once, so that times on one machine are exactly comparable.
    clock_offset_ns: int

    def get_time(self) -> int:
        """Returns microseconds since the Unix epoch."""
        return (time.monotonic_ns() + self.clock_offset_ns) // 1000


class RecordWriter:
    def __init__(self, machine: Machine, name: str) -> None:
        self.path_prefix = f"{machine.output_directory}/{machine.index}-{name}"
        self.operation_values, self.file_count = array("q"), 0
        self.machine = machine

    def add_operation(self, values: Sequence[int]) -> None:
        self.operation_values.extend(values)
        if len(self.operation_values) == OPERATIONS_PER_FILE * len(OPERATION_COLUMNS):
            self.flush_operations()

    def flush_operations(self) -> None:
        columns = numpy.array(self.operation_values).reshape(-1, len(OPERATION_COLUMNS)).T
        table = pyarrow.table(dict(zip(OPERATION_COLUMNS, columns, strict=True)))
        path = f"{self.path_prefix}-{self.file_count}.operations.parquet"
        pyarrow.parquet.write_table(table, path, compression="zstd", use_dictionary=False)
        self.operation_values, self.file_count = array("q"), self.file_count + 1

    def add_error(self, client: str, code: str, message: str, compute_index: int | None, start_time: int) -> None:
        """`start_time` is the earliest time at which a fault could cause the error. Numbers in `message` become N."""
        message = re.sub(r"\d[\da-f]*", "N", " ".join(message.split()))[:300]
        times = {"start_time": start_time, "end_time": self.machine.get_time()}
        self.add_json("errors", client=client, code=code, message=message, compute_index=compute_index, **times)

    def add_json(self, table_name: str, **row: object) -> None:
        with open(f"{self.path_prefix}.{table_name}.json", "a") as stream:
            print(json.dumps(row), file=stream)

    def close(self) -> None:
        if self.operation_values:
            self.flush_operations()
