"""A cluster that is started with another cluster's prefix by mistake neither reads nor changes that cluster's data."""

import time
from contextlib import suppress

import pytest

from harness import CommandError

COUNT_ORDERS = "SELECT origin, count(*) FROM orders GROUP BY 1 ORDER BY 1"


def check_staging_restart(start_cluster, prefix: str) -> None:
    production = start_cluster({"object_store.prefix": "production"}, computes=1)
    store = production.get_config()["object_store"]
    settings = {"object_store.endpoint": store["endpoint"], "object_store.prefix": "staging"}
    for name in ("read_write", "read_only"):
        settings |= {f"object_store.{name}.{key}": value for key, value in store[name].items()}
    staging = start_cluster(settings, computes=1)
    for cluster, origin in ((production, "production"), (staging, "staging")):
        cluster.query("CREATE TABLE orders (id int PRIMARY KEY, origin text)")
        cluster.query(f"INSERT INTO orders SELECT generate_series(1, 1000), '{origin}'")
    production.tier(evict=True)
    # The staging cluster's log becomes longer than the production cluster's.
    with staging.connect_postgres() as connection:
        for order_id in range(2000, 2200):
            connection.execute(f"INSERT INTO orders VALUES ({order_id}, 'staging')")
    staging.stop()

    with suppress(CommandError):
        staging.start({"object_store.prefix": prefix}, timeout=15)
        time.sleep(5)
        print("staging reads", staging.query(COUNT_ORDERS), "with the problems", staging.get_status()["problems"])
    staging.stop()

    production.query("INSERT INTO orders VALUES (1001, 'production')")
    answers = [production.query(COUNT_ORDERS, engine) for engine in ("postgres", "query-server")]
    print("production reads", answers)
    production.stop()
    try:
        production.start(timeout=15)
    except CommandError as error:
        # What `waterline status` advises, and the only way to start again.
        print(error)
        for node_name in set(production.get_node_names()) - {"object-store"}:
            production.delete_node_data(node_name)
        production.run_command("restore")
        production.start()
    answers.append(production.query(COUNT_ORDERS))
    assert answers == [[("production", 1001)]] * 3


@pytest.mark.xfail(reason="known issue", strict=True)
def test_start_with_the_prefix_of_another_cluster_changes_nothing(start_cluster):
    check_staging_restart(start_cluster, "production")


def test_start_with_its_own_prefix_control(start_cluster):
    check_staging_restart(start_cluster, "staging")
