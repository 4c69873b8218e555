"""What the consortium answers. Each result keeps the program's whole JSON in raw."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any, Literal, Self

import numpy as np
import pandas as pd

Json = Mapping[str, Any]

_BRIEF = ("auroc", "average_precision", "c_index", "mae", "rmse", "clipped_mae", "accuracy", "balanced_accuracy")
_OF_REGIONS = ("dice", "hd95", "surface_dice")


@dataclass(frozen=True)
class Target:
    """One thing to predict: a class if it has classes, the time to an event if it has an event, a mask, or a number."""

    label: str
    """The column that holds the truth."""
    classes: tuple[str, ...]
    event: str | None
    """The column that is 1 if the event happened at that time, and 0 if follow-up ended then."""
    unit: str
    bins: int
    mask: Json | None = None
    """The input that it outlines, with its labels and regions."""

    @classmethod
    def from_json(cls, raw: Json) -> Self:
        classes = tuple(raw.get("classes") or ())
        return cls(raw["label"], classes, raw.get("event"), raw.get("unit", ""), raw["bins"], raw.get("mask"))


@dataclass(frozen=True)
class Challenge:
    """What a challenge asks of a model."""

    name: str
    title: str
    features: tuple[str, ...]
    """In the order in which a model gets them."""
    label: str
    classes: tuple[str, ...]
    """Those of the first target, as the label is. With two, the second is the positive one."""
    targets: tuple[Target, ...]
    rank_by: str
    phase: Literal["upcoming", "open", "closed", "withdrawn"]
    closes: datetime | None
    epsilon: float | None
    """The privacy budget that all its scores share, or None if they are exact counts."""
    raw: Json = field(repr=False)
    client: Any = field(default=None, repr=False, compare=False)
    """The Client that fetched it."""
    terms: bytes = field(default=b"", repr=False, compare=False)
    """As the ledger has them, for the program."""

    @property
    def suspended(self) -> str | None:
        """Why it can give no score until more hospitals enrol, though its phase is open."""
        why: str | None = self.raw.get("suspended")
        return why

    @property
    def inputs(self) -> dict[str, Json]:
        """Each patient's arrays by name, with their shape and any min_shape. It is empty for a table or one image."""
        return {given["name"]: given for given in self.raw.get("inputs", [])}

    @property
    def is_one_label(self) -> bool:
        """Whether its only target is a class."""
        return len(self.targets) == 1 and bool(self.classes)

    @property
    def categories(self) -> dict[str, list[str]]:
        """The names that each feature of categories may hold. An ONNX model gets a name's place in its list."""
        return {name: c["categories"] for name, c in self.raw.get("columns", {}).items() if "categories" in c}

    @property
    def may_be_missing(self) -> list[str]:
        """The features for which a model may get NaN."""
        columns = self.raw.get("columns", {})
        return [name for name in self.features if name in columns and columns[name]["missing"]]

    @classmethod
    def from_json(cls, raw: Json) -> Self:
        targets = tuple(Target.from_json(target) for target in raw.get("targets") or [raw])
        return cls(
            name=raw["name"],
            title=raw["title"],
            features=tuple(raw["features"]),
            label=targets[0].label,
            classes=targets[0].classes,
            targets=targets,
            rank_by=raw["rank_by"],
            phase=raw["phase"],
            closes=datetime.fromisoformat(raw["closes"]) if raw["closes"] else None,
            epsilon=None if raw["noise"] == "off" else raw["noise"]["epsilon"],
            raw=raw,
        )


@dataclass(frozen=True)
class Check:
    """A model that passed admission, and how it did on sample records on this machine."""

    size: int
    """In bytes."""
    cost: int
    """About the nanoseconds that one core spends on a record."""
    metrics: Mapping[str, float]
    """What would be published. It is empty unless the sample had labels."""
    exact: Mapping[str, float]
    """Some of those figures on the model's own outputs, with no bins."""
    bins: Json | None
    """The bins that it would bring."""
    inference_proved: bool
    """Whether hospitals will prove that they ran it. What is scored, here too, is then its integer form."""
    agreement: float | None
    """The share of the sample to which that form gives the same class."""
    raw: Json = field(repr=False)

    @classmethod
    def from_json(cls, raw: Json) -> Self:
        trial = raw["trial"] or {}  # there is none without a sample, or without a runtime
        figures, inference = _figures(trial.get("metrics", {})), raw["inference"]
        exact, bins = _figures(trial.get("exact", {})), trial.get("bins")
        return cls(
            raw["bytes"], raw["cost"], figures, exact, bins, inference["proved"], inference.get("agreement"), raw
        )

    @property
    def unbinned(self) -> Mapping[str, float]:
        """The figures of exact, for the model that is scored, before its bins."""
        return _figures((self.raw["trial"] or {}).get("unbinned", {}))


@dataclass(frozen=True)
class Submission:
    """A submission that a quorum has saved. It cannot be lost."""

    number: int
    challenge: str
    stage: str
    quota_left: int
    quota_resets: datetime
    model: bytes = field(repr=False)
    """The model as ONNX. Proofs of inference are checked with it, or with the integer model beside the receipt."""
    raw: Json = field(repr=False)

    @property
    def submissions_left(self) -> int:
        """How many more the team may submit to this challenge today, within its quota and any privacy budget."""
        return int(self.raw["submissions_left"])

    @property
    def scores_left(self) -> int | None:
        """In a challenge with noise, how many more scores its privacy budget gives the team. They do not reset."""
        left: int | None = self.raw.get("scores_left")
        return left

    @property
    def counts(self) -> int | None:
        """The number of the team's submission that went to the final as of then, or None if there is no final."""
        number: int | None = self.raw.get("final", {}).get("counts")
        return number

    @property
    def part_in_final(self) -> str | None:
        """Whether this one counts there, and when that is scored, in words."""
        words: str | None = self.raw.get("final", {}).get("words")
        return words

    @classmethod
    def from_json(cls, raw: Json, model: bytes) -> Self:
        resets = datetime.fromisoformat(raw["quota_resets"])
        return cls(raw["tally"], raw["challenge"], raw["stage"], raw["quota_left"], resets, model, raw)


@dataclass(frozen=True)
class Privacy:
    """Whether a score's counts are exact or have noise, and how much."""

    kind: Literal["exact", "noisy"]
    sigma: float
    """The standard deviation of the noise in each count. The intervals include it, and what one hospital could add."""
    epsilon: float | None
    """The privacy budget that all scores on these records share."""
    epsilon_spent: float | None
    """What they amount to, up to this one."""
    budget_spent: float | None
    """The same, as a share of the budget."""

    @classmethod
    def from_json(cls, raw: Json) -> Self:
        if raw["kind"] == "exact":
            return cls("exact", 0.0, None, None, None)
        return cls("noisy", raw["sigma"], raw["epsilon"], raw.get("epsilon_spent", 0.0), raw.get("budget_spent", 0.0))

    def __str__(self) -> str:
        if self.kind == "exact":
            return "The counts are exact, with no noise."
        return (
            f"Each count has noise of sigma {self.sigma:.1f}, which the intervals include. "
            f"An epsilon of {self.epsilon_spent:.3g} out of {self.epsilon:g} is spent."
        )


@dataclass(frozen=True, eq=False)
class Figures:
    """What follows from some counts."""

    metrics: Mapping[str, float]
    """Those that are defined for these counts, by name."""
    intervals: Mapping[str, tuple[float, float]]
    """The 95% interval of each metric that has one."""
    bins_could_hide: Mapping[str, float]
    """The most by which some metrics of the same model without its bins can differ from these."""
    could_move: Mapping[str, float]
    """If inference is proved on a sample, how far misreported records could move each metric."""
    enclosures: Mapping[str, tuple[float, float]]
    """The least and the greatest of some metrics that the same model could get without its bins."""
    left_out: Mapping[str, str]
    """Why each metric that could be far off is not given."""


@dataclass(frozen=True, eq=False)
class Table(Figures):
    """The part of a score that is about one target, one class against the rest, or one region of a mask."""

    kind: Literal["class", "risk", "survival", "number", "region"]
    counts: pd.DataFrame
    """Records by their truth, and by their predicted class or the prediction that stands for their bin.

    A region has only its number of records.
    """
    curve: pd.DataFrame | None
    """The points to plot, in these columns. It is None if noise or bins could put them far off.

    For a risk, the ROC curve: false_positive_rate and true_positive_rate.
    For a time, the Kaplan-Meier curves: risk, which names the group, time, survival, low, high and at_risk.
    For a number, by rising prediction: predicted, observed, which is the mean, low, high and records.
    """


@dataclass(frozen=True, eq=False)
class Result(Figures):
    """The counts over some records, and the figures that follow. A figure that several tables have is their mean."""

    records: int
    matrix: pd.DataFrame
    """Counts of records, with a row for each true class and a column for each predicted one.

    With noise, a count that fell below 0 is 0 here. The metrics come from the counts as they fell, which are in raw.
    It is empty unless the challenge's only target is a class.
    """
    histogram: pd.DataFrame | None
    """For two classes, counts by true class and by the upper edge of a bin of predicted risk."""
    tables: Mapping[str, Table]
    """Each table by its target's label, or such as "grade=high". It is empty if the fields above say it all."""
    comparison: pd.DataFrame | None
    """For a pair of models, by metric: first, second, their difference, and its 95% interval from low to high.

    The fields above are then empty. A metric is missing if it has too few records beside the noise.
    For a number's error, or a loss over more than two classes, first and second are NaN.
    """
    comparisons: Mapping[str, pd.DataFrame]
    """The same for each table by itself."""


@dataclass(frozen=True)
class Proof:
    """How far hospitals proved that a score's counts are the integer model's results."""

    extent: Literal["exact", "sampled", "none"]
    records: int
    """On about how many records inference was proved."""
    misreported_at_most: int
    """More false results than this pass with a chance below 2**-20, allowing for absences and retries."""
    words: str
    encoder: str | None = None
    """The frozen encoder whose embeddings the model read. No proof covers its work."""
    external_model: str | None = None
    """The model that each hospital ran by itself. No proof covers that, so the extent is "none"."""

    @classmethod
    def from_json(cls, raw: Json) -> Self:
        unproved = raw.get("encoder"), raw.get("external_model")
        return cls(raw["extent"], raw["records"], raw["misreported_at_most"], raw["words"], *unproved)


@dataclass(frozen=True, eq=False)
class Score(Result):
    """A published score whose receipt has been checked."""

    number: int
    challenge: str
    team: str
    title: str
    final: bool
    rescores: int | None
    """If this is a submission's second score, the number of its first, which covered other hospitals."""
    rescored_as: int | None
    """If this is such a first score, the number of the second, once that has begun. Only wait() knows of it."""
    hospitals: tuple[str, ...]
    """The cohort. Scores over different hospitals are measured on different patients."""
    coverage: float
    """The share of all enrolled records that the score covers."""
    bins: Json | None
    """The edges of the bins and a prediction for each, as the submission brought them: one table after another."""
    subgroups: Mapping[tuple[str, str], Result]
    """By column and value, if the challenge declares any."""
    privacy: Privacy
    rank_bound: float | None
    """With noise, what ranks it: the challenge's metric, made worse by what luck is likely to have added."""
    inference_proved: bool
    """Whether hospitals proved that they ran the model. The score is then that of its integer form."""
    proof: Proof
    """Whether that was on every record or on a sample, and what a sample leaves open."""
    inference_checked: bool
    """Whether those proofs were checked here too, which takes the model. If not, a quorum vouches for them."""
    not_proved: tuple[str, ...]
    receipt: Path
    raw: Json
    short: bool = False
    """Whether the receipt is a short one, which takes the hospitals' proofs on the members' word."""
    unranked: str | None = None
    """Why the board does not rank it for now, and what that waits for. Only submit() and wait() know of it."""

    @classmethod
    def from_json(cls, checked: Json, receipt: Path) -> Self:
        raw = checked["score"]
        return cls(
            **vars(_result(raw, raw)),
            number=raw["tally"],
            challenge=raw["challenge"],
            team=raw["team"],
            title=raw.get("title", ""),
            final=raw["final"],
            rescores=raw.get("rescores"),
            rescored_as=checked.get("rescored_as"),
            hospitals=tuple(raw["hospitals"]),
            coverage=raw["coverage"],
            bins=raw.get("bins"),
            subgroups={(g["column"], g["value"]): _result(g, raw) for g in raw.get("subgroups", [])},
            privacy=Privacy.from_json(raw["privacy"]),
            rank_bound=raw.get("rank_bound"),
            inference_proved=raw["inference_proved"],
            proof=Proof.from_json(raw["proof"]),
            inference_checked=checked["inference_checked"],
            not_proved=tuple(checked["not_proved"]),
            receipt=receipt,
            short=checked.get("short", False),
            unranked=checked.get("unranked"),
            raw=raw,
        )

    @property
    def cautions(self) -> tuple[str, ...]:
        """Which figures are left out, and what is now known to be wrong with those of an older version."""
        return tuple(self.raw[key] for key in ("warning", "erratum") if key in self.raw)

    def __repr__(self) -> str:
        lines = [
            f"Submission {self.number} of {self.team} to {self.challenge}, over {len(self.hospitals)} hospitals "
            f"with {self.records} records",
            *self.cautions,
        ]
        if self.comparison is not None:
            words = "It compares two models, and is not ranked. A difference is the first less the second."
            return "\n".join([*lines, self.comparison.round(4).to_string(), words, str(self.privacy), self.proof.words])
        for name, value in self.metrics.items():
            interval = "  ({:.4f} to {:.4f})".format(*self.intervals[name]) if name in self.intervals else ""
            leeway = f"  ±{self.could_move[name]:.4f} if misreported" if name in self.could_move else ""
            unbinned = "  {:.4f} to {:.4f} without bins".format(*ends) if (ends := self.enclosures.get(name)) else ""
            lines.append(f"  {name:<18} {value:7.4f}{interval}{leeway}{unbinned}")
        lines += [f"  {name:<18} left out, because {reason}" for name, reason in self.left_out.items()]
        for name, table in self.tables.items() if len(self.tables) > 1 else ():
            shown = [f"{m} {table.metrics[m]:.4f}" for m in _OF_REGIONS + _BRIEF if m in table.metrics]
            lines.append(f"  {name + ':':<18} {', '.join(shown[:2])}")
        if self.bins_could_hide and not self.enclosures:
            hidden = " and ".join(f"{most:.4f} of {name}" for name, most in self.bins_could_hide.items())
            lines.append(f"The bins could hide at most {hidden}.")
        if self.unranked:
            lines.append(f"It is not ranked, since {self.unranked}.")
        elif self.rescored_as:
            lines.append(f"It is scored again as number {self.rescored_as}, to be ranked with the others.")
        unchecked = self.inference_proved and not self.inference_checked
        extent = "but for its proofs of inference, which need the model" if unchecked else "in full"
        if self.short:
            extent = "as far as a short one goes: the hospitals' proofs were taken on the members' word"
        lines.append(str(self.privacy))
        lines.append(self.proof.words)
        lines.append(f"The receipt is in {self.receipt}, and was checked {extent}.")
        lines.append("It does not prove everything, such as that the records are real: see .not_proved.")
        return "\n".join(lines)


def _figures(metrics: Json) -> dict[str, float]:
    return {name: float(value) for name, value in metrics.items() if isinstance(value, int | float)}


def _ends(intervals: Json | None) -> dict[str, tuple[float, float]]:
    return {name: (low, high) for name, (low, high) in (intervals or {}).items()}


def _figures_of(raw: Json) -> Figures:
    metrics = raw["metrics"]
    return Figures(
        metrics=_figures(metrics),
        intervals=_ends(metrics.get("intervals")),
        bins_could_hide=metrics.get("bins_could_hide", {}),
        could_move=raw.get("could_move", {}),
        enclosures=_ends(metrics.get("enclosures")),
        left_out=metrics.get("left_out", {}),
    )


def _result(raw: Json, score: Json) -> Result:
    classes, histogram = pd.Index([] if "comparison" in raw else score.get("classes", []), name="true"), None
    if "histogram" in raw:
        histogram = pd.DataFrame(raw["histogram"], classes, _as_sent([*score["bins"]["edges"], 1], "risk"))
    return Result(
        **vars(_figures_of(raw)),
        records=raw["records"],
        matrix=pd.DataFrame(raw.get("matrix"), classes, classes.rename("predicted")),
        histogram=histogram,
        tables={table["name"]: _table(table) for table in raw.get("tables", [])},
        comparison=_comparison(raw["comparison"]) if "comparison" in raw else None,
        comparisons={table["name"]: _comparison(table) for table in raw.get("comparison", {}).get("tables", [])},
    )


def _comparison(raw: Json) -> pd.DataFrame:
    rows = {d["metric"]: [d["first"], d["second"], d["difference"], *d["interval"]] for d in raw["differences"]}
    columns = ["first", "second", "difference", "low", "high"]
    return pd.DataFrame(list(rows.values()), pd.Index(rows, name="metric"), columns, dtype=float)


def _as_sent(values: list[float], name: str) -> "pd.Index[Any]":
    """Risks and edges are 32-bit numbers, and JSON gives each with only the digits that tell it apart."""
    return pd.Index(values, name=name, dtype="float32").astype("float64")


def _table(raw: Json) -> Table:
    if raw["kind"] == "region":
        records = pd.DataFrame(raw["histogram"], columns=["records"])
        return Table(**vars(_figures_of(raw)), kind="region", counts=records, curve=None)
    truths: pd.Index[Any] = pd.Index(raw.get("classes") or raw["grid"], name="true")
    if raw["kind"] == "survival":
        truths = pd.MultiIndex.from_product([[*raw["grid"], np.inf], [False, True]], names=["until", "event"])
    if raw["kind"] == "class":
        counts = pd.DataFrame(raw["matrix"], truths, truths.rename("predicted"))
    else:
        counts = pd.DataFrame(raw["histogram"], truths, _as_sent(raw["bins"]["risks"], "predicted"))
    return Table(**vars(_figures_of(raw)), kind=raw["kind"], counts=counts, curve=_curve(raw))


def _curve(raw: Json) -> pd.DataFrame | None:
    if raw["kind"] == "risk":
        if raw["metrics"]["auroc"] is None:  # whatever leaves that out would put the curve far off too
            return None
        # Noise cancels only among the signed counts, and then it can make a rate fall or leave its range.
        above = np.cumsum(np.pad(np.array(raw.get("signed", raw)["histogram"])[:, ::-1], [(0, 0), (1, 0)]), axis=1)
        rates = np.maximum.accumulate((above / np.maximum(above[:, -1:], 1)).clip(0, 1), axis=1)
        return pd.DataFrame(rates.T, columns=["false_positive_rate", "true_positive_rate"])
    points = [{"risk": curve["risk"]} | point for curve in raw.get("survival", []) for point in curve["points"]]
    if not (points := points or raw.get("observed", [])):
        return None
    return pd.DataFrame([p | {"low": p["interval"][0], "high": p["interval"][1]} for p in points]).drop(
        columns="interval"
    )
