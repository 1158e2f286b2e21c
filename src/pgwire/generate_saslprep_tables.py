"""Writes the Unicode tables of saslprep.cc to the path in the first argument."""

import stringprep
import sys
import unicodedata
from collections.abc import Callable, Iterable, Iterator

Row = tuple[str, ...]

PROHIBITED_TABLES = ("a1", "c12", "c21_c22", "c3", "c4", "c5", "c6", "c7", "c8", "c9")
# Above it, every code point is unassigned in Unicode 3.2 or prohibited.
CODE_POINT_LIMIT = 0x30000
CHARACTERS = [chr(code_point) for code_point in range(CODE_POINT_LIMIT)]


def is_prohibited(character: str) -> bool:
    return any(getattr(stringprep, f"in_table_{name}")(character) for name in PROHIBITED_TABLES)


def list_boundaries(predicate: Callable[[str], bool]) -> Iterator[Row]:
    is_inside = False
    for character in CHARACTERS:
        if predicate(character) != is_inside:
            is_inside = not is_inside
            yield (character,)


def list_compositions(characters: Iterable[str]) -> Iterator[Row]:
    for character in characters:
        parts = unicodedata.normalize("NFD", character)
        if len(parts) > 1 and unicodedata.normalize("NFC", parts) == character:
            yield unicodedata.normalize("NFC", parts[:-1]), parts[-1], character


def format_table(declaration: str, rows: Iterable[Row]) -> str:
    values = "".join(f"{{{', '.join(str(ord(value)) for value in row)}}},\n" if len(row) > 1
                     else f"{ord(row[0])},\n" for row in rows)
    return f"constexpr {declaration}[] = {{\n{values}}};\n"


def write_tables(path: str) -> None:
    allowed = [character for character in CHARACTERS if not is_prohibited(character)]
    tables: dict[str, Iterable[Row]] = {
        "char32_t kSpaces": list_boundaries(stringprep.in_table_c12),
        "char32_t kRemoved": list_boundaries(stringprep.in_table_b1),
        "char32_t kProhibited": list_boundaries(is_prohibited),
        "char32_t kRightToLeft": list_boundaries(stringprep.in_table_d1),
        "char32_t kLeftToRight": list_boundaries(stringprep.in_table_d2),
        "Mapping kDecompositions": [
            (character, part) for character in allowed
            for part in unicodedata.normalize("NFKD", character) if part != character],
        "Mapping kCombiningClasses": [
            (character, chr(unicodedata.combining(character))) for character in allowed
            if unicodedata.combining(character)],
        "Composition kCompositions": sorted(list_compositions(allowed)),
    }
    with open(path, "w") as output:
        output.writelines(format_table(*table) for table in tables.items())


write_tables(sys.argv[1])
