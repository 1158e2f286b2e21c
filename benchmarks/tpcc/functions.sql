-- The five transactions. Each is correct at READ COMMITTED and at REPEATABLE READ.

CREATE FUNCTION format_last_name(number int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$
DECLARE
    syllables text[] := '{BAR,OUGHT,ABLE,PRI,PRES,ESE,ANTI,CALLY,ATION,EING}';
BEGIN
    RETURN syllables[number / 100 + 1] || syllables[number / 10 % 10 + 1] || syllables[number % 10 + 1];
END $$;

-- Returns the middle one of the customers with a last name, in the order of their first names.
CREATE FUNCTION find_customer(warehouse_id int, district_id int, name_number int) RETURNS int
STABLE LANGUAGE plpgsql AS $$
DECLARE
    last_name text := format_last_name(name_number);
    ids int[];
BEGIN
    SELECT array_agg(c_id ORDER BY c_first) INTO ids FROM customer
    WHERE c_w_id = warehouse_id AND c_d_id = district_id AND c_last = last_name;
    RETURN ids[(cardinality(ids) + 1) / 2];
END $$;

-- pgbench has no arrays, so it sends a line as (supplying warehouse * 1000000 + item) * 100 + quantity.
CREATE FUNCTION enter_order(warehouse_id int, district_id int, customer_id int, packed_lines bigint[],
                            OUT order_id int, OUT last_name text, OUT credit text, OUT total numeric,
                            OUT line_descriptions text[])
LANGUAGE plpgsql AS $$
DECLARE
    warehouse_tax numeric;
    district_tax numeric;
    discount numeric;
BEGIN
    SELECT w_tax, c_discount, c_last, c_credit INTO STRICT warehouse_tax, discount, last_name, credit
    FROM warehouse JOIN customer ON c_w_id = w_id
    WHERE w_id = warehouse_id AND c_d_id = district_id AND c_id = customer_id;

    UPDATE district SET d_next_o_id = d_next_o_id + 1 WHERE d_w_id = warehouse_id AND d_id = district_id
    RETURNING d_next_o_id - 1, d_tax INTO STRICT order_id, district_tax;

    INSERT INTO orders VALUES (
        warehouse_id, district_id, order_id, customer_id, now(), NULL, cardinality(packed_lines),
        warehouse_id * 100000000::bigint < ALL (packed_lines)
            AND (warehouse_id + 1) * 100000000::bigint > ALL (packed_lines));
    INSERT INTO new_order VALUES (warehouse_id, district_id, order_id);

    WITH lines AS (
        SELECT number, (packed / 100000000)::int AS supplier_id, (packed / 100 % 1000000)::int AS item_id,
               (packed % 100)::int AS quantity
        FROM unnest(packed_lines) WITH ORDINALITY AS line (packed, number)
    ), supplies AS (
        UPDATE stock
        SET s_quantity = s_quantity - quantity + CASE WHEN s_quantity - quantity < 10 THEN 91 ELSE 0 END,
            s_ytd = s_ytd + quantity,
            s_order_cnt = s_order_cnt + line_count,
            s_remote_cnt = s_remote_cnt + CASE WHEN s_w_id = warehouse_id THEN 0 ELSE line_count END
        FROM (SELECT supplier_id, item_id, sum(quantity) AS quantity, count(*) AS line_count
              FROM lines GROUP BY 1, 2 ORDER BY 1, 2) demands, item
        WHERE s_w_id = supplier_id AND s_i_id = item_id AND i_id = s_i_id
        RETURNING s_w_id, s_i_id, s_quantity, i_name, i_price,
            CASE WHEN i_data LIKE '%ORIGINAL%' AND s_data LIKE '%ORIGINAL%' THEN 'B' ELSE 'G' END AS brand,
            CASE district_id WHEN 1 THEN s_dist_01 WHEN 2 THEN s_dist_02 WHEN 3 THEN s_dist_03
                WHEN 4 THEN s_dist_04 WHEN 5 THEN s_dist_05 WHEN 6 THEN s_dist_06 WHEN 7 THEN s_dist_07
                WHEN 8 THEN s_dist_08 WHEN 9 THEN s_dist_09 ELSE s_dist_10 END AS district_info
    ), supplied_lines AS (
        SELECT * FROM lines JOIN supplies ON s_w_id = supplier_id AND s_i_id = item_id
    ), insertion AS (
        INSERT INTO order_line
        SELECT warehouse_id, district_id, order_id, number, item_id, supplier_id, NULL, quantity,
               quantity * i_price, district_info
        FROM supplied_lines
    )
    SELECT round(sum(quantity * i_price) * (1 - discount) * (1 + warehouse_tax + district_tax), 2),
           array_agg(concat_ws(' ', i_name, s_quantity, brand, i_price) ORDER BY number)
    INTO total, line_descriptions FROM supplied_lines;

    IF cardinality(line_descriptions) IS DISTINCT FROM cardinality(packed_lines) THEN
        RAISE foreign_key_violation USING MESSAGE = 'an item of the order does not exist';
    END IF;
END $$;

-- An error would end a pgbench client, so this function rolls back an order with an unused item.
CREATE FUNCTION enter_invalid_order(warehouse_id int, district_id int, customer_id int, packed_lines bigint[])
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    packed_lines[cardinality(packed_lines)] := (warehouse_id * 1000000::bigint + 100001) * 100 + 1;
    PERFORM enter_order(warehouse_id, district_id, customer_id, packed_lines);
    RAISE 'an order with the unused item 100001 was accepted';
EXCEPTION WHEN foreign_key_violation THEN
    NULL;
END $$;

-- `customer_id` is 0 if `name_number` selects the customer.
CREATE FUNCTION enter_payment(warehouse_id int, district_id int, customer_warehouse_id int,
                              customer_district_id int, INOUT customer_id int, name_number int, amount numeric,
                              OUT warehouse_address text, OUT district_address text,
                              OUT customer_details text, OUT balance numeric)
LANGUAGE plpgsql AS $$
DECLARE
    warehouse_name text;
    district_name text;
BEGIN
    IF customer_id = 0 THEN
        customer_id := find_customer(customer_warehouse_id, customer_district_id, name_number);
    END IF;

    UPDATE customer
    SET c_balance = c_balance - amount, c_ytd_payment = c_ytd_payment + amount, c_payment_cnt = c_payment_cnt + 1,
        c_data = CASE c_credit WHEN 'GC' THEN c_data
                 ELSE left(concat_ws(' ', c_id, c_d_id, c_w_id, district_id, warehouse_id, amount, c_data), 500) END
    WHERE c_w_id = customer_warehouse_id AND c_d_id = customer_district_id AND c_id = customer_id
    RETURNING concat_ws(' ', c_first, c_middle, c_last, c_street_1, c_street_2, c_city, c_state, c_zip, c_phone,
                        c_since, c_credit, c_credit_lim, c_discount,
                        CASE c_credit WHEN 'BC' THEN left(c_data, 200) END), c_balance
    INTO STRICT customer_details, balance;

    UPDATE district SET d_ytd = d_ytd + amount WHERE d_w_id = warehouse_id AND d_id = district_id
    RETURNING d_name, concat_ws(' ', d_street_1, d_street_2, d_city, d_state, d_zip)
    INTO STRICT district_name, district_address;

    UPDATE warehouse SET w_ytd = w_ytd + amount WHERE w_id = warehouse_id
    RETURNING w_name, concat_ws(' ', w_street_1, w_street_2, w_city, w_state, w_zip)
    INTO STRICT warehouse_name, warehouse_address;

    INSERT INTO history VALUES (warehouse_id, district_id, customer_warehouse_id, customer_district_id,
                                customer_id, now(), amount, warehouse_name || '    ' || district_name);
END $$;

-- Returns the lines of the customer's latest order. `customer_id` is as in enter_payment().
CREATE FUNCTION get_order_status(warehouse_id int, district_id int, customer_id int, name_number int)
RETURNS TABLE (customer_name text, balance numeric, order_id int, entry_time timestamptz, carrier_id int,
               item_id int, supplier_id int, quantity int, amount numeric, delivery_time timestamptz)
STABLE LANGUAGE plpgsql AS $$
DECLARE
    expected_line_count int;
    line_count int;
BEGIN
    IF customer_id = 0 THEN
        customer_id := find_customer(warehouse_id, district_id, name_number);
    END IF;

    SELECT concat_ws(' ', c_first, c_middle, c_last), c_balance INTO STRICT customer_name, balance
    FROM customer WHERE c_w_id = warehouse_id AND c_d_id = district_id AND c_id = customer_id;

    SELECT o_id, o_entry_d, o_carrier_id, o_ol_cnt INTO STRICT order_id, entry_time, carrier_id, expected_line_count
    FROM orders WHERE o_w_id = warehouse_id AND o_d_id = district_id AND o_c_id = customer_id
    ORDER BY o_id DESC LIMIT 1;

    RETURN QUERY
    SELECT customer_name, balance, order_id, entry_time, carrier_id,
           ol_i_id, ol_supply_w_id, ol_quantity, ol_amount, ol_delivery_d
    FROM order_line WHERE ol_w_id = warehouse_id AND ol_d_id = district_id AND ol_o_id = order_id;
    GET DIAGNOSTICS line_count = ROW_COUNT;
    ASSERT line_count = expected_line_count;
END $$;

-- Delivers the oldest new order of each district, and returns the number of orders.
CREATE FUNCTION deliver_orders(warehouse_id int, carrier_id int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
    order_count int := 0;
    order_id int;
    customer_id int;
    total numeric;
BEGIN
    FOR district_id IN 1..10 LOOP
        -- At READ COMMITTED, a concurrent delivery can delete the order first.
        LOOP
            SELECT no_o_id INTO order_id FROM new_order WHERE no_w_id = warehouse_id AND no_d_id = district_id
            ORDER BY no_o_id LIMIT 1;
            EXIT WHEN NOT FOUND;
            DELETE FROM new_order WHERE no_w_id = warehouse_id AND no_d_id = district_id AND no_o_id = order_id;
            EXIT WHEN FOUND;
        END LOOP;
        CONTINUE WHEN order_id IS NULL;

        UPDATE orders SET o_carrier_id = carrier_id
        WHERE o_w_id = warehouse_id AND o_d_id = district_id AND o_id = order_id
        RETURNING o_c_id INTO STRICT customer_id;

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

-- Counts the items of the district's last 20 orders whose stock is below `threshold`.
CREATE FUNCTION count_low_stock(warehouse_id int, district_id int, threshold int) RETURNS int
STABLE LANGUAGE plpgsql AS $$
DECLARE
    next_order_id int;
BEGIN
    SELECT d_next_o_id INTO STRICT next_order_id FROM district WHERE d_w_id = warehouse_id AND d_id = district_id;
    RETURN (SELECT count(DISTINCT s_i_id) FROM order_line JOIN stock ON s_w_id = ol_w_id AND s_i_id = ol_i_id
            WHERE ol_w_id = warehouse_id AND ol_d_id = district_id
              AND ol_o_id >= next_order_id - 20 AND ol_o_id < next_order_id AND s_quantity < threshold);
END $$;
