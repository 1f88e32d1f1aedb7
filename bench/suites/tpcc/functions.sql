-- The five transactions of TPC-C. Each draws its own inputs, apart from the warehouse.

CREATE FUNCTION choose_warehouse(home_id int, warehouse_count int, remote_percent int) RETURNS int LANGUAGE sql
RETURN CASE WHEN warehouse_count > 1 AND random(1, 100) <= remote_percent
            THEN 1 + (home_id + random(0, warehouse_count - 2)) % warehouse_count ELSE home_id END;

-- 60% of the customers are chosen by last name, as the median by first name.
CREATE FUNCTION choose_customer(warehouse_id int, district_id int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
    last_name text;
    ids int[];
BEGIN
    IF random(1, 100) > 60 THEN
        RETURN generate_skewed(1023, 1, 3000, 259);
    END IF;
    last_name := build_last_name(generate_skewed(255, 0, 999, 170));
    ids := ARRAY(SELECT c_id FROM customer
                 WHERE c_w_id = warehouse_id AND c_d_id = district_id AND c_last = last_name ORDER BY c_first);
    RETURN ids[(cardinality(ids) + 1) / 2];
END $$;

-- Returns the order's total, or -1 if an item does not exist. The caller must then roll back.
CREATE FUNCTION enter_order(warehouse_id int, warehouse_count int, has_unknown_item boolean)
RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE
    district_id int := random(1, 10);
    customer_id int := generate_skewed(1023, 1, 3000, 259);
    line_count int := random(5, 15);
    item_ids int[];
    supplier_ids int[];
    order_id int;
    quantity int;
    district_tax numeric;
    total numeric := 0;
    buyer record;
    product record;
    supply record;
BEGIN
    -- Sorted lines prevent deadlocks.
    SELECT array_agg(item_id), array_agg(supplier_id) INTO item_ids, supplier_ids
    FROM (SELECT generate_skewed(8191, 1, 100000, 7911), choose_warehouse(warehouse_id, warehouse_count, 1)
          FROM generate_series(1, line_count) ORDER BY 1, 2) lines (item_id, supplier_id);
    IF has_unknown_item THEN
        item_ids[line_count] := 100001;
    END IF;
    SELECT w_tax, c_discount, c_last, c_credit INTO STRICT buyer FROM warehouse, customer
    WHERE w_id = warehouse_id AND c_w_id = warehouse_id AND c_d_id = district_id AND c_id = customer_id;
    UPDATE district SET d_next_o_id = d_next_o_id + 1 WHERE d_w_id = warehouse_id AND d_id = district_id
    RETURNING d_next_o_id - 1, d_tax INTO STRICT order_id, district_tax;
    INSERT INTO customer_order
    VALUES (warehouse_id, district_id, order_id, customer_id, now(), NULL, line_count, warehouse_id = ALL (supplier_ids));
    INSERT INTO new_order VALUES (warehouse_id, district_id, order_id);
    FOR number IN 1..line_count LOOP
        SELECT i_price, i_name, i_data INTO product FROM item WHERE i_id = item_ids[number];
        IF NOT FOUND THEN
            RETURN -1;
        END IF;
        quantity := random(1, 10);
        UPDATE stock
        SET s_quantity = s_quantity - quantity + CASE WHEN s_quantity < quantity + 10 THEN 91 ELSE 0 END,
            s_ytd = s_ytd + quantity, s_order_cnt = s_order_cnt + 1,
            s_remote_cnt = s_remote_cnt + (s_w_id <> warehouse_id)::int
        WHERE s_w_id = supplier_ids[number] AND s_i_id = item_ids[number]
        RETURNING s_quantity, s_data, substr(s_dist, district_id * 24 - 23, 24) AS district_text INTO STRICT supply;
        INSERT INTO order_line
        VALUES (warehouse_id, district_id, order_id, number, item_ids[number], supplier_ids[number], NULL, quantity,
                quantity * product.i_price, supply.district_text);
        total := total + quantity * product.i_price;
    END LOOP;
    RETURN round(total * (1 - buyer.c_discount) * (1 + buyer.w_tax + district_tax), 2);
END $$;

CREATE FUNCTION record_payment(warehouse_id int, warehouse_count int) RETURNS customer LANGUAGE plpgsql AS $$
DECLARE
    district_id int := random(1, 10);
    amount numeric := random(1.00, 5000.00);
    payer_warehouse_id int := choose_warehouse(warehouse_id, warehouse_count, 15);
    payer_district_id int := CASE payer_warehouse_id WHEN warehouse_id THEN district_id ELSE random(1, 10) END;
    payer_id int := choose_customer(payer_warehouse_id, payer_district_id);
    warehouse_address record;
    district_address record;
    payer customer;
BEGIN
    UPDATE warehouse SET w_ytd = w_ytd + amount WHERE w_id = warehouse_id
    RETURNING w_name, w_street_1, w_street_2, w_city, w_state, w_zip INTO STRICT warehouse_address;
    UPDATE district SET d_ytd = d_ytd + amount WHERE d_w_id = warehouse_id AND d_id = district_id
    RETURNING d_name, d_street_1, d_street_2, d_city, d_state, d_zip INTO STRICT district_address;
    UPDATE customer
    SET c_balance = c_balance - amount, c_ytd_payment = c_ytd_payment + amount, c_payment_cnt = c_payment_cnt + 1,
        c_data = CASE c_credit WHEN 'GC' THEN c_data
                 ELSE left(concat_ws(' ', c_id, c_d_id, c_w_id, district_id, warehouse_id, amount, c_data), 500) END
    WHERE c_w_id = payer_warehouse_id AND c_d_id = payer_district_id AND c_id = payer_id
    RETURNING * INTO STRICT payer;
    INSERT INTO history
    VALUES (payer_warehouse_id, payer_district_id, payer_id, warehouse_id, district_id, now(), amount,
            warehouse_address.w_name || '    ' || district_address.d_name);
    RETURN payer;
END $$;

CREATE FUNCTION get_order_status(warehouse_id int) RETURNS SETOF order_line LANGUAGE plpgsql AS $$
DECLARE
    district_id int := random(1, 10);
    customer_id int := choose_customer(warehouse_id, district_id);
    buyer record;
    last_order record;
BEGIN
    SELECT c_balance, c_first, c_middle, c_last INTO STRICT buyer FROM customer
    WHERE c_w_id = warehouse_id AND c_d_id = district_id AND c_id = customer_id;
    SELECT o_id, o_entry_d, o_carrier_id INTO STRICT last_order FROM customer_order
    WHERE o_w_id = warehouse_id AND o_d_id = district_id AND o_c_id = customer_id ORDER BY o_id DESC LIMIT 1;
    RETURN QUERY SELECT * FROM order_line WHERE ol_w_id = warehouse_id AND ol_d_id = district_id AND ol_o_id = last_order.o_id;
END $$;

-- Delivers the oldest order of each district, and returns their number.
CREATE FUNCTION deliver_orders(warehouse_id int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
    carrier_id int := random(1, 10);
    order_count int := 0;
    order_id int;
    customer_id int;
    total numeric;
BEGIN
    FOR district_id IN 1..10 LOOP
        SELECT no_o_id INTO order_id FROM new_order WHERE no_w_id = warehouse_id AND no_d_id = district_id
        ORDER BY no_o_id LIMIT 1 FOR UPDATE;
        CONTINUE WHEN NOT FOUND;
        DELETE FROM new_order WHERE no_w_id = warehouse_id AND no_d_id = district_id AND no_o_id = order_id;
        UPDATE customer_order SET o_carrier_id = carrier_id
        WHERE o_w_id = warehouse_id AND o_d_id = district_id AND o_id = order_id RETURNING o_c_id INTO STRICT customer_id;
        WITH lines AS (
            UPDATE order_line SET ol_delivery_d = now()
            WHERE ol_w_id = warehouse_id AND ol_d_id = district_id AND ol_o_id = order_id RETURNING ol_amount
        )
        SELECT sum(ol_amount) INTO total FROM lines;
        UPDATE customer SET c_balance = c_balance + total, c_delivery_cnt = c_delivery_cnt + 1
        WHERE c_w_id = warehouse_id AND c_d_id = district_id AND c_id = customer_id;
        order_count := order_count + 1;
    END LOOP;
    RETURN order_count;
END $$;

CREATE FUNCTION count_low_stock(warehouse_id int) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    district_id int := random(1, 10);
    threshold int := random(10, 20);
    next_order_id int := (SELECT d_next_o_id FROM district WHERE d_w_id = warehouse_id AND d_id = district_id);
BEGIN
    RETURN (SELECT count(DISTINCT s_i_id) FROM order_line JOIN stock ON s_w_id = warehouse_id AND s_i_id = ol_i_id
            WHERE ol_w_id = warehouse_id AND ol_d_id = district_id
              AND ol_o_id >= next_order_id - 20 AND ol_o_id < next_order_id AND s_quantity < threshold);
END $$;
