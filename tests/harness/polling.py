"""Waiting for a condition."""

import selectors
import time
from collections.abc import Callable, Iterable
from typing import Protocol, TypeVar


class HasDescriptor(Protocol):
    def fileno(self) -> int: ...


Value = TypeVar("Value")
Stream = TypeVar("Stream", bound=HasDescriptor | int)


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


def wait_for_readable(streams: Iterable[Stream], timeout_seconds: float) -> list[Stream]:
    """Returns the readable `streams`. Unlike `select.select`, it accepts descriptors above 1023."""
    with selectors.PollSelector() as selector:
        for stream in streams:
            selector.register(stream, selectors.EVENT_READ, stream)
        return [key.data for key, _ in selector.select(timeout_seconds)]
