-- The mix of TPC-C, without keying or think times. Each client has a home warehouse, and 1% of the orders roll back.
\set warehouse_id 1 + :client_id % :warehouse_count
\set choice random(1, 10000)
\if :choice <= 45
BEGIN;
SELECT enter_order(:warehouse_id, :warehouse_count, true);
ROLLBACK;
\elif :choice <= 4500
SELECT enter_order(:warehouse_id, :warehouse_count, false);
\elif :choice <= 8800
SELECT * FROM record_payment(:warehouse_id, :warehouse_count);
\elif :choice <= 9200
SELECT * FROM get_order_status(:warehouse_id);
\elif :choice <= 9600
SELECT deliver_orders(:warehouse_id);
\else
SELECT count_low_stock(:warehouse_id);
\endif
