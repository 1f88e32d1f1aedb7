"""ANALYZE must not read a wide value from storage again for each comparison of its sorts."""

from harness import Cluster

ROW_COUNT = 30_000


def analyze_documents(cluster: Cluster, body_bytes: int) -> None:
    """Raises `QueryCanceled` if ANALYZE takes 40 s. PostgreSQL takes about a second."""
    with cluster.connect_postgres() as connection:
        connection.execute(
            f"""CREATE TABLE documents (id int PRIMARY KEY, category int, body text);
                CREATE STATISTICS document_statistics ON category, body FROM documents;
                INSERT INTO documents SELECT id, id % 10, rpad(md5(id::text), {body_bytes})
                FROM generate_series(1, {ROW_COUNT}) AS id""".encode()
        )
        cluster.tier(evict=True)
        connection.execute("SET statement_timeout = '40s'")
        connection.execute("ANALYZE documents")


def test_extended_statistics_of_wide_values(cluster: Cluster) -> None:
    analyze_documents(cluster, 10_000)


def test_extended_statistics_of_narrower_values_control(cluster: Cluster) -> None:
    analyze_documents(cluster, 3000)
