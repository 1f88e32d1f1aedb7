"""Short key ranges, loops of inserts and locks, and changes in WITH queries need few storage requests."""

import random

import psycopg
import pytest

from harness import Cluster

MIN_BIGINT, MAX_BIGINT = -(2**63), 2**63 - 1
RANGE_CENTERS = [MIN_BIGINT, -65536, -256, 0, 256, 65536, 2**32, MAX_BIGINT]
POOLED_REQUESTS = "waterline_client_pooled_requests_total"


def count_requests(cluster: Cluster, connection: psycopg.Connection, statement: str) -> float:
    initial_count = cluster.get_metrics("compute-0").get(POOLED_REQUESTS, 0)
    connection.execute(statement)
    return cluster.get_metrics("compute-0").get(POOLED_REQUESTS, 0) - initial_count


@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
def test_short_ranges_show_every_change(shared_cluster: Cluster, isolation_level: str):
    generator = random.Random(1)

    def generate_key(center: int) -> int:
        return max(MIN_BIGINT, min(MAX_BIGINT, center + generator.randint(-80, 80)))

    def change_row(connection: psycopg.Connection, rows: dict[int, int], key: int) -> None:
        if generator.random() < 0.3:
            connection.execute("DELETE FROM ranged WHERE id = %s", [key])
            rows.pop(key, None)
        else:
            rows[key] = generator.randrange(1000)
            upsert = "INSERT INTO ranged VALUES (%s, %s) ON CONFLICT (id) DO UPDATE SET value = excluded.value"
            connection.execute(upsert, [key, rows[key]])

    with shared_cluster.connect_postgres(0) as reader, shared_cluster.connect_postgres(1) as writer:
        reader.execute("DROP TABLE IF EXISTS ranged; CREATE TABLE ranged (id bigint PRIMARY KEY, value int)")
        reader.execute("SET enable_seqscan = off")
        rows = {generate_key(center): 0 for center in RANGE_CENTERS for _ in range(200)}
        reader.execute("INSERT INTO ranged SELECT unnest(%s::bigint[]), 0", [list(rows)])
        reader.execute("SELECT * FROM ranged WHERE id = ANY (%s::bigint[])", [list(rows)])
        for _ in range(60):
            center = generator.choice(RANGE_CENTERS)
            change_row(writer, rows, generate_key(center))
            reader.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
            change_row(reader, rows, generate_key(center))
            for _ in range(4):
                low, high = sorted(generate_key(center) for _ in range(2))
                is_exclusive, is_descending = generator.random() < 0.5, generator.random() < 0.5
                suffix, order, limit = "" if is_exclusive else "=", "DESC" * is_descending, generator.choice([3, 200])
                query = f"SELECT * FROM ranged WHERE id >{suffix} %s AND id <{suffix} %s ORDER BY id {order} LIMIT %s"
                expected = [row for row in rows.items() if low + is_exclusive <= row[0] <= high - is_exclusive]
                actual = reader.execute(query, [low, high, limit]).fetchall()
                assert actual == sorted(expected, reverse=is_descending)[:limit], (query, low, high)
            reader.execute("COMMIT")


def test_cached_range_needs_no_request(shared_cluster: Cluster):
    with shared_cluster.connect_postgres(0) as connection:
        connection.execute("CREATE TABLE dense (id int PRIMARY KEY, value int)")
        connection.execute("INSERT INTO dense SELECT generate_series(1, 5000), 1; ANALYZE dense")
        connection.execute("SELECT value FROM dense WHERE id = 150")
        query = "SELECT sum(value) FROM dense WHERE id BETWEEN 101 AND 200"
        assert connection.execute(query).fetchall() == [(100,)]
        assert min(count_requests(shared_cluster, connection, query) for _ in range(5)) == 0


def test_range_with_few_rows_needs_one_request(shared_cluster: Cluster):
    with shared_cluster.connect_postgres(0) as connection:
        connection.execute("CREATE TABLE sparse (id int PRIMARY KEY, value int)")
        connection.execute("INSERT INTO sparse SELECT generate_series(10, 50000, 10), 1; ANALYZE sparse")
        connection.execute("SELECT value FROM sparse WHERE id = 150")
        query = "SELECT sum(value) FROM sparse WHERE id BETWEEN 101 AND 228"
        assert connection.execute(query).fetchall() == [(12,)]
        assert min(count_requests(shared_cluster, connection, query) for _ in range(5)) == 1


def test_loop_of_inserts_and_locks_makes_one_request_per_iteration(shared_cluster: Cluster):
    with shared_cluster.connect_postgres(0) as connection, shared_cluster.connect_postgres(1) as loader:
        loader.execute("""CREATE TABLE stock (id int PRIMARY KEY, label text);
            INSERT INTO stock SELECT generate_series(1, 5000), ''; ANALYZE stock;
            CREATE TABLE price (id int PRIMARY KEY, amount int); INSERT INTO price VALUES (1, 5);
            CREATE TABLE line (name text PRIMARY KEY, amount int);
            CREATE FUNCTION add_lines(first_id int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
                FOR stock_id IN first_id..first_id + 39 LOOP
                    INSERT INTO line SELECT md5(stock_id::text), amount FROM price WHERE id = 1;
                    PERFORM FROM price WHERE id = 1;
                    UPDATE stock SET label = 'sold' WHERE id = stock_id;
                END LOOP;
            END $$""")
        connection.execute("SET enable_seqscan = off")
        statements = [f"SELECT add_lines({1 + 40 * index})" for index in range(3)]
        assert min(count_requests(shared_cluster, connection, statement) for statement in statements) <= 45
        totals = "SELECT sum(amount), (SELECT count(*) FROM stock WHERE label = 'sold') FROM line"
        assert loader.execute(totals).fetchall() == [(600, 120)]


def test_underestimated_change_in_with_query_locks_in_batches(shared_cluster: Cluster):
    with shared_cluster.connect_postgres(0) as connection:
        connection.execute("""CREATE TABLE detail (a int, b int, number int, amount int, PRIMARY KEY (a, b, number));
            INSERT INTO detail SELECT id, id, number, 1 FROM generate_series(1, 300) id, generate_series(1, 30) number;
            ANALYZE detail""")
        statement = """WITH changed AS (UPDATE detail SET amount = 2 WHERE a = 7 AND b = 7 RETURNING amount)
            SELECT sum(amount) FROM changed"""
        assert count_requests(shared_cluster, connection, statement) <= 10
        assert connection.execute("SELECT sum(amount) FROM detail").fetchall() == [(9030,)]
