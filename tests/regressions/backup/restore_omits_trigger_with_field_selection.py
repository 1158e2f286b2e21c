"""Each backup exits with 1, and its restore omits the trigger, if a trigger's WHEN selects a field of a function's result.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare use
Promise: F7; "DDL refuses expressions that a restore could not create" (docs/operations.md)
Expected: the trigger is restored, or CREATE TRIGGER refuses it, as a default or a policy with that expression is refused.
Got: the backup and pg_dump print WHEN ("record field"(public.get_limits(), 0) ...), and the restored table accepts the row that the trigger rejects.
Cause: DdlEditor::Apply(CreateTrigger) (src/sql/ddl/triggers.cc:112) does not call CheckExpressionIsRestorable(), and FormatExpression() has no syntax for that node.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operator_support
import support
import upgrade_support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        operator_support.run_statements(cluster.urls[0], [
            "CREATE TABLE payments (id int PRIMARY KEY, amount int)",
            "CREATE FUNCTION get_limits(OUT minimum int, OUT maximum int) LANGUAGE sql AS $$ SELECT 1, 100 $$",
            "CREATE FUNCTION reject_payment() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'the amount exceeds the limit'; END $$"])
        outcome = operator_support.fetch_outcome(
            cluster.urls[0], "CREATE TRIGGER reject_payment BEFORE INSERT ON payments FOR EACH ROW"
            f" WHEN (NEW.amount > {'100' if is_control else '(get_limits()).maximum'}) EXECUTE FUNCTION reject_payment()")
        return [] if str(outcome).startswith("0A000") else upgrade_support.check_round_trip(cluster, ["INSERT INTO payments VALUES (1, 500)"])


support.run_reproduction(reproduce)
