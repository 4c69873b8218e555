"""An organiser's template and forecast, which need no consortium."""

import tomllib
from datetime import UTC, datetime
from pathlib import Path

import pytest

import tallyboard

CLOSES = datetime(2130, 6, 1, 17, tzinfo=UTC)


@pytest.mark.parametrize(("records", "has_board"), [(7000, False), (2_000_000, True)])
def test_the_template_suits_the_records(tmp_path: Path, records: int, has_board: bool) -> None:
    text = tallyboard.challenge_template(records=records, prevalence=0.2, teams=60, closes=CLOSES, progress=None)
    assert tomllib.loads(text)["closes"] == CLOSES
    file = tmp_path / "challenge.toml"
    file.write_text(text.replace('organiser = "organiser.card"', f'organiser_key = "{"00" * 32}"'))
    with pytest.warns(tallyboard.TallyboardWarning, match="description|sample"):
        (forecast,) = tallyboard.check_challenge(file)["forecasts"]
    assert ("board" in forecast, forecast["too_noisy"], forecast["final"]["ranks"]) == (has_board, False, "all")
    with pytest.warns(tallyboard.TallyboardWarning) as warnings:
        tallyboard.check_challenge(file, records=300)
    assert "do not suit 300 records" in str(warnings[-1].message)


def test_the_template_asks_for_what_it_cannot_tell() -> None:
    with pytest.raises(tallyboard.TallyboardError, match="prevalence"):
        tallyboard.challenge_template(records=7000, teams=60)
    with pytest.raises(tallyboard.TallyboardError, match="zone"):
        tallyboard.challenge_template(records=7000, teams=60, prevalence=0.2, closes=CLOSES.replace(tzinfo=None))
