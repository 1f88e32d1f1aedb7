"""Reads files that a running node may delete or rename at any time."""

import stat
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

Value = TypeVar("Value")


def read_live_files(directory: Path, read_file: Callable[[Path], Value], pattern: str = "**/*") -> dict[Path, Value]:
    """Returns `read_file(path)` for each regular file in `directory` that matches the glob `pattern`.

    Lists again if a file or subdirectory disappears, because its contents may have moved to an unlisted file.
    """
    while True:
        # A read in /proc fails with ESRCH if the thread exits after the file was opened.
        with suppress(FileNotFoundError, ProcessLookupError):
            paths = sorted(directory.glob(pattern))
            return {path: read_file(path) for path in paths if stat.S_ISREG(path.lstat().st_mode)}


def get_directory_size(directory: Path, pattern: str = "**/*") -> int:
    """Returns the total length in bytes of the files that `read_live_files` selects."""
    # `glob` yields nothing for a missing directory, whose size would then satisfy any upper limit.
    assert directory.is_dir(), f"{directory} is not a directory"
    return sum(status.st_size for status in read_live_files(directory, Path.stat, pattern).values())
