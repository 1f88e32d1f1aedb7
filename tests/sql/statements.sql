-- A statement does not see its own writes, and changes a row once.
CREATE TABLE events (id int PRIMARY KEY, kind text, amount int, doubled int GENERATED ALWAYS AS (amount * 2) STORED,
    tripled int GENERATED ALWAYS AS (amount * 3) VIRTUAL);
CREATE INDEX ON events (amount);
INSERT INTO events SELECT n, 'kind' || n % 3, n FROM generate_series(1, 20) AS n;
INSERT INTO events SELECT id + 100, kind, amount FROM events;
SET enable_seqscan = off;
UPDATE events SET amount = amount + 5 WHERE amount > 3;
RESET enable_seqscan;
UPDATE events SET amount = amount + 1 FROM generate_series(1, 3) WHERE id < 4;
WITH removed AS (DELETE FROM events WHERE id > 110 RETURNING *), changed AS (UPDATE events SET amount = 0 WHERE id < 3)
    SELECT (SELECT count(*) FROM removed), count(*), sum(amount) FROM events;
SELECT events FROM events;
SELECT count(*) FROM events;

-- Triggers.
CREATE TABLE audit (message text);
CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN INSERT INTO audit VALUES (concat_ws(' ', TG_WHEN, TG_OP, OLD.id, OLD.amount, NEW.id, NEW.amount));
    NEW.kind := upper(NEW.kind); RETURN CASE TG_OP WHEN 'DELETE' THEN OLD ELSE NEW END; END $$;
CREATE FUNCTION log_statement() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN INSERT INTO audit SELECT (SELECT sum(amount) FROM old_rows) || ' to ' || sum(amount) FROM new_rows; RETURN NULL; END $$;
CREATE TRIGGER before_row BEFORE INSERT OR UPDATE OR DELETE ON events FOR EACH ROW EXECUTE FUNCTION log_row();
CREATE CONSTRAINT TRIGGER after_row AFTER INSERT OR UPDATE OR DELETE ON events INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_row();
CREATE TRIGGER after_statement AFTER UPDATE ON events REFERENCING OLD TABLE AS old_rows NEW TABLE AS new_rows EXECUTE FUNCTION log_statement();
BEGIN;
INSERT INTO events VALUES (200, 'new', 1);
UPDATE events SET amount = amount + 1 WHERE id IN (5, 200);
UPDATE events SET id = 201 WHERE id = 200;
DELETE FROM events WHERE id = 201;
COMMIT;
SELECT * FROM audit;
CREATE FUNCTION touch_next() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN UPDATE events SET amount = 0 WHERE id = OLD.id; RETURN OLD; END $$;
CREATE TRIGGER self_update BEFORE DELETE ON events FOR EACH ROW EXECUTE FUNCTION touch_next();
DELETE FROM events WHERE id = 6;
DROP TRIGGER self_update ON events;

-- Cursors.
BEGIN;
DECLARE by_key SCROLL CURSOR FOR SELECT id, amount FROM events WHERE id < 10 ORDER BY id;
DECLARE by_amount SCROLL CURSOR FOR SELECT amount FROM events WHERE amount IN (3, 9, 10, 11) ORDER BY amount DESC;
FETCH 3 FROM by_key;
DELETE FROM events WHERE id = 4;
FETCH BACKWARD 5 FROM by_key;
FETCH ALL FROM by_key;
FETCH BACKWARD 2 FROM by_key;
FETCH FIRST FROM by_key;
FETCH LAST FROM by_amount;
FETCH BACKWARD ALL FROM by_amount;
DECLARE editable CURSOR FOR SELECT id FROM events WHERE id = 7 OR id = 7000;
FETCH editable;
UPDATE events SET amount = -1 WHERE CURRENT OF editable;
UPDATE events SET id = 7001 WHERE CURRENT OF editable;
DELETE FROM events WHERE CURRENT OF editable RETURNING *;
DECLARE held CURSOR WITH HOLD FOR SELECT * FROM events ORDER BY id;
COMMIT;
FETCH ALL FROM held;
CLOSE held;

-- Tables without a primary key, and ctid within a statement.
CREATE TABLE duplicates (a int, b text);
INSERT INTO duplicates SELECT n % 3, 'x' FROM generate_series(1, 10) AS n;
DELETE FROM duplicates WHERE ctid NOT IN (SELECT min(ctid) FROM duplicates GROUP BY a);
UPDATE duplicates SET b = 'y' WHERE ctid = (SELECT ctid FROM duplicates WHERE a = 1);
SELECT * FROM duplicates;
SELECT * FROM duplicates WHERE a > 0 ORDER BY a FOR UPDATE;
CREATE TABLE no_columns ();
INSERT INTO no_columns DEFAULT VALUES;
SELECT count(*) FROM no_columns;

-- Keys and indexes that change on a populated table.
CREATE INDEX ON duplicates (b);
ALTER TABLE duplicates ADD PRIMARY KEY (b);
ALTER TABLE duplicates ADD PRIMARY KEY (a);
SET enable_seqscan = off;
SELECT * FROM duplicates WHERE b = 'x';
INSERT INTO duplicates VALUES (1, 'z');
ALTER TABLE duplicates DROP CONSTRAINT duplicates_pkey;
INSERT INTO duplicates VALUES (1, 'x');
UPDATE duplicates SET a = 9 WHERE b = 'y';
CREATE UNIQUE INDEX duplicates_a ON duplicates (a);
ALTER TABLE duplicates ADD PRIMARY KEY USING INDEX duplicates_a;
SELECT * FROM duplicates WHERE a = 9;
ALTER TABLE duplicates ADD c int DEFAULT 7;
SELECT * FROM duplicates WHERE b = 'x';
VACUUM FULL duplicates;
ALTER TABLE duplicates ALTER a TYPE numeric, DROP b;
REINDEX TABLE duplicates;
SELECT * FROM duplicates WHERE a = 1.0;
ANALYZE duplicates;
SELECT reltuples FROM pg_class WHERE oid = 'duplicates'::regclass;
BEGIN;
CREATE TABLE scratch (id int PRIMARY KEY, value int UNIQUE);
INSERT INTO scratch VALUES (1, 1);
TRUNCATE scratch;
INSERT INTO scratch VALUES (1, 2), (2, 1);
COMMIT;
SELECT * FROM scratch WHERE value = 1;
RESET enable_seqscan;

-- Partitions.
CREATE TABLE readings (id int PRIMARY KEY, value text) PARTITION BY RANGE (id);
CREATE TABLE low_readings PARTITION OF readings FOR VALUES FROM (0) TO (10);
CREATE TABLE high_readings (value text, id int NOT NULL);
ALTER TABLE readings ATTACH PARTITION high_readings DEFAULT;
INSERT INTO readings SELECT n, n FROM generate_series(5, 14) AS n;
UPDATE readings SET id = id + 100 WHERE id < 7 RETURNING *;
INSERT INTO readings VALUES (105, 'x') ON CONFLICT (id) DO UPDATE SET value = 'again' RETURNING *;
SELECT * FROM readings ORDER BY id DESC LIMIT 7;

-- A rule's action runs once.
CREATE TABLE erasures (id int);
CREATE VIEW erasable AS SELECT 1 AS id;
CREATE RULE record_erasure AS ON DELETE TO erasable DO INSTEAD INSERT INTO erasures VALUES (OLD.id);
DELETE FROM erasable;
TABLE erasures;

-- The order of ctid values is the order of writing, whatever the keys and the order of reading.
CREATE TABLE labels (id int PRIMARY KEY, owner int, label text);
INSERT INTO labels VALUES (9, 1, 'old');
INSERT INTO labels VALUES (1, 1, 'new');
CREATE TABLE unkeyed_labels (owner int, label text);
CREATE INDEX ON unkeyed_labels (label);
INSERT INTO unkeyed_labels VALUES (1, 'old'), (1, 'new');
\evict
DELETE FROM labels a USING labels b WHERE a.owner = b.owner AND a.ctid < b.ctid RETURNING a.label;
BEGIN;
SELECT count(ctid) FROM unkeyed_labels WHERE label = 'new';
SELECT array_agg(label ORDER BY ctid) FROM unkeyed_labels;
DELETE FROM unkeyed_labels WHERE ctid NOT IN (SELECT max(ctid) FROM unkeyed_labels GROUP BY owner) RETURNING label;
COMMIT;

-- Nested loops whose probes are predicted from a sort: bounded, unbounded, of one column, on disk and rescanned.
CREATE TABLE sorted_parents (id int PRIMARY KEY, name text, rank int);
CREATE TABLE sorted_children (name text, number int, PRIMARY KEY (name, number));
INSERT INTO sorted_parents SELECT n, nullif('name ' || n % 700, 'name 5'), n * 37 % 3001 FROM generate_series(1, 3000) AS n;
INSERT INTO sorted_children SELECT 'name ' || n / 3, n FROM generate_series(1, 2000) AS n;
ANALYZE sorted_parents, sorted_children;
SET enable_hashjoin = off;
SET enable_mergejoin = off;
SET enable_memoize = off;
SELECT count(*), sum(id * number) FROM (SELECT * FROM sorted_parents ORDER BY rank LIMIT 100) AS top JOIN sorted_children USING (name);
SELECT count(*), sum(id * number) FROM (SELECT * FROM sorted_parents ORDER BY rank LIMIT 3 OFFSET 30) AS top JOIN sorted_children USING (name);
SELECT count(*), sum(number) FROM (SELECT name FROM sorted_parents ORDER BY name DESC LIMIT 40) AS top LEFT JOIN sorted_children USING (name);
SELECT count(*), sum(id * number) FROM (SELECT * FROM sorted_parents ORDER BY rank OFFSET 0) AS top JOIN sorted_children USING (name);
SELECT n, (SELECT sum(number) FROM (SELECT * FROM sorted_parents WHERE id <= 2 * n ORDER BY rank LIMIT 5) AS top JOIN sorted_children USING (name)) FROM generate_series(0, 4) AS n;
SET work_mem = '64kB';
SELECT count(*), sum(id * number) FROM (SELECT * FROM sorted_parents ORDER BY rank OFFSET 0) AS top JOIN sorted_children USING (name);
RESET work_mem;
RESET enable_hashjoin;
RESET enable_mergejoin;
RESET enable_memoize;
