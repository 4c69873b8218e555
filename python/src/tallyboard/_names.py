"""Matches a model's columns and classes to a challenge's: by the names that it keeps, or else by its team's word.

Where it has neither, a function here raises Question, with the words to add.
"""

from collections.abc import Mapping, Sequence
from typing import Any

from tallyboard import _standins
from tallyboard._samples import as_read, matches, resembled, spelling
from tallyboard.errors import ConversionError
from tallyboard.results import Challenge, Target

# These names say which class is 0 and which is 1.
_NUMBERED_PAIRS = [["no", "yes"], ["n", "y"], ["false", "true"], ["negative", "positive"], ["absent", "present"]]


class Question(Exception):
    """Something that the team must state. All of a model's are gathered into one ConversionError."""


def own_features(model: Any) -> list[str]:
    """Returns the names of the columns that a model was fitted on, or nothing if it keeps none."""
    names = [str(name) for name in getattr(model, "feature_names_in_", getattr(model, "feature_names_", None) or [])]
    if not names:  # CatBoost has a word of its own for them, which scikit-learn's wrappers do not pass on
        return next(filter(None, map(own_features, _standins.given_the_records(model))), [])
    # LightGBM and CatBoost make up names for the columns of an array.
    made_up = any(names == [f"{prefix}{i}" for i in range(len(names))] for prefix in ("Column_", ""))
    return [] if made_up else names


def features(names: list[str], width: int | None, challenge: Challenge, stated: Sequence[str] | None) -> list[str]:
    """Returns the challenge's feature for each column of a model that has these names, or else perhaps this width."""
    listed = f"{challenge.name} has the {len(challenge.features)} features {few(challenge.features)}"
    known = {name.replace(" ", "_"): name for name in challenge.features}  # as LightGBM has them
    known |= {name: name for name in challenge.features}
    found = {own: known[name] for own, name in matches(names, known).items()}
    if names and all(name in found for name in names):
        return [found[name] for name in names]
    width = len(names) or width
    if stated is not None:
        if unknown := [name for name in stated if name not in challenge.features]:
            raise ConversionError(f"features= has {few(unknown)}, but {listed}")
        if width and width != len(stated):
            raise ConversionError(f"features= has {len(stated)} names, but the model takes {width} columns")
        return list(stated)
    if names:
        unknown = [name for name in names if name not in found]
        raise Question(f"the model takes {few(unknown)}, but {listed}. Fit it on those, or name each with features=")
    if width and width != len(challenge.features):
        raise Question(f"the model takes {width} features, but {listed}. Name its columns, in order, with features=")
    if len(challenge.features) == 1 or challenge.raw.get("shape"):  # an image's values have only one order
        return list(challenge.features)
    words = list(challenge.features) if len(challenge.features) <= 8 else "tallyboard.challenge().features"
    raise Question(
        "the model keeps no names for its columns, so its order of the features is not known. Fit it on a DataFrame, "
        f"or name them in its order: features={words}, if that is the challenge's"
    )


def places(classes: list[Any], target: Target, stated: Sequence[str] | Mapping[str, Sequence[str]] | None) -> list[int]:
    """Returns the place of each of a model's classes among the target's."""
    wanted, named = list(target.classes), _by_name(classes, target.classes)
    if named and all(isinstance(label, str) for label in classes):
        return named
    own = stated.get(target.label) if isinstance(stated, Mapping) else stated
    if own is not None:
        if sorted(own) != sorted(wanted) or len(own) != len(classes):
            raise ConversionError(
                f"classes= must name each of the model's {len(classes)} classes, and {target.label} has {few(wanted)}"
            )
        return [wanted.index(name) for name in own]
    # Among the classes TRUE and FALSE, or 1 and 0, the label 0 may be a name or a place.
    are_places = [type(label) in (int, float) and label for label in classes] == list(range(len(classes)))
    if named and (named == sorted(named) or not are_places):
        return named
    if [name.lower() for name in wanted] in _NUMBERED_PAIRS and (numbered := _by_name(classes, ["0", "1"])):
        return numbered
    spelt = [spelling(label) for label in classes]
    has = f"the model has the classes {few(spelt)}, but {target.label} has {few(wanted)}"
    if len(classes) != len(wanted):
        raise ConversionError(f"{has}; fit it on records of each")
    meanings = few([f"{label} is {name}" for label, name in zip(spelt, wanted, strict=True)])
    raise Question(
        f"{has}. If {meanings}, give classes={wanted}, and otherwise list them in the model's order"
        + (". A LabelEncoder numbers them in sorted order" if wanted != sorted(wanted) else "")
    )


def _by_name(classes: list[Any], wanted: Sequence[str]) -> list[int]:
    """Returns each class's place by its name, or nothing. Among classes named 1 and 2, the label 1 is the first."""
    found = resembled(classes, wanted)
    classes = [found.get(label, label) for label in classes]
    for names in (list(wanted), as_read(wanted)):  # in which True is equal to 1, as XGBoost has it
        if len(classes) == len(set(classes)) == len(set(names)) and all(label in names for label in classes):
            return [names.index(label) for label in classes]
    return []


def few(names: Sequence[str]) -> str:
    return ", ".join(names[:8]) + (f" and {len(names) - 8} more" if len(names) > 8 else "")
