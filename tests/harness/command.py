"""The entry point that the Python commands share."""

import signal
import sys
from collections.abc import Callable

from harness.cluster import CommandError


def run_main(main: Callable[[], None]) -> None:
    """Runs `main` so that SIGINT and SIGTERM unwind it, which stops its clusters."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        main()
    except CommandError as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit("interrupted")
