"""A metadata service that the configuration no longer lists must not keep the active role from one that it lists."""

import time

from harness import Cluster, reserve_ports
from harness.processes import suspend_processes


def check_tiering_after_restarts(cluster: Cluster, does_old_machine_return: bool) -> None:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
    # The machine of metadata-0 stops answering, and is replaced under another name.
    with reserve_ports() as port:
        cluster.replace_config(
            cluster.config_path.read_text()
            + f'\n[[node]]\nname = "metadata-1"\nrole = "metadata"\ndata_directory = "metadata-1"\n'
            f'address = "127.0.0.1:{port}"\nadmin_address = "127.0.0.1:{port + 1}"\n'
            f'catalog_address = "127.0.0.1:{port + 2}"\n'
        )
        old_process = cluster.remove_node("metadata-0")
        try:
            suspend_processes(old_process.pid)
            cluster.restart_node("metadata-1")
            cluster.query("INSERT INTO orders VALUES (1)")
            cluster.tier()
            if does_old_machine_return:
                old_process.resume()
            time.sleep(2)

            # Part of a later rolling restart.
            cluster.kill_node("metadata-1", "transcoder-0")
            time.sleep(3)
            cluster.restart_node("metadata-1", "transcoder-0", is_waiting=False)
            cluster.query("INSERT INTO orders VALUES (2)")
            cluster.run_command("tier", "--timeout=65")
        finally:
            print("problems:", cluster.get_status()["problems"])
            old_process.kill()


def test_tiering_continues_after_a_removed_service_returns(cluster):
    check_tiering_after_restarts(cluster, does_old_machine_return=True)


def test_removed_service_stays_away_control(cluster):
    check_tiering_after_restarts(cluster, does_old_machine_return=False)
