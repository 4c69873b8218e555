"""What several examples share. Their make targets put this folder on Python's path."""

import json
import re
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import takewhile
from pathlib import Path
from typing import Any

import tallyboard


@contextmanager
def rehearsal(folder: Path, challenge: Path, *, exact: bool = False) -> Iterator[tallyboard.Client]:
    """Runs four members, and a hospital for each test set in the folder's "records", and gives a team's client.

    With exact, the challenge has no noise, so that its figures can be held against another library's.
    """
    terms = challenge.read_text()
    (folder / "challenge.toml").write_text(re.sub("(?m)^noise = .*", 'noise = "off"', terms) if exact else terms)
    with consortium(folder) as about:
        yield tallyboard.Client(trust=folder / about["trust"], key=folder / about["team_keys"][0])


@contextmanager
def consortium(folder: Path, teams: int = 1) -> Iterator[dict[str, Any]]:
    """Runs the folder's "challenge.toml" on its "records", and gives what "tallyboard up --json" says of that."""
    nodes = Path(tempfile.mkdtemp(prefix="nodes-", dir=folder)).name  # a used folder would keep its challenge
    command = (
        f"tallyboard up --json --dir {nodes} --teams {teams} --challenge-file challenge.toml --records-dir records"
    )
    with subprocess.Popen([sys.executable, "-m", *command.split()], cwd=folder, stdout=subprocess.PIPE) as up:
        try:
            assert up.stdout
            about = json.loads(b"".join(takewhile(lambda line: line != b"}\n", up.stdout)) + b"}")
            if "error" in about:
                raise tallyboard.TallyboardError(about["error"])
            yield about
        finally:
            up.terminate()
