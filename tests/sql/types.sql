-- Values come back unchanged from both tiers, whatever the session's formats were when they were written.
CREATE TYPE mood AS ENUM ('sad', 'fine', 'happy');
CREATE TYPE pair AS (label text, amount numeric);
CREATE DOMAIN positive AS numeric(9,3) CHECK (VALUE > 0);
CREATE TABLE numbers (id int PRIMARY KEY, a smallint, b int, c bigint, d real, e float8, f numeric, g numeric(12,2),
    h numeric(38,0), i numeric(38,38), j numeric(7,5), k numeric(60,3), l numeric(3,-2), m money, n oid, o positive);
INSERT INTO numbers VALUES
    (1, -32768, -2147483648, -9223372036854775808, '-Infinity', '-0', '-Infinity', -9999999999.99, -(10::numeric ^ 38 - 1),
     -0.99999999999999999999999999999999999999, -0.00001, 1e50, 12300, '-92233720368547758.08', 4294967295, 0.001),
    (2, 32767, 2147483647, 9223372036854775807, 'NaN', 5e-324, 1.500, 'NaN', 10::numeric ^ 37, 1e-38, 99.99999, 'NaN', 0,
     '92233720368547758.07', 0, 999999.999),
    (3, 0, 0, 0, -1.1, 0.1, 1e1000, 0, 0, 0, 0, 0, NULL, 0, NULL, 10000);
INSERT INTO numbers (id, f, g, h, i, j) SELECT n, v, v, v * 1e20, v / 1e10, v / 1e8
    FROM generate_series(10, 600) AS n, LATERAL (SELECT hashint4(n) % (10 ^ (n % 10))::int * 10::numeric ^ (-(n % 7))) AS s (v);
CREATE TABLE times (id int PRIMARY KEY, a date, b time, c timetz, d timestamp, e timestamptz, f interval, g timestamptz[], h daterange);
SET DateStyle = 'SQL, DMY';
SET IntervalStyle = sql_standard;
SET TimeZone = 'Asia/Kolkata';
INSERT INTO times VALUES
    (1, 'infinity', '24:00', '24:00-15:59', 'infinity', '-infinity', 'infinity', '{infinity,NULL}', 'empty'),
    (2, '-infinity', '00:00', '00:00+05:30', '294276-12-31 23:59:59.999999', '4713-01-01 00:00+00 BC',
     '-1 year +2 days -3 hours', '{"2020-03-04 05:06:07"}', '[2020-03-04,)'),
    (3, '5874897-12-31', '23:59:59.999999', NULL, '1969-12-31 23:59:59.999999', '1800-01-01', '-1 day -0.000001 sec', '{}', NULL),
    (4, '4713-01-01 BC', NULL, NULL, '2000-01-01', '1970-01-01 00:00+00', '1 mon', NULL, NULL);
SET DateStyle = 'Postgres, MDY';
SET IntervalStyle = iso_8601;
SET TimeZone = 'America/New_York';
CREATE TABLE others (id int PRIMARY KEY, a text, b varchar(5), c char(5), d name, e "char", f bytea, g uuid, h bool, i json,
    j jsonb, k xml, l inet, m macaddr, n varbit, o point, p tsvector, q int[], r mood, s pair, t mood[], u regtype, v bytea[]);
SET extra_float_digits = -5;
SET bytea_output = escape;
INSERT INTO others VALUES
    (1, '', 'é', 'ab', 'näme', '\377', '\x00ff01', 'ffffffff-0000-4000-8000-000000000001', true, '{"a":  1, "a": 2}',
     '{"b": [1.10, null], "a": "\u00e9"}', 'text <a/>', '::1/64', '08:00:2b:01:02:03', B'10101', '(0.1234567890123,-0)',
     'a:1 b', '[0:1][2:3]={{1,NULL},{3,4}}', 'happy', ('x,"y', 1.0), '{sad,NULL}', 'int4', '{"\\x00"}'),
    (2, repeat('abc', 3000000), NULL, '', '', '', '', NULL, false, 'null', '"x"', NULL, '10.0.0.1', NULL, B'', NULL, '',
     '{}', NULL, (NULL, NULL), NULL, NULL, NULL);
RESET extra_float_digits;
RESET bytea_output;
CREATE TEMPORARY TABLE toasted AS SELECT 3 AS id, repeat('compressible', 10000) AS a,
    (SELECT string_agg(sha256(n::text::bytea), '') FROM generate_series(1, 1000) AS n) AS f;
INSERT INTO others (id, a, f) SELECT * FROM toasted;
SELECT *, numeric_send(g), numeric_send(h), numeric_send(i), numeric_send(j) FROM numbers;
SELECT * FROM times;
SELECT * FROM others;
\evict
SELECT *, numeric_send(g), numeric_send(h), numeric_send(i), numeric_send(j) FROM numbers;
SELECT * FROM numbers WHERE id IN (1, 2, 3);
SELECT g FROM numbers;
SELECT * FROM times;
SELECT * FROM times WHERE id IN (1, 2, 3, 4);
SELECT * FROM others;
SELECT * FROM others WHERE id IN (1, 2, 3);
UPDATE others SET h = NOT h RETURNING *;
UPDATE times SET f = -f RETURNING *;
-- Any row can be compared with an indexed composite column.
CREATE TYPE span AS (low int, unused int, label text);
ALTER TYPE span DROP ATTRIBUTE unused;
CREATE TABLE spans (span span PRIMARY KEY);
INSERT INTO spans VALUES (ROW(1, 'a')), (ROW(1, 'b'));
SET enable_seqscan = off;
SELECT * FROM spans WHERE span = ROW(1, 'a'::text);
SELECT * FROM spans WHERE span > ROW(1, 'a'::text);
SELECT * FROM spans WHERE span > ROW(0);
DO $$ BEGIN PERFORM FROM spans WHERE span = ROW(1, 2); EXCEPTION WHEN datatype_mismatch THEN RAISE '%', SQLERRM; END $$;
RESET enable_seqscan;
-- Values whose text PostgreSQL rejects, or reads as another value.
CREATE TYPE timed AS (label text, duration interval);
CREATE TABLE oddities (id int PRIMARY KEY, duration interval, zoned timetz[], query tsquery, path jsonpath, circle circle, timed timed);
INSERT INTO oddities VALUES (1, '1 day', '{12:00+01}', 'a & b', '$.a', circle(point(0, 0), 1), ROW('a', '1 day'));
INSERT INTO oddities SELECT 2, duration, ARRAY[timetz '12:00+00' AT TIME ZONE interval '20 hours'], 'a & (b & c)',
    '(exists($.a)).type()', circle(point(0, 0), -1), ROW(repeat('a', 10000), duration)::timed
    FROM (SELECT interval '-9223372036854775807 microseconds' - interval '1 microsecond') AS minimum (duration);
SELECT *, query = 'a & (b & c)' FROM oddities;
\evict
UPDATE oddities SET id = id + 10 RETURNING *, query = 'a & (b & c)';
-- A NaN keeps its sign inside a type that is stored as text.
CREATE TYPE reading AS (value float8, label text);
CREATE TABLE signed_nans AS SELECT ARRAY[nan, -nan] AS doubles, ARRAY[-nan::real] AS singles, point(-nan, nan) AS location,
    (-nan, 'NaN')::reading AS reading FROM (VALUES ('NaN'::float8)) AS source (nan);
\evict
SELECT float8send(doubles[1]), float8send(doubles[2]), float4send(singles[1]), point_send(location),
    float8send((reading).value), signed_nans FROM signed_nans;
