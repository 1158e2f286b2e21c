"""A ledger, written as for PostgreSQL. It needs only DISTRIBUTE BY and a retry after 40001."""

import dataclasses
import datetime
import re
from decimal import Decimal
from pathlib import Path

import psycopg

PAYMENT_STATEMENT = """
WITH payment AS (
    INSERT INTO payments (idempotency_key, source_id, target_id, amount, booked_at, refund_of)
    VALUES (%(key)s, %(source_id)s, %(target_id)s, %(amount)s, %(booked_at)s, %(refund_of)s)
    ON CONFLICT (idempotency_key) DO NOTHING
    RETURNING *
), debit AS (
    UPDATE accounts a SET balance = balance - p.amount FROM payment p WHERE a.id = p.source_id
), credit AS (
    UPDATE accounts a SET balance = balance + p.amount FROM payment p WHERE a.id = p.target_id
), booked AS (
    INSERT INTO entries
    SELECT source_id, idempotency_key, -amount, booked_at FROM payment
    UNION ALL SELECT target_id, idempotency_key, amount, booked_at FROM payment
)
INSERT INTO outbox (payload)
SELECT jsonb_build_object('key', idempotency_key, 'amount', amount) FROM payment
"""
PAYMENT_PIPELINE = [
    "INSERT INTO payments VALUES (%(key)s, %(source_id)s, %(target_id)s, %(amount)s,"
    " %(booked_at)s, %(refund_of)s)",
    "UPDATE accounts SET balance = balance - %(amount)s WHERE id = %(source_id)s",
    "UPDATE accounts SET balance = balance + %(amount)s WHERE id = %(target_id)s",
    "INSERT INTO entries VALUES (%(source_id)s, %(key)s, -%(amount)s, %(booked_at)s),"
    " (%(target_id)s, %(key)s, %(amount)s, %(booked_at)s)",
    "INSERT INTO outbox (payload)"
    " VALUES (jsonb_build_object('key', %(key)s::text, 'amount', %(amount)s::numeric(19, 4)))",
]
STATEMENT_PAGE = """
SELECT * FROM (
    SELECT booked_at, payment_key, amount,
           opening + sum(amount) OVER (ORDER BY booked_at, payment_key) AS running_balance
    FROM entries JOIN accounts ON id = account_id WHERE account_id = %s
) lines
WHERE (booked_at, payment_key) < (%s, %s)
ORDER BY booked_at DESC, payment_key DESC LIMIT 7
"""
REPORTS = {
    "monthly_turnover": """
        SELECT c.code, to_char(e.booked_at AT TIME ZONE 'Europe/Berlin', 'YYYY-MM') AS month,
               count(e.*), round(sum(e.amount) FILTER (WHERE e.amount > 0), max(c.exponent)),
               sum(e.amount)
        FROM currencies c
        LEFT JOIN accounts a ON a.currency = c.code
        LEFT JOIN entries e ON e.account_id = a.id
        GROUP BY ROLLUP (c.code, month) ORDER BY 1, 2, 3""",
    "bank_differences": """
        SELECT coalesce(b.reference, p.idempotency_key), b.amount, p.amount, b.note
        FROM bank_lines b FULL JOIN payments p ON p.idempotency_key = b.reference
        WHERE b.amount IS DISTINCT FROM p.amount ORDER BY 1""",
    "largest_debits": """
        SELECT c.email, a.iban, d.amounts, a.balance - a.held
        FROM customers c JOIN accounts a ON a.customer_id = c.id,
        LATERAL (SELECT array_agg(amount ORDER BY amount) AS amounts
                 FROM (SELECT amount FROM entries WHERE account_id = a.id
                       ORDER BY amount LIMIT 2) largest) d
        WHERE c.profile @> '{"tier": "business"}' ORDER BY a.iban""",
}


@dataclasses.dataclass
class Payment:
    key: str
    source_id: int
    target_id: int
    amount: Decimal
    booked_at: datetime.datetime
    refund_of: str | None = None


def retry_on_conflict(operation, *arguments):
    while True:
        try:
            return operation(*arguments)
        except (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected):
            continue


def apply_migrations(connection, is_distributed):
    """Applies each new migration in a transaction, and returns their names."""
    connection.execute("CREATE TABLE IF NOT EXISTS migrations (name text PRIMARY KEY)")
    applied_names = []
    for path in sorted(Path(__file__).parent.glob("*.sql")):
        script = path.read_text()
        with connection.transaction():
            if connection.execute(
                "INSERT INTO migrations VALUES (%s) ON CONFLICT DO NOTHING", [path.stem]
            ).rowcount:
                connection.execute(
                    script if is_distributed else re.sub(r" DISTRIBUTE BY \w+", "", script)
                )
                applied_names.append(path.stem)
    return applied_names


def open_account(connection, email, tier, iban, opening):
    return connection.execute(
        """WITH customer AS (
               INSERT INTO customers (email, profile)
               VALUES (%s, jsonb_build_object('tier', %s::text))
               ON CONFLICT (lower(email)) WHERE deleted_at IS NULL
               DO UPDATE SET profile = customers.profile || excluded.profile
               RETURNING id)
           INSERT INTO accounts (customer_id, currency, iban, opening, balance)
           SELECT id, 'EUR', %s, %s, %s FROM customer RETURNING id""",
        [email, tier, iban, opening, opening],
    ).fetchone()[0]


def pay_in_statement(connection, payment):
    try:
        cursor = connection.execute(PAYMENT_STATEMENT, dataclasses.asdict(payment))
    except psycopg.errors.IntegrityError as error:
        return error.diag.constraint_name
    return "booked" if cursor.rowcount else "duplicate"


def pay_in_pipeline(connection, payment):
    """The statements before the pipeline's Sync message form one transaction."""
    try:
        with connection.pipeline():
            for statement in PAYMENT_PIPELINE:
                # psycopg 3.1.7 does not notice that an aborted pipeline has skipped its Parse.
                connection.execute(statement, dataclasses.asdict(payment), prepare=False)
    except psycopg.errors.IntegrityError as error:
        name = error.diag.constraint_name
        return "duplicate" if name == "payments_pkey" else name
    return "booked"


def refund_payment(connection, payment_key, refund_key):
    with connection.transaction():
        original = connection.execute(
            "SELECT target_id, source_id, amount, booked_at + interval '1 month' FROM payments"
            " WHERE idempotency_key = %s FOR UPDATE",
            [payment_key],
        ).fetchone()
        with connection.transaction() as savepoint:
            outcome = pay_in_statement(connection, Payment(refund_key, *original, payment_key))
            if outcome != "booked":
                raise psycopg.Rollback(savepoint)
    return outcome


def create_hold(connection, key, account_id, amount, expires_on):
    """Returns false if the account's available funds are less than `amount`."""
    return bool(
        connection.execute(
            """WITH account AS (
                   UPDATE accounts SET held = held + %(amount)s
                   WHERE id = %(account_id)s AND balance - held >= %(amount)s RETURNING id)
               INSERT INTO holds SELECT %(key)s, id, %(amount)s, %(expires_on)s FROM account""",
            {"key": key, "account_id": account_id, "amount": amount, "expires_on": expires_on},
        ).rowcount
    )


def release_expired_holds(connection, date):
    return sorted(
        connection.execute(
            """WITH expired AS (DELETE FROM holds WHERE expires_on < %s RETURNING *)
               UPDATE accounts a SET held = held - total
               FROM (SELECT account_id, sum(amount) AS total FROM expired GROUP BY 1) e
               WHERE a.id = e.account_id RETURNING a.id, a.held""",
            [date],
        )
    )


def claim_events(connection):
    """Marks a batch of events as sent, and returns their payment keys."""
    rows = connection.execute(
        """UPDATE outbox SET sent_at = now()
           WHERE id IN (SELECT id FROM outbox WHERE sent_at IS NULL
                        ORDER BY id LIMIT 10 FOR UPDATE SKIP LOCKED)
           RETURNING payload ->> 'key'"""
    )
    return [key for key, in rows]


def read_statement_pages(connection, account_id):
    position = ("infinity", "")
    while page := connection.execute(STATEMENT_PAGE, [account_id, *position]).fetchall():
        yield page
        position = page[-1][:2]


def import_bank_lines(connection, csv_data):
    statement = "COPY bank_lines FROM STDIN (FORMAT csv, HEADER, DELIMITER ';')"
    with connection.cursor().copy(statement) as copy:
        copy.write(csv_data)


def export_report(connection, name):
    with connection.cursor().copy(f"COPY ({REPORTS[name]}) TO STDOUT (FORMAT csv, HEADER)") as copy:
        return b"".join(copy).decode()
