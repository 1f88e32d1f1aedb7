-- The tables of the fault test. history.py describes them.
CREATE TABLE accounts (account integer PRIMARY KEY, version bigint NOT NULL, balance bigint NOT NULL);
INSERT INTO accounts SELECT account, 0, 0 FROM generate_series(0, :account_count - 1) AS account;

-- `marker` names the writing transfer, so that its values can be found in Parquet files.
CREATE TABLE transfers (
    session        integer,
    sequence       integer,
    source         integer NOT NULL,
    target         integer NOT NULL,
    amount         integer NOT NULL,
    source_version bigint NOT NULL,
    target_version bigint NOT NULL,
    marker         text NOT NULL,
    ticket         bigint GENERATED ALWAYS AS IDENTITY,
    PRIMARY KEY (sequence, session)
);
CREATE INDEX ON transfers (source);

CREATE TABLE bulk_rows (row_index integer PRIMARY KEY, version bigint NOT NULL, marker text NOT NULL, padding text NOT NULL);
INSERT INTO bulk_rows
SELECT row_index, 0, '', repeat(md5(row_index::text), 50) FROM generate_series(1, :bulk_row_count) AS row_index;

-- The tables of batches.py.
CREATE TABLE items (item integer PRIMARY KEY, checksum bigint NOT NULL) WITH (parallel_workers = 2);
INSERT INTO items SELECT item, 0 FROM generate_series(1, :item_count) AS item;
CREATE TABLE shipments (shipment integer PRIMARY KEY, checksum bigint NOT NULL);
CREATE TABLE parcels (
    parcel   bigint PRIMARY KEY,
    shipment integer REFERENCES shipments ON DELETE CASCADE,
    code     integer NOT NULL UNIQUE,
    checksum bigint NOT NULL,
    marker   text NOT NULL,
    padding  text NOT NULL
);
CREATE INDEX ON parcels (shipment);
ANALYZE items;

-- Locks the lower account first, so that transfers cannot deadlock.
CREATE FUNCTION transfer(p_session integer, p_sequence integer, p_source integer, p_target integer, p_amount integer,
                         p_marker text) RETURNS SETOF accounts
LANGUAGE plpgsql AS $$
DECLARE
    v_account integer;
    v_state   accounts;
    v_source_version bigint;
    v_target_version bigint;
BEGIN
    FOREACH v_account IN ARRAY ARRAY[least(p_source, p_target), greatest(p_source, p_target)] LOOP
        UPDATE accounts
        SET version = version + 1, balance = balance + CASE account WHEN p_source THEN -p_amount ELSE p_amount END
        WHERE account = v_account RETURNING * INTO STRICT v_state;
        IF v_account = p_source THEN v_source_version := v_state.version; ELSE v_target_version := v_state.version; END IF;
        RETURN NEXT v_state;
    END LOOP;
    INSERT INTO transfers
    VALUES (p_session, p_sequence, p_source, p_target, p_amount, v_source_version, v_target_version, p_marker);
END $$;

-- First returns an account that it does not lock, which the log leader has to validate.
CREATE FUNCTION read_and_transfer(p_account integer, p_session integer, p_sequence integer, p_source integer,
                                  p_target integer, p_amount integer, p_marker text) RETURNS SETOF accounts
LANGUAGE plpgsql AS $$
DECLARE
    v_state accounts;
BEGIN
    SELECT * INTO STRICT v_state FROM accounts WHERE account = p_account;
    RETURN NEXT v_state;
    RETURN QUERY SELECT * FROM transfer(p_session, p_sequence, p_source, p_target, p_amount, p_marker);
END $$;

-- The tables of sales.py.
CREATE TABLE sale_totals (product integer PRIMARY KEY, quantity bigint NOT NULL CHECK (quantity >= 0));
INSERT INTO sale_totals SELECT generate_series(0, :product_count - 1), 0;
CREATE SEQUENCE sale_ids CACHE 512;
CREATE TABLE sales (sale bigint PRIMARY KEY, token bigint NOT NULL, quantity integer NOT NULL);

CREATE FUNCTION sell(p_sale bigint, p_token bigint, p_product integer, p_quantity integer) RETURNS bigint
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO sales VALUES (coalesce(p_sale, nextval('sale_ids')), p_token, p_quantity) RETURNING sale INTO p_sale;
    UPDATE sale_totals SET quantity = quantity + p_quantity WHERE product = p_product;
    RETURN p_sale;
END $$;
