"""Tells whether the indices of a column of masks are labels. It is the twin of palettes.go in package records.

A palette that was fitted to a picture numbers its colours in an order of its own, and one file seldom shows that.
"""

from collections.abc import Collection
from dataclasses import dataclass
from typing import Any

import numpy as np

from tallyboard.errors import SetupError

TWO_COLOURS = ".two-colours."
"""In the names of masks that show only what is background. The program refuses them for more labels than two."""

_BLACK = (0, 0, 0)


@dataclass(frozen=True)
class Palette:
    """What a mask's file says of its indices."""

    colours: frozenset[tuple[int, tuple[int, ...]]]
    is_chosen: bool
    """Whether it has a colour that no pixel has, which fitting would not give it."""


def entries_of(image: Any) -> Any:
    """Returns each index's colour as it shows on black, and then its opacity."""
    image = image.copy()
    image.apply_transparency()
    entries = np.reshape(image.getpalette("RGBA"), (-1, 4))
    return np.column_stack([entries[:, :3] * entries[:, 3:] // 255, entries[:, 3]])


def of(image: Any) -> Palette | None:
    """Returns None if the picture's grey levels are its indices, so that nothing is in doubt."""
    if image.mode != "P":
        return None
    entries, used = entries_of(image), set(np.unique(image).tolist())
    shown = dict(enumerate(map(tuple, entries[:, :3].tolist())))
    if all(shown[i] == (i, i, i) and entries[i, 3] == 255 for i in used):
        return None
    spare = {i for i, colour in shown.items() if colour not in (_BLACK, (255, 255, 255), (i, i, i))} - used
    return Palette(frozenset((i, (*shown[i], int(entries[i, 3]))) for i in used | spare), bool(spare))


def show_only_background(palettes: Collection[Palette], column: str) -> bool:
    """Returns False if the indices are labels, and True if they are provided that there are just two. Else raises."""
    entries = {entry for palette in palettes for entry in palette.colours}
    colours = dict(entries)
    if len(colours) == len(entries):
        if not palettes or any(palette.is_chosen for palette in palettes):
            return False
        if colours.get(0, ())[:3] == _BLACK and len(colours) <= 2:
            return len(colours) == 2
    raise SetupError(
        f"column {column}: the masks' palettes may have been fitted to their colours, so their indices do not tell "
        "the labels; save each pixel's label as a grey level, or in an array"
    )
