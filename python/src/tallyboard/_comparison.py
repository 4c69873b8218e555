"""The one check of what will be ranked: a library's own answers against the file's and those of the scored form.

The file must give the same values, which finds a converter's mistake. The scored form, which may be an integer model,
must give nearly the same, in the same order. journal/2027-01-09-one-check-of-a-conversion.md has the limits' reasons.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import pandas as pd

from tallyboard import _samples
from tallyboard.convert import Fitted
from tallyboard.errors import ConversionError
from tallyboard.results import Challenge

# More records than this share with another value is no matter of rounding.
TOLERATED = 0.005
# The scored form may differ by so many times the file's slack, on all but this share of the records.
_COARSER, _TOLERATED_IF_SCORED = 10, 0.02
# The root of the mean square of how far each record moves in the ranking, as a share of all the records.
_MOST_MOVED = 0.015
# A risk that is this near to 0 or 1 is sure. The runtime may round it there.
_SURE = 1e-6
# The most that ties among sure risks may be worth in AUROC.
_NEGLIGIBLE = 0.002
# A model that is sure of more than this share of the records may know its sample by heart, so the labels show nothing.
USUALLY_EXCUSED = 0.5
# A model that is sure of no more than this share of a sample does not know it by heart.
_FEW_SURE = 0.25
# By how many standard errors risks must go with a sample's labels, to show that its columns are not shuffled.
_BEYOND_CHANCE = 3

Labelled = tuple[pd.DataFrame, Mapping[str, Any]]
"""A library's predictions of a sample, and each target's true classes there, or None."""


def require_alike(
    fitted: Fitted,
    challenge: Challenge,
    records: pd.DataFrame,
    converted: pd.DataFrame,
    excused: Mapping[str, float],
    kind: str,
) -> None:
    """Raises ConversionError unless each output that will be scored has the library's values and its order.

    excused is what excused_when_sure returns.
    """
    own = fitted.predict(_in_bits(64, records, challenge))
    scored = [name.removesuffix(":scored") for name in converted.columns if name.endswith(":scored")]
    if unmatched := {name.removesuffix(":order") for name in own.columns} ^ set(scored):
        raise ConversionError(f"the conversion to ONNX cannot be checked, since only one side gives {min(unmatched)}")
    valued = [name for name in scored if name in own]
    slack = np.column_stack([_slack(name, own[name].to_numpy(), challenge) for name in valued])
    theirs = converted[valued].copy()
    for name in (name for name in valued if name.endswith(":class")):  # 32 bits may part votes that are tied as scored
        theirs[name] = np.where(own[name].to_numpy() == converted[name + ":scored"].to_numpy(), own[name], theirs[name])
    differs = _require_same_values(fitted, challenge, records, own[valued], theirs.to_numpy(), slack, kind)
    own, converted, slack = own[~differs], converted[~differs], slack[~differs]
    for name, allowed in zip(valued, _COARSER * slack.T, strict=True):
        ours = own[name].to_numpy()
        if scale := converted.attrs["scales"].get(name):
            ours, allowed = ours.clip(scale["least"], scale["most"]), allowed + scale["step"]
        far = int(np.sum(abs(ours - converted[name + ":scored"].to_numpy()) > allowed))
        if far > 1 + _TOLERATED_IF_SCORED * len(records):
            raise ConversionError(
                f"as an integer model, which is what is scored, it differs from yours in {name} for {far} of "
                f"{len(records)} {kind}. Put a scaler first, and keep its weights moderate"
            )
    numbers = {target.label for target in challenge.targets if not target.classes and not target.event}
    for name in (name for name in scored if name + ":order" in converted and name not in numbers):
        ours, order = own[name if name in own else name + ":order"].to_numpy(), converted[name + ":order"].to_numpy()
        is_risk = name in own and not any(name == target.label and target.event for target in challenge.targets)
        moved = _moved_if_risks(ours, order, excused.get(name)) if is_risk else _moved(ours, order)
        if moved > _MOST_MOVED:
            raise ConversionError(
                f"what is scored ranks {name} otherwise than the model does: among {len(records)} {kind}, one "
                f"typically moves past {moved:.1%} of the others. "
                + (_TOO_FINE if name in own else f"Put a scaler first. {fitted.advice}")
            )


_TOO_FINE = (
    "Its predictions differ so little that rounding changes their order. "
    "Scale its features, or fit it on more records, with fewer trees, or with a moderate penalty. "
    "If only risks near 0 or 1 are tied, sample= may show that to be harmless: give real records with their labels, "
    "not shuffled ones. No sample can if the model is that sure of most records. force=True then sends it, and those "
    "ties may lower its score"
)


def excused_when_sure(challenge: Challenge, samples: Sequence[Labelled]) -> dict[str, float]:
    """Returns the risks whose sure records may be tied, and the greatest share of all records that those may be.

    They are all of one class, if the model is right to be sure. Only labels can show that, and every sample's must,
    since the model may know one by heart. But a model that weighs related features against each other is far surer
    where columns are shuffled. So if real records show it to be seldom sure, shuffled ones count for nothing.
    """
    by_name: dict[str, list[tuple[Any, Any]]] = {}
    for name, risks, positive in (each for sample in samples for each in _risks_and_truths(challenge, *sample)):
        by_name.setdefault(name, []).append((risks, positive))
    excused = {}
    for name, pairs in by_name.items():
        real = [pair for pair in pairs if _predicts(*pair)]
        if any(_share_sure(risks) <= _FEW_SURE for risks, _ in real):
            judges, share = real, 1.0
        elif any(_share_sure(risks) <= USUALLY_EXCUSED for risks, _ in pairs):
            judges, share = pairs, USUALLY_EXCUSED
        else:
            continue
        if all(_are_ties_harmless(*pair) for pair in judges):
            excused[name] = share
    return excused


def _risks_and_truths(
    challenge: Challenge, own: pd.DataFrame, truths: Mapping[str, Any]
) -> Iterator[tuple[str, Any, Any]]:
    for target in challenge.targets:
        names = {f"{target.label}={name}": place for place, name in enumerate(target.classes)} | {target.label: 1}
        for name in (name for name in names if name in own and truths.get(target.label) is not None):
            yield name, own[name].to_numpy(), truths[target.label] == names[name]


def _share_sure(risks: Any) -> float:
    return float(np.mean(risks * (1 - risks) < _SURE))


def _predicts(risks: Any, positive: Any) -> bool:
    ranks = _ranks(risks)
    by_chance = ranks.std() * np.sqrt(positive.sum() * (~positive).mean())
    return bool((ranks - ranks.mean())[positive].sum() > _BEYOND_CHANCE * by_chance)


def _are_ties_harmless(risks: Any, positive: Any) -> bool:
    change = (_ranks(risks) - _ranks(risks.clip(_SURE, 1 - _SURE)))[positive].sum()
    return bool(abs(change) <= _NEGLIGIBLE * positive.sum() * (~positive).sum())


def _require_same_values(
    fitted: Fitted, challenge: Challenge, records: pd.DataFrame, own: pd.DataFrame, theirs: Any, slack: Any, kind: str
) -> Any:
    """Returns the few records that differ, or that the library itself answers in two ways.

    Hospitals hold 32-bit numbers, on scales, so the library's answer to any record that is held so is right.
    """
    names, ours = list(own.columns), own.to_numpy()
    differs = ~(abs(ours - theirs) <= slack)
    wrong = differs & ~np.isnan(ours)
    if wrong.any():
        wrong &= ~(abs(_narrowly(fitted, records, challenge)[names].to_numpy() - theirs) <= slack)
    if wrong.any() and fitted.half_steps:
        wide = _in_bits(64, records, challenge)
        raised = _samples.with_columns(wide, {n: wide[n] + 1.01 * half for n, half in fitted.half_steps.items()})
        wrong &= abs(fitted.predict(raised)[names].to_numpy() - ours) <= slack
    differing = int(wrong.any(axis=1).sum())
    if differing > max(TOLERATED * len(records), 1):
        other = "class" if all(name.endswith(":class") for name in names) else "result"
        raise ConversionError(
            f"as ONNX, the model predicts another {other} for {differing} of {len(records)} {kind}, "
            f"so the converter does not follow it. {fitted.advice}"
        )
    return differs.any(axis=1)


def _ranks(values: Any) -> Any:
    return pd.Series(values).rank().to_numpy()


def _moved(ours: Any, theirs: Any) -> float:
    """A change of places between two neighbours does not count, or one would be too much for a small sample."""
    known = ~np.isnan(ours)
    moves = (abs(_ranks(ours[known]) - _ranks(theirs[known])) - 1).clip(0)
    return float(np.sqrt(np.mean(moves**2)) / len(moves)) if known.any() else 0


def _moved_if_risks(risks: Any, order: Any, excused: float | None) -> float:
    """Leaves aside the order among sure risks, where that is harmless."""
    risks, order = risks.astype(float), order.astype(float)
    ranked_there = np.mean((risks * (1 - risks) > 0) & (risks * (1 - risks) < _SURE))
    for end, sure in (0, risks < _SURE), (1, risks > 1 - _SURE):
        if excused and sure.any() and ranked_there <= excused:
            risks[sure], order[sure] = end, np.median(order[sure])
    # The library's own arithmetic has rounded these risks, and an integer model still ranks them by their margins.
    rounded = (risks == 0) | (risks > 1 - _SURE)
    return _moved(_ranks(risks) + rounded * _ranks(order) / (2 * len(order) + 2), order)


def _narrowly(fitted: Fitted, records: pd.DataFrame, challenge: Challenge) -> pd.DataFrame:
    """Returns the library's predictions in 32 bits, or in 64 if a step overflows in those."""
    try:
        return fitted.predict(_in_bits(32, records, challenge))
    except ValueError:
        return fitted.predict(_in_bits(64, records, challenge))


def _in_bits(bits: int, records: pd.DataFrame, challenge: Challenge) -> pd.DataFrame:
    return records.astype({name: f"float{bits}" for name in challenge.features if name not in challenge.categories})


def _slack(name: str, values: Any, challenge: Challenge) -> Any:
    """A small risk must be right to its own digits, since it is the order of the risks that is scored."""
    if any(name == target.label and not target.classes for target in challenge.targets):
        return 1e-3 * (np.nanstd(values) + abs(values) / 10)
    return 0 * values if name.endswith(":class") else 2e-6 + 0.008 * abs(values * (1 - values))
