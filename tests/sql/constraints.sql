-- Unique constraints, with PostgreSQL's messages and timing.
CREATE TABLE items (id int PRIMARY KEY, code text UNIQUE, rank int, note text CHECK (note <> 'bad'));
CREATE UNIQUE INDEX items_note ON items (lower(note)) WHERE rank > 0;
INSERT INTO items VALUES (1, 'a', 1, 'One'), (2, 'b', 2, 'Two'), (3, NULL, 0, 'one'), (4, NULL, NULL, NULL);
INSERT INTO items VALUES (1, 'z');
INSERT INTO items VALUES (5, 'a');
INSERT INTO items VALUES (5, 'e'), (5, 'f');
INSERT INTO items VALUES (5, 'e'), (6, 'e');
INSERT INTO items VALUES (5, 'e', 1, 'ONE');
INSERT INTO items VALUES (1, 'e', 0, NULL), (6, 'f', 0, 'bad');
UPDATE items SET rank = 1 WHERE id = 3;
UPDATE items SET id = 2 WHERE id = 1;
UPDATE items SET id = id + 10, code = code || 'x' RETURNING old.id, new.*;
BEGIN;
DELETE FROM items WHERE code = 'ax';
INSERT INTO items VALUES (11, 'ax', 5, 'one');
SAVEPOINT before_duplicate;
INSERT INTO items VALUES (12, 'q');
ROLLBACK TO before_duplicate;
UPDATE items SET code = 'c' WHERE id = 12;
SAVEPOINT outer_point;
DELETE FROM items;
SAVEPOINT inner_point;
INSERT INTO items VALUES (50);
RELEASE inner_point;
SELECT * FROM items;
ROLLBACK TO outer_point;
COMMIT;
SELECT * FROM items;
CREATE FUNCTION try_insert(new_id int) RETURNS text LANGUAGE plpgsql AS $$
    BEGIN INSERT INTO items VALUES (new_id); PERFORM 1 / (new_id - 11); RETURN 'inserted';
    EXCEPTION WHEN unique_violation THEN RETURN 'duplicate'; END $$;
SELECT try_insert(11), try_insert(20), try_insert(20);
CREATE FUNCTION insert_twice(first_id int, second_id int) RETURNS text LANGUAGE plpgsql AS $$
    BEGIN INSERT INTO items VALUES (first_id); RETURN try_insert(second_id); END $$;
SELECT insert_twice(11, 21);
SELECT insert_twice(22, 22);
CREATE TABLE singles (a int, b int, UNIQUE NULLS NOT DISTINCT (a, b));
INSERT INTO singles VALUES (1, NULL), (NULL, NULL);
INSERT INTO singles VALUES (1, NULL);
INSERT INTO singles VALUES (NULL, NULL) ON CONFLICT (a, b) DO UPDATE SET b = 7 RETURNING *;

-- Deferrable constraints.
CREATE TABLE seats (id int PRIMARY KEY DEFERRABLE, position int UNIQUE DEFERRABLE INITIALLY DEFERRED, holder text);
INSERT INTO seats SELECT n, n FROM generate_series(1, 5) AS n;
UPDATE seats SET id = id + 1, position = 6 - position;
UPDATE seats SET id = 2 WHERE id = 3;
BEGIN;
INSERT INTO seats VALUES (9, 1);
UPDATE seats SET holder = 'x' WHERE id = 9;
SELECT * FROM seats WHERE position = 1;
COMMIT;
BEGIN;
INSERT INTO seats VALUES (9, 1);
DELETE FROM seats WHERE position = 1 AND id <> 9;
COMMIT;
SELECT * FROM seats;

-- Foreign keys.
CREATE TABLE parents (id int PRIMARY KEY, name text UNIQUE);
CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents ON UPDATE CASCADE ON DELETE CASCADE,
    parent_name text REFERENCES parents (name) ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED, sibling int REFERENCES children);
INSERT INTO parents VALUES (1, 'a'), (2, 'b'), (3, 'c');
INSERT INTO children VALUES (1, 1, 'b', 2), (2, 2, 'c', NULL);
INSERT INTO children VALUES (3, 9, NULL, NULL);
UPDATE parents SET id = 5 WHERE id = 1;
UPDATE parents SET name = 'z' WHERE id = 2;
DELETE FROM parents WHERE id = 2;
DELETE FROM parents WHERE id = 3;
BEGIN;
INSERT INTO children VALUES (4, NULL, 'later', NULL);
UPDATE children SET sibling = 4 WHERE id = 4;
COMMIT;
BEGIN ISOLATION LEVEL REPEATABLE READ;
INSERT INTO children VALUES (4, NULL, 'later', NULL);
INSERT INTO parents VALUES (6, 'later');
DELETE FROM parents WHERE id = 5;
COMMIT;
SELECT * FROM children;

-- ON CONFLICT and MERGE.
CREATE TABLE counters (id int PRIMARY KEY, name text UNIQUE, hits int DEFAULT 1);
INSERT INTO counters VALUES (1, 'a'), (1, 'b'), (2, 'a'), (3, 'c') ON CONFLICT DO NOTHING RETURNING *;
INSERT INTO counters VALUES (1, 'x'), (4, 'd') ON CONFLICT (id) DO UPDATE SET hits = counters.hits + 1 RETURNING *, xmax = 0;
INSERT INTO counters VALUES (9, 'c') ON CONFLICT (name) DO UPDATE SET id = excluded.id RETURNING *;
INSERT INTO counters VALUES (5, 'e'), (5, 'f') ON CONFLICT (id) DO UPDATE SET hits = 0;
INSERT INTO counters VALUES (1, 'e'), (1, 'f') ON CONFLICT (id) DO UPDATE SET hits = 0;
INSERT INTO counters VALUES (6, 'a') ON CONFLICT (id) DO NOTHING;
MERGE INTO counters USING (VALUES (1, 'u'), (4, NULL), (7, 'g')) AS source (id, name) ON counters.id = source.id
    WHEN MATCHED AND source.name IS NULL THEN DELETE WHEN MATCHED THEN UPDATE SET name = source.name
    WHEN NOT MATCHED THEN INSERT VALUES (source.id, source.name) WHEN NOT MATCHED BY SOURCE THEN UPDATE SET hits = -1
    RETURNING merge_action(), counters.*;
MERGE INTO counters USING (VALUES (1), (1)) AS source (id) ON counters.id = source.id WHEN MATCHED THEN UPDATE SET hits = 5;
SELECT * FROM counters;

-- A statement that fails takes one sequence value, however often it ran.
CREATE TABLE numbered (id serial PRIMARY KEY, value int CHECK (value > 0));
INSERT INTO numbered (value) VALUES (1);
INSERT INTO numbered (value) VALUES (0);
INSERT INTO numbered (value) VALUES (1), (2) RETURNING *;

-- The citext extension's keys are equal whatever their case.
CREATE EXTENSION IF NOT EXISTS citext SCHEMA public;
CREATE TABLE emails (address public.citext PRIMARY KEY);
INSERT INTO emails VALUES ('Ann@Example.com'), ('bob@example.com');
INSERT INTO emails VALUES ('ANN@example.COM');
SELECT * FROM emails WHERE address OPERATOR(public.>=) 'BOB@EXAMPLE.COM';
-- A statement or a commit that fails at its last step has stored nothing.
CREATE TABLE receipts (id int PRIMARY KEY, note text);
BEGIN;
CREATE TEMPORARY TABLE emptied (id int PRIMARY KEY) ON COMMIT DELETE ROWS;
CREATE TEMPORARY TABLE kept (id int REFERENCES emptied);
INSERT INTO receipts VALUES (1);
COMMIT;
SET client_encoding = LATIN1;
INSERT INTO receipts VALUES (2, chr(8364)) RETURNING note;
RESET client_encoding;
SELECT * FROM receipts;
-- An exception handler does not see the duplicate of an earlier statement.
CREATE FUNCTION retry_insert() RETURNS void LANGUAGE plpgsql AS $$
    BEGIN
        INSERT INTO receipts VALUES (3);
        LOOP BEGIN INSERT INTO receipts VALUES (4) ON CONFLICT DO NOTHING; RETURN; EXCEPTION WHEN OTHERS THEN END; END LOOP;
    END $$;
SET statement_timeout = '60s';
SELECT retry_insert();
SELECT retry_insert();
RESET statement_timeout;
-- COPY reports its own duplicate, also in a table with an identity column.
CREATE TABLE copied (id int GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, note text);
INSERT INTO copied (note) VALUES ('first');
BEGIN;
COPY copied FROM STDIN WITH CSV
    1,second
ROLLBACK;
