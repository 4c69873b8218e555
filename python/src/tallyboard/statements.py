"""What a team says of a fitted model that the model does not keep. A refusal names each that is needed."""

from collections.abc import Hashable, Mapping, Sequence
from typing import Any, Literal, TypedDict

from tallyboard.errors import SetupError


class Statements(TypedDict, total=False):
    """Keywords of check, submit, compare and to_onnx. Of several models, each takes those that it needs."""

    features: Sequence[str] | None
    """The challenge's name for each of the model's columns, if it was fitted on an array or under other names."""
    classes: Sequence[str] | Mapping[str, Sequence[str]] | None
    """The challenge's name for each of the model's classes, in the order of its classes_. It may be a dict by label."""
    outputs: Sequence[str] | None
    """The labels of several targets, in the order in which one model, or an ONNX file, has them."""
    own_categories: Mapping[str, Mapping[str | None, Hashable]] | None
    """By feature, what the model calls those of the challenge's categories that it names otherwise. None is a gap."""
    iterations: Literal["best", "all"] | None
    """Which trees count, in a booster that stopped early."""
    dense: bool | None
    """That XGBoost was fitted on a dense array. In a sparse matrix it takes each 0 for a gap."""


def checked(given: Mapping[str, Any]) -> Statements:
    """Returns the statements that are made, with lists for whatever holds names. It raises if one has another form."""
    if unknown := given.keys() - Statements.__optional_keys__:
        raise TypeError(f"got an unexpected keyword argument {min(unknown)!r}")
    stated: Any = {key: value for key, value in given.items() if value is not None}
    if isinstance(stated.get("outputs"), str):  # as on the command line
        stated["outputs"] = stated["outputs"].split(",")
    for key in stated.keys() & {"features", "classes", "outputs"}:
        if key == "classes" and isinstance(stated[key], Mapping):
            stated[key] = {label: _names(key, names) for label, names in stated[key].items()}
        else:
            stated[key] = _names(key, stated[key])
    own = stated.get("own_categories", {})
    if not isinstance(own, Mapping) or not all(isinstance(words, Mapping) for words in own.values()):
        raise SetupError("own_categories takes a dict for each feature, as in {'sex': {'female': 0, 'male': 1}}")
    if stated.get("iterations") not in ("best", "all", None):
        raise SetupError("iterations is 'best' or 'all'")
    statements: Statements = stated
    return statements


def _names(key: str, names: Any) -> list[str]:
    if isinstance(names, str | set | frozenset | Mapping) or not hasattr(names, "__iter__"):
        raise SetupError(f"{key} takes a list of names, in the model's order")
    listed = [str(name) for name in names]
    if twice := next((name for name in listed if listed.count(name) > 1), None):
        raise SetupError(f"{key} has {twice} twice")
    return listed
