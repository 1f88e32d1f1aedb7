"""Pauses a thread of a development build at a named point. `crates/types/src/fail_points.rs` has the protocol."""

from pathlib import Path

from harness.polling import wait_until

DIRECTORY_VARIABLE = "WATERLINE_FAIL_POINT_DIRECTORY"


class FailPoints:
    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def enable_point(self, name: str) -> None:
        """Pauses the next thread that reaches the point, and no later one."""
        (self.directory / name).touch()

    def wait_for_pause(self, name: str) -> None:
        wait_until((self.directory / f"{name}.paused").exists, f"a thread to reach the fail point {name}")

    def resume_thread(self, name: str) -> None:
        (self.directory / f"{name}.paused").unlink()
