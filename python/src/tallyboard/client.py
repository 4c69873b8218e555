"""A team's way to a consortium."""

import io
import os
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, overload

import pandas as pd

from tallyboard import _agreement, _program, _samples
from tallyboard.convert import Fitted
from tallyboard.errors import BadModel, NotAllowed, NotFound, SetupError, StillPending
from tallyboard.results import Challenge, Check, Score, Submission

FilePath = str | os.PathLike[str]
Progress = Callable[[str], None]

_WORDS = ["team", "title", "submission", "model_sha256", "hospitals"]


def to_stderr(note: str) -> None:
    print(note, file=sys.stderr, flush=True)


@dataclass(frozen=True, kw_only=True)
class Client:
    """Holds settings, and no connection, so it is cheap to make and safe to share among threads.

    What is left out comes from a profile, or from variables such as TALLYBOARD_TRUST. So does the
    challenge, wherever a method is given none.
    """

    trust: FilePath | None = None
    key: FilePath | None = None
    profile: str | None = None
    proxy: str | None = None
    timeout: float | None = None
    """For how many seconds to keep trying members; a minute by default. It does not limit the wait for a score."""

    def challenge(self, name: str | None = None) -> Challenge:
        """Returns a challenge's features and classes."""
        return Challenge.from_json(_program.run(self._online("challenge show", challenge=name)))

    def sample(self, challenge: str | None = None) -> pd.DataFrame:
        """Returns a challenge's public records. It raises NotFound if there are none."""
        found = self.challenge(challenge)
        if not found.raw["sample"]:
            raise NotFound(f"{found.name} has no sample data; ask its organiser what to train on")
        with tempfile.TemporaryDirectory() as folder:
            _program.run(self._online("challenge download", found.name, out=folder))
            return _samples.read(Path(folder, found.raw["sample"]["name"]), found)

    def check(self, model: Any, challenge: str | None = None, *, sample: pd.DataFrame | None = None) -> Check:
        """Runs admission, and a trial in the hospitals' sandbox, on this machine. It takes no quota."""
        with tempfile.TemporaryDirectory() as folder:
            found = self.challenge(challenge)
            return self._try(self._file(model, found, sample, Path(folder)), found, sample)

    @overload
    def submit(
        self,
        model: Any,
        challenge: str | None = None,
        *,
        title: str = "",
        sample: pd.DataFrame | None = None,
        wait: Literal[True] = True,
        receipt: FilePath | None = None,
        patience: float | None = None,
        progress: Progress | None = to_stderr,
    ) -> Score: ...

    @overload
    def submit(
        self,
        model: Any,
        challenge: str | None = None,
        *,
        title: str = "",
        sample: pd.DataFrame | None = None,
        wait: Literal[False],
    ) -> Submission: ...

    def submit(
        self,
        model: Any,
        challenge: str | None = None,
        *,
        title: str = "",
        sample: pd.DataFrame | None = None,
        wait: bool = True,
        receipt: FilePath | None = None,
        patience: float | None = None,
        progress: Progress | None = to_stderr,
    ) -> Score | Submission:
        """Submits a model, and waits for its score as Client.wait does. Sending it again takes no more quota.

        The model is an ONNX file, by path or as bytes, or a fitted classifier or pipeline from scikit-learn,
        XGBoost or LightGBM. That is converted, and is sent only if it still predicts as it did on the
        sample: by default the challenge's public records, or else random ones.
        """
        found = self.challenge(challenge)
        with tempfile.TemporaryDirectory() as folder:
            file = self._file(model, found, sample, Path(folder))
            command = self._online("submit", file, challenge=found.name, title=title, key=self.key)
            try:
                saved = Submission.from_json(_program.run(command))
            except NotFound as unknown_team:
                raise NotAllowed(str(unknown_team)) from None
        if not wait:
            return saved
        if progress:
            progress(f"saved as submission {saved.number}; {saved.quota_left} more today")
        return self.wait(saved, receipt=receipt, patience=patience, progress=progress)

    def wait(
        self,
        submission: Submission | Score | int,
        *,
        receipt: FilePath | None = None,
        patience: float | None = None,
        progress: Progress | None = to_stderr,
    ) -> Score:
        """Waits for a submission's score, checks its receipt and saves that, by default as CHALLENGE-NUMBER.receipt.

        progress gets a line whenever the stage changes. After patience seconds, it raises StillPending.
        """
        number = _number(submission)
        try:
            checked = _program.run(self._online("status --wait", number, receipt=receipt), progress, patience)
        except TimeoutError:
            raise StillPending(number) from None
        except KeyboardInterrupt as interrupt:
            interrupt.add_note(str(StillPending(number)))
            raise
        return Score.from_json(checked, Path(checked["receipt"]).absolute())

    def verify(self, receipt: FilePath) -> Score:
        """Checks a receipt offline, against the trust file alone. It raises BadReceipt if that fails."""
        checked = _program.run(_command("verify", receipt, trust=self.trust, profile=self.profile))
        return Score.from_json(checked, Path(receipt).absolute())

    def choose(self, submission: Submission | Score | int) -> None:
        """Sends one of the team's submissions to its challenge's final, in place of the latest."""
        _program.run(self._online("final choose", _number(submission), key=self.key))

    def final(self, challenge: str | None = None) -> dict[str, int]:
        """Returns, by team, the number under which its model is scored in the final. It is empty until the close."""
        finalists = _program.run(self._online("final show", challenge=challenge))["finalists"]
        return {finalist["team"]: finalist["tally"] for finalist in finalists if "tally" in finalist}

    def leaderboard(self, challenge: str | None = None, *, final: bool = False) -> pd.DataFrame:
        """Returns every score with its metrics and their intervals, indexed by cohort and rank.

        Scores over different hospitals are measured on different patients, so a rank holds only within its
        cohort. Cohort 1 is the widest, and board.loc[1] is its ranking. A title that a spreadsheet might run
        has an apostrophe before it. A quorum signed these scores; wait(number) checks the proofs behind one.
        """
        table = _program.output(self._online("leaderboard --csv", challenge=challenge, final=final))
        board = pd.read_csv(
            io.BytesIO(table),
            dtype=dict.fromkeys(_WORDS, str),
            keep_default_na=False,  # a team may be called null
            na_values=[""],
            parse_dates=["saved", "published"],
        ).fillna({"title": ""})
        return board.rename(columns={"tally": "number"}).set_index(["cohort", "rank"])

    def _file(self, model: Any, challenge: Challenge, sample: pd.DataFrame | None, folder: Path) -> Path:
        """Returns the path of the model's ONNX file, which it writes in the folder if need be."""
        if isinstance(model, str | os.PathLike):
            if not Path(model).is_file():
                raise BadModel(f"there is no file {model}; give the path of an ONNX file, or a fitted classifier")
            return Path(model)
        file = folder / "model.onnx"
        if isinstance(model, bytes) or hasattr(model, "SerializeToString"):
            file.write_bytes(model if isinstance(model, bytes) else model.SerializeToString())
            return file
        fitted = Fitted(model, challenge)
        file.write_bytes(fitted.export())
        if sample is None:
            try:
                sample = self.sample(challenge.name)
            except (NotFound, SetupError):
                sample = _samples.at_random(challenge)
        _samples.require_features(sample, challenge)
        _agreement.require(fitted, challenge, sample, lambda labelled: self._try(file, challenge, labelled))
        return file

    def _try(self, file: Path, challenge: Challenge, sample: pd.DataFrame | None) -> Check:
        with tempfile.NamedTemporaryFile(suffix=".csv") as records:
            if sample is not None:
                _samples.require_features(sample, challenge)
                sample.to_csv(records.name, index=False)
            given = None if sample is None else records.name
            return Check.from_json(
                _program.run(self._online("model check", file, challenge=challenge.name, sample=given))
            )

    def _online(self, name: str, *arguments: object, **flags: object) -> list[str]:
        timeout = None if self.timeout is None else f"{self.timeout:f}s"
        return _command(
            name, *arguments, trust=self.trust, profile=self.profile, proxy=self.proxy, timeout=timeout, **flags
        )


def _command(name: str, *arguments: object, **flags: object) -> list[str]:
    """No value can be taken for a flag, whatever it starts with."""
    given = [f"--{flag}={_text(value)}" for flag, value in flags.items() if value is not None]
    return [*name.split(), *given, "--", *map(_text, arguments)]


def _number(submission: Submission | Score | int) -> int:
    return submission.number if isinstance(submission, Submission | Score) else submission


def _text(value: object) -> str:
    return os.fspath(value) if isinstance(value, os.PathLike) else str(value)
