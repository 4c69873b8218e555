"""Runs a challenge's frozen encoder on notes or images, for a hospital to enrol, or for a team to fit a head on.

    python -m tallyboard.encoders notes.csv test.csv --column note --challenge NAME --encoder model.onnx \\
        --tokenizer tokenizer.json

It runs on your own machine, and sends no record. Notes need the package tokenizers.
"""

import argparse
import hashlib
import sys
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

from tallyboard import _program, _samples, patients
from tallyboard.errors import SetupError, TallyboardError

__all__ = ["embed"]

_AT_ONCE = 20_000  # records in one run of the sandbox, which bounds the files and the answer


def embed(
    table: pd.DataFrame,
    column: str,
    *,
    challenge: Path | str,
    encoder: Path | str,
    tokenizer: Path | str | None = None,
    trust: Path | str | None = None,
) -> pd.DataFrame:
    """Returns the table with the embedding's columns in place of a column of notes or images.

    An image is an array, or a path that tallyboard.patients.read takes. A note is cut after the challenge's max_tokens.
    The challenge is a name or a .toml file. It is an error unless the files are those that it pins.
    """
    if list(table.columns).count(column) != 1 or table.empty:
        raise SetupError(f"the table must have rows, and one column named {column}")
    command = [
        "model",
        "embed",
        f"--challenge={challenge}",
        *([f"--trust={trust}"] if trust else []),
        "--",
        str(encoder),
    ]
    terms = _program.run(command)
    if "shape" in terms:
        inputs = table[[column]].set_axis(["image"], axis=1)
    else:
        inputs = _tokens(table[column], tokenizer, terms)
    parts = []
    for first in range(0, len(inputs), _AT_ONCE):
        with tempfile.TemporaryDirectory() as folder:
            patients.convert(inputs.iloc[first : first + _AT_ONCE], Path(folder, "records"), list(inputs.columns))
            answer = _program.run([*command, str(Path(folder, "records"))])
        parts.append(pd.DataFrame(answer["rows"], columns=answer["columns"], dtype=float))
    embedded = pd.concat(parts).set_axis(table.index)
    return pd.concat([table.drop(columns=column), embedded], axis=1)


def _tokens(notes: "pd.Series[Any]", path: Path | str | None, terms: dict[str, Any]) -> pd.DataFrame:
    if path is None:
        raise SetupError(f"{terms['name']} reads notes; give its tokenizer.json too")
    file = Path(path).read_bytes()
    if (digest := hashlib.sha256(file).hexdigest()) != terms["tokenizer_sha256"].lower():
        raise SetupError(f"the sha256 of {path} is {digest}, and the challenge pins {terms['tokenizer_sha256']}")
    texts = notes.fillna("").tolist()
    if odd := [row for row, text in enumerate(texts, 1) if not isinstance(text, str)]:
        raise SetupError(f"row {odd[0]} of the column {notes.name} is not text")
    try:
        import tokenizers
    except ImportError as error:
        raise SetupError('notes need the package tokenizers; run "pip install tokenizers"') from error
    reader = tokenizers.Tokenizer.from_str(file.decode())
    if tokenizers.__version__.startswith("0."):
        reader.no_padding()
        reader.enable_truncation(terms["max_tokens"])
    else:
        reader.padding, reader.truncation = None, tokenizers.Truncation(terms["max_tokens"])
        reader = reader.compile()
    encoded = reader.encode_batch(texts)
    parts = {"input_ids": "ids", "attention_mask": "attention_mask", "token_type_ids": "type_ids"}
    return pd.DataFrame({name: [np.array(getattr(each, part)) for each in encoded] for name, part in parts.items()})


def _main() -> None:
    parser = argparse.ArgumentParser("python -m tallyboard.encoders", description=(__doc__ or "").splitlines()[0])
    parser.add_argument("table", type=Path, help="a CSV file with a row for each patient")
    parser.add_argument("out", type=Path, help="the CSV file to make")
    parser.add_argument(
        "--column", required=True, help="the column of notes, or of images' paths from the table's folder"
    )
    parser.add_argument("--challenge", required=True, help="the challenge's name, or its .toml file")
    parser.add_argument("--encoder", required=True, help="the ONNX file that it pins")
    parser.add_argument("--tokenizer", help="the tokenizer.json that it pins, for notes")
    parser.add_argument("--trust", help="the trust file, to find a challenge by name")
    given = parser.parse_args()
    try:
        if given.out.exists():
            raise SetupError(f"{given.out} exists; name a new file")
        table, _ = _samples.cells(given.table, [given.column])
        if not given.tokenizer and given.column in table:
            table[given.column] = [str(given.table.parent / name) for name in table[given.column]]
        files = {name: getattr(given, name) for name in ("challenge", "encoder", "tokenizer", "trust")}
        given.out.write_bytes(_samples.csv_of_cells(embed(table, given.column, **files)))
    except (TallyboardError, OSError, ValueError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    _main()
