"""`config certificates` keeps the authority's key, and writes only a certificate that the machines trust."""

import contextlib
import shutil
from pathlib import Path

from harness import CommandError
from harness.cluster import run_process
from harness.paths import WATERLINE_BINARY
from operations.test_deployment import HOSTS, create_config


def create_authority(directory: Path) -> Path:
    create_config(directory / "cluster.toml", "--object-store-host", HOSTS[0])
    return directory / "tls"


def renew_certificate(tls_directory: Path) -> None:
    """A refusal is correct too."""
    with contextlib.suppress(CommandError):
        run_process(WATERLINE_BINARY, "config", "certificates", "--config", tls_directory.parent / "cluster.toml")


def test_renewal_without_the_authority_certificate_keeps_its_key(tmp_path):
    tls_directory = create_authority(tmp_path)
    expected_key = (tls_directory / "ca.key").read_text()
    # The operator has moved everything but ca.key to the machines.
    for name in ("ca.pem", "client-bundle.pem", "node.pem", "node.key"):
        (tls_directory / name).unlink()
    renew_certificate(tls_directory)
    assert (tls_directory / "ca.key").read_text() == expected_key


def test_renewal_with_the_key_of_another_authority_keeps_a_valid_certificate(tmp_path):
    tls_directory = create_authority(tmp_path / "production")
    shutil.copy(create_authority(tmp_path / "staging") / "ca.key", tls_directory)
    renew_certificate(tls_directory)
    run_process("openssl", "verify", "-CAfile", tls_directory / "ca.pem", tls_directory / "node.pem")


def test_renewal_control(tmp_path):
    tls_directory = create_authority(tmp_path)
    expected_key, old_certificate = ((tls_directory / name).read_text() for name in ("ca.key", "node.pem"))
    renew_certificate(tls_directory)
    assert (tls_directory / "ca.key").read_text() == expected_key
    assert (tls_directory / "node.pem").read_text() != old_certificate
    run_process("openssl", "verify", "-CAfile", tls_directory / "ca.pem", tls_directory / "node.pem")
