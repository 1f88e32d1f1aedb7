-- The reference workload's keys: an id is the row's number. Replaces functions.sql.

CREATE FUNCTION get_order_id(number bigint) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN number;
CREATE FUNCTION get_customer_id(number bigint) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN number;
CREATE FUNCTION get_time_index(number bigint) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN number;
CREATE FUNCTION get_email(number bigint, profile_email text) RETURNS text LANGUAGE sql IMMUTABLE RETURN profile_email;

SELECT :order_count + 1 AS first_new_id \gset
ALTER TABLE orders ALTER order_id RESTART WITH :first_new_id;
ALTER TABLE refunds ALTER refund_id RESTART WITH :first_new_id;

\ir ../functions.sql
