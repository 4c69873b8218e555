"""Reads the files that a sample's table names, from a folder or from a .zip file of one.

An archive is never unpacked. The program has read these files within its limits, and nothing else in there.
"""

import posixpath
import zipfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Protocol

from tallyboard import _formats
from tallyboard._scans import Scan
from tallyboard.errors import SetupError


class Reader(Protocol):
    """Reads one file, by its path from the table's folder."""

    def __call__(self, name: str, *, is_mask: bool = False) -> Scan: ...


@contextmanager
def reader_of(path: Path) -> Iterator[Reader]:
    def from_folder(name: str, *, is_mask: bool = False) -> Scan:
        file = path / name
        if not (file.resolve().is_relative_to(path.resolve()) and file.is_file()):
            raise SetupError(f"cannot find {name} within the sample")
        return _formats.read(file, is_mask=is_mask)

    if path.is_dir():
        yield from_folder
        return
    with zipfile.ZipFile(path) as archive:
        entries = {_name_of(entry): entry for entry in archive.infolist()}
        tables = [name for name in entries if posixpath.basename(name) == "labels.csv"]
        root = posixpath.dirname(min(tables, key=lambda table: table.count("/")))

        def from_archive(name: str, *, is_mask: bool = False) -> Scan:
            if (entry := entries.get(posixpath.normpath(posixpath.join(root, name)))) is None:
                raise SetupError(f"cannot find {name} within the sample")
            with archive.open(entry) as file:
                return _formats.read_array_or_picture(name, file, is_mask)

        yield from_archive


def _name_of(entry: zipfile.ZipInfo) -> str:
    """The program takes a name's bytes for UTF-8 whether or not it is so marked, and lets none lead outside."""
    name = entry.orig_filename.encode("utf-8" if entry.flag_bits & 0x800 else "cp437").decode(errors="replace")
    return posixpath.normpath("/" + name.replace("\\", "/")).lstrip("/")
