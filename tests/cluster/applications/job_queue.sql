CREATE SCHEMA queue;
SET search_path = queue;
CREATE EXTENSION "uuid-ossp";
CREATE EXTENSION pg_trgm;
CREATE TYPE request AS (key varchar(20), flags bit(2));
CREATE FUNCTION is_open(flags bit(2)) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT get_bit(flags, 0) = 1';
CREATE TABLE jobs (id uuid PRIMARY KEY DEFAULT queue.uuid_generate_v4(), key text, flags bit(2) DEFAULT B'10', client inet DEFAULT '10.0.0.1/8',
                   words tsvector GENERATED ALWAYS AS (key::tsvector) STORED);
CREATE UNIQUE INDEX open_keys ON jobs (key) WHERE is_open(flags);
CREATE INDEX by_words ON jobs USING gin (words, key gin_trgm_ops);
ALTER TABLE jobs ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE FUNCTION add_jobs(requests request[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN INSERT INTO queue.jobs (key, flags) SELECT * FROM unnest(requests); END $$;
SELECT add_jobs(ARRAY[('send mail', '10')::request]);
-- checks
SELECT queue.add_jobs(ARRAY[('send mail', '11')::queue.request])
SELECT queue.add_jobs(ARRAY[('send mail', '01')::queue.request])
INSERT INTO queue.jobs DEFAULT VALUES
SELECT key, flags, client, words FROM queue.jobs
SELECT indexdef FROM pg_indexes WHERE schemaname = 'queue'
SELECT relname FROM pg_class WHERE relrowsecurity AND relforcerowsecurity
SELECT extname FROM pg_extension WHERE extname <> 'plpgsql'
