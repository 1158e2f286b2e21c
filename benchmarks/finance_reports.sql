-- Finance reports for compare_queries.py --file, on a billing schema in which each table is
-- distributed by its own key. :count is the number of customers, a multiple of 100.
CREATE TABLE regions (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE countries (id int PRIMARY KEY, region_id int NOT NULL, name text NOT NULL, currency text NOT NULL);
CREATE TABLE rates (currency text, day date, rate numeric NOT NULL, PRIMARY KEY (currency, day));
CREATE TABLE customers (id bigint PRIMARY KEY, country_id int NOT NULL, segment text NOT NULL, name text NOT NULL, credit_limit numeric(14, 2) NOT NULL);
CREATE TABLE suppliers (id int PRIMARY KEY, country_id int NOT NULL, name text NOT NULL);
CREATE TABLE products (id int PRIMARY KEY, supplier_id int NOT NULL, category text NOT NULL, cost numeric(14, 2) NOT NULL);
CREATE TABLE invoices (id bigint PRIMARY KEY, customer_id bigint NOT NULL, issued date NOT NULL, due date NOT NULL, status text NOT NULL, currency text NOT NULL, total numeric(14, 2) NOT NULL);
CREATE TABLE invoice_lines (invoice_id bigint, line int, product_id int NOT NULL, quantity int NOT NULL, price numeric(14, 2) NOT NULL, discount numeric(4, 2) NOT NULL, PRIMARY KEY (invoice_id, line));
CREATE TABLE payments (id bigint PRIMARY KEY, invoice_id bigint NOT NULL, paid date NOT NULL, method text NOT NULL, amount numeric(14, 2) NOT NULL, reference text NOT NULL);
CREATE TABLE bank_lines (id bigint PRIMARY KEY, booked date NOT NULL, amount numeric(14, 2) NOT NULL, reference text NOT NULL);
CREATE TABLE disputes (id bigint PRIMARY KEY, payment_id bigint NOT NULL, reason text NOT NULL);
CREATE INDEX ON invoices (customer_id);
CREATE INDEX ON invoices (issued);
CREATE INDEX ON invoice_lines (product_id);
CREATE INDEX ON payments (invoice_id);
INSERT INTO regions SELECT g, 'region ' || g FROM generate_series(0, 4) g;
INSERT INTO countries SELECT g, g % 5, 'country ' || g, 'C' || g % 8 FROM generate_series(0, 24) g;
INSERT INTO rates SELECT 'C' || c, date '2024-01-01' + d, 1 + (c * 37 + d) % 100 * 0.01 FROM generate_series(0, 7) c, generate_series(0, 1199) d;
INSERT INTO customers SELECT g, g * 7 % 25, 'segment ' || g % 7, 'customer ' || g, g % 50 * 500 FROM generate_series(1, :count) g;
INSERT INTO suppliers SELECT g, g * 11 % 25, 'supplier ' || g FROM generate_series(0, :count / 100) g;
INSERT INTO products SELECT g, g * 13 % (:count / 100), 'category ' || g % 41, g % 89 + 0.5 FROM generate_series(0, :count / 5) g;
INSERT INTO invoices SELECT g, 1 + (g::bigint * 7919 % :count) * (g::bigint * 104729 % 997) / 997, date '2024-01-01' + g / (:count / 100), date '2024-01-31' + g / (:count / 100), CASE WHEN g % 11 = 0 THEN 'open' WHEN g % 97 = 0 THEN 'void' ELSE 'paid' END, 'C' || g % 8, g::bigint * 31 % 4999 + 0.25 FROM generate_series(1, 10 * :count) g;
INSERT INTO invoice_lines SELECT id, g, (id * 6151 + g * 389) % (:count / 5), 1 + (id + g * 17) % 50, (id * g) % 199 + 0.75, (id + g) % 10 * 0.01 FROM invoices, generate_series(1, 5) g WHERE g <= 1 + id % 5;
INSERT INTO payments SELECT id * 3 + g, id, issued + (id % 45)::int + g, 'method ' || id % 3, CASE WHEN id % 7 = 0 THEN total / 2 ELSE total END, 'ref-' || id * 3 + g FROM invoices, generate_series(0, 1) g WHERE status = 'paid' AND (g = 0 OR id % 14 = 0);
INSERT INTO bank_lines SELECT id * 5 + 1, paid + 1, amount + (id % 503 = 0)::int, CASE WHEN id % 1009 = 0 THEN 'unknown-' || id ELSE reference END FROM payments WHERE id % 211 <> 0;
INSERT INTO disputes SELECT id / 3, id, 'reason ' || id % 4 FROM payments WHERE id % 303 = 0;
ANALYZE;
-- receivables ageing
SELECT segment, least((date '2026-12-31' - due) / 90, 4), count(*), sum(total) FROM invoices i JOIN customers c ON c.id = customer_id WHERE status = 'open' GROUP BY 1, 2;
-- underpaid invoices
SELECT count(*), sum(total - paid) FROM invoices i JOIN (SELECT invoice_id, sum(amount) AS paid FROM payments GROUP BY 1) p ON p.invoice_id = i.id WHERE paid < total;
-- bank reconciliation
SELECT p.id IS NULL, b.id IS NULL, count(*), sum(coalesce(p.amount, 0) - coalesce(b.amount, 0)) FROM payments p FULL JOIN bank_lines b USING (reference) WHERE p.amount IS DISTINCT FROM b.amount GROUP BY 1, 2;
-- a month's payments missing at the bank
SELECT count(*), sum(amount) FROM payments p WHERE paid BETWEEN '2025-03-01' AND '2025-03-31' AND NOT EXISTS (SELECT FROM bank_lines b WHERE b.reference = p.reference);
-- dormant customers
SELECT segment, count(*) FROM customers c WHERE NOT EXISTS (SELECT FROM invoices WHERE customer_id = c.id AND issued >= '2026-06-01') GROUP BY 1;
-- running balance of a country's customers
SELECT count(*), max(balance) FROM (SELECT sum(total) OVER (PARTITION BY customer_id ORDER BY issued, i.id) AS balance, credit_limit FROM invoices i JOIN customers c ON c.id = customer_id WHERE country_id = 3) s WHERE balance > credit_limit;
-- daily cash position
SELECT paid, sum(sum(amount)) OVER (ORDER BY paid) FROM payments GROUP BY 1;
-- top 3 customers per country
SELECT * FROM (SELECT country_id, c.id, sum(total), rank() OVER (PARTITION BY country_id ORDER BY sum(total) DESC) FROM customers c JOIN invoices ON customer_id = c.id GROUP BY c.id) s WHERE rank <= 3;
-- latest invoice per customer
SELECT status, count(*) FROM (SELECT DISTINCT ON (customer_id) status FROM invoices ORDER BY customer_id, issued DESC, id DESC) s GROUP BY 1;
-- revenue in the base currency
SELECT extract(year FROM issued), sum(total * rate) FROM invoices i JOIN rates r ON r.currency = i.currency AND r.day = issued WHERE status <> 'void' GROUP BY 1;
-- largest open orders of a segment
SELECT i.id, sum(price * quantity * (1 - discount)) AS revenue, issued FROM customers c, invoices i, invoice_lines l WHERE segment = 'segment 2' AND c.id = customer_id AND invoice_id = i.id AND issued < '2025-06-01' GROUP BY i.id, issued ORDER BY revenue DESC, i.id LIMIT 10;
-- domestic revenue of a region
SELECT n.name, sum(price * quantity) FROM customers c, invoices i, invoice_lines l, products p, suppliers s, countries n, regions r WHERE c.id = customer_id AND invoice_id = i.id AND p.id = product_id AND s.id = supplier_id AND c.country_id = s.country_id AND n.id = s.country_id AND r.id = region_id AND r.name = 'region 2' AND issued >= '2025-01-01' AND issued < '2026-01-01' GROUP BY 1;
-- margin by supplier country and year
SELECT n.name, extract(year FROM issued), sum(quantity * (price - cost)) FROM invoice_lines JOIN invoices i ON i.id = invoice_id JOIN products p ON p.id = product_id JOIN suppliers s ON s.id = supplier_id JOIN countries n ON n.id = country_id GROUP BY 1, 2;
-- invoices per customer
SELECT invoice_count, count(*) FROM (SELECT c.id, count(i.id) AS invoice_count FROM customers c LEFT JOIN invoices i ON customer_id = c.id AND status <> 'void' GROUP BY 1) s GROUP BY 1;
-- small orders of a category
SELECT sum(price) FROM invoice_lines l JOIN products p ON p.id = product_id WHERE category = 'category 5' AND quantity < (SELECT 0.2 * avg(quantity) FROM invoice_lines WHERE product_id = p.id);
-- customers with large orders
SELECT c.name, i.id, total FROM customers c JOIN invoices i ON customer_id = c.id WHERE i.id IN (SELECT invoice_id FROM invoice_lines GROUP BY 1 HAVING sum(quantity * price) > 25000) ORDER BY total DESC, i.id LIMIT 100;
-- disputes by country
SELECT n.name, reason, count(*), sum(amount) FROM countries n JOIN customers c ON country_id = n.id JOIN invoices i ON customer_id = c.id JOIN payments p ON invoice_id = i.id JOIN disputes ON payment_id = p.id GROUP BY 1, 2;
-- days to pay
SELECT method, segment, round(avg(paid - issued), 2) FROM payments JOIN invoices i ON i.id = invoice_id JOIN customers c ON c.id = customer_id GROUP BY 1, 2;
-- customers above their credit limit
SELECT count(*) FROM customers c WHERE credit_limit < (SELECT sum(total) FROM invoices WHERE customer_id = c.id AND status = 'open');
-- duplicate invoices of a quarter
SELECT count(*) FROM invoices a JOIN invoices b ON b.customer_id = a.customer_id AND b.total = a.total AND b.id > a.id WHERE a.issued BETWEEN '2025-01-01' AND '2025-03-31';
