"""Reads the files under cases/. README.md describes their format."""

import dataclasses
import itertools
import json
import re

DIRECTIVE = re.compile(r"--\s*(let \w+|expect|parameters|binary|unordered|input)(?::\s*(.*))?")
PLACEHOLDER = re.compile(r"\$\{(\w+)\}")
STRINGS_AND_COMMENTS = re.compile(r"'[^']*'|\"[^\"]*\"|--[^\n]*")


@dataclasses.dataclass(frozen=True)
class Case:
    location: str
    statement: str
    expected_sqlstate: str | None = None
    parameters: list | None = None
    copy_input: str = ""
    is_binary: bool = False
    is_unordered: bool = False
    compares_modifiers: bool = True

    def is_ordered(self):
        """Returns whether the outermost query has ORDER BY."""
        text = STRINGS_AND_COMMENTS.sub("", self.statement)
        replacement_count = 1
        while replacement_count:
            text, replacement_count = re.subn(r"\([^()]*\)", "", text)
        return not self.is_unordered and bool(re.search(r"\border\s+by\b", text, re.IGNORECASE))


def expand_placeholders(statement, lists):
    """Yields the statement for each combination of list items, one item per occurrence."""
    parts = PLACEHOLDER.split(statement)
    choices = [lists[part] if index % 2 else [part] for index, part in enumerate(parts)]
    return map("".join, itertools.product(*choices))


def read_cases(path):
    lists, options, lines = {}, {}, []
    for line_number, line in enumerate(path.read_text().splitlines(), 1):
        if directive := DIRECTIVE.fullmatch(line):
            name, argument = directive.groups()
            if name.startswith("let "):
                lists.setdefault(name[4:], []).extend(argument.split(" ; "))
            elif name == "input":
                options["copy_input"] = options.get("copy_input", "") + (argument or "") + "\n"
            elif name == "expect":
                options["expected_sqlstate"] = argument
            elif name == "parameters":
                options["parameters"] = json.loads(argument)
            else:
                options[f"is_{name}"] = True
        elif line.strip() and not line.startswith("--"):
            lines.append(line)
            if line.endswith(";"):
                for statement in expand_placeholders("\n".join(lines), lists):
                    yield Case(f"{path.name}:{line_number}", statement, **options)
                options, lines = {}, []
    assert not lines, f"{path.name}: the last statement has no semicolon"
