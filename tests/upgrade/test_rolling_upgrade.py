"""Nodes of adjacent releases run together, and can be rolled back until a record raises the cluster version."""

import shutil
import socket
import time
from pathlib import Path

import pytest

from faults.recorder import record_history
from faults.runner import CLUSTER_OPTIONS, CLUSTER_SETTINGS, measure_longest_pause
from harness import ENGINES, Cluster, CommandError, rotation, wait_until
from harness.restore import list_log_followers
from upgrade.releases import (
    CURRENT_RELEASE,
    NEXT_RELEASE,
    RELEASE_AFTER_NEXT,
    SIMULATION_VARIABLE,
    replace_build,
    run_release,
)

TOO_OLD_MESSAGE = "too old: it supports protocol versions 4 to 5, and the cluster has version 6"
TOO_NEW_MESSAGE = "the cluster has version 5, and this build supports versions 6 to 7"
# The first frame that `waterline pin list` of cd63ffc sent.
FORMAT_3_HELLO = b"+\x00\x00\x00WTRL\x03\nLogRequest\x190123456789abcdef-secret-1\x00"
# `Err`, and the index of `ErrorKind::Unsupported` in every format.
UNSUPPORTED_ERROR_PREFIX = b"\x01\x14"


@pytest.fixture(autouse=True)
def select_current_release(monkeypatch: pytest.MonkeyPatch) -> None:
    """New clusters get version 5, so that the tests pass the gates of version 6."""
    monkeypatch.setenv(SIMULATION_VARIABLE, CURRENT_RELEASE)


def read_manifest_version(cluster: Cluster) -> int:
    """Returns the format version of the newest delta."""
    return int.from_bytes(max(cluster.list_objects("manifest/deltas/" + "[0-9]" * 20)).read_bytes()[4:8], "little")


def wait_for_problem(cluster: Cluster, node_name: str, message: str) -> None:
    wait_until(lambda: message in str(cluster.get_node_status(node_name)["problem"]), f"the problem of {node_name}", 60)


def restart_as_next_release(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    cluster.stop()
    monkeypatch.setenv(SIMULATION_VARIABLE, NEXT_RELEASE)
    cluster.start()


def test_upgrade_rollback_and_finalization_under_load_break_no_promise(start_cluster, monkeypatch):
    cluster = start_cluster(CLUSTER_SETTINGS, **CLUSTER_OPTIONS)
    rotation.restart_with_tls(cluster)
    monkeypatch.setenv(SIMULATION_VARIABLE, NEXT_RELEASE)
    with record_history(cluster) as recorder:
        for release in (NEXT_RELEASE, CURRENT_RELEASE, NEXT_RELEASE):
            for name in cluster.get_node_names():
                start_time = time.monotonic()
                recorder.record_event(f"{name} restarts as release {release}")
                replace_build(cluster, name, release)
                recorder.wait_for_full_service()
                print(f"{name}: longest pause in commits {measure_longest_pause(recorder.history, start_time):.2f} s")
            assert read_manifest_version(cluster) == 5
        assert "from 5 to 6" in cluster.run_command("upgrade finalize")
        start_time = time.monotonic()
        rotation.rotate_credential(cluster, "cluster_secret")
        rotation.rotate_credential(cluster, "analytics_token")
        rotation.rotate_certificate(cluster)
        print(f"rotation: longest pause in commits {measure_longest_pause(recorder.history, start_time):.2f} s")
    assert read_manifest_version(cluster) == 6
    cluster.run_command("verify")


def test_finalization_requires_every_node(cluster):
    cluster.stop()
    run_release(cluster, NEXT_RELEASE, "local start")
    run_release(cluster, CURRENT_RELEASE, "local restart", "compactor-0")
    cluster.kill_node("query-0")
    rows = [line.split(maxsplit=1) for line in cluster.run_command("upgrade status").splitlines()]
    for row in (["log-0", "versions 4 to 6"], ["compactor-0", "versions 4 to 5"], ["query-0", "unknown"]):
        assert row in rows
    with pytest.raises(
        CommandError, match=r"from 5 to 6: query-0 does not report .*compactor-0 supports versions 4 to 5"
    ):
        run_release(cluster, NEXT_RELEASE, "upgrade finalize")
    assert "already has version 5" in cluster.run_command("upgrade finalize")
    run_release(cluster, NEXT_RELEASE, "local restart", "compactor-0", "query-0")
    assert "from 5 to 6" in run_release(cluster, NEXT_RELEASE, "upgrade finalize")
    assert "already has version 6" in run_release(cluster, NEXT_RELEASE, "upgrade finalize")


@pytest.mark.parametrize("omitted_name", ["log-2", "pageserver-0", "compute-1", "transcoder-0", "metadata-0"])
def test_finalization_notices_a_node_that_its_configuration_omits(cluster, monkeypatch, omitted_name: str):
    restart_as_next_release(cluster, monkeypatch)
    run_release(cluster, CURRENT_RELEASE, "local restart", omitted_name)
    partial = Cluster(cluster.directory, Path(shutil.copy(cluster.config_path, cluster.directory / "partial.toml")))
    if len(cluster.get_node_names(cluster.get_node_config(omitted_name)["role"])) > 1:
        partial.remove_node(omitted_name)
    else:
        # A configuration needs one node of the role.
        partial.replace_config(partial.config_path.read_text().replace(f'name = "{omitted_name}"', 'name = "other"'))
    with pytest.raises(CommandError, match=f"{omitted_name} does not report its version"):
        partial.run_command("upgrade finalize")


def test_nodes_rolled_back_during_finalization_lose_nothing(cluster, monkeypatch):
    restart_as_next_release(cluster, monkeypatch)
    cluster.query("CREATE TABLE orders AS SELECT 0 AS id")
    names = [*list_log_followers(cluster), "pageserver-0", "compute-1", "transcoder-0"]
    run_release(cluster, CURRENT_RELEASE, "local restart", *names[1:])
    run_release(cluster, CURRENT_RELEASE, "local restart", names[0])
    # The command gets the reports of other processes, as if it had fetched them before the rollback.
    settings = {"credentials.cluster_secret": cluster.get_config()["credentials"]["cluster_secret"]}
    with Cluster.create(cluster.directory / "upgraded", settings) as upgraded:
        stale = Cluster(cluster.directory, cluster.directory / "stale.toml")
        text = cluster.config_path.read_text()
        for name in names:
            text = text.replace(*(source.get_node_config(name)["admin_address"] for source in (cluster, upgraded)))
        stale.replace_config(text)
        assert "from 5 to 6" in stale.run_command("upgrade finalize")
    wait_until(lambda: cluster.get_leader() is None, "the exit of the log nodes that are too old")
    cluster.restart_node(*names)
    cluster.query("INSERT INTO orders VALUES (1)")
    cluster.tier()
    assert [cluster.query("SELECT count(*) FROM orders", engine, 1) for engine in ENGINES] == [[(2,)]] * len(ENGINES)
    cluster.run_command("verify")


def test_node_that_is_too_old_reports_both_versions(start_cluster, monkeypatch):
    monkeypatch.setenv(SIMULATION_VARIABLE, NEXT_RELEASE)
    cluster = start_cluster()
    assert cluster.run_command("upgrade status").startswith("The cluster has version 6.")
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    with pytest.raises(CommandError, match=TOO_OLD_MESSAGE):
        run_release(cluster, CURRENT_RELEASE, "pin list")
    with pytest.raises(CommandError, match="has format version 6; this build reads 1 to 5"):
        run_release(cluster, CURRENT_RELEASE, "local restart", "log-2")
    cluster.delete_node_data("log-2")
    names = ["log-2", "compute-1", "pageserver-0", "transcoder-0", "metadata-0", "compactor-0", "query-0"]
    run_release(cluster, CURRENT_RELEASE, "local restart", "--no-wait", *names)
    for name in names:
        wait_for_problem(cluster, name, TOO_OLD_MESSAGE)
    cluster.restart_node(*names)
    cluster.tier()
    assert [cluster.query("SELECT id FROM orders", engine, 1) for engine in ENGINES] == [[(1,)]] * len(ENGINES)


def test_node_that_is_too_new_reports_both_versions(cluster):
    with pytest.raises(
        CommandError, match="too new: it supports protocol versions 6 to 7, and the node versions 4 to 5"
    ):
        run_release(cluster, RELEASE_AFTER_NEXT, "pin list")
    cluster.stop()
    with pytest.raises(CommandError, match=TOO_NEW_MESSAGE):
        run_release(cluster, RELEASE_AFTER_NEXT, "local start")
    run_release(cluster, NEXT_RELEASE, "local start")
    with pytest.raises(CommandError, match=TOO_NEW_MESSAGE):
        run_release(cluster, RELEASE_AFTER_NEXT, "local restart", "compute-1")
    run_release(cluster, NEXT_RELEASE, "local restart", "compute-1")
    run_release(cluster, RELEASE_AFTER_NEXT, "local restart", "--no-wait", "pageserver-0")
    wait_for_problem(cluster, "pageserver-0", TOO_NEW_MESSAGE)
    run_release(cluster, NEXT_RELEASE, "upgrade finalize")
    run_release(cluster, RELEASE_AFTER_NEXT, "local restart", "compute-1")
    wait_until(cluster.is_healthy, "pageserver-0 to join")


def test_build_of_format_3_gets_an_error_that_it_can_decode(cluster):
    host, port = cluster.get_node_config("log-0")["address"].split(":")
    with socket.create_connection((host, int(port))) as connection, connection.makefile("rb") as stream:
        connection.sendall(FORMAT_3_HELLO)
        payload = stream.read()[4:]
    message = b"the caller's build is too old: it supports protocol version 3, and the node versions 4 to 5"
    assert payload == UNSUPPORTED_ERROR_PREFIX + bytes([len(message)]) + message


def test_restore_keeps_the_cluster_version(start_cluster, monkeypatch):
    monkeypatch.setenv(SIMULATION_VARIABLE, NEXT_RELEASE)
    cluster = start_cluster()
    cluster.tier()
    for name in set(cluster.get_node_names()) - {"object-store"}:
        cluster.kill_node(name)
        cluster.delete_node_data(name)
    with pytest.raises(CommandError, match="has format version 6; this build reads 1 to 5"):
        run_release(cluster, CURRENT_RELEASE, "restore")
    cluster.run_command("restore")
    cluster.start()
    assert cluster.run_command("upgrade status").startswith("The cluster has version 6.")


def test_every_log_node_has_the_timestamp_of_the_last_commit(cluster):
    def read_common_timestamp() -> float | None:
        metrics = [cluster.get_metrics(name) for name in cluster.get_node_names("log")]
        timestamps = {samples["waterline_log_commit_timestamp_seconds"] for samples in metrics}
        return timestamps.pop() if len(timestamps) == 1 else None

    start_time = time.time()
    cluster.query("CREATE TABLE orders (id int)")
    cluster.kill_node(*cluster.get_node_names())
    end_time = time.time()
    cluster.restart_node("object-store", *cluster.get_node_names("log"))
    wait_until(lambda: start_time < (read_common_timestamp() or 0) < end_time, "the stored timestamp", 30)
