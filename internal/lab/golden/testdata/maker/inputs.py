"""The made-up records, challenge files and models of a stored consortium."""

from pathlib import Path

import numpy as np
import onnx
import pandas as pd
from skl2onnx import to_onnx
from sklearn.base import BaseEstimator
from sklearn.ensemble import RandomForestClassifier, RandomForestRegressor
from sklearn.linear_model import LogisticRegression
from sklearn.naive_bayes import GaussianNB
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

FEATURES = ["age", "pulse", "lactate", "sex"]
GRADES = ["I", "II", "III"]

LABEL = 'label = "outcome"\nclasses = ["no", "yes"]\n'
NOISE = "noise = { epsilon = 8, teams = 4, scores_per_team = 4 }\n"
ONE_SCORE = "noise = { epsilon = 8, teams = 1, scores_per_team = 1 }\n"
TERMS = {
    "triage": LABEL + 'noise = "off"\ninference = "provable"\nbins = 32\nlanes = 0\n',
    "sepsis": LABEL + NOISE,
    "readmission": LABEL + NOISE + "closes = 2100-01-01T00:00:00Z\nproof_sample = 2000\n",
    "mortality": LABEL + NOISE.replace(" }", ", withdrawals = 10 }") + 'loss = { rule = "brier" }\n',
    "validation": LABEL + 'external_model = { name = "Made-up score", version = "1" }\n' + ONE_SCORE,
    "survival": """noise = { epsilon = 8, teams = 4, scores_per_team = 1 }
targets = [
  { label = "follow_up", event = "died", unit = "days" },
  { label = "stay", min = 0, max = 30, unit = "days" },
]
""",
    "outcomes": """noise = "off"
columns.lactate = { unit = "mmol/L", missing = true }
targets = [
  { label = "outcome", classes = ["no", "yes"], bins = 32 },
  { label = "follow_up", event = "died", unit = "days", bins = 16, steps = 16 },
  { label = "stay", min = 0, max = 30, unit = "days", bins = 32, steps = 20 },
  { label = "grade", classes = ["I", "II", "III"] },
]
[[subgroups]]
column = "sex"
values = ["female", "male"]
""",
}

JOB = """challenge = "readmission"
model = "logistic"
epsilon = 4.0
delta = 1e-6
rounds = 3
scale_like = "../challenges/readmission-sample.csv"
"""


def challenge_file(name: str) -> str:
    features = f'features = {FEATURES}\ncolumns.sex = {{ categories = ["female", "male"] }}'
    if name == "validation":
        features = 'features = ["risk"]'
    return f"""name = "{name}"
title = "Made-up records: {name}"
organiser = "../organiser/organiser.card"
sample = "{name}-sample.csv"
{features}
{TERMS[name]}"""


class Patients:
    """Draws patients, each with an id of its own."""

    def __init__(self) -> None:
        self.random = np.random.default_rng(1)
        self.drawn = 0

    def draw(self, challenge: str, n: int) -> pd.DataFrame:
        random = self.random
        z, male = random.normal(size=(3, n)).clip(-3, 3), random.integers(2, size=n)
        risk = 1.2 * z[0] + 0.4 * z[1] + 0.9 * z[2] + 0.3 * male - 0.8
        table = pd.DataFrame(
            {
                "id": self.drawn + np.arange(n),
                "age": (60 + 12 * z[0]).round().astype(int),
                "pulse": (85 + 15 * z[1]).round().astype(int),
                "lactate": (4 + z[2]).round(1),
                "sex": np.where(male, "male", "female"),
                "outcome": np.where(risk + random.logistic(size=n) > 0, "yes", "no"),
            }
        )
        self.drawn += n
        if challenge == "validation":
            return table[["id", "outcome"]].assign(risk=(1 / (1 + np.exp(-risk))).round(4))
        if challenge in ("outcomes", "survival"):
            death, end = random.exponential(300 * np.exp(-0.5 * risk)), random.uniform(100, 900, n)
            table["follow_up"], table["died"] = np.ceil(np.minimum(death, end)).astype(int), (death <= end).astype(int)
            table["stay"] = (14 + 2 * risk + random.normal(0, 3, n)).clip(0, 30).round(1)
        if challenge == "outcomes":
            table["grade"] = np.take(GRADES, np.digitize(risk + random.normal(size=n), [-1.5, 0.3]))
            table.loc[random.random(n) < 0.05, "lactate"] = np.nan
        return table


def write_models(folder: Path, patients: Patients) -> None:
    table = patients.draw("outcomes", 3000).dropna()
    x = table[FEATURES].assign(sex=table.sex == "male").to_numpy("float32")
    y = (table.outcome == "yes").to_numpy(int)

    def fitted(model: BaseEstimator, truth: np.ndarray = y, blind: tuple[str, ...] = ()) -> onnx.ModelProto:
        return to_onnx(model.fit(x * ~np.isin(FEATURES, blind), truth), x[:1])

    def linear(*blind: str) -> onnx.ModelProto:
        return fitted(make_pipeline(StandardScaler(), LogisticRegression()), blind=blind)

    columns = {
        "outcome": [y],
        "follow_up": [-np.log(table.follow_up)],
        "stay": [table.stay],
        "grade": [table.grade == grade for grade in GRADES],
    }

    def forest_for(targets: list[str], *blind: str) -> onnx.ModelProto:
        truth = np.column_stack([column for target in targets for column in columns[target]])
        model = fitted(RandomForestRegressor(8, max_depth=4, max_features=2, random_state=1), truth, blind)
        model.graph.output[0].type.tensor_type.shape.dim[1].dim_value = truth.shape[1]
        model.graph.output[0].name = model.graph.node[-1].output[0] = ",".join(targets)
        return model

    network = MLPClassifier((4,), max_iter=1000, random_state=1)
    models = {
        "linear": linear(),
        "no-lactate": linear("lactate"),
        "no-pulse": linear("pulse"),
        "no-age": linear("age"),
        "weak": linear("age", "lactate"),
        "forest": fitted(RandomForestClassifier(8, max_depth=4, random_state=1)),
        "network": fitted(make_pipeline(StandardScaler(), network)),
        "bayes": fitted(GaussianNB()),
        "survival": forest_for(["follow_up", "stay"]),
        "every-target": forest_for([*columns]),
        "every-target-no-pulse": forest_for([*columns], "pulse"),
        "every-target-weak": forest_for([*columns], "age"),
    }
    folder.mkdir()
    for name, model in models.items():
        onnx.save(model, folder / f"{name}.onnx")
    (folder / "job.toml").write_text(JOB)
