"""Extracts the stored cluster of an earlier format version."""

import tarfile
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from upgrade.history import get_archive_path


@contextmanager
def extract_archive(format_version: int, suffix: str = "") -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="waterline-") as directory:
        with tarfile.open(get_archive_path(format_version, suffix)) as archive:
            archive.extractall(directory, filter="data")
        # Under root, PostgreSQL runs as another user.
        Path(directory).chmod(0o711)
        yield Path(directory)
