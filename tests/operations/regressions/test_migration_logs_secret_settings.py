"""A failed statement of `waterline migrate` does not put the source's settings into a compute node's log."""

from pathlib import Path

import pytest

from harness import Cluster, CommandError, wait_until
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres


def test_failed_restore_statement(shared_cluster: Cluster, tmp_path: Path) -> None:
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(shared_cluster, server_url, "signed", tmp_path) as migration,
    ):
        migration.query_source("""ALTER DATABASE signed SET app.signing_key = 'confidential_value';
            CREATE ROLE absent_signer; CREATE TABLE tokens (id int PRIMARY KEY);
            GRANT SELECT ON tokens TO absent_signer""")
        with pytest.raises(CommandError, match='role "absent_signer" does not exist'):
            migration.start_migration()

    def read_compute_logs() -> str:
        return "".join(shared_cluster.read_log(name) for name in shared_cluster.get_node_names("compute"))

    # The restore fails twice, so the log has the whole first report before the second one.
    wait_until(lambda: read_compute_logs().count('role "absent_signer" does not exist') >= 2, "the logged errors")
    assert "confidential_value" not in read_compute_logs()
