"""Records to try a model on, as DataFrames with a column for each feature."""

import io
import unicodedata
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

from tallyboard import _folders, _formats, _program, _scans
from tallyboard._scans import Values
from tallyboard.errors import SetupError
from tallyboard.results import Challenge


def from_program(table: str, path: Path, challenge: Challenge) -> pd.DataFrame:
    """Returns the records that `challenge records` printed. Only the program reads tables, so the two cannot differ."""
    gaps = {name: [""] for name in challenge.may_be_missing}  # a class or a category may be called None, or even NA
    text = {column: str for column, names in _named(challenge).items() if as_read(names) == list(names)}
    records = pd.DataFrame()
    if table.strip():
        source = io.StringIO(table)
        records = pd.read_csv(source, keep_default_na=False, na_values=gaps, dtype=text, float_precision="round_trip")
    if challenge.inputs:
        return _with_arrays(records, path, challenge)
    if challenge.features or path.is_dir():
        return records
    with np.load(path, allow_pickle=False) as arrays:  # a large image has no names for its values, so it is one cell
        (name,) = matches(arrays, ["images"])
        return pd.concat([pd.DataFrame({"images": list(arrays[name])}), records], axis=1)


def cells(path: Path, names: Sequence[str], *, of_files: bool = False) -> tuple[pd.DataFrame, str]:
    """Returns the text of a CSV file, however it was saved, and the separator with which to write it again.

    The names are of columns that hold notes, or files' names.
    """
    table = _program.run(["challenge", "cells", f"--files={of_files}", "--", str(path), *names])
    return pd.DataFrame(table["rows"] or [], columns=table["columns"], dtype=str), table.get("separator", ",")


def csv_of_cells(table: pd.DataFrame, separator: str = ",") -> bytes:
    """Puts back any bytes of another encoding, for which the program gave private code points."""
    strays = {0x10FE00 + byte: 0xDC00 + byte for byte in range(128, 256)}
    return table.to_csv(index=False, sep=separator).translate(strays).encode(errors="surrogateescape")


def _with_arrays(records: pd.DataFrame, path: Path, challenge: Challenge) -> pd.DataFrame:
    """Puts each patient's arrays in place of the names of their files, or None for an empty cell."""
    with _folders.reader_of(path) as read:
        inputs = challenge.inputs.items()
        arrays = {name: [_input(read, _files(cell), terms) for cell in records[name]] for name, terms in inputs}
        for t in challenge.targets:
            if t.mask and t.label in records:
                arrays[t.label] = [_mask(read, _files(cell), t.mask) for cell in records[t.label]]
    return with_columns(records, {name: pd.Series(cells, dtype=object) for name, cells in arrays.items()})


def _files(cell: Any) -> list[str]:
    files = [name.strip().replace("\\", "/") for name in str(cell).split("|")]
    # The program has let any other pass, so it is a gap.
    return files if files[0].lower().endswith(_formats.ARRAYS_AND_PICTURES) else []


def _input(read: _folders.Reader, files: list[str], terms: Mapping[str, Any]) -> Values | None:
    """Is the twin of readFiles in package records. test_pictures.py holds the two to one set of files."""
    shape, least, items = terms["shape"], terms.get("min_shape") or terms["shape"], []
    for file in files:
        scan = read(file)
        values, channels = scan.values, _scans.channels(scan)
        channels = next((n for n, ending in _scans.ENDINGS.items() if file.endswith(ending)), None) or channels
        if channels and len(shape) in (2, 3, 4):
            pictures = values.reshape(-1, channels, *values.shape[-2:])
            is_whole = len(shape) == 3 and len(files) == len(pictures) == 1 and least[0] == shape[0]
            wanted = shape[-3] if is_whole or len(shape) == 4 else 1
            are_slices = len(shape) == 4 and len(files) == 1 and not least[0] <= len(pictures) <= shape[0]
            if wanted in (1, 3) and not are_slices:
                values = pictures.repeat(3 // channels, axis=1)[:, :wanted]
                values = values.reshape(-1, *values.shape[1 - len(shape) :])
        items.append(np.array(values, ndmin=len(shape)))
    return np.concatenate(items) if items else None


def _mask(read: _folders.Reader, files: list[str], terms: Mapping[str, Any]) -> Values | None:
    """Is the twin of readMask there: a picture's grey levels come before its indices, if they are labels."""
    if not files:
        return None
    with suppress(SetupError):  # as for a background that is transparent
        scans = [read(file) for file in files]
        if all(_scans.channels(scan) == 1 and np.isin(scan.values, terms["labels"]).all() for scan in scans):
            return np.concatenate([np.array(scan.values, ndmin=terms["axes"]) for scan in scans])
    return np.concatenate([np.array(read(f, is_mask=True).values, ndmin=terms["axes"]) for f in files])


def _fold(name: str) -> str:
    """Drops case, spaces, invisible marks and Unicode form, as the program does."""
    visible = (c for c in unicodedata.normalize("NFKC", name) if not c.isspace() and unicodedata.category(c) != "Cf")
    lower = "".join((c.upper() if len(c.upper()) == 1 else c).lower()[0] for c in visible)
    return unicodedata.normalize("NFKC", lower.replace("ß", "ss"))


def resembled(texts: Iterable[Any], names: Iterable[str]) -> dict[str, str]:
    """Returns, for each text that has one, the name that it is, or else the only name that it resembles."""
    exact, folded = set(names), dict[str, list[str]]()
    for name in exact:
        folded.setdefault(_fold(name), []).append(name)
    alike = {t: [t] if t in exact else folded.get(_fold(t), []) for t in texts if isinstance(t, str)}
    return {text: found[0] for text, found in alike.items() if len(found) == 1}


def matches(columns: Iterable[Any], names: Iterable[str]) -> dict[str, str]:
    """Is like resembled, but a column that is spelt exactly as a name has that name to itself."""
    found = resembled(columns, names)
    return {column: name for column, name in found.items() if column == name or name not in found}


def with_columns(records: pd.DataFrame, columns: Mapping[str, Any]) -> pd.DataFrame:
    """Returns a copy that has these. DataFrame.assign takes names as keywords, and so fails on a column called self."""
    changed = records.copy()
    for name, cells in columns.items():
        changed[name] = cells
    return changed


def at_random(challenge: Challenge) -> pd.DataFrame:
    """Returns the same records each time, with features of every usual size."""
    random, shape = np.random.default_rng(0), (1000, len(challenge.features))
    values = random.normal(0.5, 1, shape) * 10 ** random.uniform(-1, 2.5, shape)
    records = pd.DataFrame(values.round(2), columns=list(challenge.features))
    for name, categories in challenge.categories.items():
        records[name] = random.choice(categories, len(records))
    for name in challenge.may_be_missing:
        records[name] = records[name].mask(random.random(len(records)) < 0.1)
    return records


def as_scored(sample: pd.DataFrame, challenge: Challenge) -> pd.DataFrame:
    """Returns the records on the challenge's scales, if it has any: hospitals show a model nothing else."""
    held = within_scales(sample, challenge)
    return with_columns(held, {n: held[n].round(s["decimals"]) for n, s in challenge.raw.get("scales", {}).items()})


def within_scales(sample: pd.DataFrame, challenge: Challenge) -> pd.DataFrame:
    """Returns the records in 32 bits, and in the range of each scale, but not rounded to it."""
    scales = challenge.raw.get("scales", {}).items()
    return with_columns(
        sample, {n: sample[n].astype("float32").astype(float).clip(s["min"], s["max"]) for n, s in scales}
    )


def as_csv(sample: pd.DataFrame, challenge: Challenge) -> bytes:
    """Returns a table for the program, which reads it as it would a file, and names any cell that it cannot."""
    if challenge.inputs:
        raise SetupError("these patients have named inputs; give the path of a folder that tallyboard.patients made")
    if not challenge.features:
        raise SetupError("these records are too large for a table; give the path of an .npz file or of a folder")
    names = matches(sample.columns, [*challenge.features, *_named(challenge)])
    sample = sample.rename(columns=names)
    if missing := [name for name in challenge.features if name not in names.values()]:
        raise SetupError(f"the sample has no column {missing[0]}; give a DataFrame with each feature of the challenge")
    if twice := [name for name in sample.columns[sample.columns.duplicated()] if name in names.values()]:
        raise SetupError(f"two of the sample's columns are named {twice[0]}, apart from case and spaces; remove one")
    cells = {}
    for column, known in ((column, known) for column, known in _named(challenge).items() if column in sample):
        if why := merged(sample[column].dropna(), known):
            raise SetupError(f"the sample has {column} {why}")
        cells[column] = by_name(sample[column], known)
    return with_columns(sample, cells).to_csv(index=False).encode(errors="replace")


def _named(challenge: Challenge) -> dict[str, Sequence[str]]:
    """Returns the names that each column of categories or classes may hold."""
    return {**challenge.categories, **{t.label: t.classes for t in challenge.targets if t.classes}}


def by_name(cells: "pd.Series[Any]", names: Sequence[str]) -> "pd.Series[Any]":
    """Gives back their names to classes or categories that pandas has read as numbers or truth values."""
    name_of = dict(zip(map(spelling, as_read(names)), names, strict=True)) | dict(zip(names, names, strict=True))
    return cells.astype(object).map(lambda cell: name_of.get(spelling(cell), cell), na_action="ignore")


def as_read(names: Sequence[str]) -> list[Any]:
    """Returns names as they are read from a file: as numbers or truth values, if they all are.

    They stay text if two would become one, as the codes 250.1 and 250.10 would.
    """
    values: list[Any]
    if {name.lower() for name in names} == {"true", "false"}:
        values = [name.lower() == "true" for name in names]
    else:
        try:
            values = [float(name) for name in names]
        except ValueError:
            return list(names)
    return values if len(set(values)) == len(names) and np.isfinite(values).all() else list(names)


def merged(values: Iterable[Any], names: Sequence[str]) -> str | None:
    """Says why, if one of the values could stand for two names. A team's own read_csv makes such numbers."""
    spelt: dict[str, list[str]] = {}
    for name in names:
        spelt.setdefault(spelling(as_read([name])[0]), []).append(name)
    for value in values if len(spelt) < len(names) else ():
        if not isinstance(value, str) and len(alike := spelt.get(spelling(value), [])) > 1:
            return f"as numbers, which cannot tell {alike[0]} from {alike[1]}; read that column with dtype=str"
    return None


def spelling(value: Any) -> str:
    whole = isinstance(value, float | np.floating) and float(value).is_integer()
    return str(int(value) if whole else value)


def stirred(sample: pd.DataFrame, challenge: Challenge) -> pd.DataFrame:
    """Returns other records of the same values, the same each time, with every category that hospitals may hold."""
    random = np.random.default_rng(0)
    records = pd.DataFrame({name: sample[name].to_numpy()[random.choice(len(sample), 1000)] for name in sample})
    for name, categories in challenge.categories.items():
        records[name] = random.choice(categories, len(records))
    return records


def with_gaps(records: pd.DataFrame, challenge: Challenge) -> pd.DataFrame:
    random = np.random.default_rng(1)
    return with_columns(
        records, {n: records[n].mask(random.random(len(records)) < 0.1) for n in challenge.may_be_missing}
    )
