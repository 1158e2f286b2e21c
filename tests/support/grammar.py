"""Generates random text from a grammar, and selects the seeds of a random test."""

import os
import re


def expand_grammar(grammar, generator, start_text):
    """Replaces each `$name` in start_text, recursively, by a random item of grammar[name].

    All occurrences of `$name` get the same item. `$name2` is an independent choice.
    """
    values = {}

    def expand_text(text, inherited_suffix):
        def expand_variable(match):
            key = match[1], match[2] or inherited_suffix
            if key not in values:
                values[key] = expand_text(generator.choice(grammar[key[0]]), key[1])
            return values[key]

        return re.sub(r"\$([a-z]+)(2?)", expand_variable, text)

    return expand_text(start_text, "")


def get_seeds(default_count):
    """Returns 1 to default_count, or the range in SNAPSHARD_SEEDS ("17" or "100-200")."""
    first, _, last = os.environ.get("SNAPSHARD_SEEDS", f"1-{default_count}").partition("-")
    return range(int(first), int(last or first) + 1)
