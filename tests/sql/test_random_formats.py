"""Compares the formatting and parsing functions with PostgreSQL's on random templates and input."""

import os
import random

import pytest
from case_file import Case
from differential import compare_sessions

CALL_COUNT = int(os.environ.get("SNAPSHARD_FORMAT_CALLS", 500))
NUMBERS = ["0", "0.004", "0.5", "7", "10", "12.345", "99.999", "1200", "1234567.8", "1e16"]
# The patterns of to_timestamp, each with inputs.
DATETIME_FIELDS = {
    "YYYY": ["2021", "1999", "21"],
    "YY": ["21", "85"],
    "IYYY": ["2020"],
    "IW": ["01", "53"],
    "ID": ["1", "7"],
    "IDDD": ["010"],
    "MM": ["02", "1", "12", "13"],
    "Mon": ["Feb", "dec"],
    "DD": ["01", "9", "30"],
    "DDD": ["060"],
    "Dy": ["Tue"],
    "HH24": ["00", "23", "7"],
    "HH": ["12", "03"],
    "PM": ["AM", "pm"],
    "MI": ["05", "59"],
    "SS": ["00", "31"],
    "SSSS": ["4000"],
    "MS": ["5", "123"],
    "US": ["000120", "75"],
    "FF2": ["1", "125"],
    "TZH": ["-03", "+05", "04"],
    "TZM": ["30"],
    "BC": ["BC", "AD"],
}
SEPARATORS = ["", " ", " ", "  ", "-", "-", ":", ", ", ' "at" ', '"T"', " / "]


def generate_number_template(generator):
    def generate_digits():
        return "".join(generator.choices("99990,", k=generator.choice([1, 2, 3, 5, 9, 18])))

    digits = generate_digits() + generator.choice("90")
    digits += generator.choice(["", ".", "D99", "." + generate_digits()])
    prefix, suffix = generator.choice(
        [("", "")] * 3
        + [(sign, "") for sign in ("S", "MI", "SG", "PL", "L", '"n\\""')]
        + [("", sign) for sign in ("S", "MI", "SG", "PR", " %")]
    )
    return generator.choice(["", "FM"]) + prefix + digits + suffix


def generate_number(generator):
    type_name = generator.choice(["numeric", "numeric", "float4", "float8", "numeric::int8"])
    text = generator.choice(["", "-"]) + generator.choice(NUMBERS + ["Infinity"])
    return f"'{generator.choice([text] * 15 + ['NaN'])}'::{type_name}"


def generate_to_char(generator):
    return f"to_char({generate_number(generator)}, '{generate_number_template(generator)}')"


def generate_to_number(generator):
    template = generate_number_template(generator)
    text = "".join(generator.choices("0112345789 ,.-+<$", k=generator.randint(1, 7)))
    source = generator.choice([f"'{text}'", f"to_char({generate_number(generator)}, '{template}')"])
    return f"to_number({source}, '{template}')"


def generate_to_timestamp(generator):
    text, template = "", generator.choice(["", "", "", "FX"])
    patterns = generator.sample(list(DATETIME_FIELDS), generator.randint(1, 4))
    for pattern in [generator.choice(["YYYY", "YYYY", "IYYY"]), *patterns]:
        separator = generator.choice(SEPARATORS)
        template += pattern + separator
        if generator.random() < 0.15:
            separator = generator.choice(SEPARATORS)
        text += generator.choice(DATETIME_FIELDS[pattern]) + separator.replace('"', "")
    return f"to_timestamp('{text}', '{template}')"


def generate_interval(generator):
    parts = ["1-2", "3", "4:05", "4:05:06.7", "2 days", "1.5 weeks", "8 mons", "90 min", "2.5 s"]
    text = " ".join(
        generator.choice(["", "", "-", "+"]) + part
        for part in generator.sample(parts, generator.randint(1, 3))
    )
    fields = ["", "YEAR", "YEAR TO MONTH", "DAY", "DAY TO HOUR", "DAY TO MINUTE", "HOUR"]
    fields += ["HOUR TO SECOND(0)", "MINUTE", "MINUTE TO SECOND", "SECOND"]
    return f"interval '{text}' {generator.choice(fields)}"


def generate_pattern(generator, depth=0):
    def generate_part():
        if generator.random() < 0.06:
            return generator.choice(["^", "$", r"\y", r"\Y", r"\A", r"\Z"])
        atom = generator.choice(["a", "b", "ab", ".", "[a€]", "[^a]", "A"])
        if generator.random() < [0.6, 0.2, 0][depth]:
            opening = generator.choice(["(", "(", "(?:"])
            atom = f"{opening}{generate_pattern(generator, depth + 1)})"
        return atom + generator.choice([""] * 6 + ["*", "+", "?", "{2}", "{0,2}", "{1,3}", "{2,}"])

    return "|".join(
        "".join(generate_part() for _ in range(generator.randint(1, 3)))
        for _ in range(generator.choice([1, 2, 3] if depth else [1, 1, 1, 2]))
    )


def generate_regexp_match(generator):
    pattern = generate_pattern(generator)
    flags = generator.choice(["", "", "i", "n"])
    texts = ["".join(generator.choices("aaaaabbb€ \n", k=size)) for size in range(1, 9)]
    return ", ".join(f"regexp_match('{text}', '{pattern}', '{flags}')" for text in texts)


@pytest.mark.parametrize(
    "generate_call",
    [generate_to_char, generate_to_number, generate_to_timestamp, generate_interval,
     generate_regexp_match],
)
def test_random_calls(generate_call, cluster, postgresql_url):
    generator = random.Random(0)
    with compare_sessions(cluster.get_urls()[0], postgresql_url, "hashed") as comparison:
        outcomes = [
            comparison.run_case(Case(f"call {index}", f"SELECT {generate_call(generator)}"))
            for index in range(CALL_COUNT)
        ]
        assert sum(outcome.sqlstate is None for outcome in outcomes) > CALL_COUNT / 5
