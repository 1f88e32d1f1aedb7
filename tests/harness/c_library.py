"""Builds a library that PostgreSQL can load."""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.cluster import run_process
from harness.paths import POSTGRES_BIN_DIRECTORY, REPOSITORY_DIRECTORY

INCLUDE_DIRECTORIES = [
    REPOSITORY_DIRECTORY / "crates/postgres/include",
    POSTGRES_BIN_DIRECTORY.parent / "include",
    POSTGRES_BIN_DIRECTORY.parent / "include/server",
]


@contextmanager
def build_libraries(source_path: Path, *names: str) -> Iterator[Path]:
    """Returns a directory with one library for each of `names`, which the source gets as `LIBRARY_NAME`."""
    with tempfile.TemporaryDirectory(prefix="waterline-libraries-") as directory:
        # Under root, PostgreSQL runs as another user.
        Path(directory).chmod(0o755)
        for name in names:
            options = [f'-DLIBRARY_NAME="{name}"', *(f"-I{path}" for path in INCLUDE_DIRECTORIES)]
            run_process("cc", "-shared", "-fPIC", *options, source_path, "-o", f"{directory}/{name}.so")
        yield Path(directory)
