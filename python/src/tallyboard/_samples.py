"""Records to try a model on, as DataFrames with a column for each feature."""

from pathlib import Path

import numpy as np
import pandas as pd

from tallyboard.errors import SetupError
from tallyboard.results import Challenge


def read(path: Path, challenge: Challenge) -> pd.DataFrame:
    if path.suffix == ".csv":
        return pd.read_csv(path, keep_default_na=False)  # no cell is missing, and a class may be called None
    if path.suffix == ".npz":
        with np.load(path, allow_pickle=False) as file:
            arrays = dict(file)
        images = arrays.pop("images")
        return pd.DataFrame(images.reshape(len(images), -1), columns=list(challenge.features)).assign(**arrays)
    try:
        return pd.read_parquet(path)
    except ImportError:
        raise SetupError("the sample is a Parquet file; run `pip install pyarrow` to read it") from None


def at_random(challenge: Challenge) -> pd.DataFrame:
    """Returns the same records each time, with features of every usual size."""
    random, shape = np.random.default_rng(0), (1000, len(challenge.features))
    values = random.normal(0.5, 1, shape) * 10 ** random.uniform(-1, 2.5, shape)
    return pd.DataFrame(values.round(2), columns=list(challenge.features))


def as_scored(sample: pd.DataFrame, challenge: Challenge) -> pd.DataFrame:
    """Returns the records on the challenge's scales, if it has any: hospitals show a model nothing else."""
    _require_features(sample, challenge)
    scales = challenge.raw.get("scales", {})
    return sample.assign(
        **{name: sample[name].astype(float).clip(s["min"], s["max"]).round(s["decimals"]) for name, s in scales.items()}
    )


def as_csv(sample: pd.DataFrame, challenge: Challenge) -> bytes:
    _require_features(sample, challenge)
    return sample.to_csv(index=False).encode()


def _require_features(sample: pd.DataFrame, challenge: Challenge) -> None:
    if missing := [name for name in challenge.features if name not in getattr(sample, "columns", ())]:
        raise SetupError(f"the sample has no column {missing[0]}; give a DataFrame with each feature of the challenge")
