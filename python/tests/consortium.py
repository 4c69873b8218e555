"""A real consortium on this machine, for one challenge."""

import json
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import pandas as pd
from sklearn.metrics import confusion_matrix

import tallyboard
from tallyboard import _program


@dataclass
class Consortium:
    records: pd.DataFrame
    """All the hospitals' together, with the class's number in the column label."""
    teams: list[tallyboard.Client]
    running: dict[str, Any]
    sample: pd.DataFrame
    """The same records as the hospitals' files have them, with the class's name."""

    def matrix(self, predicted: npt.ArrayLike) -> Any:
        return confusion_matrix(self.records.label, predicted).tolist()


def named(records: pd.DataFrame, classes: Sequence[str] | None) -> pd.DataFrame:
    """Returns records with each class's name in place of its number."""
    return records.assign(label=np.array(classes)[records.label.astype(int)]) if classes else records


@contextmanager
def running(
    folder: Path,
    records: pd.DataFrame,
    classes: Sequence[str] | None,
    settings: str,
    members: int = 1,
    hospitals: int = 5,
    noise: str = '"off"',
    features: Sequence[str] = (),
    sample: bool = True,
    teams: int = 2,
) -> Iterator[Consortium]:
    """Without classes, the settings give the targets, and the features must be named.

    Unless the settings name a sample or none is wanted, two classes get one, to which bins can be fitted.
    """
    if sample and len(classes or ()) == 2 and "sample.csv" not in settings:
        named(records, classes).head(2000).to_csv(folder / "sample.csv", index=False)
        settings = 'sample = "sample.csv"\n' + settings
    (folder / "records").mkdir()
    for h in range(hospitals):
        named(records, classes)[h::hospitals].to_csv(folder / "records" / f"h{h}.csv", index=False)
    names = json.dumps(features or [name for name in records if name != "label"])
    target = f'label = "label"\nclasses = {json.dumps(classes)}\nlanes = 2\n' if classes else ""
    (folder / "challenge.toml").write_text(f'name = "trial"\nfeatures = {names}\n{target}noise = {noise}\n{settings}')
    with started(folder, members, teams) as (clients, about):
        yield Consortium(records, clients, about, named(records, classes))


@contextmanager
def started(folder: Path, members: int, teams: int = 2) -> Iterator[tuple[list[tallyboard.Client], dict[str, Any]]]:
    """Runs the folder's challenge.toml on the test sets in its records/, and gives its teams and what is running."""
    flags = ["--challenge-file=challenge.toml", "--records-dir=records", f"--members={members}", f"--teams={teams}"]
    with subprocess.Popen([_program.find(), "up", "--json", *flags], cwd=folder, stdout=subprocess.PIPE) as up:
        try:
            assert up.stdout
            lines = []
            for line in up.stdout:
                lines.append(line)
                if line == b"}\n":
                    break
            about = json.loads(b"".join(lines))
            assert "error" not in about, about["error"]
            clients = [tallyboard.Client(trust=folder / about["trust"], key=folder / key) for key in about["team_keys"]]
            yield clients, about
        finally:
            up.terminate()


def patients(count: int, classes: int, seed: int) -> pd.DataFrame:
    """Measurements are rounded, as real ones are, so that many records lie exactly on a tree's threshold."""
    random = np.random.default_rng(seed)
    table = pd.DataFrame(
        {
            "age": random.normal(60, 15, count).round(1),
            "ward": random.integers(0, 4, count).astype(float),
            "creatinine": random.lognormal(0.5, 1, count).round(1).clip(0, 50),
            "heart rate": random.normal(90, 25, count).round(1),
        }
    )
    illness = table.age / 20 + (table.ward == 2) + np.log1p(table.creatinine) + random.normal(0, 1, count)
    return table.assign(label=pd.qcut(illness, classes, labels=False))
