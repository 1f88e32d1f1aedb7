"""A `cluster_secret` that the configuration accepts works for the administrative commands."""


def check_commands(start_cluster, secret: str) -> None:
    cluster = start_cluster({"credentials.cluster_secret": secret})
    cluster.run_command("status", "--wait=10")
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    cluster.run_command("purge", "orders", "--timeout=20")


def test_secret_with_a_non_ascii_letter(start_cluster):
    check_commands(start_cluster, "geheimer-schlüssel-0123456789 ")


def test_ascii_secret_control(start_cluster):
    check_commands(start_cluster, "geheimer-schluessel-0123456789")
