"""Waiting for a condition."""

import time
from collections.abc import Callable
from typing import TypeVar

Value = TypeVar("Value")


def wait_until(
    get_value: Callable[[], Value | None],
    description: str = "a condition",
    timeout_seconds: float = 120,
    ignored_errors: tuple[type[Exception], ...] = (),
) -> Value:
    """Polls `get_value` until it returns a true value, and returns that value."""
    deadline = time.monotonic() + timeout_seconds
    last_error = None
    while True:
        try:
            if value := get_value():
                return value
        except ignored_errors as error:
            last_error = error
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout_seconds} s waiting for {description}") from last_error
        time.sleep(0.1)
