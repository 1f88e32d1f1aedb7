"""By default the catalog must refuse text whose equality in PostgreSQL is not that of its bytes."""

import duckdb
import pytest

from harness import Cluster
from harness.readers import CATALOG_ENGINES, attach_engine

SCHEMA = """
CREATE EXTENSION citext;
CREATE TABLE shopper (email citext PRIMARY KEY);
CREATE TABLE purchase (id int PRIMARY KEY, email citext REFERENCES shopper, total numeric(12,2));
INSERT INTO shopper VALUES ('buyer@example.com');
INSERT INTO purchase VALUES (1, 'buyer@example.com', 40), (2, 'Buyer@Example.com', 25);
"""
FILTER_QUERY = "SELECT count(*) FROM purchase WHERE email = 'buyer@example.com'"
JOIN_QUERY = "SELECT sum(total) FROM purchase JOIN shopper USING (email)"
REFUSAL = r"email.* analytics\.allow_plain_text_comparison"


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SCHEMA)
    shared_cluster.tier(evict=True)
    return shared_cluster


@pytest.mark.parametrize(("sql", "expected"), [(FILTER_QUERY, 2), (JOIN_QUERY, 65)])
def test_comparison_is_refused_or_right(cluster: Cluster, sql: str, expected: int) -> None:
    with pytest.raises(duckdb.Error, match=REFUSAL):
        cluster.query(sql, "duckdb")
    assert cluster.query(sql, "query-server") == cluster.query(sql) == [(expected,)]


@pytest.mark.parametrize("engine", CATALOG_ENGINES)
def test_other_columns_stay_readable(cluster: Cluster, engine: str) -> None:
    with attach_engine(cluster, engine) as reader:
        with pytest.raises(Exception, match=REFUSAL):
            reader.read_rows("purchase")
        assert sorted(reader.read_rows("purchase__partial")) == [(1, 40), (2, 25)]


def test_collations_domains_and_arrays_are_refused(cluster: Cluster) -> None:
    cluster.query(
        """CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
           CREATE DOMAIN address AS citext;
           CREATE TABLE accounts (id int, name text COLLATE "unicode", email text, backup_email address,
               aliases citext[], tags text[] COLLATE caseless) PARTITION BY LIST (id);
           CREATE TABLE other_accounts PARTITION OF accounts DEFAULT; INSERT INTO accounts VALUES (1, 'a', 'b')"""
    )
    cluster.tier()
    assert cluster.query("FROM accounts__partial", "duckdb") == [(1, "a", "b")]
    cluster.query("ALTER TABLE accounts ALTER email TYPE text COLLATE caseless")
    cluster.tier()
    assert cluster.query("FROM accounts__partial", "duckdb") == [(1, "a")]


def test_components_of_user_defined_types_are_refused(cluster: Cluster) -> None:
    cluster.query(
        """CREATE COLLATION accentless (provider = icu, locale = 'und-u-ks-level1', deterministic = false);
           CREATE DOMAIN login AS citext; CREATE TYPE contact AS (id int, logins login[]);
           CREATE TYPE person AS (name text COLLATE accentless); CREATE TYPE label AS (name text);
           CREATE TYPE login_range AS RANGE (subtype = citext);
           CREATE TYPE name_range AS RANGE (subtype = text, collation = accentless);
           CREATE TABLE teams (label label, logins login[], leader contact, members contact[], founder person,
               login_range login_range, name_ranges name_multirange);
           INSERT INTO teams VALUES (ROW('a'))"""
    )
    cluster.tier()
    assert cluster.query("FROM teams__partial", "duckdb") == [("(a)",)]


def test_setting_serves_plain_text(start_cluster) -> None:
    cluster: Cluster = start_cluster({"analytics.allow_plain_text_comparison": True}, computes=1)
    cluster.query(SCHEMA)
    cluster.tier()
    assert cluster.query(FILTER_QUERY, "duckdb") == [(1,)]
    assert cluster.query(FILTER_QUERY.replace("email", "lower(email)"), "duckdb") == [(2,)]
