"""Writes the archive of `format-2-pinned-detach` as a restore in place by a build of format 3 leaves it.

WATERLINE_BINARY=RELEASE/bin/waterline PYTHONPATH=tests .tools/python/bin/python -m upgrade.restored_detach
"""

from upgrade.archive import extract_stopped_cluster, pack_cluster

if __name__ == "__main__":
    with extract_stopped_cluster(2, "-pinned-detach") as cluster:
        for name in cluster.get_node_names("log", "pageserver"):
            cluster.delete_node_data(name)
        cluster.run_command("restore")
        cluster.stop()
        pack_cluster(cluster, 3, "-restored-detach")
