"""Finds what a model calls each of a feature's categories, and a gap.

A word of the model's is taken for a category only if it is a spelling of that category. Nothing in a model says what
any other means, so wherever that could change a prediction, its team is asked.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import pandas as pd

from tallyboard._samples import as_read, merged, resembled, spelling
from tallyboard.errors import ConversionError

# The cells that pandas.read_csv takes for gaps by default. Those that R and Arrow take are among them.
READ_AS_GAPS = {"None", "NA", "N/A", "n/a", "null", "NULL", "NaN", "nan", "-NaN", "-nan", "<NA>", "#N/A", "#NA"}
READ_AS_GAPS |= {"#N/A N/A", "1.#IND", "-1.#IND", "1.#QNAN", "-1.#QNAN"}
# What astype(str) makes of a gap, and the word that the manual asks for where a library takes no NaN.
GAP_WORDS = ["nan", "missing", "Missing", "MISSING", "NaN", "<NA>", ""]

Stated = Mapping[str | None, Any]
"""One feature's part of own_categories."""


@dataclass(frozen=True)
class Words:
    """What a model is given for each of a feature's categories, in the challenge's order, and for a gap."""

    values: list[Any]
    gap: Any = math.nan


def as_stated(name: str, categories: Sequence[str], stated: Stated | None) -> Words:
    """Returns the words of a model that keeps none: the categories as they are read from a file, unless stated."""
    stated = stated or {}
    if unknown := [category for category in stated if category is not None and category not in categories]:
        raise ConversionError(
            f"own_categories has {unknown[0]!r} for {name}, whose categories are {_listed(categories)}. "
            "Give those as the keys, as text, and the model's own as their values"
        )
    if any(word is Ellipsis for word in stated.values()):
        raise ConversionError(f"own_categories has ... for {name}; put the model's own word or code in each such place")
    others = [category for category in categories if category not in stated]
    value_of = dict(zip(others, as_read(others), strict=True))
    return _with_stated(Words([value_of.get(category) for category in categories]), categories, stated)


def _with_stated(words: Words, categories: Sequence[str], stated: Stated) -> Words:
    gap = words.gap if pd.isna(stated.get(None)) else stated[None]
    values = [stated.get(category, value) for category, value in zip(categories, words.values, strict=True)]
    return Words([gap if pd.isna(value) else value for value in values], gap)


def find(
    name: str,
    categories: Sequence[str],
    known: Sequence[Any],
    stated: Stated | None,
    may_be_missing: bool,
    imputer: Any = None,
    only_listed: Sequence[Any] = (),
) -> tuple[Words, str | None]:
    """Returns the words of a model that has seen the known values, after any imputer, and what its team must be asked.

    only_listed has those of which nothing shows that a record held them.
    A statement is whole: a category that it leaves out, and that the model lacks, is one that the model never saw.
    But a gap is easily forgotten, so it is asked for where the model has a word of its own.
    """
    own = [value for value in known if not pd.isna(value)]
    gap, has_gap = _gap(known, [word for word in own if word not in categories], imputer)
    claimed = [word for word in (stated or {}).values() if not pd.isna(word)]
    if unknown := [word for word in claimed if word not in own and word not in categories and word != gap]:
        raise ConversionError(f"own_categories has {unknown[0]!r} for {name}, where the model knows {_listed(own)}")
    found = _spellings(name, categories, [word for word in own if word not in claimed], stated or {})
    is_text = all(isinstance(word, str) for word in own)
    pairs = zip(categories, categories if is_text else as_read(categories), strict=True)
    words = _with_stated(
        Words([found.get(category, value) for category, value in pairs], gap), categories, stated or {}
    )
    fills = list(imputer.statistics_) if getattr(imputer, "strategy", None) == "constant" else []
    strangers = [word for word in own if word not in [*found.values(), *fills, gap]]
    lacked: list[str | None] = [category for category in categories if category not in found]
    if may_be_missing and not (has_gap or any(word in fills for word in own)):
        lacked.append(None)
    if stated is not None:
        # A word that is stated for a category may have been the gaps' too, and "missing" may then not have been.
        is_open = None in lacked or (may_be_missing and gap in claimed)
        if stated and strangers and is_open and None not in stated:
            return words, (
                f"own_categories has words for {name}, and none for its gaps, while the model knows "
                f"{_listed(strangers)}. Add None: with its word or code for a gap, or None: None if it has none"
            )
        is_merged = any(pd.isna(word) for category, word in stated.items() if category is not None)
        left_over = [word for word in strangers if word not in map(stated.get, categories)]
        if may_be_missing and has_gap and is_merged and left_over and not pd.isna(stated.get(None, "")):
            return words, (
                f"own_categories has a category of {name} as a gap, while the model also knows {_listed(left_over)}. "
                "If that is the gaps' word, fit it again with the category under its name. If not, add None: None"
            )
        return words, None
    # Numbers of its own may be the challenge's, moved up or down, even if it lacks none.
    if strangers and (lacked or not is_text):
        in_doubt = lacked if is_text and not _are_numbers(strangers) else [*categories, *[None] * may_be_missing]
        return words, _ask_for_words(name, strangers, lacked, in_doubt)
    # Where hospitals have no gaps, the model's may have been any category.
    is_in_doubt = (has_gap or imputer is not None), (has_gap and not may_be_missing)
    if lost := [c for c in lacked if c is not None and is_in_doubt[c not in READ_AS_GAPS]]:
        return words, _ask_of_gaps(name, lost, "lacks")
    if lost := [c for c in categories if c in READ_AS_GAPS and c in found and found[c] in only_listed]:
        return words, _ask_of_gaps(name, lost, "may only have been given a list with")
    return words, None


def _ask_of_gaps(name: str, lost: list[str], how: str) -> str:
    return (
        f"the model {how} {_listed(lost)} of {name}, which may have been read as gaps, as pandas reads None or NA. "
        f"If so, give own_categories={ {name: dict.fromkeys(lost)} }, and if not, own_categories={ {name: {}} }"
    )


def _gap(known: Sequence[Any], others: list[Any], imputer: Any) -> tuple[Any, bool]:
    """Returns what the model is given for a gap, and whether it knows that as a category."""
    if imputer is not None:
        return imputer.missing_values, False
    if any(map(pd.isna, known)):
        return (None if any(value is None for value in known) else math.nan), True
    return next(((word, True) for word in GAP_WORDS if word in others), (math.nan, False))


def _spellings(name: str, categories: Sequence[str], own: list[Any], stated: Stated) -> dict[str, Any]:
    """Returns the model's word for each category that it has in some spelling, such as 1.0 for "01"."""
    if why := merged(own, categories):
        raise ConversionError(f"the model was fitted on {name} {why}, and fit it again")
    kept = [category for category in categories if category not in READ_AS_GAPS]  # the rest may then be read as numbers
    by_text, by_value = resembled(own, categories), dict(zip(as_read(kept), kept, strict=True))
    found: dict[str, Any] = {}
    for word in own:
        value = as_read([word])[0] if isinstance(word, str) else word
        category = by_text.get(word, by_value.get(value, spelling(word)))
        if category not in categories or category in stated:
            continue
        if category in found:
            raise ConversionError(
                f"the model takes {found[category]!r} and {word!r} for different categories of {name}, and "
                "hospitals take them for one; give them one spelling, and fit it again"
            )
        found[category] = word
    return found


def _are_numbers(words: list[Any]) -> bool:
    return any(isinstance(word, Hashed) or as_read([word]) != [word] for word in words)


def _ask_for_words(name: str, strangers: list[Any], lacked: list[str | None], in_doubt: Sequence[str | None]) -> str:
    """The form has blanks, since any pairing of words would be a guess that could be pasted."""
    lacks = " and ".join(filter(None, [_listed([c for c in lacked if c is not None]), "a gap" * (None in lacked)]))
    blanks = ", ".join(f"{category!r}: ..." for category in in_doubt)
    return (
        f"the model knows {_listed(strangers)} in {name}, which the challenge lacks"
        + (f", and has no word for {lacks}. " if lacks else ". ")
        + "Spell them as the challenge does and fit it again, or fill in what it calls each, where None is a gap: "
        + f"own_categories={{{name!r}: {{{blanks}}}}}. "
        + f"If its own are other categories, give own_categories={ {name: {}} }"
    )


def ask_for_codes(name: str, categories: Sequence[str], why: str) -> str:
    """Returns the question for a model that knows the categories by codes, and keeps no names for those."""
    codes = {name: {category: code for code, category in enumerate(categories)}}
    return (
        f"{why}, which does not say how it codes the categories of {name}. If it counts them from 0 in the "
        f"challenge's order, give own_categories={codes}. Otherwise give its own codes there, or "
        f"own_categories={ {name: {}} } if it has the challenge's names or numbers"
    )


def ask_for_numbers(name: str, categories: Sequence[str]) -> str:
    """Returns the question for a model that takes a feature of text as a number."""
    takes, kept = f"the model takes {name} as a number, but it", [c for c in categories if c not in READ_AS_GAPS]
    if as_read(kept) != kept and len(kept) < len(categories):
        lost = {name: dict.fromkeys(category for category in categories if category not in kept)}
        return f"{takes} may be {_listed(list(lost[name]))}. If that was read as a gap, give own_categories={lost}"
    codes = {name: {category: code for code, category in enumerate(categories)}}
    return (
        f"{takes} holds categories such as {categories[0]}. Fit it on that text, with an encoder such as OneHotEncoder "
        f"in a first ColumnTransformer, or give the number that it has for each, in the form own_categories={codes}"
    )


class Hashed(str):
    """Stands for the words that a model keeps only as hashes."""

    def __repr__(self) -> str:
        return "some word or code"


def _listed(words: Sequence[Any]) -> str:
    return ", ".join(map(repr, words[:8])) + (f" and {len(words) - 8} more" if len(words) > 8 else "")
