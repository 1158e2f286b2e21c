"""Keeps mutations.toml applicable to the source, without building anything."""

import pytest

from simulation.mutations.run_mutations import (
    REPOSITORY,
    MutationError,
    apply_edit,
    compute_mutated_files,
    load_mutations,
)


def test_every_mutation_changes_the_source():
    errors = {}
    for rule, edits in load_mutations().items():
        try:
            for path, text in compute_mutated_files(REPOSITORY, edits).items():
                assert text.split() != path.read_text().split(), rule
        except (MutationError, FileNotFoundError) as error:
            errors[rule] = str(error)
    assert not errors, "\n".join(f"{rule}: {error}" for rule, error in errors.items())


@pytest.mark.parametrize("text", ["Flush();", "Commit(); Commit ( );"])
def test_edit_must_match_exactly_once(text):
    with pytest.raises(MutationError):
        apply_edit(text, "Commit();", "")
