-- A variant with random UUID keys, in which an order finds its customer by a unique e-mail index. Replaces functions.sql.
--
-- pgbench computes only with numbers, so each UUID encodes one, and the scripts in function/ run unchanged.

-- Numbers up to row_count are spread over all UUIDs in ascending order, so the history is loaded in key order.
CREATE FUNCTION encode_id(number bigint, row_count bigint) RETURNS uuid
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    step constant bigint := 9223372036854775807 / (row_count / 2 + 2);
    high bigint := hashint8extended(number, 50);
BEGIN
    IF number <= row_count THEN
        high := ((number - 1 - row_count / 2) * step + (high & 9223372036854775807) % step) # (1::bigint << 63);
    END IF;
    RETURN encode(int8send(high) || int8send(number # hashint8extended(high, 51)), 'hex');
END $$;

CREATE FUNCTION decode_id(id uuid) RETURNS bigint
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    bits constant bit(128) := 'x' || encode(uuid_send(id), 'hex');
BEGIN
    RETURN substring(bits FROM 65)::bigint # hashint8extended(bits::bit(64)::bigint, 51);
END $$;

CREATE FUNCTION get_order_id(number bigint) RETURNS uuid LANGUAGE sql IMMUTABLE RETURN encode_id(number, :order_count);
CREATE FUNCTION get_customer_id(number bigint) RETURNS uuid
LANGUAGE sql IMMUTABLE RETURN encode_id(number, :customer_count);
CREATE FUNCTION get_time_index(number bigint) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN 1 + (hashint8extended(number, 52) & 9223372036854775807) % :order_count;
CREATE FUNCTION get_email(number bigint, profile_email text) RETURNS text
LANGUAGE sql IMMUTABLE RETURN to_hex(hashint8(number)) || '.' || number::text || '@example.com';

ALTER TABLE orders ALTER order_id DROP IDENTITY;
ALTER TABLE refunds ALTER refund_id DROP IDENTITY;
ALTER TABLE customers ALTER customer_id TYPE uuid USING NULL;
ALTER TABLE orders ALTER order_id TYPE uuid USING NULL, ALTER customer_id TYPE uuid USING NULL;
ALTER TABLE order_lines ALTER order_id TYPE uuid USING NULL;
ALTER TABLE refunds ALTER refund_id TYPE uuid USING NULL, ALTER order_id TYPE uuid USING NULL;
ALTER TABLE orders ALTER order_id SET DEFAULT get_order_id(random(:order_count::bigint + 1, 9223372036854775807));
ALTER TABLE refunds ALTER refund_id SET DEFAULT gen_random_uuid();
CREATE UNIQUE INDEX customers_email_index ON customers (email);

\ir ../functions.sql
ALTER FUNCTION place_order RENAME TO place_order_by_id;
ALTER FUNCTION update_status RENAME TO update_status_by_id;
ALTER FUNCTION refund_order RENAME TO refund_order_by_id;

CREATE FUNCTION place_order(p_customer_number bigint, p_product_id integer, p_line_count integer, p_seed bigint,
                            p_is_flash_sale boolean) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
    v_email constant text := get_email(p_customer_number, NULL);
    v_customer_id    uuid;
BEGIN
    SELECT customer_id INTO STRICT v_customer_id FROM customers WHERE email = v_email;
    RETURN decode_id(place_order_by_id(v_customer_id, p_product_id, p_line_count, p_seed, p_is_flash_sale));
END $$;

CREATE FUNCTION update_status(p_order_number bigint) RETURNS text
LANGUAGE sql RETURN update_status_by_id(get_order_id(p_order_number));

CREATE FUNCTION refund_order(p_order_number bigint, p_percent integer, p_reason_code integer) RETURNS numeric
LANGUAGE sql RETURN refund_order_by_id(get_order_id(p_order_number), p_percent, p_reason_code);
