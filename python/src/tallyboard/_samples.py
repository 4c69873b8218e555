"""Records to try a model on, as DataFrames with a column for each feature."""

from pathlib import Path

import numpy as np
import pandas as pd

from tallyboard.errors import SetupError
from tallyboard.results import Challenge

_MISSING = ["", "NaN", "nan", "NAN", "NA", "na", "N/A", "n/a", "null", "NULL", "Null"]


def read(path: Path, challenge: Challenge) -> pd.DataFrame:
    if path.suffix == ".csv":  # a class or a category may be called None, or even NA
        categories = challenge.categories
        gaps = {name: [w for w in _MISSING if w not in categories.get(name, ())] for name in challenge.may_be_missing}
        return pd.read_csv(path, keep_default_na=False, na_values=gaps, skipinitialspace=True)
    if path.suffix == ".npz":
        with np.load(path, allow_pickle=False) as file:
            arrays = dict(file)
        images = arrays.pop("images")
        if not challenge.features:  # a large image has no names for its values, so it is one cell
            return pd.DataFrame({"images": list(images), **arrays})
        return pd.DataFrame(images.reshape(len(images), -1), columns=list(challenge.features)).assign(**arrays)
    try:
        return pd.read_parquet(path)
    except ImportError:
        raise SetupError("the sample is a Parquet file; run `pip install pyarrow` to read it") from None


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
    _require_features(sample, challenge)
    scales = challenge.raw.get("scales", {})
    return sample.assign(
        **{name: sample[name].astype(float).clip(s["min"], s["max"]).round(s["decimals"]) for name, s in scales.items()}
    )


def as_csv(sample: pd.DataFrame, challenge: Challenge) -> bytes:
    if not challenge.features:
        raise SetupError("these records are too large for a table; give the path of an .npz file or of a folder")
    _require_features(sample, challenge)
    return sample.to_csv(index=False).encode()


def _require_features(sample: pd.DataFrame, challenge: Challenge) -> None:
    if missing := [name for name in challenge.features if name not in getattr(sample, "columns", ())]:
        raise SetupError(f"the sample has no column {missing[0]}; give a DataFrame with each feature of the challenge")
