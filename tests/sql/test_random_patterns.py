"""Compares random regular expressions, valid or not, with PostgreSQL's in the locale C.UTF-8."""

import os
import random
import re

import pytest
from case_file import Case
from differential import compare_sessions, execute_case

PATTERN_COUNT = int(os.environ.get("SNAPSHARD_PATTERNS", 500))
# Letters with more than two cases, or whose cases do not map to each other.
LETTERS = "abAiIıİsSſkKKßẞσςΣµμǆǅǄéÉ"
CHARACTERS = "aaaabbbA012 \n_-,]{}\\.é€"
QUANTIFIERS = ["*", "+", "?", "{2}", "{02}", "{0}", "{1,1}", "{1,}", "{0,02}", "{2,1}", "{1, 2}",
               "{,2}", "{1", "{12345678901}"]
ESCAPES = ["\\" + text for text in [*"dDsSwWyYAZbBenzQpC.-]\\ _é€", "x61", "x", "u0061", "u61", ""]]
CLASSES = [f"[:{name}:]" for name in
           "alpha upper lower punct space digit xdigit graph print word other".split()]


def generate_bracket_expression(generator):
    items = generator.choices([CHARACTERS, "-^[:%", ESCAPES, CLASSES], [6, 3, 1, 1],
                              k=generator.randint(1, 4))
    return "[" + generator.choice(["", "", "^"]) + "".join(map(generator.choice, items)) + "]"


def generate_tokens(generator):
    return "".join(
        generator.choice(generator.choices(
            [CHARACTERS, QUANTIFIERS, ESCAPES, [*"()|^$?%", "(a)", "()", "(?:b|)"],
             [generate_bracket_expression(generator)]], [4, 2, 1, 2, 3])[0])
        for _ in range(generator.randint(1, 4)))


def generate_syntax_case(generator):
    flags = generator.choice(["g", "g", "gi", "gn"])
    return f"regexp_replace(t, '{generate_tokens(generator)}', '<\\&>', '{flags}')", CHARACTERS


def generate_similar_case(generator):
    return f"t SIMILAR TO '%{generate_tokens(generator)}%'", CHARACTERS + "%*"


def generate_letter_case(generator):
    first, last = sorted(generator.choices(LETTERS, k=2))
    item = generator.choice([first + last, f"{first}-{last}", generator.choice(CLASSES)])
    pattern = generator.choice(
        [first, first + last, f"{first}|{last}", f"[{item}]", f"[^{item}]", f"({last}|[{item}])+",
         f"\\y{first}", f"{first}|[{first}{first.swapcase()}]"])
    prefix, flags = generator.choice([("", "gi"), ("", "gi"), ("(?i)", "g"), ("", "g")])
    return f"regexp_replace(t, '{prefix}{pattern}', '<\\&\\1>', '{flags}')", LETTERS


def generate_lazy_case(generator):
    def generate_sequence(depth):
        return "".join(
            (f"({generate_sequence(depth + 1)})" if generator.random() < 0.3 - 0.15 * depth
             else generator.choice("ab."))
            + generator.choice(["", "", "", "", "*?", "+?", "??", "{2}", "{2}?", "{1,2}?"])
            for _ in range(generator.randint(1, 3)))

    pattern = generate_sequence(0) + generator.choice(["", "b", "$", "\\y", "b*"])
    return f"regexp_replace(t, '{pattern}', '<\\&,\\1,\\2>', 'g')", "aaabb "


@pytest.mark.parametrize("generate_case", [
    generate_syntax_case, generate_similar_case, generate_letter_case, generate_lazy_case])
def test_patterns_match_or_are_refused(generate_case, cluster, postgresql_url):
    generator = random.Random(0)
    result_count = 0
    with compare_sessions(cluster.get_urls()[0], postgresql_url, "hashed") as comparison:
        comparison.connection.exec_(b"CREATE DOMAIN subject AS text")
        comparison.reference_connection.exec_(
            b"CREATE COLLATION unicode (LOCALE = 'C.UTF-8');"
            b"CREATE DOMAIN subject AS text COLLATE unicode")
        for index in range(PATTERN_COUNT):
            call, alphabet = generate_case(generator)
            if re.search(r"(?s)-\\?\w*.-[^]]", call):  # Snapshard accepts "-" after a range.
                continue
            rows = ", ".join(f"('{''.join(generator.choices(alphabet, k=size))}'::subject)"
                             for size in (0, 1, 3, 6, 40))
            case = Case(f"pattern {index}", f"SELECT {call} FROM (VALUES {rows}) v (t)")
            if execute_case(comparison.connection, case).sqlstate != "0A000":
                result_count += comparison.run_case(case).sqlstate is None
        assert result_count > PATTERN_COUNT / 3


def test_a_hyphen_may_follow_a_range(cluster):
    """PostgreSQL refuses it, but the checks of released tables can have it."""
    query = "SELECT 'a-_' ~ '^[a-z0-9-_]+$', 'A' ~ '^[a-z0-9-_]+$'"
    assert cluster.connect().execute(query).fetchone() == (True, False)
