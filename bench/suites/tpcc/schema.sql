-- The tables and the initial population of TPC-C, for :warehouse_count warehouses. There are no foreign keys.

CREATE TABLE warehouse (
    w_id int PRIMARY KEY, w_ytd numeric(12,2), w_tax numeric(4,4), w_name varchar(10),
    w_street_1 varchar(20), w_street_2 varchar(20), w_city varchar(20), w_state char(2), w_zip char(9)
);
CREATE TABLE district (
    d_w_id int, d_id int, d_ytd numeric(12,2), d_tax numeric(4,4), d_next_o_id int, d_name varchar(10),
    d_street_1 varchar(20), d_street_2 varchar(20), d_city varchar(20), d_state char(2), d_zip char(9),
    PRIMARY KEY (d_w_id, d_id)
);
CREATE TABLE customer (
    c_w_id int, c_d_id int, c_id int, c_first varchar(16), c_middle char(2), c_last varchar(16), c_phone char(16),
    c_since timestamptz, c_credit char(2), c_credit_lim numeric(12,2), c_discount numeric(4,4), c_balance numeric(12,2),
    c_ytd_payment numeric(12,2), c_payment_cnt int, c_delivery_cnt int, c_data varchar(500),
    c_street_1 varchar(20), c_street_2 varchar(20), c_city varchar(20), c_state char(2), c_zip char(9),
    PRIMARY KEY (c_w_id, c_d_id, c_id)
) WITH (fillfactor = 85);
CREATE TABLE history (
    h_c_w_id int, h_c_d_id int, h_c_id int, h_w_id int, h_d_id int, h_date timestamptz, h_amount numeric(6,2),
    h_data varchar(24)
);
CREATE TABLE customer_order (
    o_w_id int, o_d_id int, o_id int, o_c_id int, o_entry_d timestamptz, o_carrier_id int, o_ol_cnt int, o_all_local boolean,
    PRIMARY KEY (o_w_id, o_d_id, o_id)
);
CREATE TABLE new_order (no_w_id int, no_d_id int, no_o_id int, PRIMARY KEY (no_w_id, no_d_id, no_o_id));
CREATE TABLE order_line (
    ol_w_id int, ol_d_id int, ol_o_id int, ol_number int, ol_i_id int, ol_supply_w_id int, ol_delivery_d timestamptz,
    ol_quantity int, ol_amount numeric(6,2), ol_dist_info char(24),
    PRIMARY KEY (ol_w_id, ol_d_id, ol_o_id, ol_number)
);
CREATE TABLE item (i_id int PRIMARY KEY, i_im_id int, i_name varchar(24), i_price numeric(5,2), i_data varchar(50));
-- s_dist is the concatenation of the ten districts' 24 characters.
CREATE TABLE stock (
    s_w_id int, s_i_id int, s_quantity int, s_ytd int, s_order_cnt int, s_remote_cnt int, s_dist varchar(240),
    s_data varchar(50),
    PRIMARY KEY (s_w_id, s_i_id)
) WITH (fillfactor = 85);

CREATE FUNCTION generate_text(min_length int, max_length int) RETURNS text LANGUAGE sql
RETURN left(repeat(md5(random()::text), max_length / 32 + 1), random(min_length, max_length));

CREATE FUNCTION get_syllable(digit int) RETURNS text LANGUAGE sql IMMUTABLE
RETURN ('{BAR,OUGHT,ABLE,PRI,PRES,ESE,ANTI,CALLY,ATION,EING}'::text[])[digit + 1];

CREATE FUNCTION build_last_name(number int) RETURNS text LANGUAGE plpgsql IMMUTABLE
AS 'BEGIN RETURN get_syllable(number / 100) || get_syllable(number / 10 % 10) || get_syllable(number % 10); END';

-- The specification's NURand(A, x, y), with its constant C as shift.
CREATE FUNCTION generate_skewed(mask int, low int, high int, shift int) RETURNS int LANGUAGE sql
RETURN ((random(0, mask) | random(low, high)) + shift) % (high - low + 1) + low;

\set address 'generate_text(10, 20), generate_text(10, 20), generate_text(10, 20), generate_text(2, 2), generate_text(9, 9)'
INSERT INTO item
SELECT id, random(1, 10000), generate_text(14, 24), random(1.00, 100.00), generate_text(26, 50)
FROM generate_series(1, 100000) id;
INSERT INTO warehouse
SELECT id, 300000, random(0, 0.2000), generate_text(6, 10), :address FROM generate_series(1, :warehouse_count) id;
INSERT INTO stock
SELECT w_id, id, random(10, 100), 0, 0, 0, generate_text(240, 240), generate_text(26, 50)
FROM generate_series(1, :warehouse_count) w_id, generate_series(1, 100000) id;
INSERT INTO district
SELECT w_id, id, 30000, random(0, 0.2000), 3001, generate_text(6, 10), :address FROM warehouse, generate_series(1, 10) id;
INSERT INTO customer
SELECT d_w_id, d_id, id, generate_text(8, 16), 'OE',
       build_last_name(CASE WHEN id <= 1000 THEN id - 1 ELSE generate_skewed(255, 0, 999, 100) END), generate_text(16, 16),
       now(), CASE random(1, 10) WHEN 1 THEN 'BC' ELSE 'GC' END, 50000, random(0, 0.5000), -10, 10, 1, 0,
       generate_text(300, 500), :address
FROM district, generate_series(1, 3000) id;
INSERT INTO history
SELECT d_w_id, d_id, id, d_w_id, d_id, now(), 10, generate_text(12, 24) FROM district, generate_series(1, 3000) id;
-- The multiplication permutes the customers.
INSERT INTO customer_order
SELECT d_w_id, d_id, id, 1 + id * 1777 % 3000, now(), CASE WHEN id <= 2100 THEN random(1, 10) END, random(5, 15), true
FROM district, generate_series(1, 3000) id;
INSERT INTO new_order SELECT d_w_id, d_id, id FROM district, generate_series(2101, 3000) id;
INSERT INTO order_line
SELECT o_w_id, o_d_id, o_id, number, random(1, 100000), o_w_id, CASE WHEN o_id <= 2100 THEN o_entry_d END, 5,
       CASE WHEN o_id <= 2100 THEN 0 ELSE random(0.01, 9999.99) END, generate_text(24, 24)
FROM customer_order, generate_series(1, o_ol_cnt) number;

CREATE INDEX ON customer (c_w_id, c_d_id, c_last, c_first);
CREATE INDEX ON customer_order (o_w_id, o_d_id, o_c_id, o_id);
VACUUM ANALYZE warehouse, district, customer, history, customer_order, new_order, order_line, item, stock;
