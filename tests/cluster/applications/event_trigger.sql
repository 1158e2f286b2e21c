CREATE SCHEMA audit;
CREATE TABLE audit.commands (tag text, object_type text, object_identity text, query text);
CREATE FUNCTION audit.record_commands() RETURNS event_trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit.commands SELECT tg_tag || ': ' || command_tag, object_type, object_identity, current_query()
    FROM pg_event_trigger_ddl_commands() WHERE schema_name = 'audit';
END $$;
CREATE EVENT TRIGGER record_commands ON ddl_command_end WHEN TAG IN ('CREATE TABLE') EXECUTE FUNCTION audit.record_commands();
-- checks
CREATE TABLE audit.recorded (id serial PRIMARY KEY, parent int REFERENCES audit.recorded)
DROP FUNCTION audit.record_commands
DROP EVENT TRIGGER record_commands
CREATE TABLE audit.unrecorded (id int)
SELECT * FROM audit.commands
