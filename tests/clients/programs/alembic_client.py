"""Usage: alembic_client.py URL. Generates and runs two migrations, and prints what it observes."""

import contextlib
import io
import sys
import tempfile
from pathlib import Path

import alembic.command
import alembic.config
import sqlalchemy as sa
from sqlalchemy.dialects import postgresql

ENVIRONMENT_SCRIPT = """
from alembic import context

with context.config.attributes["engine"].connect() as connection:
    context.configure(connection, target_metadata=context.config.attributes["metadata"],
                      compare_type=True, compare_server_default=True)
    with context.begin_transaction():
        context.run_migrations()
"""


def define_schema(version):
    metadata = sa.MetaData()
    accounts = sa.Table(
        "accounts",
        metadata,
        sa.Column("id", sa.BigInteger, sa.Identity(), primary_key=True),
        sa.Column("email", sa.String(40 * version), unique=True, nullable=version == 1),
        sa.Column("state", sa.Enum("open", "closed", name="state"), server_default="open"),
    )
    entries = sa.Table(
        "entries",
        metadata,
        sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("account_id", sa.ForeignKey(accounts.c.id, ondelete="CASCADE", deferrable=True)),
        sa.Column("created_at", sa.DateTime(timezone=True), server_default=sa.func.now()),
        sa.Column("memo", sa.Text) if version == 1 else sa.Column("details", postgresql.JSONB),
    )
    if version == 2:
        accounts.append_column(
            sa.Column("balance", sa.Numeric(18, 2), server_default=sa.text("0"), comment="In EUR")
        )
        sa.Index("entries_by_account", entries.c.account_id, entries.c.created_at)
    return metadata


def run_migration(config, revision, metadata):
    config.attributes["metadata"] = metadata
    with contextlib.redirect_stdout(io.StringIO()):
        script = alembic.command.revision(config, autogenerate=True, rev_id=revision)
    print(Path(script.path).read_text().partition("def upgrade")[2])
    alembic.command.upgrade(config, "head")


def run_transactions(engine, accounts, entries):
    with engine.begin() as connection:
        upsert = postgresql.insert(accounts).values([{"email": "a"}, {"email": "b"}])
        connection.execute(upsert.on_conflict_do_update("accounts_email_key", set_={"balance": 7}))
        connection.execute(entries.insert(), [{"account_id": 1, "details": [n]} for n in (1, 2)])
        try:
            with connection.begin_nested():
                connection.execute(entries.insert().values(account_id=99))
        except sa.exc.IntegrityError as error:
            print(error.orig.pgcode)
    with engine.begin() as connection:
        query = sa.select(accounts, entries.c.details).join(entries).order_by(entries.c.id)
        print(connection.execute(query.with_for_update()).all())


with tempfile.TemporaryDirectory() as directory:
    engine = sa.create_engine(sys.argv[1], future=True)
    config = alembic.config.Config(f"{directory}/alembic.ini", attributes={"engine": engine})
    with contextlib.redirect_stdout(io.StringIO()):
        alembic.command.init(config, directory)
    Path(directory, "env.py").write_text(ENVIRONMENT_SCRIPT)
    run_migration(config, "first", define_schema(1))
    with engine.begin() as connection:
        connection.execute(sa.text("INSERT INTO accounts (email) VALUES ('a')"))
    run_migration(config, "second", define_schema(2))
    run_migration(config, "empty", define_schema(2))
    run_transactions(engine, **define_schema(2).tables)
    alembic.command.downgrade(config, "base")
    print(sa.inspect(engine).get_table_names(), sa.inspect(engine).get_enums())
