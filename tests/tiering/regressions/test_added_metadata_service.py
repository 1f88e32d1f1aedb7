"""A metadata service that is added to a running cluster takes over tiering."""

from harness import Cluster, reserve_ports, wait_until


def add_metadata_service(cluster: Cluster, port: int) -> None:
    entry = (
        f'\n[[node]]\nname = "metadata-1"\nrole = "metadata"\ndata_directory = "metadata-1"\n'
        f'address = "127.0.0.1:{port}"\nadmin_address = "127.0.0.1:{port + 1}"\n'
        f'catalog_address = "127.0.0.1:{port + 2}"\n'
    )
    cluster.replace_config(cluster.config_path.read_text() + entry)
    cluster.restart_node("metadata-1")


def replace_metadata_service(cluster: Cluster, restarted_nodes: list[str]) -> None:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    cluster.tier()
    with reserve_ports() as port:
        add_metadata_service(cluster, port)
        for node_name in restarted_nodes:
            cluster.restart_node(node_name)
        process = cluster.remove_node("metadata-0")
        process.terminate()
        wait_until(lambda: cluster.get_leader("metadata") == "metadata-1", "metadata-1 to be active")
        cluster.query("INSERT INTO orders VALUES (2)")
        try:
            cluster.run_command("tier", "--timeout=30")
        finally:
            print(cluster.get_status()["problems"])
        assert cluster.query("SELECT count(*) FROM orders", "duckdb") == [(2,)]


def test_tiering_continues_on_an_added_metadata_service(start_cluster):
    replace_metadata_service(start_cluster(computes=1), [])


def test_tiering_continues_on_an_added_metadata_service_control(start_cluster):
    replace_metadata_service(start_cluster(computes=1), ["transcoder-0", "compactor-0"])
