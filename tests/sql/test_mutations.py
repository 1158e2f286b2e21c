"""Runs the statements of the case files with a few tokens changed, which mostly makes them invalid
in ways that nobody wrote a case for. No result is expected, only the absence of internal errors."""

import os
import random
import re
from pathlib import Path

import pytest

from case_file import Case, read_cases
from differential import execute_case

FILE_NAMES = [
    "name_resolution",
    "select_clauses",
    "modification_clauses",
    "table_definitions",
    "table_alterations",
    "views_and_schemas",
    "sequences",
]
SEED_COUNT = int(os.environ.get("SNAPSHARD_MUTATION_SEEDS", 1))
MUTATIONS_PER_STATEMENT = 10
TOKEN = re.compile(r"'[^']*'|\"[^\"]*\"|\w+|::|<>|>=|\|\||\S")
# A mutation of these could run forever, or wait for input.
EXCLUDED = re.compile(r"RECURSIVE|COPY", re.IGNORECASE)


def get_token_class(token):
    return (
        "operand"
        if token[0] in "'\"" or token[0].isalnum() and not token.isupper()
        else token.isupper()
    )


def mutate(generator, statement, corpus):
    """Replaces tokens by others of their class, or a span of tokens by one from any statement."""
    tokens = TOKEN.findall(statement.rstrip(";"))
    donor = TOKEN.findall(generator.choice(corpus).rstrip(";"))
    for _ in range(generator.randint(1, 2)):
        index = generator.randrange(len(tokens))
        similar = [
            token
            for token in tokens + donor
            if get_token_class(token) == get_token_class(tokens[index])
        ]
        start = generator.randrange(len(donor))
        if generator.random() < 0.6:
            tokens[index] = generator.choice(similar)
        else:
            tokens[index : index + generator.randint(0, 3)] = donor[
                start : start + generator.randint(1, 8)
            ]
    return " ".join(tokens)


def generate_steps(file_name, seed):
    """Yields each case of the file, with mutations to run before it."""
    generator = random.Random(seed)
    cases = list(read_cases(Path(__file__).with_name("cases") / f"{file_name}.sql"))
    cases = [case for case in cases if not EXCLUDED.search(case.statement)]
    corpus = [case.statement for case in cases]
    for case in cases:
        yield case, [
            mutate(generator, case.statement, corpus) for _ in range(MUTATIONS_PER_STATEMENT)
        ]


@pytest.mark.parametrize("file_name", FILE_NAMES)
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_no_statement_causes_an_internal_error(connection, file_name, seed):
    schema = f"{file_name}_{seed}"
    connection.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}")
    success_count = 0
    for case, mutations in generate_steps(file_name, seed):
        for statement in mutations if connection.info.transaction_status == 0 else []:
            outcome = execute_case(connection.pgconn, Case(case.location, f"BEGIN; {statement}"))
            connection.execute("ROLLBACK")
            assert not (outcome.sqlstate or "").startswith("XX"), (statement, outcome.message)
            success_count += outcome.sqlstate is None
        execute_case(connection.pgconn, case)
    assert success_count > 10
