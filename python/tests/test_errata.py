from pathlib import Path

import pytest

import tallyboard

VERSION_2 = Path(__file__).parents[2] / "internal/lab/golden/testdata/v2"


def test_an_older_score_warns_of_its_errata_and_prints_them() -> None:
    with pytest.warns(tallyboard.TallyboardWarning) as caught:
        score = tallyboard.Client(trust=VERSION_2 / "trust.json").verify(VERSION_2 / "every-kind-of-target.receipt")
    erratum = "As for C-index, its interval would now be"
    assert any(erratum in str(warning.message) for warning in caught)
    assert erratum in repr(score)
