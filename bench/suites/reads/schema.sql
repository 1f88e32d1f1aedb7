-- Each of 20,000 owners has 10 purchases, whose ids are scattered.
CREATE TABLE owner (id int PRIMARY KEY, email text NOT NULL UNIQUE, balance int NOT NULL, note text NOT NULL);
CREATE TABLE purchase (id bigint PRIMARY KEY, owner_id int NOT NULL REFERENCES owner, total int NOT NULL, note text NOT NULL);
INSERT INTO owner SELECT n, n || '@example.com', 0, md5(n::text) FROM generate_series(1, 20000) n;
INSERT INTO purchase SELECT n, 1 + n * 7919::bigint % 20000, n % 100, md5(n::text) FROM generate_series(1, 200000) n;
CREATE INDEX ON purchase (owner_id);
VACUUM ANALYZE owner, purchase;
