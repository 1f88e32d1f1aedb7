"""`waterline verify` must end if the compute node that recomputes an index stops responding."""

from concurrent.futures import ThreadPoolExecutor, wait

from harness import Cluster, wait_until

# Longer than the command's connection timeout of 5 s and its `lock_timeout` of 60 s.
TIMEOUT_SECONDS = 75
# The index's function sleeps in the session of `verify`, so that the pause interrupts the check.
SCHEMA = """
    CREATE FUNCTION delay_verification(total int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
        BEGIN PERFORM pg_sleep(15) WHERE current_query() LIKE '%verify_index(%'; RETURN total; END $$;
    CREATE TABLE orders AS SELECT 1 AS total"""


def test_verify_ends_while_compute_node_is_paused(cluster: Cluster):
    cluster.query(SCHEMA)
    cluster.query("CREATE INDEX ON orders (delay_verification(total))")
    cluster.tier()
    with ThreadPoolExecutor() as executor:
        verification = executor.submit(cluster.run_command, "verify")
        sleep_query = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
        wait_until(lambda: cluster.query(sleep_query), "the recomputation of the index")
        cluster.pause_node("compute-0")
        try:
            assert wait([verification], TIMEOUT_SECONDS).done, f"verify still runs after {TIMEOUT_SECONDS} s"
            assert "recomputed the entries of 1 indexes" in verification.result()
        finally:
            cluster.resume_node("compute-0")
