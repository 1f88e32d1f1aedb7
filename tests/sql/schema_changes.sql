-- A deferrable constraint without a duplicate leaves no pending event, which would block DDL.
CREATE TABLE slots (id int PRIMARY KEY, position int UNIQUE INITIALLY DEFERRED);
BEGIN;
INSERT INTO slots VALUES (1, 1), (2, 2);
ALTER TABLE slots ADD note text;
UPDATE slots SET position = 2 WHERE id = 1;
CREATE INDEX ON slots (note);
ROLLBACK;

-- A failed concurrent build leaves an index that does not affect writers.
CREATE TABLE rates (id int PRIMARY KEY, divisor int, code text);
INSERT INTO rates VALUES (1, 0, 'a'), (2, 1, 'a'), (3, 1, 'b');
CREATE INDEX CONCURRENTLY rates_inverse ON rates ((1 / divisor));
CREATE UNIQUE INDEX CONCURRENTLY rates_code ON rates (code);
INSERT INTO rates VALUES (4, 0, 'c'), (5, 0, 'c');
VACUUM FULL rates;
REINDEX INDEX CONCURRENTLY rates_code;
SELECT indexrelid::regclass, indisready, indisvalid FROM pg_index WHERE indrelid = 'rates'::regclass;
DELETE FROM rates WHERE divisor = 0;
DROP INDEX CONCURRENTLY rates_code_ccnew;
CREATE UNIQUE INDEX CONCURRENTLY rates_divisor ON rates (divisor);
VACUUM FULL rates;
DROP INDEX rates_divisor;
REINDEX INDEX CONCURRENTLY rates_code;
REINDEX INDEX rates_inverse;
REINDEX TABLE CONCURRENTLY rates;
REINDEX INDEX CONCURRENTLY rates_pkey;
SELECT indexrelid::regclass, indisready, indisvalid FROM pg_index WHERE indrelid = 'rates'::regclass;
INSERT INTO rates VALUES (6, 1, 'b');
SELECT id FROM rates WHERE 1 / divisor = 1;
BEGIN;
REINDEX TABLE CONCURRENTLY rates;
ROLLBACK;

-- REINDEX of a primary key keeps the rows that a deferred check refers to. A new key reports nulls, not duplicates.
CREATE TABLE parcels (id int PRIMARY KEY, slot_id int REFERENCES slots INITIALLY DEFERRED);
BEGIN;
INSERT INTO parcels VALUES (1, 7), (2, NULL), (3, NULL);
REINDEX INDEX parcels_pkey;
INSERT INTO slots VALUES (7, 7);
COMMIT;
ALTER TABLE parcels DROP CONSTRAINT parcels_pkey, ADD PRIMARY KEY (slot_id);

-- A renamed enum value changes in every table that stores it, also inside other types.
CREATE TYPE state AS ENUM ('open', 'payed', 'void');
CREATE TYPE transition AS (source state, target state);
CREATE TABLE invoices (state state PRIMARY KEY, history transition[], label text) PARTITION BY LIST (state);
CREATE TABLE settled_invoices PARTITION OF invoices FOR VALUES IN ('payed');
CREATE TABLE other_invoices PARTITION OF invoices DEFAULT;
INSERT INTO invoices VALUES ('payed', ARRAY[('open', 'payed')::transition], 'payed'), ('open', NULL, 'open');
ALTER TABLE invoices ADD next_state state DEFAULT 'payed';
CREATE MATERIALIZED VIEW invoice_copy AS TABLE invoices;
\evict
BEGIN;
ALTER TYPE state RENAME VALUE 'payed' TO 'paid';
ALTER TYPE state RENAME VALUE 'open' TO 'payed';
COMMIT;
ALTER TYPE state RENAME VALUE 'open' TO 'draft';
\evict
SELECT * FROM invoices WHERE state = 'paid';
TABLE invoices UNION ALL TABLE invoice_copy;

-- Stored values stay readable when the objects that their text names or depends on change.
CREATE DOMAIN amount AS int;
CREATE DOMAIN required_text AS text NOT NULL;
CREATE TYPE payment AS (amount amount, note required_text);
CREATE ROLE former_clerk;
CREATE TABLE mentions (amounts amount[], payment payment, tables regclass[], privileges aclitem[]);
INSERT INTO mentions VALUES ('{1,NULL}', '(1,a)', '{rates}', '{former_clerk=r*w/postgres}');
ALTER DOMAIN amount ADD CHECK (VALUE > 5) NOT VALID;
ALTER TABLE rates RENAME TO old_rates;
CREATE TABLE rates ();
ALTER ROLE former_clerk RENAME TO renamed_clerk;
TABLE mentions;
CREATE TABLE saved_bounds AS SELECT oid, relpartbound FROM pg_class WHERE oid = 'other_invoices'::regclass;
SELECT pg_get_expr(relpartbound, oid) FROM saved_bounds;

-- A conversion that rewrites the table anyway also passes to a foreign table.
CREATE FOREIGN DATA WRAPPER stub_wrapper;
CREATE SERVER stub_server FOREIGN DATA WRAPPER stub_wrapper;
CREATE TABLE readings (value int);
CREATE FOREIGN TABLE remote_readings () INHERITS (readings) SERVER stub_server;
ALTER TABLE readings ALTER value TYPE text;
