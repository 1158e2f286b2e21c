-- Condition 1 of the specification's clause 3.3.2, and 8. Each query counts violations.
SELECT count(*) FROM warehouse
LEFT JOIN (SELECT d_w_id, sum(d_ytd) AS district_total FROM district GROUP BY 1) d ON d_w_id = w_id
LEFT JOIN (SELECT h_w_id, sum(h_amount) AS paid FROM history GROUP BY 1) h ON h_w_id = w_id
WHERE (district_total, paid) IS DISTINCT FROM (w_ytd, w_ytd);

-- Conditions 2, 3, 9 and 11. Each delivery adds one to the difference of 2100 in condition 11.
SELECT count(*) FROM district
LEFT JOIN (SELECT o_w_id, o_d_id, max(o_id) AS last_id, count(*) AS order_count FROM orders GROUP BY 1, 2) o
    ON o_w_id = d_w_id AND o_d_id = d_id
LEFT JOIN (SELECT no_w_id, no_d_id, min(no_o_id) AS first_new_id, max(no_o_id) AS last_new_id, count(*) AS new_count
           FROM new_order GROUP BY 1, 2) n ON no_w_id = d_w_id AND no_d_id = d_id
LEFT JOIN (SELECT h_w_id, h_d_id, sum(h_amount) AS paid FROM history GROUP BY 1, 2) h
    ON h_w_id = d_w_id AND h_d_id = d_id
LEFT JOIN (SELECT c_w_id, c_d_id, sum(c_delivery_cnt) AS delivery_count FROM customer GROUP BY 1, 2) c
    ON c_w_id = d_w_id AND c_d_id = d_id
WHERE (last_id, paid, order_count - coalesce(new_count, 0))
          IS DISTINCT FROM (d_next_o_id - 1, d_ytd, 2100 + delivery_count)
   OR last_new_id <> last_id OR new_count <> last_new_id - first_new_id + 1;

-- Condition 5.
SELECT count(*) FROM orders FULL JOIN new_order ON no_w_id = o_w_id AND no_d_id = o_d_id AND no_o_id = o_id
WHERE o_id IS NULL OR (o_carrier_id IS NULL) = (no_o_id IS NULL);

-- Conditions 6 and 7. Condition 4 follows from 6.
SELECT count(*) FROM orders
FULL JOIN (SELECT ol_w_id, ol_d_id, ol_o_id, count(*) AS line_count, count(ol_delivery_d) AS delivered_count
           FROM order_line GROUP BY 1, 2, 3) l ON ol_w_id = o_w_id AND ol_d_id = o_d_id AND ol_o_id = o_id
WHERE line_count IS DISTINCT FROM o_ol_cnt
   OR delivered_count <> CASE WHEN o_carrier_id IS NULL THEN 0 ELSE o_ol_cnt END;

-- Conditions 10 and 12.
SELECT count(*) FROM customer
LEFT JOIN (SELECT o_w_id, o_d_id, o_c_id, sum(ol_amount) AS delivered
           FROM orders JOIN order_line ON ol_w_id = o_w_id AND ol_d_id = o_d_id AND ol_o_id = o_id
           WHERE ol_delivery_d IS NOT NULL AND ol_amount <> 0 GROUP BY 1, 2, 3) o
    ON o_w_id = c_w_id AND o_d_id = c_d_id AND o_c_id = c_id
LEFT JOIN (SELECT h_c_w_id, h_c_d_id, h_c_id, sum(h_amount) AS paid FROM history GROUP BY 1, 2, 3) h
    ON h_c_w_id = c_w_id AND h_c_d_id = c_d_id AND h_c_id = c_id
WHERE (c_balance + paid, c_ytd_payment) IS DISTINCT FROM (coalesce(delivered, 0), paid);

-- Beyond the specification: the stock has supplied exactly the lines of the entered orders.
SELECT (SELECT sum(s_ytd) FROM stock) - (SELECT coalesce(sum(ol_quantity), 0) FROM order_line WHERE ol_o_id > 3000);
