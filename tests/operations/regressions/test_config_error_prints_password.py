"""An error about a credential in the configuration must not include its value."""

from pathlib import Path

import pytest

from harness.cluster import Cluster, CommandError


def check_error_omits_password(directory: Path, unquoted_password: str) -> None:
    cluster = Cluster(directory)
    cluster.run_local("create")
    password = cluster.get_config()["credentials"]["postgres_password"]
    cluster.replace_config(cluster.config_path.read_text().replace(f'"{password}"', unquoted_password))
    with pytest.raises(CommandError, match="postgres_password") as error:
        cluster.run_command("status")
    assert unquoted_password not in str(error.value)


@pytest.mark.parametrize("password", ["1234567890123456789", "123456789012345678901234567890", "12345678.123456"])
def test_error_omits_a_numeric_password(tmp_path: Path, password: str):
    check_error_omits_password(tmp_path, password)


def test_error_omits_a_text_password_control(tmp_path: Path):
    check_error_omits_password(tmp_path, "password-without-quotes")
