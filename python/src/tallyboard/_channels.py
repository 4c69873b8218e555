"""Checks that patients' series have the same channels in the same places, by whatever labels they come with.

An array keeps no names, and nothing says which of two orders is the challenge's. Either side may have the channels.
"""

import itertools
import re
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from numbers import Real
from typing import Any, NamedTuple

import numpy as np
import pandas as pd

from tallyboard._samples import spelling
from tallyboard._scans import Header
from tallyboard.errors import SetupError

# The name of an index whose numbers are ids of channels, without its spaces and underscores.
_OF_CHANNELS = re.compile(
    r"(item|.*concept|code|loinc|channel|lead|variable|feature|parameter|signal|sensor|analyte)s?(id|code|no|number)?"
)
_LEAST_ID = 1000
_YEAR, _DAY = r"(19|20)\d\d", r"(0?[1-9]|[12]\d|3[01])(st|nd|rd|th)?"
_MONTH, _GAP = r"(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}", r"[-/., ]"
# Dates and hours in forms that a channel's name could have too.
_LIKE_A_TIME = re.compile(
    rf"{_YEAR}-?(0[1-9]|1[0-2])(0[1-9]|[12]\d|3[01])?|{_YEAR}{_GAP}?(q[1-4]|w\d\d|m?(0[1-9]|1[0-2]))"
    rf"|(0?[1-9]|1[0-2])[/.]{_YEAR}|q[1-4]{_GAP}?{_YEAR}|\d\d?(h\d\d| ?[ap]m)"
    rf"|{_DAY}{_GAP}*[^\W\d]{{3,9}}{_GAP}*{_YEAR}|{_DAY}{_GAP}*{_MONTH}({_GAP}*\d\d)?"
    rf"|{_MONTH}({_GAP}*({_DAY}{_GAP}+)?{_YEAR}|[- ]\d\d)|{_YEAR}{_GAP}*{_MONTH}({_GAP}*{_DAY})?"
)


class _Side(NamedTuple):
    patient: int
    """From 1."""
    kind: str
    """row or column, or field for the labels within a row that stands alone."""
    labels: tuple[Any, ...]
    whole: tuple[Any, ...] = ()
    """The labels with their other levels, if only those that are names have been kept."""
    grid: tuple[int, ...] = ()
    """How many names and times there are, if it has every name at every time, as stack() makes it."""


def require_same(records: Sequence[Mapping[Any, Any]], column: str, headers: Mapping[int, Sequence[Header]]) -> None:
    """Raises SetupError if the labels in this column's cells show that their arrays would not line up.

    headers has those of each patient's files, by its row from 1.
    """
    found = [_Side(n, *side) for n, each in enumerate(records, 1) for side in dict.fromkeys(_sides_of(each[column]))]
    rows, columns, fields = (
        _with_telling_levels([side for side in found if side.kind == kind and side.labels], records)
        for kind in ("row", "column", "field")
    )
    columns += [side._replace(kind="column") for side in fields if all(map(_is_name, side.labels))]
    # Rows are steps if they have no names, or if any patient has one name twice.
    are_rows_steps = any(len(set(names)) < len(names) for names in (list(filter(_is_name, s.labels)) for s in rows))
    dated = {s[0].kind for s in (rows, columns) if s and _are_times({label for side in s for label in side.labels})}
    # Numbers that always rise by one step are times, which may start later for the next patient. Others may be ids.
    numbered = [side.labels for side in columns if all(isinstance(n, Real) for n in side.labels)]
    steps = {round(b - a, 9) for labels in numbered for a, b in itertools.pairwise(labels)}
    are_pairs_of_ids = all(len(labels) <= 2 for labels in numbered) and any(map(_may_be_ids, numbered))
    times = set(numbered) if len(steps) == 1 and not are_pairs_of_ids else set()
    # A list of events is often a grid of one name or one time by chance, so those count only among other grids.
    are_all_grids = all(side.grid for side in rows if side.whole)
    owned = {(name, side.patient) for side in rows if side.whole for level in _levels(side.labels) for name in level}
    shared = {name for name, count in Counter(name for name, _ in owned).items() if count > 1}
    seen: dict[tuple[Any, ...], Any] = {}
    for patient, kind, labels, whole, grid in sorted(columns + rows, key=lambda side: side.patient):
        is_open = kind == "row" and (are_rows_steps or not (any(map(_is_name, labels)) or _may_be_ids(labels)))
        if is_open and not whole:
            continue
        names = [str(label).casefold() for label in labels]
        claims: dict[tuple[Any, ...], Any] = {(kind, frozenset(whole if is_open else names)): names}
        may_shift = is_open or kind in dated or labels in times or (kind == "row" and not all(map(_is_name, labels)))
        if not may_shift and all(_is_name(label) or isinstance(label, Real | tuple) for label in labels):
            claims |= {(kind, text): place for place, text in enumerate(names)}
            claims |= {(kind, place): text for place, text in enumerate(names) if len(names) > 1}
        elif grid and shared and (are_all_grids or min(grid) > 1) and kind == "row":
            # A level whose names no other patient has holds ids, as of encounters.
            levels = [level for level in _levels(labels) if shared.intersection(level)]
            if len(levels) == 1:
                names = levels[0]
            claims |= {(kind, place): text for place, text in enumerate(names)}
        if _contradict(claims, seen):
            raise SetupError(
                f"row {patient}, column {column}: its table has {', '.join(map(str, labels[:8]))}, and an earlier one "
                "has others, or one in another place; give all the same channels, in the challenge's order. If those "
                "are steps and no channels, number them, as reset_index(drop=True) does for rows, or give arrays"
            )
    do_stacks_vary = len({len(stack) for stack in headers.values()}) > 1
    for patient, stack in sorted(headers.items()):
        for item, header in enumerate(stack):
            # Other patients may have no item here. One that has a signal of the first is a later recording of the same.
            is_later = do_stacks_vary and any(name and name in dict(stack[0]) for name, _ in header)
            if _contradict(_claims_of(header, item) | _claims_of(header, 0 if is_later else item), seen):
                signals = ", ".join(f"{name or 'a signal'} in {unit}" for name, unit in header)
                raise SetupError(
                    f"row {patient}, column {column}: its record has {signals}, and another has other signals or "
                    "units, or one in another place; give all the same signals, in the challenge's order and units. "
                    "Pick them with wfdb's channel_names, and give arrays or .npy files. If only the spelling "
                    "differs, mend the headers"
                )


def _contradict(claims: Mapping[tuple[Any, ...], Any], seen: dict[tuple[Any, ...], Any]) -> bool:
    """Adds the claims to those seen, as far as the first that differs."""
    return any(seen.setdefault(key, claim) != claim for key, claim in claims.items())


def _claims_of(header: Header, item: int) -> dict[tuple[Any, ...], Any]:
    """Each place in an item of a stack has one name and one unit. The first item's places are a table's columns."""
    kind = ("column", item) if item else "column"
    names = {(kind, place): name.casefold() for place, (name, _) in enumerate(header) if name}
    return names | {(kind, place, "unit"): unit.casefold() for place, (_, unit) in enumerate(header)}


def _with_telling_levels(sides: list[_Side], records: Sequence[Mapping[Any, Any]]) -> list[_Side]:
    """Keeps those levels of a MultiIndex that may name channels. They are the same for all the patients."""
    by_depth: dict[int, list[_Side]] = {}
    for side in sides:
        depths = {len(label) if isinstance(label, tuple) else 0 for label in side.labels}
        by_depth.setdefault(depths.pop() if len(depths) == 1 else 0, []).append(side)
    result = by_depth.pop(0, [])
    for depth, group in by_depth.items():
        values = [[{label[level] for label in side.labels} for side in group] for level in range(depth)]
        owners = [records[side.patient - 1] for side in group]
        levels = [level for level in range(depth) if not _is_in_table(values[level], owners)] or list(range(depth))
        varying = [level for level in levels if any(len(each) > 1 for each in values[level])]
        named = [level for level in levels if _are_names(set().union(*values[level]))]
        has_names = bool(set(named) & set(varying))
        kept = levels if group[0].kind == "column" else named if has_names else varying or named or levels
        for side in group:
            whole = _only(side.labels, varying) if has_names and set(varying) - set(kept) else ()
            labels, whole = _only(side.labels, kept), whole if len(set(whole)) == len(whole) else ()
            times = _only(side.labels, [level for level in varying if level not in kept]) if whole else ()
            grid = (len(set(labels)), len(set(times)))
            is_grid = 0 < len(whole) == grid[0] * grid[1]
            result.append(side._replace(labels=labels, whole=whole, grid=grid if is_grid else ()))
    return result


def _levels(labels: tuple[Any, ...]) -> list[list[str]]:
    """Returns the text of each level that all the labels have."""
    levels = zip(*labels, strict=False) if all(isinstance(label, tuple) for label in labels) else [labels]
    return [[str(name).casefold() for name in level] for level in levels]


def _only(labels: tuple[Any, ...], levels: list[int]) -> tuple[Any, ...]:
    return tuple(tuple(label[level] for level in levels) if len(levels) > 1 else label[levels[0]] for label in labels)


def _is_in_table(values: list[set[Any]], owners: list[Mapping[Any, Any]]) -> bool:
    """Whether a level only repeats each patient's cell in one column of the table, as an id does."""
    if any(len(each) > 1 for each in values):
        return False
    pairs = [(spelling(next(iter(each))), owner) for each, owner in zip(values, owners, strict=True)]
    return any(all(np.isscalar(row[name]) and spelling(row[name]) == own for own, row in pairs) for name in owners[0])


def _are_names(labels: set[Any]) -> bool:
    """One that looks like a time, among names, is a name too."""
    return any(map(_is_name, labels)) and not _are_times(labels)


def _are_times(labels: Iterable[Any]) -> bool:
    texts = [label for label in labels if _is_name(label)]
    return bool(texts) and all(_LIKE_A_TIME.fullmatch(str(text).strip().casefold()) for text in texts)


def _sides_of(cell: Any) -> list[tuple[str, tuple[Any, ...]]]:
    """Returns the labels of its rows and columns. Series or named tuples in a list are the rows of a table."""
    if type(cell).__name__ == "DataArray" and cell.ndim in (1, 2):  # of xarray
        cell = cell.to_pandas()
    if isinstance(cell, pd.DataFrame):
        return [("column", _labels(cell.columns)), ("row", _labels(cell.index))]
    if (fields := _fields(cell)) is not None:
        return [("row", fields)]
    if not isinstance(cell, list | tuple):  # Arrow's tables have the first, and those of polars the second
        return [("column", tuple(getattr(cell, "column_names", getattr(cell, "columns", ()))))]
    sides = []
    for item in (item for item in cell if not np.isscalar(item)):
        sides += _sides_of(item) if (fields := _fields(item)) is None else [("field", fields)]
    # Tables of one column each, under different names, are one table that was taken apart.
    lone = tuple(labels[0] for kind, labels in sides if kind == "column" and len(labels) == 1)
    if 1 < len(set(lone)) == len(lone) == len(cell) and (all(map(_is_name, lone)) or _may_be_ids(lone)):
        sides = [("column", lone), *(side for side in sides if side[0] != "column")]
    return [*sides, ("row", tuple(item.name for item in cell if isinstance(item, pd.Series)))]


def _fields(row: Any) -> tuple[Any, ...] | None:
    if isinstance(row, pd.Series):
        return _labels(row.index)
    return tuple(row._fields) if hasattr(row, "_fields") else None


def _labels(index: "pd.Index[Any]") -> tuple[Any, ...]:
    """Returns numbers as names, if the index's own name says that they are ids of channels."""
    levels = []
    for place, name in enumerate(index.names):
        has_ids = _OF_CHANNELS.fullmatch(re.sub(r"[\W_]", "", str(name).casefold()))
        level = index.get_level_values(place)
        levels.append([str(n).removesuffix(".0") if has_ids and isinstance(n, Real) else n for n in level])
    return tuple(zip(*levels, strict=True) if isinstance(index, pd.MultiIndex) else levels[0])


def _may_be_ids(labels: tuple[Any, ...]) -> bool:
    """Sorted rows keep their old numbers, in any order. Two patients share those only if they are small, or a run."""
    if not all(isinstance(label, Real) and not pd.isna(float(label)) for label in labels):
        return False
    return bool(min(labels) >= _LEAST_ID and max(labels) - min(labels) >= len(labels) == len(set(labels)))


def _is_name(label: Any) -> bool:
    """A number or a time may well be in another place for the next patient."""
    if isinstance(label, tuple):
        return all(map(_is_name, label))
    return isinstance(label, str) and not re.search(r"\d:\d\d|\d+[-/.]\d+[-/.]\d+", label)
