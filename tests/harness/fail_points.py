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

    def is_paused(self, name: str) -> bool:
        return (self.directory / f"{name}.paused").exists()

    def wait_for_pause(self, name: str) -> None:
        wait_until(lambda: self.is_paused(name), f"a thread to reach the fail point {name}")

    def resume_thread(self, name: str) -> None:
        (self.directory / f"{name}.paused").unlink()
