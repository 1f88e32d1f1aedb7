-- A duplicate in a unique index on a SQL function that is not inlined.
CREATE FUNCTION fold_name(text) RETURNS text LANGUAGE sql IMMUTABLE SET work_mem = '1MB' AS 'SELECT lower($1)';
CREATE TABLE members (id int PRIMARY KEY, name text);
CREATE UNIQUE INDEX ON members (fold_name(name));
INSERT INTO members VALUES (1, 'Rene'), (8, NULL), (9, NULL);
BEGIN;
INSERT INTO members VALUES (2, 'RENE');
ROLLBACK;
\evict
INSERT INTO members VALUES (2, 'rene');
INSERT INTO members VALUES (3, 'Ana'), (4, 'ANA');
INSERT INTO members VALUES (5, 'RENE') ON CONFLICT (fold_name(name)) DO UPDATE SET id = 6, name = 'Ana';
DELETE FROM members WHERE id = 8;
SELECT * FROM members ORDER BY id;

-- Expressions and predicates whose value depends on a setting, and rows that change under another value of it.
SET TimeZone = 'UTC';
CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT $1::date';
CREATE TABLE sales (id int PRIMARY KEY, sold timestamptz, amount int);
CREATE INDEX ON sales (get_day(sold));
INSERT INTO sales VALUES (1, '2024-01-01 23:30+00', 10), (2, '2024-01-02 10:00+00', 20);
CREATE TABLE visits (id int PRIMARY KEY, visitor int, seen timestamptz);
INSERT INTO visits VALUES (1, 7, '2024-01-01 23:30+00'), (2, 7, '2024-01-02 10:00+00');
CREATE UNIQUE INDEX ON visits (visitor, get_day(seen));
CREATE TABLE prizes (winner int, won timestamptz);
INSERT INTO prizes VALUES (1, '2024-01-01 23:30+00'), (2, '2023-12-31 23:30+00'), (2, '2024-01-01 10:00+00');
CREATE UNIQUE INDEX CONCURRENTLY ON prizes (winner) WHERE get_day(won) = '2024-01-01';
CREATE TABLE tokens (id int PRIMARY KEY, token bytea);
CREATE INDEX ON tokens ((token::text));
INSERT INTO tokens VALUES (1, 'a'), (2, 'b');
\evict
SET TimeZone = 'Asia/Tokyo';
SET bytea_output = 'escape';
UPDATE sales SET sold = '2024-03-05 10:00+00' WHERE id = 1;
DELETE FROM visits WHERE id = 1;
DELETE FROM prizes WHERE won <> '2024-01-01 10:00+00';
UPDATE tokens SET token = NULL WHERE id = 1;
SET TimeZone = 'UTC';
RESET bytea_output;
SET enable_seqscan = off;
SELECT count(*), sum(amount) FROM sales WHERE get_day(sold) BETWEEN '2024-01-01' AND '2024-12-31';
SELECT id FROM sales ORDER BY get_day(sold);
SELECT id FROM sales WHERE get_day(sold) < '2025-01-01' ORDER BY get_day(sold) DESC;
SELECT count(*) FROM visits WHERE visitor = 7 AND get_day(seen) = '2024-01-02';
SELECT count(*) FROM visits WHERE visitor = 7;
INSERT INTO visits VALUES (3, 7, '2024-01-02 11:00+00') ON CONFLICT DO NOTHING RETURNING id;
INSERT INTO prizes VALUES (1, '2024-01-01 11:00+00'), (2, '2024-01-01 11:00+00') ON CONFLICT DO NOTHING RETURNING winner;
SELECT id FROM tokens ORDER BY token::text;

-- A function that is replaced under its index.
CREATE OR REPLACE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT $1::date + 1';
UPDATE sales SET sold = sold + '1 day', id = id + 10;
\evict
SELECT id FROM sales ORDER BY get_day(sold);
