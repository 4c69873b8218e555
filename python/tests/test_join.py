from pathlib import Path

import pytest
from sklearn.tree import DecisionTreeClassifier

import tallyboard
from tallyboard import _program

from consortium import Consortium


def test_a_team_joins_with_a_code_and_submits(two: Consortium, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TALLYBOARD_PROFILES", str(tmp_path / "profiles.toml"))
    monkeypatch.delenv("TALLYBOARD_CHALLENGE")
    trust = Path(str(two.teams[0].trust))
    organiser = [f"--trust={trust}", f"--key={trust.parent.parent / two.running['organiser_key']}"]
    _program.run(["challenge", "codes", "make", "trial", *organiser])
    code = Path("codes.txt").read_text()

    with pytest.raises(tallyboard.SetupError, match="damaged"):
        tallyboard.join(code[:-9], "owls")
    with pytest.raises(tallyboard.Refused, match="still good"):
        tallyboard.join(code, "team-1")
    owls = tallyboard.join(f"\u00a0{code[:60]}\r\n> {code[60:]}", "owls")
    assert tallyboard.join(code, "owls") == owls
    assert owls.challenge().name == "trial"

    model = DecisionTreeClassifier(max_depth=2).fit(two.records.drop(columns="label"), two.sample.label)
    assert tallyboard.submit(model).team == "owls"
