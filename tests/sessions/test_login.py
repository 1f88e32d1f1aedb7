"""The gateway authenticates clients and limits their number as PostgreSQL does."""

import hashlib
import struct
from contextlib import ExitStack
from pathlib import Path

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from harness import Cluster, wait_until, wire
from harness.network import create_network
from harness.stock_postgres import run_stock_postgres
from harness.wire import WireClient, build_message, build_packet, build_sasl_start, build_startup

LONG_NAME = "r" * 63
SETUP = [
    *(f"CREATE USER {name} PASSWORD 'secret'" for name in ("app", LONG_NAME)),
    "CREATE USER expired PASSWORD 'secret' VALID UNTIL '2001-01-01'",
    "CREATE USER never_valid PASSWORD 'secret' VALID UNTIL '-infinity'",
    "CREATE USER always_valid PASSWORD 'secret' VALID UNTIL 'infinity'",
    "CREATE USER no_password",
    "CREATE USER no_slot PASSWORD 'secret' CONNECTION LIMIT 0",
    "CREATE ROLE no_login PASSWORD 'secret'",
    f"CREATE USER md5_hash PASSWORD 'md5{hashlib.md5(b'secretmd5_hash').hexdigest()}'",
    "CREATE DATABASE private",
    "REVOKE CONNECT ON DATABASE private FROM PUBLIC",
    "CREATE DATABASE no_slot CONNECTION LIMIT 0",
]
VERSION = struct.pack("!I", wire.PROTOCOL_3_0)
STARTUP_PARAMETERS = [
    {},
    *({"user": name} for name in ("expired", "never_valid", "always_valid", "no_password", "no_slot", "no_login")),
    *({"user": name} for name in ("md5_hash", "missing", "APP", "", LONG_NAME + "suffix")),
    *({"database": name} for name in ("private", "no_slot", "missing", "template0", "")),
    {"user": "missing", "database": "missing"},
    {"options": "-c log_statement=none"},
    {"options": "-c role=postgres"},
    {"session_authorization": "postgres"},
    {"work_mem": "invalid"},
    {"_pq_.compression": "on"},
    *({"version": version} for version in (3 << 16 | 1, 3 << 16 | 2, 3 << 16 | 9999, 4 << 16)),
]
STARTUP_PACKETS = [
    *(
        build_packet(VERSION + body)
        for body in (b"", b"\0", b"user\0app", b"user\0app\0", b"user\0app\0\0\0", b"user\0")
    ),
    *(struct.pack("!I", length) for length in (0, 4, 7, 10_005, 2**32 - 1)),
    wire.build_cancel_request(b""),
    wire.build_cancel_request(bytes(8)),
]
SASL_STARTS = [
    *map(build_sasl_start, [b"", b"n", b"y,,n=,r=a", b"x,,n=,r=a", b"n,a=b,n=,r=a", b"n,,m=a,n=,r=a", b"n,,r=a"]),
    *map(build_sasl_start, [b"n,,n=,r=\x01", b"n,,n=,r=a\0", b"n,,n=,r=a,x=1", b"n,,n=,r=a,", b"n,,n=,r=a,1"]),
    build_sasl_start(b"p=tls-server-end-point,,n=,r=a"),
    *(build_sasl_start(mechanism=name) for name in (b"SCRAM-SHA-256-PLUS", b"PLAIN", b"")),
    build_message(b"p", b"SCRAM-SHA-256\0\xff\xff\xff\xff"),
    wire.build_query("SELECT 1"),
]
FINAL_EDITS = [
    lambda message: b"",
    lambda message: message + b",",
    lambda message: message + b",x=1",
    lambda message: message[:-4],
    lambda message: message.split(b",p=")[0],
    lambda message: message.split(b",p=")[0] + b",p=" + b"A" * 43 + b"=",
    lambda message: message.replace(b"c=biws", b"c=eSws"),
    lambda message: message.replace(b"r=nonce", b"r=other"),
    lambda message: message.replace(b",p=", b",x=1,p="),
]


def summarize_messages(messages):
    """Leaves out what is random or describes the server."""

    def summarize_body(tag, body):
        if tag == b"E":
            return [wire.parse_error(body)[field] for field in "SCM"]
        return {b"R": body[:4], b"K": len(body)}.get(tag, body)

    return [(tag, summarize_body(tag, body)) for tag, body in messages if tag != b"S"]


def record_logins(url):
    def record_exchange(run_exchange, argument, has_startup=False):
        with WireClient(url) as client:
            if has_startup:
                client.send_startup()
            return argument, summarize_messages(run_exchange(client, argument))

    def log_in_after(client, requests):
        for request in requests[:-1]:
            client.socket.sendall(request)
            assert client.read_bytes(1) == b"N"
        return client.exchange_messages(requests[-1], b"R")

    def send_early_data(client, request):
        client.socket.sendall(request + build_startup(user="app"))
        assert client.read_bytes(1) == b"N"
        return client.read_until(b"R")

    negotiations = [[wire.GSS_REQUEST, wire.SSL_REQUEST, build_startup(user="app")], [wire.SSL_REQUEST] * 2]
    return [
        *(record_exchange(lambda client, values: client.log_in(**values), values) for values in STARTUP_PARAMETERS),
        *(record_exchange(WireClient.exchange_messages, packet) for packet in STARTUP_PACKETS),
        *(record_exchange(log_in_after, [message], has_startup=True) for message in SASL_STARTS),
        *(record_exchange(WireClient.send_password, edit, has_startup=True) for edit in FINAL_EDITS),
        *(record_exchange(log_in_after, requests) for requests in negotiations),
        *(record_exchange(send_early_data, request) for request in (wire.SSL_REQUEST, wire.GSS_REQUEST)),
    ]


def test_logins_end_as_on_stock_postgres(shared_cluster: Cluster):
    with run_stock_postgres() as stock_url:
        rules = "local all postgres trust\nlocal all all scram-sha-256\n"
        Path(conninfo_to_dict(stock_url)["host"], "pg_hba.conf").write_text(rules)
        records = []
        for url in (stock_url, shared_cluster.get_postgres_url()):
            with psycopg.connect(url, autocommit=True) as connection:
                for sql in ["SELECT pg_reload_conf()", *SETUP]:
                    connection.execute(sql)
            records.append(record_logins(make_conninfo(url, user="app", password="secret")))
    assert records[0][0][1][-1] == (b"Z", b"I")
    assert [(expected, actual) for expected, actual in zip(*records, strict=True) if expected != actual] == []


def try_login(cluster, compute_index=0, **parameters):
    """Returns the error message, or None."""
    try:
        cluster.connect_postgres(compute_index, **parameters).close()
    except psycopg.OperationalError as error:
        return str(error).split("FATAL:  ")[1].splitlines()[0]


def test_login_sees_each_acknowledged_change_of_another_node(shared_cluster: Cluster):
    wrong_password = 'password authentication failed for user "changing"'
    steps = [
        ("CREATE USER changing PASSWORD 'secret'", 'database "changing" does not exist'),
        ("CREATE DATABASE changing", None),
        ("ALTER ROLE changing PASSWORD 'other'", wrong_password),
        ("ALTER ROLE changing PASSWORD 'secret'", None),
        ("ALTER ROLE changing NOLOGIN", 'role "changing" is not permitted to log in'),
        ("ALTER ROLE changing LOGIN", None),
        ("REVOKE CONNECT ON DATABASE changing FROM PUBLIC", 'permission denied for database "changing"'),
        ("CREATE ROLE members ROLE changing; GRANT CONNECT ON DATABASE changing TO members", None),
        ("REVOKE members FROM changing", 'permission denied for database "changing"'),
        ("GRANT members TO changing", None),
        ("ALTER DATABASE changing ALLOW_CONNECTIONS off", 'database "changing" is not currently accepting connections'),
        ("DROP ROLE changing", wrong_password),
    ]
    for sql, expected_error in steps:
        shared_cluster.query(sql)
        for index in (1, 0):
            assert (
                try_login(shared_cluster, index, database="changing", user="changing", password="secret")
                == expected_error
            ), sql


def test_password_expires_without_a_catalog_change(shared_cluster: Cluster):
    [(expiry_time,)] = shared_cluster.query("SELECT (now() + '1 s')::text")
    shared_cluster.query(f"CREATE USER expiring PASSWORD 'secret' VALID UNTIL '{expiry_time}'")
    shared_cluster.query(f"SELECT pg_sleep_until('{expiry_time}')")
    assert "password authentication failed" in try_login(shared_cluster, user="expiring", password="secret")


def test_missing_role_has_one_salt_on_all_nodes(shared_cluster: Cluster):
    def fetch_salt(compute_index, user):
        with WireClient(shared_cluster.get_postgres_url(compute_index)) as client:
            client.send_startup(user=user)
            return client.fetch_server_first().split(b",", 1)[1]

    assert fetch_salt(0, "first") == fetch_salt(1, "first") != fetch_salt(0, "second")


def test_logins_share_one_read_of_the_catalog(shared_cluster: Cluster):
    def count_reads_after_logins(login_count):
        assert [try_login(shared_cluster) for _ in range(login_count)] == [None] * login_count
        return shared_cluster.get_metrics("compute-0")["waterline_compute_login_catalog_reads_total"]

    assert count_reads_after_logins(1) == count_reads_after_logins(20)


def test_postgres_socket_refuses_other_processes(shared_cluster: Cluster):
    port = shared_cluster.get_postgres_environment()["PGPORT"]
    with pytest.raises(psycopg.OperationalError, match="gateway only"):
        psycopg.connect(host=str(shared_cluster.directory / "compute-0/postgres"), port=port, user="postgres")
    shared_cluster.query("CREATE EXTENSION IF NOT EXISTS dblink")
    with pytest.raises(psycopg.OperationalError, match="gateway only"):
        shared_cluster.query(f"SELECT dblink_connect('host=/proc/self/cwd port={port} user=postgres')")


def test_scram_passthrough_uses_the_keys_of_the_login(shared_cluster: Cluster):
    port = shared_cluster.get_postgres_environment()["PGPORT"]
    shared_cluster.query(f"""
        CREATE EXTENSION IF NOT EXISTS dblink;
        CREATE SERVER own_node FOREIGN DATA WRAPPER dblink_fdw
            OPTIONS (host '127.0.0.1', port '{port}', dbname 'postgres', use_scram_passthrough 'true');
        CREATE USER MAPPING FOR postgres SERVER own_node OPTIONS (user 'postgres')""")
    sql = "SELECT * FROM dblink('own_node', 'SELECT system_user') AS remote (name text)"
    assert shared_cluster.query(sql) == [("scram-sha-256:postgres",)]


def test_limits_count_sessions_and_silent_clients_time_out(start_cluster):
    settings = ["max_connections=6", "superuser_reserved_connections 1", "reserved_connections = '1' # comment"]
    cluster: Cluster = start_cluster(
        {"compute.postgres_settings": [*settings, "authentication_timeout = 3s"]}, computes=1
    )
    with ExitStack() as stack:
        admin = stack.enter_context(cluster.connect_postgres())
        silent_client = stack.enter_context(WireClient(cluster.get_postgres_url()))
        admin.execute("CREATE DATABASE small CONNECTION LIMIT 1")
        for role in (
            "single CONNECTION LIMIT 1",
            "app",
            "monitor IN ROLE pg_use_reserved_connections",
            "root SUPERUSER",
        ):
            admin.execute(f"CREATE USER {role} PASSWORD 'secret'")
        for name in ("first", "second"):
            assert (
                try_login(cluster, user="single", password="secret", database="small", options=f"-c app.{name}=1")
                is None
            )
            wait_until(lambda: admin.execute("SELECT FROM pg_stat_activity WHERE usename = 'single'").rowcount == 0)
        for user, database, expected_error in [
            ("single", "postgres", 'too many connections for role "single"'),
            ("app", "small", 'too many connections for database "small"'),
            ("app", "postgres", '"pg_use_reserved_connections" role'),
            ("monitor", "postgres", "roles with the SUPERUSER attribute"),
            ("root", "small", "sorry, too many clients already"),
        ]:
            stack.enter_context(cluster.connect_postgres(0, database, user=user, password="secret"))
            assert expected_error in try_login(cluster, database=database, user=user, password="secret")
        assert silent_client.read_until() == []


def test_resumed_node_catches_up_and_nobody_logs_in_without_the_log(cluster: Cluster):
    cluster.query("CREATE USER app PASSWORD 'old'")
    assert try_login(cluster, 1, user="app", password="old") is None
    cluster.pause_node("compute-1")
    cluster.query("ALTER USER app PASSWORD 'new'")
    cluster.resume_node("compute-1")
    assert "password authentication failed" in try_login(cluster, 1, user="app", password="old")
    cluster.pause_node(*cluster.get_node_names("log"))
    assert "cannot reach the log" in try_login(cluster)
    assert "cannot reach the log" in try_login(cluster, user="app", password="new")


def test_node_that_is_cut_off_accepts_no_revoked_password(cluster: Cluster):
    cluster.query("CREATE USER app PASSWORD 'old'")
    with create_network(cluster) as network:
        assert try_login(cluster, 1, user="app", password="old") is None
        others = [*cluster.get_node_names("log"), "compute-0"]
        network.set_blocked_links([link for name in others for link in (("compute-1", name), (name, "compute-1"))])
        cluster.query("ALTER USER app PASSWORD 'new'")
        assert "cannot reach the log" in try_login(cluster, 1, user="app", password="old")
