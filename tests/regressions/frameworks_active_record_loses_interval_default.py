"""ActiveRecord does not see the default of an interval column: create!(expires_after: nil) stores 7 days instead of NULL, and schema.rb omits the default.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: C2, C11, Q1
Expected: as with PostgreSQL 15, a new record has 7 days, an explicit nil is stored as NULL, and the schema dump has default: "P7D".
Got: a new record has nil. So an explicit nil counts as unchanged, the INSERT omits the column, and 7 days are stored. The dump has no default.
Cause: src/sql/expression/expression_format.cc:18 formats the constants of a stored expression without the session's settings. ActiveRecord sets
  IntervalStyle to iso_8601, but pg_get_expr() returns '7 days'::interval instead of 'P7D'::interval, which its ISO 8601 parser turns into nil.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import json

import frameworks_support
import support

CODE = """
require "stringio"
connection.create_table(:holds) { |table| table.COLUMN_TYPE :expires_after, default: DEFAULT_VALUE }
class Hold < ActiveRecord::Base
  attribute :expires_after, :COLUMN_TYPE
end
puts JSON.generate(
  "seconds of a new record" => Hold.new.expires_after&.to_i,
  "seconds stored for nil" => Hold.create!(expires_after: nil).reload.expires_after&.to_i,
  "schema dump has the default" => ActiveRecord::SchemaDumper.dump(connection, StringIO.new).string.include?("default:"))
"""
EXPECTED = {"seconds of a new record": 604800, "seconds stored for nil": None, "schema dump has the default": True}


def reproduce(is_control):
    column_type, default_value = ("integer", "604800") if is_control else ("interval", '"P7D"')
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        code = CODE.replace("COLUMN_TYPE", column_type).replace("DEFAULT_VALUE", default_value)
        actual = json.loads(frameworks_support.run_active_record_code(cluster.urls[0], code))
    return [f"{name}: expected {expected}, got {actual[name]}" for name, expected in EXPECTED.items() if actual[name] != expected]


support.run_reproduction(reproduce)
