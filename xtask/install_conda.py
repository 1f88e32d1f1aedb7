"""Installs conda-forge packages without a conda client.

Usage: install_conda.py PREFIX EMBEDDED_PREFIX SPEC...
EMBEDDED_PREFIX is the path that the packages' files refer to.
"""

import asyncio
import os
import sys

import rattler


async def install_packages(prefix: str, embedded_prefix: str, specs: list[str]) -> None:
    records = await rattler.solve(["conda-forge"], specs, virtual_packages=rattler.VirtualPackage.detect())
    await rattler.install(records, target_prefix=prefix, alternative_target_prefix=embedded_prefix, show_progress=False)


if __name__ == "__main__":
    asyncio.run(install_packages(sys.argv[1], sys.argv[2], sys.argv[3:]))
    # rattler's runtime threads can crash the interpreter while it finalizes.
    os._exit(0)
