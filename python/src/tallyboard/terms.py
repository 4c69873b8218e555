"""For an organiser: a challenge's file with terms that suit its records, and the forecast of how well they rank."""

from datetime import datetime
from typing import Literal

from tallyboard import _program
from tallyboard.client import FilePath, Progress, _command, to_stderr
from tallyboard.results import Json


def challenge_template(
    *,
    records: int,
    teams: int,
    prevalence: float | None = None,
    closes: datetime | None = None,
    hospitals: int | None = None,
    scores: int | None = None,
    target: Literal["class", "classes", "labels", "time", "number", "mask"] = "class",
    progress: Progress | None = to_stderr,
) -> str:
    """Returns a challenge file to edit, as "tallyboard challenge template" prints it. It needs no network.

    The records are all that the hospitals have together. Every target but a number or a mask needs their prevalence.
    The close needs its zone. The forecast goes to progress, or is a warning if no terms rank well on so few records.
    """
    plan = {"records": records, "teams": teams, "prevalence": prevalence, "hospitals": hospitals, "target": target}
    when = closes.isoformat() if isinstance(closes, datetime) else closes
    return str(_program.run(_command("challenge template", closes=when, scores=scores, **plan), progress)["template"])


def check_challenge(
    file: FilePath,
    *,
    records: int | None = None,
    prevalence: float | None = None,
    hospitals: int | None = None,
    spread: float | None = None,
) -> Json:
    """Checks a challenge's file, and returns what "tallyboard challenge check --json" prints. It needs no network.

    Each of its "forecasts" has the "tau" of its "board" and its "final". If one is "too_noisy", there is a warning,
    and "suited" has the lines that do best. What is not given here comes from the file.
    """
    expected = {"records": records, "prevalence": prevalence, "hospitals": hospitals, "spread": spread}
    checked: Json = _program.run(_command("challenge check", file, **expected))
    for forecast in checked["forecasts"]:
        if forecast["too_noisy"]:
            _program.warn(f"the terms of {checked['challenge']} do not suit {forecast['records']} records")
    return checked
