"""Runs a command and reaps its orphaned descendants, so that their CPU time is added to this process's children's."""

import ctypes
import os
import signal
import subprocess
import sys

PR_SET_CHILD_SUBREAPER = 36


def main() -> None:
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    # Linux may divide CPU time by session, and each node has one. Workers in one session would share that of one node.
    command = subprocess.Popen(sys.argv[1:], start_new_session=True)
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda received_number, _: os.kill(command.pid, received_number))
    while (child := os.wait())[0] != command.pid:
        pass
    sys.exit(os.waitstatus_to_exitcode(child[1]))


if __name__ == "__main__":
    main()
