"""A team's notebook, which notebooks.py runs with the checkout's Python package. For each model it prints a line of JSON: what was scored, and what the library predicts."""
import glob
import json
from collections.abc import Callable

import lightgbm
import numpy as np
import pandas as pd
import tallyboard
import xgboost
from sklearn import ensemble, linear_model, metrics, multioutput, neural_network, pipeline, preprocessing

FEATURES = ["f3", "f1", "f5", "f0", "f4", "f2"]  # not in the challenge's order
CLIENT = tallyboard.Client(trust="trust.json", key="teams/t0.key")


def outcome(call: Callable[[], object]) -> str:
    try:
        call()
    except Exception as error:
        return "TallyboardError" if isinstance(error, tallyboard.TallyboardError) else repr(error)
    return "no error"


def compare(challenge: str, model: object, predict: Callable[[pd.DataFrame], dict]) -> None:
    """`predict` gives the library's predictions by label. No team could read the hospitals' files as this does."""
    records = pd.concat(map(pd.read_csv, glob.glob(f"h*/{challenge}-test.csv")))
    stated = {"classes": ["c0", "c1"], "outputs": ["outcome", "second"] if challenge == "labels" else None}
    score = CLIENT.submit(model, challenge, progress=None, **stated)
    for label, predicted in predict(records[FEATURES]).items():
        table = score.tables.get(label, score)
        if label == "stay":
            found = {"shown": table.metrics["mae"], "due": metrics.mean_absolute_error(records[label], np.clip(predicted, 0, 40))}
        elif score.tables:
            shown, due = table.metrics["accuracy"], metrics.accuracy_score(records[label] == "c1", predicted)
            found = {"shown": [shown, 1 - shown], "due": [due, 1 - due]}
        else:
            found = {"shown": table.matrix.to_numpy().tolist(), "due": metrics.confusion_matrix(records[label] == "c1", predicted).tolist()}
        print(json.dumps({"event": "library's model", "challenge": challenge, "model": type(model).__name__, "label": label, **found}))
    print(json.dumps({"event": "cell run again", "numbers": [score.number, CLIENT.submit(model, challenge, wait=False, progress=None, **stated).number]}))


def main() -> None:
    sample = CLIENT.sample("label")
    x, y = sample[FEATURES], (sample["outcome"] == "c1").astype(int)
    for model in [linear_model.LogisticRegression(), ensemble.RandomForestClassifier(20, max_depth=5, random_state=0),
                  pipeline.make_pipeline(preprocessing.StandardScaler(), neural_network.MLPClassifier((8,), random_state=0)),
                  xgboost.XGBClassifier(n_estimators=20, max_depth=3, n_jobs=1), lightgbm.LGBMClassifier(n_estimators=20, n_jobs=1, verbose=-1)]:
        compare("label", model.fit(x, y), lambda records, model=model: {"outcome": model.predict(records)})
    mistakes = {"a model that is not fitted": lambda: CLIENT.submit(linear_model.LogisticRegression(), "label"),
                "an unknown feature": lambda: CLIENT.submit(linear_model.LogisticRegression().fit(x.rename(columns={"f0": "age"}), y), "label"),
                "a regressor for a label": lambda: CLIENT.submit(linear_model.Ridge().fit(x, y), "label"),
                "a number for a model": lambda: CLIENT.submit(7, "label"), "a missing file": lambda: CLIENT.submit("missing.onnx", "label"),
                "an unknown challenge": lambda: CLIENT.leaderboard("unknown"), "an unknown submission": lambda: CLIENT.wait(99999),
                "a receipt that is none": lambda: CLIENT.verify("trust.json")}
    for what, call in mistakes.items():
        print(json.dumps({"event": "mistake in Python", "what": what, "outcome": outcome(call)}))
    sample = CLIENT.sample("mixed")
    x = sample[FEATURES]
    for model in [linear_model.Ridge(), xgboost.XGBRegressor(n_estimators=20, max_depth=3, objective="count:poisson", n_jobs=1),
                  lightgbm.LGBMRegressor(n_estimators=20, n_jobs=1, verbose=-1)]:
        compare("number", model.fit(x, sample["stay"]), lambda records, model=model: {"stay": model.predict(records)})
    both = {"stay": linear_model.Ridge().fit(x, sample["stay"]), "outcome": linear_model.LogisticRegression().fit(x, (sample["outcome"] == "c1").astype(int))}
    compare("mixed", both, lambda records: {label: model.predict(records) for label, model in both.items()})
    sample, labels = CLIENT.sample("labels"), ["outcome", "second"]
    model = multioutput.MultiOutputClassifier(linear_model.LogisticRegression()).fit(sample[FEATURES], (sample[labels] == "c1").astype(int))
    compare("labels", model, lambda records: dict(zip(labels, model.predict(records).T)))


if __name__ == "__main__":
    main()
