"""Records to try a model on, as DataFrames with a column for each feature."""

from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

from tallyboard.errors import SetupError
from tallyboard.results import Challenge

_MISSING = ["", "NaN", "nan", "NAN", "NA", "na", "N/A", "n/a", "null", "NULL", "Null"]


def read(path: Path, challenge: Challenge) -> pd.DataFrame:
    try:
        return _read(path, challenge)
    except SetupError:
        raise
    except Exception as error:  # each library has errors of its own for a file that it cannot read
        advice = "give the path of a .csv, .parquet or .npz file of records, or a DataFrame"
        raise SetupError(f"cannot read the sample {path}: {error}; {advice}") from error


def _read(path: Path, challenge: Challenge) -> pd.DataFrame:
    if path.suffix.lower() == ".csv":  # a class or a category may be called None, or even NA
        categories = challenge.categories
        gaps = {name: [w for w in _MISSING if w not in categories.get(name, ())] for name in challenge.may_be_missing}
        text = {column: str for column, names in _named(challenge).items() if as_read(names) == list(names)}
        return pd.read_csv(path, keep_default_na=False, na_values=gaps, skipinitialspace=True, dtype=text)
    if path.suffix.lower() == ".npz":
        with np.load(path, allow_pickle=False) as file:
            arrays = dict(file)
        images = arrays.pop("images")
        if not challenge.features:  # a large image has no names for its values, so it is one cell
            return pd.DataFrame({"images": list(images), **arrays})
        return with_columns(pd.DataFrame(images.reshape(len(images), -1), columns=list(challenge.features)), arrays)
    try:
        return pd.read_parquet(path)
    except ImportError:
        raise SetupError("the sample is a Parquet file; run `pip install pyarrow` to read it") from None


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
    _require_columns(sample, challenge)
    scales = challenge.raw.get("scales", {}).items()
    return with_columns(
        sample, {n: sample[n].astype("float32").astype(float).clip(s["min"], s["max"]) for n, s in scales}
    )


def as_csv(sample: pd.DataFrame, challenge: Challenge) -> bytes:
    if not challenge.features:
        raise SetupError("these records are too large for a table; give the path of an .npz file or of a folder")
    _require_columns(sample, challenge)
    cells = {column: by_name(sample[column], names) for column, names in _named(challenge).items() if column in sample}
    return with_columns(sample, cells).to_csv(index=False).encode()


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
    return values if len(set(values)) == len(names) else list(names)


def merged(values: Iterable[Any], names: Sequence[str]) -> str | None:
    """Says why, if one of the values could stand for two names. A team's own read_csv makes such numbers."""
    spelt: dict[str, list[str]] = {}
    for name in names:
        spelt.setdefault(spelling(as_read([name])[0]), []).append(name)
    for value in values:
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


def _require_columns(sample: pd.DataFrame, challenge: Challenge) -> None:
    if missing := [name for name in challenge.features if name not in getattr(sample, "columns", ())]:
        raise SetupError(f"the sample has no column {missing[0]}; give a DataFrame with each feature of the challenge")
    for column, names in _named(challenge).items():
        if column in sample and (why := merged(sample[column].dropna().unique(), names)):
            raise SetupError(f"the sample has {column} {why}")
