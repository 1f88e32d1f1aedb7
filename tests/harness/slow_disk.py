"""Delays the syncs of the log nodes, which keeps each record undecided for a known time."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from unittest.mock import patch

from harness.cluster import Cluster

SOURCE = """#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) {
    struct stat marker;
    if (stat(MARKER_PATH, &marker) == 0) sleep(marker.st_size);
    return syscall(SYS_fdatasync, descriptor);
}"""


class LogDisks:
    def __init__(self, cluster: Cluster) -> None:
        """Restarts `cluster` with a library that can delay syncs."""
        self.marker_path = cluster.directory / "delay_syncs"
        library_path = cluster.directory / "delay_syncs.so"
        definition = f'-DMARKER_PATH="{self.marker_path}"'
        command = ["cc", "-shared", "-fPIC", definition, "-xc", "-", "-o", str(library_path)]
        subprocess.run(command, input=SOURCE, text=True, check=True)
        cluster.stop()
        with patch.dict(os.environ, LD_PRELOAD=str(library_path)):
            cluster.start()

    @contextmanager
    def delay_syncs(self, seconds: int) -> Iterator[None]:
        self.marker_path.write_bytes(bytes(seconds))
        try:
            yield
        finally:
            self.marker_path.unlink()
