# Usage: active_record_client.rb URL. Prints what it observes.
require "active_record"

class CreateLedger < ActiveRecord::Migration[6.1]
  def change
    create_table :accounts, comment: "One row per customer" do |t|
      t.string :code, limit: 10, index: { unique: true }
      t.uuid :token, default: -> { "gen_random_uuid()" }
      t.string :tags, array: true, default: []
      t.string :state, default: "open"
      t.timestamps
    end
    create_table :entries do |t|
      t.references :account, null: false, foreign_key: { on_delete: :cascade }
      t.integer :amount, default: -1
    end
  end
end

class AddBalances < ActiveRecord::Migration[6.1]
  def change
    rename_column :accounts, :code, :number
    add_column :accounts, :balance, :decimal, precision: 18, scale: 2, default: 0, null: false
    add_column :accounts, :lock_version, :integer, default: 0
    add_column :entries, :term, :interval
    add_column :entries, :details, :jsonb, default: {}
    up_only { change_column :entries, :amount, :bigint, null: false }
    add_check_constraint :entries, "amount <> 0", name: "nonzero"
    add_index :entries, %i[account_id amount], order: { amount: :desc }, where: "amount > 9"
  end
end

class Account < ActiveRecord::Base
  has_many :entries
end

class Entry < ActiveRecord::Base
  belongs_to :account
end

def run_migrations(direction, version)
  migrations = [CreateLedger.new("CreateLedger", 1), AddBalances.new("AddBalances", 2)]
  ActiveRecord::Migrator.new(direction, migrations, ActiveRecord::SchemaMigration, version).migrate
  [Account, Entry].each(&:reset_column_information)
  # Only PostgreSQL has the extension plpgsql.
  puts ActiveRecord::SchemaDumper.dump(Account.connection, StringIO.new).string.lines.grep_v(/extension|^$/)
end

ActiveRecord::Base.establish_connection(ARGV[0])
ActiveRecord::Migration.verbose = false
run_migrations(:up, 1)
Account.create!(code: "A", tags: ["a b"]).entries.create!(amount: 5)
run_migrations(:up, 2)

account = Account.find_by!(number: "A")
account.with_lock do
  account.update!(balance: 20)
  account.entries.create!(amount: 20, term: 1.month + 2.days + 3.5.seconds, details: { n: 1 })
  begin
    Entry.transaction(requires_new: true) { account.entries.create!(amount: 0) }
  rescue ActiveRecord::StatementInvalid => error
    p error.cause.class
  end
end
Account.transaction do
  Account.delete_all
  raise ActiveRecord::Rollback
end
rows = %w[A B].map { |number| { number: number, state: "new", created_at: Time.now, updated_at: Time.now } }
Account.upsert_all(rows, unique_by: :number)
p Account.left_joins(:entries).group(:id).order(:id).pluck(:number, :state, :tags, :balance, "sum(amount)")
p Entry.order(:id).map(&:attributes)
p Account.connection.reset_pk_sequence!("accounts")
run_migrations(:down, 0)
