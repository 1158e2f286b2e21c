-- Statements for compare_queries.py after the shapes in Gitea, Redmine, Mastodon, Discourse, Django
-- and billing applications, on skewed data. :count is the number of statuses, at least 100,000.
CREATE TABLE users (id bigint PRIMARY KEY, login text NOT NULL, email text NOT NULL, kind int NOT NULL, visibility int NOT NULL, domain text, suspended_at timestamptz, created_at timestamptz NOT NULL);
INSERT INTO users SELECT i, 'user' || i, 'User' || i || '@example.org', (i % 50 = 0)::int, (i % 17 = 0)::int * 2, CASE WHEN i % 4 > 0 THEN 'host' || (i % 97) * (i % 3) END, CASE WHEN i % 211 = 0 THEN timestamptz '2024-05-01' END, timestamptz '2020-01-01' + i * interval '1 minute' FROM generate_series(1, :count / 20) i;
CREATE UNIQUE INDEX ON users (login);
CREATE INDEX ON users (lower(email));
CREATE INDEX ON users (domain, id);
CREATE TABLE repositories (id bigint PRIMARY KEY, owner_id bigint NOT NULL, name text NOT NULL, is_private boolean NOT NULL, updated_unix bigint NOT NULL);
INSERT INTO repositories SELECT i, 1 + floor(power(i * 7919 % 10007 / 10007.0::float8, 3) * (:count / 20)), 'repo' || i, i % 3 = 0, i * 104729 % 1000003 FROM generate_series(1::bigint, :count / 50) i;
CREATE INDEX ON repositories (owner_id);
CREATE INDEX ON repositories (updated_unix);
CREATE TABLE accesses (id bigint PRIMARY KEY, user_id bigint NOT NULL, repo_id bigint NOT NULL, mode int NOT NULL);
INSERT INTO accesses SELECT i, 1 + i % (:count / 20), 1 + i * 7919 % 1000003 % (:count / 50), i % 4 FROM generate_series(1::bigint, :count / 5) i;
CREATE INDEX ON accesses (user_id, repo_id);
CREATE TABLE issues (id bigint PRIMARY KEY, repo_id bigint NOT NULL, poster_id bigint NOT NULL, assignee_id bigint, parent_id bigint, title text NOT NULL, is_closed boolean NOT NULL, is_pull boolean NOT NULL, priority int NOT NULL, updated_unix bigint NOT NULL);
INSERT INTO issues SELECT i, 1 + floor(power(i * 7919 % 100003 / 100003.0::float8, 4) * (:count / 50)), 1 + floor(power(i * 6151 % 100019 / 100019.0::float8, 3) * (:count / 20)), CASE WHEN i % 3 = 0 THEN 1 + i * 31 % (:count / 20) END, CASE WHEN i % 10 IN (1, 2, 3) AND i > 1 THEN i - 1 END, 'issue ' || md5(i::text), i % 11 > 0, i % 4 = 0, i % 5, i * 10 + i * 7919 % 5003 FROM generate_series(1::bigint, :count / 2) i;
CREATE INDEX ON issues (repo_id);
CREATE INDEX ON issues (poster_id);
CREATE INDEX ON issues (assignee_id);
CREATE INDEX ON issues (parent_id);
CREATE INDEX ON issues (is_closed);
CREATE INDEX ON issues (updated_unix);
CREATE TABLE issue_labels (id bigint PRIMARY KEY, issue_id bigint NOT NULL, label_id bigint NOT NULL);
INSERT INTO issue_labels SELECT i, 1 + (i - 1) / 2 * 2, 1 + i % 2 + 2 * floor(power(i * 7919 % 100003 / 100003.0::float8, 4) * (:count / 400)) FROM generate_series(1::bigint, :count / 2) i;
CREATE INDEX ON issue_labels (issue_id, label_id);
CREATE INDEX ON issue_labels (label_id);
CREATE TABLE statuses (id bigint PRIMARY KEY, account_id bigint NOT NULL, reblog_of_id bigint, in_reply_to_id bigint, visibility int NOT NULL, is_local boolean NOT NULL, deleted_at timestamptz, body text NOT NULL, created_at timestamptz NOT NULL);
INSERT INTO statuses SELECT i, 1 + floor(power(i * 7919 % 1000003 / 1000003.0::float8, 3) * (:count / 20)), CASE WHEN i % 7 = 0 THEN i - 5 END, CASE WHEN i % 5 IN (1, 2) AND i > 1 THEN i - 1 END, CASE WHEN i % 23 = 0 THEN 3 WHEN i % 6 = 0 THEN 1 ELSE 0 END, i % 41 = 0, CASE WHEN i % 101 = 0 THEN timestamptz '2025-01-01' END, repeat(md5(i::text), 3), timestamptz '2024-01-01' + i * interval '1 minute' FROM generate_series(1::bigint, :count) i;
CREATE INDEX ON statuses (account_id, id DESC, visibility) WHERE deleted_at IS NULL;
CREATE INDEX ON statuses (id DESC, account_id) WHERE is_local AND deleted_at IS NULL AND visibility = 0;
CREATE INDEX ON statuses (reblog_of_id, account_id);
CREATE INDEX ON statuses (in_reply_to_id) WHERE in_reply_to_id IS NOT NULL;
CREATE TABLE follows (id bigint PRIMARY KEY, account_id bigint NOT NULL, target_account_id bigint NOT NULL);
INSERT INTO follows SELECT i, 1 + i % (:count / 20), 1 + floor(power(i * 6151 % 100019 / 100019.0::float8, 3) * (:count / 20)) FROM generate_series(1::bigint, :count / 2) i;
CREATE INDEX ON follows (account_id, target_account_id);
CREATE INDEX ON follows (target_account_id);
CREATE TABLE status_tags (tag_id bigint, status_id bigint, PRIMARY KEY (tag_id, status_id));
INSERT INTO status_tags SELECT 1 + floor(power(i * 6151 % 100019 / 100019.0::float8, 4) * (:count / 100)), i * 2 FROM generate_series(1::bigint, :count / 2) i;
CREATE INDEX ON status_tags (status_id);
CREATE TABLE invoices (id bigint PRIMARY KEY, customer_id bigint NOT NULL, number text NOT NULL, state text NOT NULL, currency text NOT NULL, total numeric(14, 2) NOT NULL, issued_on date NOT NULL, due_on date NOT NULL);
INSERT INTO invoices SELECT i, 1 + floor(power(i * 7919 % 100003 / 100003.0::float8, 2) * (:count / 20)), 'INV-' || lpad(i::text, 8, '0'), CASE WHEN i % 499 = 0 THEN 'disputed' WHEN i % 37 = 0 THEN 'open' ELSE 'paid' END, CASE WHEN i % 9 = 0 THEN 'USD' ELSE 'EUR' END, i * 37 % 100000 / 100.0, date '2020-01-01' + (i / 100)::int, date '2020-01-31' + (i / 100)::int FROM generate_series(1::bigint, :count / 2) i;
CREATE INDEX ON invoices (customer_id, issued_on);
CREATE INDEX ON invoices (state, due_on);
CREATE INDEX ON invoices (issued_on);
CREATE UNIQUE INDEX ON invoices (number);
CREATE TABLE payments (id bigint PRIMARY KEY, invoice_id bigint NOT NULL, amount numeric(14, 2) NOT NULL, state text NOT NULL, created_at timestamptz NOT NULL);
INSERT INTO payments SELECT i, 1 + i * 5 / 6, i * 37 % 50000 / 100.0, CASE WHEN i % 29 = 0 THEN 'failed' ELSE 'settled' END, timestamptz '2020-01-01' + i * interval '12 minutes' FROM generate_series(1::bigint, :count / 2) i;
CREATE INDEX ON payments (invoice_id);
CREATE INDEX ON payments (created_at);
CREATE TABLE entries (id bigint PRIMARY KEY, transfer_id bigint NOT NULL, account_id bigint NOT NULL, amount bigint NOT NULL, posted_at timestamptz NOT NULL);
INSERT INTO entries SELECT i, i / 2, 1 + floor(power(i * 7919 % 1000003 / 1000003.0::float8, 4) * (:count / 20)), (i / 2 % 997) * (i % 2 * 2 - 1), timestamptz '2024-01-01' + i / 2 * interval '1 minute' FROM generate_series(2::bigint, :count + 1) i;
CREATE INDEX ON entries (account_id, posted_at, id);
CREATE INDEX ON entries (transfer_id);
CREATE TABLE jobs (id bigint PRIMARY KEY, queue text NOT NULL, priority int NOT NULL, run_at timestamptz NOT NULL, locked_at timestamptz, finished_at timestamptz);
INSERT INTO jobs SELECT i, (ARRAY['default', 'default', 'mail', 'default', 'billing'])[1 + i % 5], i % 3, timestamptz '2024-01-01' + i * interval '1 minute', CASE WHEN i % 1000 = 0 THEN timestamptz '2024-01-01' END, CASE WHEN i % 25 > 0 AND i % 26 > 0 THEN timestamptz '2024-01-02' + i * interval '1 minute' END FROM generate_series(1, :count / 2) i;
CREATE INDEX ON jobs (priority, run_at) WHERE finished_at IS NULL;
CREATE INDEX ON jobs (finished_at) WHERE finished_at IS NOT NULL;
VACUUM ANALYZE;
-- gitea: visible repositories
SELECT id, name FROM repositories r WHERE (NOT is_private AND owner_id NOT IN (SELECT id FROM users WHERE kind = 1 AND visibility IN (2))) OR id IN (SELECT repo_id FROM accesses WHERE user_id = %(1)s AND mode > 0) OR owner_id = %(2)s ORDER BY updated_unix DESC, id LIMIT 20;
\bind ["77", "77"]
-- gitea: open issues of large repository
SELECT id, title FROM issues WHERE repo_id = %(1)s AND is_closed = %(2)s AND is_pull = %(3)s ORDER BY updated_unix DESC, id DESC LIMIT 20;
\bind ["1", "false", "false"]
-- gitea: open issues of small repository
SELECT id, title FROM issues WHERE repo_id = %(1)s AND is_closed = %(2)s AND is_pull = %(3)s ORDER BY updated_unix DESC, id DESC LIMIT 20;
\bind ["700", "true", "false"]
-- gitea: issues with two labels
SELECT i.id FROM issues i JOIN issue_labels a ON a.issue_id = i.id AND a.label_id = %(1)s JOIN issue_labels b ON b.issue_id = i.id AND b.label_id = %(2)s ORDER BY i.id DESC LIMIT 20;
\bind ["1", "90"]
-- gitea: issue counts of user
SELECT repo_id, count(*) FROM issues WHERE repo_id IN (SELECT repo_id FROM accesses WHERE user_id = %(1)s) AND NOT is_pull GROUP BY repo_id ORDER BY 1;
\bind ["77"]
-- gitea: issues without label
SELECT id FROM issues WHERE repo_id = %(1)s AND id NOT IN (SELECT issue_id FROM issue_labels WHERE label_id = %(2)s) ORDER BY id DESC LIMIT 20;
\bind ["300", "40"]
-- redmine: my issues
SELECT i.id, r.name, u.login FROM issues i JOIN repositories r ON r.id = i.repo_id LEFT JOIN users u ON u.id = i.assignee_id WHERE (i.poster_id = %(1)s OR i.assignee_id = %(2)s) AND (NOT r.is_private OR EXISTS (SELECT 1 FROM accesses a WHERE a.repo_id = r.id AND a.user_id = %(3)s)) ORDER BY i.priority DESC, i.id DESC LIMIT 25;
\bind ["900", "900", "900"]
-- redmine: subtasks
WITH RECURSIVE tree AS (SELECT id, 0 AS depth FROM issues WHERE id = %(1)s UNION ALL SELECT c.id, depth + 1 FROM issues c JOIN tree t ON c.parent_id = t.id) SELECT * FROM tree ORDER BY id;
\bind ["5000"]
-- redmine: issue or children
SELECT i.id FROM issues i LEFT JOIN issues p ON p.id = i.parent_id WHERE i.repo_id = %(1)s AND (p.id IS NULL OR p.is_closed) ORDER BY i.id LIMIT 50;
\bind ["300"]
-- mastodon: local timeline
SELECT s.id FROM statuses s JOIN users a ON a.id = s.account_id WHERE s.is_local AND s.deleted_at IS NULL AND s.visibility = %(1)s AND s.reblog_of_id IS NULL AND a.suspended_at IS NULL AND s.id < %(2)s ORDER BY s.id DESC LIMIT 20;
\bind ["0", "90000000"]
-- mastodon: home timeline
SELECT s.id FROM statuses s WHERE s.deleted_at IS NULL AND s.account_id IN (SELECT target_account_id FROM follows WHERE account_id = %(1)s) AND s.visibility <> 3 ORDER BY s.id DESC LIMIT 20;
\bind ["321"]
-- mastodon: popular tag
SELECT s.id, s.body FROM statuses s JOIN status_tags t ON t.status_id = s.id JOIN users a ON a.id = s.account_id WHERE t.tag_id = %(1)s AND s.visibility = 0 AND s.deleted_at IS NULL AND a.suspended_at IS NULL ORDER BY s.id DESC LIMIT 20;
\bind ["1"]
-- mastodon: rare tags
SELECT s.id FROM statuses s JOIN status_tags t ON t.status_id = s.id WHERE t.tag_id IN (%(1)s, %(2)s) AND s.visibility = 0 GROUP BY s.id ORDER BY s.id DESC LIMIT 20;
\bind ["400", "401"]
-- mastodon: followers page
SELECT a.id, a.login FROM users a JOIN follows f ON f.account_id = a.id WHERE f.target_account_id = %(1)s ORDER BY f.id DESC LIMIT 40;
\bind ["1"]
-- mastodon: suggestions
SELECT b.target_account_id, count(*) FROM follows a JOIN follows b ON b.account_id = a.target_account_id WHERE a.account_id = %(1)s AND NOT EXISTS (SELECT 1 FROM follows c WHERE c.account_id = %(2)s AND c.target_account_id = b.target_account_id) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
\bind ["321", "321"]
-- mastodon: active domains
SELECT a.domain, count(*) FROM statuses s JOIN users a ON a.id = s.account_id WHERE s.id BETWEEN %(1)s AND %(2)s GROUP BY a.domain ORDER BY 2 DESC, 1 LIMIT 20;
\bind ["50000", "51440"]
-- discourse: replies to user
SELECT r.id FROM statuses r JOIN statuses p ON p.id = r.in_reply_to_id WHERE p.account_id = %(1)s AND p.deleted_at IS NULL AND r.account_id <> p.account_id ORDER BY r.created_at DESC LIMIT 30;
\bind ["800"]
-- discourse: last post of each user
SELECT u.id, (SELECT max(s.id) FROM statuses s WHERE s.account_id = u.id AND s.deleted_at IS NULL) FROM users u WHERE u.domain = %(1)s ORDER BY u.id LIMIT 30;
\bind ["host0"]
-- django: login
SELECT id FROM users WHERE lower(email) = lower(%(1)s) OR login = %(2)s ORDER BY id LIMIT 1;
\bind ["User1234@example.org", "User1234@example.org"]
-- django: annotated page
SELECT r.id, count(i.id) FROM repositories r LEFT JOIN issues i ON i.repo_id = r.id AND NOT i.is_closed WHERE r.id > %(1)s GROUP BY r.id ORDER BY r.id LIMIT 25;
\bind ["500"]
-- django: distinct after join
SELECT DISTINCT u.id, u.login FROM users u JOIN invoices v ON v.customer_id = u.id WHERE v.state = %(1)s ORDER BY u.login LIMIT 25;
\bind ["disputed"]
-- django: date hierarchy
SELECT min(issued_on), max(issued_on) FROM invoices WHERE currency = %(1)s;
\bind ["USD"]
-- billing: overdue with payments
SELECT v.id, v.total - coalesce(sum(p.amount), 0) FROM invoices v LEFT JOIN payments p ON p.invoice_id = v.id AND p.state = 'settled' WHERE v.state = %(1)s AND v.due_on < %(2)s GROUP BY v.id HAVING v.total > coalesce(sum(p.amount), 0) ORDER BY v.id;
\bind ["open", "2020-04-01"]
-- billing: customer with grouped subquery
SELECT v.number, paid.amount FROM invoices v LEFT JOIN (SELECT invoice_id, sum(amount) AS amount FROM payments GROUP BY invoice_id) paid ON paid.invoice_id = v.id WHERE v.id = %(1)s;
\bind ["4321"]
-- billing: latest invoice of customers
SELECT u.id, v.number FROM users u CROSS JOIN LATERAL (SELECT number FROM invoices WHERE customer_id = u.id ORDER BY issued_on DESC, id DESC LIMIT 1) v WHERE u.id BETWEEN %(1)s AND %(2)s ORDER BY u.id;
\bind ["1", "50"]
-- billing: daily revenue
SELECT p.created_at::date, v.currency, sum(p.amount) FROM payments p JOIN invoices v ON v.id = p.invoice_id WHERE p.created_at >= %(1)s AND p.created_at < %(2)s GROUP BY 1, 2 ORDER BY 1, 2;
\bind ["2020-03-01", "2020-03-08"]
-- ledger: statement page
SELECT e.id, e.amount, o.account_id FROM entries e JOIN entries o ON o.transfer_id = e.transfer_id AND o.id <> e.id WHERE e.account_id = %(1)s AND (e.posted_at, e.id) < (%(2)s, %(3)s) ORDER BY e.posted_at DESC, e.id DESC LIMIT 50;
\bind ["1", "2024-01-20", "99999999"]
-- ledger: transfers between accounts
SELECT count(*), sum(a.amount) FROM entries a WHERE a.account_id = %(1)s AND EXISTS (SELECT 1 FROM entries b WHERE b.transfer_id = a.transfer_id AND b.account_id = %(2)s);
\bind ["1", "600"]
-- ledger: last entries
SELECT DISTINCT ON (account_id) account_id, amount FROM entries WHERE account_id = ANY (%(1)s::bigint[]) ORDER BY account_id, posted_at DESC, id DESC;
\bind ["{200,300,400,500}"]
-- jobs: next
SELECT id FROM jobs WHERE finished_at IS NULL AND queue IN (%(1)s, %(2)s) AND run_at <= %(3)s AND (locked_at IS NULL OR locked_at < %(4)s) ORDER BY priority, run_at LIMIT 5;
\bind ["mail", "billing", "2030-01-01", "2023-01-01"]
-- dense rank
SELECT id FROM (SELECT id, dense_rank() OVER (ORDER BY issued_on DESC) r FROM invoices) t WHERE r <= %(1)s ORDER BY id;
\bind ["2"]
-- offset in an index
SELECT id, title FROM issues ORDER BY updated_unix DESC, id LIMIT 20 OFFSET %(1)s;
\bind ["2000"]
-- offset in the primary key
SELECT id, body FROM statuses ORDER BY id DESC LIMIT 20 OFFSET %(1)s;
\bind ["2000"]
-- page with EXISTS over a join
SELECT u.id FROM users u WHERE EXISTS (SELECT 1 FROM invoices v JOIN payments p ON p.invoice_id = v.id WHERE v.customer_id = u.id AND p.state = %(1)s) ORDER BY u.id LIMIT 20;
\bind ["failed"]
-- range with EXISTS over a join
SELECT u.id FROM users u WHERE u.id BETWEEN %(1)s AND %(2)s AND EXISTS (SELECT 1 FROM invoices v JOIN payments p ON p.invoice_id = v.id WHERE v.customer_id = u.id AND p.state = %(3)s) ORDER BY u.id;
\bind ["1000", "1100", "failed"]
-- grouped page
SELECT customer_id, count(*), sum(total) FROM invoices WHERE customer_id > %(1)s GROUP BY 1 ORDER BY 1 LIMIT 20;
\bind ["1000"]
