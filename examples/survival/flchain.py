"""Runs a challenge on survival, and holds each published C-index and Kaplan-Meier curve against scikit-survival's."""

import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from sklearn.compose import make_column_transformer
from sklearn.impute import SimpleImputer
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder
from sksurv.ensemble import RandomSurvivalForest
from sksurv.linear_model import CoxPHSurvivalAnalysis
from sksurv.metrics import concordance_index_censored
from sksurv.nonparametric import kaplan_meier_estimator
from sksurv.util import Surv
from SurvSet.data import SurvLoader
from xgboost import XGBRegressor

import tallyboard

FEATURES = ["age", "sex", "kappa", "lambda", "creatinine", "mgus"]
PUBLIC_RECORDS, HOSPITALS = 2000, 6
MOST_GAP = 0.005
# The curves take records to be censored evenly through an interval. In the last, where the study ends, they are not.
MOST_CURVE_GAP, MOST_LAST_GAP = 0.002, 0.02


def patients() -> pd.DataFrame:
    """Leaves out the cause of death, which gives the outcome away."""
    study = SurvLoader().load_dataset(ds_name="flchain")["df"].sample(frac=1, random_state=0)
    numbers = {name: study[f"num_{name}"].round(2) for name in ["age", "kappa", "lambda", "creatinine"]}
    others = {"sex": study.fac_sex.map({"F": "female", "M": "male"}).astype(str), "mgus": study.fac_mgus.astype(int)}
    return pd.DataFrame(numbers | others | {"id": study.pid, "follow_up": study.time, "died": study.event == 1})


def train(public: pd.DataFrame) -> dict[str, Any]:
    """Returns three teams' models, by title. XGBoost takes a censored time as a negative number."""

    def fitted(model: Any, truth: Any) -> Any:
        columns = make_column_transformer((OneHotEncoder(drop="first"), ["sex"]), remainder=SimpleImputer())
        return make_pipeline(columns, model).fit(public[FEATURES], truth)

    times = Surv.from_dataframe("died", "follow_up", public)
    signed = (public.follow_up + 1) * np.where(public.died, 1, -1)
    return {
        "Cox regression": fitted(CoxPHSurvivalAnalysis(), times),
        "survival forest": fitted(RandomSurvivalForest(50, max_depth=5, random_state=0), times),
        "boosted trees": fitted(XGBRegressor(objective="survival:cox", max_depth=2, learning_rate=0.05), signed),
    }


def check(score: tallyboard.Score, model: Any, test: pd.DataFrame) -> None:
    """These records are public, so they can be pooled and scored again in the clear."""
    grid = np.array(score.raw["tables"][0]["grid"])
    rounded_up, rounded_down = grid.searchsorted(test.follow_up) + 1, grid.searchsorted(test.follow_up, "right")
    test = test.assign(risk=model.predict(test[FEATURES]), on_grid=np.where(test.died, rounded_up, rounded_down))
    results = {"all": (score, test)} | {sex: (r, test[test.sex == sex]) for (_, sex), r in score.subgroups.items()}
    for name, (result, records) in results.items():
        exact = concordance_index_censored(records.died, records.follow_up, records.risk)[0]
        print(f"{score.title:16} {name:7} published {result.metrics['c_index']:.4f}, scikit-survival {exact:.4f}")
        assert abs(result.metrics["c_index"] - exact) <= MOST_GAP
        low, high = result.enclosures["c_index"]
        assert low <= concordance_index_censored(records.died, records.on_grid, records.risk)[0] <= high
    assert score.inference_checked

    # Each group of the curves is the next so many records by rising risk.
    curves, ordered = score.tables["follow_up"].curve, test.sort_values("risk")
    assert curves is not None
    for _, curve in curves.groupby("risk", sort=False):
        group, ordered = ordered[: curve.at_risk.iloc[0]], ordered[curve.at_risk.iloc[0] :]
        times, survival = kaplan_meier_estimator(group.died, group.follow_up)
        exact = survival[times.searchsorted(curve.time, side="right") - 1]
        *gaps, last = abs(curve.survival - exact)
        assert max(gaps) <= MOST_CURVE_GAP and last <= MOST_LAST_GAP, (gaps, last)


def compete(about: dict[str, Any], folder: Path, public: pd.DataFrame, test: pd.DataFrame) -> None:
    for key, (title, model) in zip(about["team_keys"], train(public).items(), strict=True):
        team = tallyboard.Client(trust=folder / about["trust"], key=folder / key)
        check(
            team.submit(model, "flchain", title=title, receipt=folder / f"{title}.receipt", progress=None), model, test
        )
    columns = ["team", "title", "c_index", "c_index_low", "c_index_high", "records", "inference_proved"]
    print(team.leaderboard("flchain").loc[1, columns].to_string(float_format="{:.3f}".format))


def main() -> None:
    everyone = patients()
    public, test = everyone[:PUBLIC_RECORDS], everyone[PUBLIC_RECORDS:]
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        shutil.copy(Path(__file__).with_name("challenge.toml"), folder)
        public.to_csv(folder / "sample.csv", index=False)
        (folder / "records").mkdir()
        for i in range(HOSPITALS):
            test[i::HOSPITALS].to_csv(folder / f"records/hospital-{i + 1}.csv", index=False)
        command = "tallyboard up --json --teams 3 --challenge-file challenge.toml --records-dir records"
        with subprocess.Popen([sys.executable, "-m", *command.split()], cwd=folder, stdout=subprocess.PIPE) as up:
            try:
                assert up.stdout
                about = json.loads(b"".join(iter(up.stdout.readline, b"}\n")) + b"}")
                assert "error" not in about, about["error"]
                print(f"Watch it at {about['pages'][0]}")
                compete(about, folder, public, test)
            finally:
                up.terminate()


if __name__ == "__main__":
    main()
