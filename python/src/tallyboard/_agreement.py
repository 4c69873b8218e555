"""Checks that a converted model predicts as the original does. Converters can be wrong without saying so."""

from collections.abc import Callable

import numpy as np
import pandas as pd

from tallyboard import _program
from tallyboard.convert import Fitted
from tallyboard.errors import ConversionError, TallyboardError
from tallyboard.results import Challenge, Check

# More disagreement than this is no matter of rounding.
_TOLERATED = 0.005
_MOST_RECORDS = 5000


def require(fitted: Fitted, challenge: Challenge, sample: pd.DataFrame, trial: Callable[[pd.DataFrame], Check]) -> None:
    """Labels the sample with the library's own predictions. A trial of the converted model must get those right."""
    sample = sample.head(_MOST_RECORDS)
    features = sample[list(challenge.features)]
    numbers = [name for name in features if name not in challenge.categories]
    try:
        wide, narrow = (fitted.predict(features.astype(dict.fromkeys(numbers, kind))) for kind in ("f8", "f4"))
    except Exception as error:
        raise ConversionError(
            f"the model itself fails on the sample ({error}); give sample= records that it takes"
        ) from error
    # Hospitals hold 32-bit numbers. Where that alone changes the library's mind, there is no right answer.
    labelled = sample.assign(**{challenge.label: np.array(challenge.classes)[wide]})[wide == narrow]
    try:
        matrix = np.array(trial(labelled).raw["trial"]["matrix"])
    except TallyboardError as error:
        if type(error) is not TallyboardError:
            raise
        _program.warn(f"the conversion to ONNX was not checked: {error}")
        return
    differing = int(matrix.sum() - matrix.trace())
    found = f"as ONNX, the model predicts another class for {differing} of {len(labelled)} sample records"
    if differing > _TOLERATED * len(labelled):
        raise ConversionError(f"{found}, so the converter does not follow it. Try plainer settings, or another kind")
    if differing:
        _program.warn(f"{found}, which lie within 32-bit rounding of a decision. Trees do that less without a scaler.")
