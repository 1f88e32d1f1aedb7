CREATE EXTENSION citext;
CREATE TYPE progress AS ENUM ('placed', 'shipped', 'delivered');
CREATE COLLATION ignoring_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);

CREATE TABLE accounts (id int PRIMARY KEY, state char(8), name text COLLATE "unicode", login text COLLATE ignoring_case);
INSERT INTO accounts VALUES (1, 'open', 'a', 'a'), (2, 'closed', 'B', 'A');

CREATE TABLE shop (id int PRIMARY KEY, city text);
INSERT INTO shop VALUES (1, 'Oslo'), (2, 'Lima'), (3, 'Pune');
CREATE TABLE fines (shop int, amount int);
INSERT INTO fines VALUES (1, 5), (3, 0), (3, 9), (NULL, 1);

CREATE TABLE gauges (id int PRIMARY KEY, level float8, reading numeric(6,2));
INSERT INTO gauges VALUES (1, 1, 1), (2, 5, 'NaN'), (3, 0::float8 * 'Infinity', 3);

CREATE TABLE tickets (id int PRIMARY KEY, opened date);
INSERT INTO tickets VALUES (1, '2024-03-10'), (2, '2024-01-05');

CREATE TABLE prices (id int PRIMARY KEY, valid_to timestamp, amount numeric(12,2));
INSERT INTO prices VALUES (1, '2020-06-01', 1.00), (2, '9999-12-31', 1.01), (3, 'infinity', NULL);

CREATE TABLE plans (id int PRIMARY KEY, ends date, progress progress, email citext, tags int[]);
INSERT INTO plans VALUES (1, 'infinity', 'delivered', 'a@example.com', '{1}');
ALTER TABLE plans ADD starts timestamptz DEFAULT '-infinity';

CREATE TABLE shipments (id int PRIMARY KEY, placed timestamp, shipped timestamp);
INSERT INTO shipments VALUES (1, '2024-01-01', '2024-01-20'), (2, '2024-01-01', '2024-01-01 05:00:01.25');

CREATE TABLE sales (day int PRIMARY KEY, sold int);
INSERT INTO sales VALUES (1, 100);
CREATE TABLE refunds (day int PRIMARY KEY, refunded int);
INSERT INTO refunds VALUES (1, 5), (2, 7);

CREATE TABLE rates (id int PRIMARY KEY, factor numeric);
INSERT INTO rates VALUES (1, 1.04), (2, 1.0), (3, 0.96), (4, 100);

CREATE TABLE charged AS VALUES (10), (10), (20);
CREATE TABLE billed AS VALUES (10), (20);

CREATE TABLE buyers (id uuid PRIMARY KEY, profile jsonb, secret bytea);
INSERT INTO buyers VALUES ('80000000-0000-0000-0000-000000000001', '{"tier": "gold", "age": 30.0, "pets": ["cat"]}', '\x6162');
