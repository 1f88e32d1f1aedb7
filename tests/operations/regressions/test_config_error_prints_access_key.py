"""An error about a credential that is written as a string in place of a table must not include its value."""

import re
from pathlib import Path

import pytest

from harness import Cluster, CommandError, reserve_ports

SECRET = "0123456789abcdef-secret"


def check_error_omits_secret(directory: Path, section: str, key: str, value: str) -> None:
    cluster = Cluster(directory)
    cluster.run_local("create")
    text = re.sub(rf"\[{section}\.{key}\]\n(.+\n)+", "", cluster.config_path.read_text()) + "\n[analytics]\n"
    cluster.replace_config(text.replace(f"[{section}]\n", f"[{section}]\n{key} = {value}\n"))
    with pytest.raises(CommandError, match=key) as error:
        Cluster(directory, cluster.config_path).run_command("config check")
    assert SECRET not in str(error.value)


@pytest.mark.parametrize(("section", "key"), [("object_store", "read_only"), ("analytics", "engine_key")])
def test_error_omits_an_access_key(tmp_path: Path, section: str, key: str):
    check_error_omits_secret(tmp_path, section, key, f'"READER:{SECRET}"')


def test_error_omits_the_token_of_a_user(tmp_path: Path):
    check_error_omits_secret(tmp_path, "analytics", "user", f'["finance:{SECRET}"]')


def test_error_omits_the_read_write_key_control(tmp_path: Path):
    check_error_omits_secret(tmp_path, "object_store", "read_write", f'"WRITER:{SECRET}"')


def test_store_error_omits_a_password_in_the_endpoint(tmp_path: Path):
    cluster = Cluster(tmp_path)
    with reserve_ports() as base_port:
        cluster.run_local("create", f"--base-port={base_port}")
        cluster.replace_config(cluster.config_path.read_text().replace('"http://', f'"http://WRITER:{SECRET}@'))
        with pytest.raises(CommandError, match="http://") as error:
            cluster.run_command("files")
    assert SECRET not in str(error.value)


def test_error_omits_a_password_with_a_slash(tmp_path: Path):
    cluster = Cluster(tmp_path)
    with reserve_ports() as base_port:
        cluster.run_local("create", f"--base-port={base_port}")
        # Under either reading of the URL, it names a reserved port.
        user_information = f"127.0.0.1:{base_port}/{SECRET}@"
        cluster.replace_config(cluster.config_path.read_text().replace('"http://', f'"http://{user_information}'))
        with pytest.raises(CommandError) as error:
            cluster.run_command("files")
    assert SECRET not in str(error.value)
    assert "without a user and password" in str(error.value)
