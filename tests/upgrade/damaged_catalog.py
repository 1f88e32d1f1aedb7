"""Writes the archive of a cluster whose stored catalog format 4 has damaged.

WATERLINE_BINARY=RELEASE/bin/waterline PYTHONPATH=tests .tools/python/bin/python -m upgrade.damaged_catalog
"""

import tempfile
from pathlib import Path

from harness import Cluster
from harness.cluster import run_process
from upgrade.archive import pack_cluster

ARCHIVE_SUFFIX = "-damaged-catalog"


def hide_foreign_key(cluster: Cluster) -> None:
    add_key = "ALTER TABLE orders ADD CONSTRAINT has_customer FOREIGN KEY (customer_id) REFERENCES customers"
    cluster.query("CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (id int, customer_id int)")
    cluster.query(f"INSERT INTO customers VALUES (1); INSERT INTO orders VALUES (1, 1); {add_key}")
    cluster.query("ALTER TABLE orders DROP CONSTRAINT has_customer")
    cluster.query("ANALYZE orders", compute_index=1)
    cluster.query(add_key)
    cluster.query("INSERT INTO orders VALUES (2, 99); ANALYZE orders", compute_index=1)


def publish_temporary_policy(cluster: Cluster) -> None:
    cluster.query("CREATE ROLE former; CREATE ROLE successor")
    with cluster.connect_postgres() as owner:
        owner.execute(
            "CREATE TEMP TABLE drafts (id int); CREATE POLICY own ON drafts TO former, successor USING (true)"
        )
        cluster.query("DROP OWNED BY former")
        owner.execute("DISCARD TEMP")


def alter_extension_function(cluster: Cluster) -> None:
    cluster.query("CREATE ROLE app; CREATE ROLE monitor; CREATE ROLE maintainer")
    cluster.query("GRANT USAGE ON SCHEMA waterline TO app, monitor")
    function = "FUNCTION waterline.current_lsn()"
    cluster.query(f"ALTER {function} COST 10; ALTER {function} OWNER TO maintainer")
    cluster.query(f"REVOKE EXECUTE ON {function} FROM PUBLIC; GRANT EXECUTE ON {function} TO monitor")


def drop_extension(cluster: Cluster) -> None:
    cluster.query("CREATE DATABASE shop")
    cluster.run_psql("-c", "CREATE TABLE items AS SELECT 1 AS id", "-c", "DROP EXTENSION waterline", database="shop")


def use_missing_locale(cluster: Cluster) -> None:
    """Gives only compute-0 a locale, through a private mount namespace."""
    directory = cluster.directory / "locales"
    directory.mkdir()
    run_process("localedef", "-i", "de_AT", "-f", "UTF-8", directory / "de_AT.utf8")
    prefix = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /usr/lib/locale && exec "$@"', directory]
    run_process(*prefix, cluster.binary, "local", "restart", "--dir", cluster.directory, "compute-0")
    cluster.query("CREATE DATABASE localized TEMPLATE template0 LOCALE_PROVIDER icu LOCALE 'de_AT.utf8' ICU_LOCALE de")
    cluster.run_psql("-c", "CREATE TABLE items AS SELECT 1 AS id", database="localized")


def write_history(cluster: Cluster) -> None:
    hide_foreign_key(cluster)
    publish_temporary_policy(cluster)
    alter_extension_function(cluster)
    cluster.query("CREATE MATERIALIZED VIEW order_count AS SELECT count(*) FROM orders")
    cluster.kill_node("compute-1")
    use_missing_locale(cluster)
    drop_extension(cluster)
    cluster.query("ALTER DATABASE template0 IS_TEMPLATE false")
    cluster.query("DROP DATABASE template0")
    cluster.query("CREATE DATABASE template0 IS_TEMPLATE true")
    cluster.query("DROP VIEW information_schema.applicable_roles CASCADE")
    cluster.query("CREATE VIEW information_schema.applicable_roles AS SELECT 1 AS grantee")
    cluster.query("ALTER VIEW information_schema.enabled_roles RENAME TO hidden_roles")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        # Under root, PostgreSQL runs as another user.
        Path(name).chmod(0o711)
        with Cluster.create(Path(name)) as damaged_cluster:
            write_history(damaged_cluster)
        pack_cluster(damaged_cluster, 4, ARCHIVE_SUFFIX)
