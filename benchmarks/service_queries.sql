-- Statements for compare_queries.py after the shapes in Oban, Pleroma, Mattermost, Miniflux, Colette
-- and Determined, on skewed data. :count is the number of rows in a large table, at least 50,000.
CREATE TABLE oban_jobs (id bigint PRIMARY KEY, state text NOT NULL, queue text NOT NULL, worker text NOT NULL, args jsonb NOT NULL, meta jsonb NOT NULL, tags text[] NOT NULL, priority int NOT NULL, scheduled_at timestamptz NOT NULL);
INSERT INTO oban_jobs SELECT i, CASE WHEN i % 97 = 0 THEN 'available' WHEN i % 501 = 0 THEN 'retryable' WHEN i % 1003 = 0 THEN 'scheduled' ELSE 'completed' END, 'q' || (i % 7) * (i % 3), 'Worker' || i % 11, jsonb_build_object('account_id', i * 7919 % (:count / 5), 'kind', CASE WHEN i % 10 = 0 THEN 'sms' ELSE 'email' END), jsonb_build_object('batch_id', 'b' || i / 50), ARRAY['t' || :count / i], i % 4, timestamptz '2024-01-01 00:00+00' + i * interval '1 second' FROM generate_series(1::bigint, :count) i;
CREATE INDEX ON oban_jobs (state, queue, priority, scheduled_at, id);
CREATE INDEX ON oban_jobs USING gin (args);
CREATE INDEX ON oban_jobs USING gin (meta);
CREATE TABLE activities (id bigint PRIMARY KEY, actor text NOT NULL, local boolean NOT NULL, recipients text[] NOT NULL, data jsonb NOT NULL);
INSERT INTO activities SELECT i, 'u' || :count / (1 + i * 7919 % :count), i % 20 = 0, ARRAY['u' || :count / (1 + i * 7919 % :count) || '/followers', CASE WHEN i % 4 > 0 THEN 'public' ELSE 'u' || i * 31 % (:count / 20) END], jsonb_build_object('type', CASE WHEN i % 5 = 0 THEN 'Like' ELSE 'Create' END, 'context', 'c' || i / 6, 'object', 'o' || i) FROM generate_series(1::bigint, :count) i;
CREATE INDEX ON activities USING gin (recipients);
CREATE INDEX ON activities (actor, id DESC);
CREATE INDEX ON activities ((data->>'type'), (data->>'context'));
CREATE INDEX ON activities ((data->>'object'));
CREATE TABLE objects (id bigint PRIMARY KEY, data jsonb NOT NULL);
INSERT INTO objects SELECT i, jsonb_build_object('id', 'o' || i, 'tag', jsonb_build_array('h' || :count / (1 + i * 104729 % :count), 'g' || i % (:count / 10))) FROM generate_series(1::bigint, :count) i;
CREATE UNIQUE INDEX ON objects ((data->>'id'));
CREATE INDEX ON objects USING gin ((data->'tag'));
CREATE TABLE channels (id bigint PRIMARY KEY, team_id int NOT NULL, type text NOT NULL, name text NOT NULL, delete_at bigint NOT NULL, total_count bigint NOT NULL);
INSERT INTO channels SELECT i, i % 20, CASE WHEN i % 5 = 0 THEN 'O' ELSE 'P' END, 'channel' || i, CASE WHEN i % 30 = 0 THEN 5 ELSE 0 END, i % 500 FROM generate_series(1::bigint, :count / 50) i;
CREATE INDEX ON channels (team_id, name);
CREATE TABLE users (id bigint PRIMARY KEY, username text NOT NULL UNIQUE, delete_at bigint NOT NULL);
INSERT INTO users SELECT i, 'user' || i, CASE WHEN i % 40 = 0 THEN 9 ELSE 0 END FROM generate_series(1::bigint, :count / 20) i;
CREATE TABLE channel_members (channel_id bigint, user_id bigint, message_count bigint NOT NULL, PRIMARY KEY (channel_id, user_id));
INSERT INTO channel_members SELECT DISTINCT ON (1, 2) CASE WHEN i % 7 = 0 THEN 1 + i % 3 ELSE 1 + i * 7919 % (:count / 50 - 1) END, 1 + i % (:count / 20), i % 300 FROM generate_series(1::bigint, :count / 2) i ORDER BY 1, 2, 3;
CREATE INDEX ON channel_members (user_id);
CREATE TABLE posts (id bigint PRIMARY KEY, channel_id bigint NOT NULL, user_id bigint NOT NULL, root_id bigint NOT NULL, create_at bigint NOT NULL, update_at bigint NOT NULL, delete_at bigint NOT NULL, message text NOT NULL);
INSERT INTO posts SELECT i, CASE WHEN i % 3 = 0 THEN 1 + i % 4 ELSE 1 + i * 7919 % (:count / 50) END, 1 + i * 31 % (:count / 20), CASE WHEN i % 10 > 6 THEN i - i % 10 ELSE 0 END, i * 10, i * 10 + i % 7, CASE WHEN i % 50 = 1 THEN i ELSE 0 END, 'message ' || i FROM generate_series(1::bigint, :count) i;
CREATE INDEX ON posts (channel_id, delete_at, create_at);
CREATE INDEX ON posts (channel_id, update_at);
CREATE INDEX ON posts (root_id, delete_at);
CREATE INDEX ON posts (create_at, id);
CREATE INDEX ON posts (user_id);
CREATE TABLE threads (post_id bigint PRIMARY KEY, channel_id bigint NOT NULL, last_reply_at bigint NOT NULL);
INSERT INTO threads SELECT id, channel_id, create_at + 90 FROM posts WHERE id % 10 = 0;
CREATE INDEX ON threads (channel_id, last_reply_at);
CREATE TABLE thread_memberships (post_id bigint, user_id bigint, following boolean NOT NULL, last_viewed bigint NOT NULL, PRIMARY KEY (post_id, user_id));
INSERT INTO thread_memberships SELECT root_id, user_id, id % 7 > 0, create_at FROM posts WHERE root_id > 0;
CREATE INDEX ON thread_memberships (user_id);
CREATE TABLE feeds (id bigint PRIMARY KEY, user_id bigint NOT NULL, category_id bigint NOT NULL, title text NOT NULL, hidden boolean NOT NULL, next_check_at bigint NOT NULL, error_count int NOT NULL);
INSERT INTO feeds SELECT i, CASE WHEN i % 5 = 0 THEN 1 ELSE 2 + i / 20 END, i / 5, 'feed ' || i, i % 17 = 0, i * 7919 % 100003, i % 9 / 7 * 4 FROM generate_series(0::bigint, :count / 100 - 1) i;
CREATE INDEX ON feeds (user_id, category_id);
CREATE INDEX ON feeds (next_check_at);
CREATE TABLE entries (id bigint PRIMARY KEY, user_id bigint NOT NULL, feed_id bigint NOT NULL, status text NOT NULL, starred boolean NOT NULL, published_at bigint NOT NULL, hash text NOT NULL, tags text[] NOT NULL, UNIQUE (feed_id, hash));
INSERT INTO entries SELECT i, CASE WHEN f % 5 = 0 THEN 1 ELSE 2 + f / 20 END, f, CASE WHEN i % 13 = 0 THEN 'unread' ELSE 'read' END, i % 211 = 0, i / 3, 'h' || i, ARRAY['t' || i % 997, 'k' || i % 3] FROM (SELECT i, i * 7919 % (:count / 100) f FROM generate_series(1::bigint, :count) i) s;
CREATE INDEX ON entries (user_id, status, published_at);
CREATE INDEX ON entries (user_id, status, feed_id);
CREATE INDEX ON entries USING gin (tags);
CREATE TABLE metrics (id bigint PRIMARY KEY, labels jsonb NOT NULL, value int NOT NULL);
INSERT INTO metrics SELECT i, jsonb_build_object('trialId', i / 200, 'name', 'm' || i % 8, 'agent', jsonb_build_object('id', 'a' || i % 3)), i % 100 FROM generate_series(1::bigint, :count) i;
CREATE INDEX ON metrics USING gin (labels jsonb_path_ops);
ANALYZE;
-- oban: fetch
SELECT id FROM oban_jobs WHERE state = 'available' AND queue = %(1)s ORDER BY priority, scheduled_at, id LIMIT 10 FOR UPDATE SKIP LOCKED;
\bind ["q2"]
-- oban: stage
SELECT id FROM oban_jobs WHERE state = ANY(%(1)s::text[]) AND scheduled_at <= '2030-01-01' ORDER BY scheduled_at, id LIMIT 50;
\bind ["{scheduled,retryable}"]
-- oban: unique
SELECT id FROM oban_jobs WHERE state = ANY('{available,scheduled,completed}') AND args @> %(1)s::jsonb AND args <@ %(1)s::jsonb ORDER BY id DESC LIMIT 1;
\bind ["{\"account_id\": 77, \"kind\": \"email\"}"]
-- oban: batch
SELECT state, count(*) FROM oban_jobs WHERE meta @> %(1)s::jsonb GROUP BY state ORDER BY state;
\bind ["{\"batch_id\": \"b33\"}"]
-- oban: list
SELECT id, worker FROM oban_jobs WHERE state = ANY(%(1)s::text[]) ORDER BY id DESC LIMIT 20;
\bind ["{available,retryable}"]
-- oban: built operand
SELECT id FROM oban_jobs WHERE args @> jsonb_build_object('account_id', %(1)s::int) OR meta @> jsonb_build_object('batch_id', 'b' || %(1)s::int) ORDER BY id;
\bind ["123"]
-- pleroma: home
SELECT id FROM activities WHERE recipients && %(1)s::text[] AND data->>'type' = 'Create' ORDER BY id DESC LIMIT 20;
\bind ["{u9/followers,u40/followers,u100/followers,u28}"]
-- pleroma: public
SELECT a.id, o.id FROM activities a JOIN objects o ON o.data->>'id' = a.data->>'object' WHERE a.recipients && %(1)s::text[] AND a.local ORDER BY a.id DESC LIMIT 20;
\bind ["{public}"]
-- pleroma: hashtag
SELECT a.id FROM activities a JOIN objects o ON o.data->>'id' = a.data->>'object' WHERE o.data->'tag' ?| %(1)s::text[] AND 'public' = ANY(a.recipients) ORDER BY a.id DESC LIMIT 20;
\bind ["{g17,g18}"]
-- pleroma: context
SELECT id FROM activities WHERE data->>'type' = 'Create' AND data->>'context' = %(1)s AND recipients && '{public,u5}' ORDER BY id DESC;
\bind ["c500"]
-- pleroma: user
SELECT id FROM activities WHERE actor = %(1)s AND id < %(2)s AND NOT recipients && '{u7,u8}' ORDER BY id DESC LIMIT 20;
\bind ["u3", "15000"]
-- pleroma: direct
SELECT DISTINCT ON (data->>'context') id FROM activities WHERE recipients @> %(1)s::text[] ORDER BY data->>'context', id DESC LIMIT 20;
\bind ["{u28}"]
-- mattermost: page
SELECT p.id, (SELECT count(*) FROM posts r WHERE r.root_id = CASE WHEN p.root_id = 0 THEN p.id ELSE p.root_id END AND r.delete_at = 0) FROM posts p WHERE p.channel_id = %(1)s AND p.delete_at = 0 ORDER BY p.create_at DESC LIMIT 30 OFFSET 30;
\bind ["2"]
-- mattermost: etag
SELECT id, update_at FROM posts WHERE channel_id = %(1)s ORDER BY update_at DESC LIMIT 1;
\bind ["1"]
-- mattermost: parents
SELECT q2.id FROM posts q2 JOIN (SELECT DISTINCT q3.root_id FROM (SELECT root_id FROM posts WHERE channel_id = %(1)s AND delete_at = 0 ORDER BY create_at DESC LIMIT 30) q3 WHERE q3.root_id <> 0) q1 ON q1.root_id = q2.id OR q1.root_id = q2.root_id WHERE q2.delete_at = 0 ORDER BY q2.create_at;
\bind ["2"]
-- mattermost: threads
SELECT t.post_id FROM threads t JOIN thread_memberships m ON m.post_id = t.post_id JOIN posts p ON p.id = t.post_id WHERE m.user_id = %(1)s AND m.following AND EXISTS (SELECT 1 FROM channels c WHERE c.id = t.channel_id AND c.delete_at = 0) ORDER BY t.last_reply_at DESC LIMIT 25;
\bind ["78"]
-- mattermost: unread
SELECT c.team_id, c.id, c.total_count - m.message_count FROM channels c JOIN channel_members m ON m.channel_id = c.id WHERE m.user_id = %(1)s AND c.delete_at = 0 ORDER BY c.id;
\bind ["78"]
-- mattermost: members
SELECT u.id FROM users u JOIN channel_members m ON m.user_id = u.id WHERE m.channel_id = %(1)s AND u.delete_at = 0 ORDER BY u.username COLLATE "C" LIMIT 50;
\bind ["2"]
-- mattermost: not in channel
SELECT u.id FROM users u LEFT JOIN channel_members m ON m.user_id = u.id AND m.channel_id = %(1)s WHERE m.user_id IS NULL ORDER BY u.username LIMIT 50;
\bind ["2"]
-- mattermost: indexing
SELECT p.id, c.team_id FROM posts p LEFT JOIN channels c ON c.id = p.channel_id WHERE p.create_at > %(1)s OR (p.create_at = %(1)s AND p.id > %(2)s) ORDER BY p.create_at, p.id LIMIT 100;
\bind ["100000", "10000"]
-- mattermost: more channels
SELECT c.id FROM channels c WHERE c.team_id = %(1)s AND c.delete_at = 0 AND c.id NOT IN (SELECT k.id FROM channels k JOIN channel_members m ON m.channel_id = k.id WHERE k.team_id = %(1)s AND m.user_id = %(2)s) ORDER BY c.name LIMIT 20;
\bind ["5", "78"]
-- mattermost: visible posts
SELECT p.id FROM posts p WHERE EXISTS (SELECT 1 FROM channel_members m JOIN users u ON u.id = m.user_id WHERE m.channel_id = p.channel_id AND u.delete_at = %(1)s) ORDER BY p.create_at DESC, p.id DESC LIMIT 20;
\bind ["0"]
-- miniflux: unread
SELECT e.id, f.title FROM entries e LEFT JOIN feeds f ON f.id = e.feed_id WHERE e.user_id = %(1)s AND e.status = %(2)s AND f.hidden IS FALSE ORDER BY e.published_at DESC, e.id DESC LIMIT 50;
\bind ["1", "unread"]
-- miniflux: counters
SELECT feed_id, status, count(*) FROM entries WHERE user_id = %(1)s AND status IN ('read', 'unread') GROUP BY 1, 2 ORDER BY 1, 2;
\bind ["5"]
-- miniflux: neighbors
WITH page AS (SELECT e.id, lag(e.id) OVER (ORDER BY e.published_at, e.id) previous_id, lead(e.id) OVER (ORDER BY e.published_at, e.id) next_id FROM entries e JOIN feeds f ON f.id = e.feed_id WHERE e.user_id = %(1)s AND (e.status = 'unread' OR e.id = 5000)) SELECT * FROM page WHERE id < 5001 ORDER BY id;
\bind ["5"]
-- miniflux: tag
SELECT id FROM entries WHERE user_id = %(1)s AND tags @> %(2)s::text[] ORDER BY published_at DESC, id LIMIT 20;
\bind ["1", "{t5,k1}"]
-- colette: optional
SELECT e.id FROM entries e JOIN feeds f ON f.id = e.feed_id WHERE e.user_id = %(1)s AND (%(2)s::bigint IS NULL OR e.feed_id = %(2)s) AND (%(3)s::text IS NULL OR e.status = %(3)s) ORDER BY e.published_at DESC, e.id DESC LIMIT 24;
\bind ["1", null, "unread"]
-- miniflux: latest
SELECT f.id, x.id FROM feeds f LEFT JOIN LATERAL (SELECT e.id FROM entries e WHERE e.feed_id = f.id ORDER BY e.published_at DESC, e.id LIMIT 1) x ON true WHERE f.user_id = %(1)s ORDER BY f.id;
\bind ["5"]
-- determined: metrics
SELECT id, value FROM metrics WHERE labels @> %(1)s::jsonb ORDER BY id OFFSET %(2)s LIMIT %(3)s;
\bind ["{\"trialId\": 42, \"name\": \"m3\", \"agent\": {\"id\": \"a1\"}}", "2", "100"]
-- determined: series
SELECT labels::text FROM (SELECT DISTINCT labels FROM metrics WHERE labels @> %(1)s::jsonb ORDER BY 1) series;
\bind ["{\"trialId\": 42}"]
