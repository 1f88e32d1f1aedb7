"""A parse error must not quote a secret, wherever the malformed configuration has it."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, CommandError
from operations.test_configuration import VALID_TEXT, check_config

SECRET = "c2VjcmV0c2VjcmV0c2VjcmV0cw"
KEY_LINES = [f'"{SECRET}=="', f'{SECRET}=="', f"{SECRET}==", f'"{SECRET}" = 1', f"[{SECRET}]", f"[[node.{SECRET}]]"]
VALUES = [f'"\n{SECRET}=="', f'\n"{SECRET}=="', f'"u:{SECRET}@h"', f'["{SECRET}"]', f"{{ {SECRET} = 1 }}"]


def iter_malformed_texts() -> Iterator[str]:
    lines = VALID_TEXT.splitlines()
    # The later nodes have the same keys as the first.
    for index, line in enumerate(lines[: lines.index('name = "pageserver-0"')]):
        replacements = [f"{line}\n{key_line}" for key_line in KEY_LINES]
        if " = " in line:
            replacements += [f"{line.split(' = ')[0]} = {value}" for value in VALUES]
        for replacement in replacements:
            yield "\n".join([*lines[:index], replacement, *lines[index + 1 :]])


def test_error_omits_a_misplaced_secret(tmp_path: Path):
    messages = []
    for text in iter_malformed_texts():
        try:
            check_config(tmp_path, text)
        except CommandError as error:
            messages.append(str(error))
    assert messages
    assert [message for message in messages if SECRET in message] == []


def test_error_about_the_source_of_a_restore_omits_a_secret(tmp_path: Path):
    cluster, source_path = Cluster(tmp_path / "cluster"), tmp_path / "source.toml"
    cluster.run_local("create")
    source_path.write_text(VALID_TEXT.replace("read_only = {", f'read_only = "{SECRET}" # {{'))
    try:
        with pytest.raises(CommandError, match="invalid type") as error:
            cluster.run_command("restore", "--from", source_path)
    finally:
        cluster.stop()
    assert SECRET not in str(error.value)
