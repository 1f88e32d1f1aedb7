"""A chdb session in a child process, which is killed instead of closed: closing can spin for minutes."""

import functools
import multiprocessing
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any


@functools.cache
def open_session(directory: str) -> Any:
    import chdb.session  # Loads several hundred megabytes.

    session_class: Any = chdb.session.Session
    return session_class(directory)


def run_query(directory: str, sql: str, output_format: str) -> Any:
    result = open_session(directory).query(sql, output_format)
    return result if output_format == "ArrowTable" else None


@contextmanager
def start_clickhouse(settings: str) -> Iterator[Callable[[str], Any]]:
    """Executes `settings`, and yields a function from a query to an Arrow table."""
    with tempfile.TemporaryDirectory() as directory, multiprocessing.get_context("spawn").Pool(1) as pool:
        pool.apply(run_query, (directory, settings, "CSV"))
        yield lambda sql: pool.apply(run_query, (directory, sql, "ArrowTable"))
