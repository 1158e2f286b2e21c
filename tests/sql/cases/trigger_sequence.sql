-- What a trigger sees of an earlier one's assignment to a generated column.
CREATE TABLE charges (id int PRIMARY KEY, net int, gross int GENERATED ALWAYS AS (net * 2) STORED, seen int);
CREATE FUNCTION assign_gross() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.net = 0 THEN RETURN OLD; END IF; NEW.gross := -1; RETURN NEW; END $$;
CREATE FUNCTION copy_gross() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.seen := NEW.gross; RETURN NEW; END $$;
CREATE TRIGGER step_1 BEFORE INSERT OR UPDATE ON charges FOR EACH ROW EXECUTE FUNCTION assign_gross();
CREATE TRIGGER step_2 BEFORE INSERT OR UPDATE ON charges FOR EACH ROW EXECUTE FUNCTION copy_gross();
INSERT INTO charges VALUES (1, 4) RETURNING *;
-- let net: 5 ; 0
UPDATE charges SET net = ${net} RETURNING *;
INSERT INTO charges VALUES (1, 6), (2, 7) ON CONFLICT (id) DO UPDATE SET net = 8 RETURNING *;

-- The statement triggers of MERGE have one order, whatever that of its clauses is.
CREATE TABLE trigger_log (id serial PRIMARY KEY, entry text);
CREATE FUNCTION log_operation() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO trigger_log (entry) VALUES (TG_NAME || ' ' || TG_OP); RETURN NULL; END $$;
CREATE TABLE wallets (id int PRIMARY KEY, amount int);
CREATE TRIGGER before_1 BEFORE INSERT OR UPDATE OR DELETE ON wallets EXECUTE FUNCTION log_operation();
CREATE TRIGGER before_2 BEFORE INSERT OR DELETE ON wallets EXECUTE FUNCTION log_operation();
CREATE TRIGGER after_1 AFTER INSERT OR UPDATE OR DELETE ON wallets EXECUTE FUNCTION log_operation();
-- let clause: MATCHED AND amount = 1 THEN UPDATE SET amount = 2 ; MATCHED AND amount = 2 THEN DELETE ; NOT MATCHED AND v.id = 1 THEN INSERT VALUES (1, 1)
DELETE FROM trigger_log; MERGE INTO wallets USING (VALUES (1)) v(id) ON wallets.id = v.id WHEN ${clause} WHEN ${clause} WHEN ${clause}; SELECT string_agg(entry, ', ' ORDER BY id) FROM trigger_log;
