-- The twelve consistency conditions of TPC-C. Each query counts violations.

-- 1 and 8: a warehouse's payments are those of its districts, and of its history.
SELECT count(*) FROM warehouse
FULL JOIN (SELECT d_w_id, sum(d_ytd) FROM district GROUP BY 1) districts (w_id, total) USING (w_id)
FULL JOIN (SELECT h_w_id, sum(h_amount) FROM history GROUP BY 1) payments (w_id, total) USING (w_id)
WHERE (w_ytd = districts.total AND w_ytd = payments.total) IS NOT TRUE;

-- 2, 3, 9 and 11: a district's order ids are dense, and its payments are those of its history. Condition 11 holds as
-- specified only before the first delivery, so the deliveries are added to its 2,100.
SELECT count(*) FROM district
FULL JOIN (SELECT o_w_id, o_d_id, max(o_id), count(*) FROM customer_order GROUP BY 1, 2)
    placed (d_w_id, d_id) USING (d_w_id, d_id)
FULL JOIN (SELECT no_w_id, no_d_id, min(no_o_id), max(no_o_id), count(*) FROM new_order GROUP BY 1, 2)
    pending (d_w_id, d_id) USING (d_w_id, d_id)
FULL JOIN (SELECT h_w_id, h_d_id, sum(h_amount) FROM history GROUP BY 1, 2) payments (d_w_id, d_id) USING (d_w_id, d_id)
FULL JOIN (SELECT c_w_id, c_d_id, sum(c_delivery_cnt) FROM customer GROUP BY 1, 2)
    deliveries (d_w_id, d_id) USING (d_w_id, d_id)
WHERE (placed.max = d_next_o_id - 1 AND d_ytd = payments.sum
       AND placed.count - coalesce(pending.count, 0) = 2100 + deliveries.sum) IS NOT TRUE
   OR pending.max <> d_next_o_id - 1 OR pending.count <> pending.max - pending.min + 1;

-- 4 to 7: an order has its lines, and either a carrier and delivered lines or a row in new_order.
SELECT count(*) FROM customer_order
FULL JOIN (SELECT ol_w_id, ol_d_id, ol_o_id, count(*), count(ol_delivery_d) FROM order_line GROUP BY 1, 2, 3)
    lines (o_w_id, o_d_id, o_id, line_count, delivered_count) USING (o_w_id, o_d_id, o_id)
FULL JOIN new_order ON (no_w_id, no_d_id, no_o_id) = (o_w_id, o_d_id, o_id)
WHERE (o_ol_cnt = line_count AND (o_carrier_id IS NULL) = (no_o_id IS NOT NULL)
       AND delivered_count = CASE WHEN o_carrier_id IS NULL THEN 0 ELSE line_count END) IS NOT TRUE;

-- 10 and 12: a customer's balance is the delivered amount minus the payments.
SELECT count(*) FROM customer
FULL JOIN (SELECT h_c_w_id, h_c_d_id, h_c_id, sum(h_amount) FROM history GROUP BY 1, 2, 3)
    payments (c_w_id, c_d_id, c_id) USING (c_w_id, c_d_id, c_id)
FULL JOIN (SELECT o_w_id, o_d_id, o_c_id, sum(ol_amount)
           FROM customer_order JOIN order_line ON (ol_w_id, ol_d_id, ol_o_id) = (o_w_id, o_d_id, o_id)
           WHERE ol_delivery_d IS NOT NULL GROUP BY 1, 2, 3) delivered (c_w_id, c_d_id, c_id) USING (c_w_id, c_d_id, c_id)
WHERE (c_balance = coalesce(delivered.sum, 0) - payments.sum AND c_ytd_payment = payments.sum) IS NOT TRUE;
