"""Trains models of many kinds at several prevalences, and prints scikit-learn's figures on their raw outputs.

Arguments: a folder, a seed, the number of test records, and then the prevalences. In place of a prevalence, the
name of one of SurvSet's tables takes real patients, of whom a third train the models and 1,000 are the sample.
"""

import json
import sys
import warnings
from pathlib import Path

import numpy as np
import onnxruntime
from scipy.optimize import brentq
from scipy.special import expit
from skl2onnx import to_onnx
from sklearn.ensemble import AdaBoostClassifier, GradientBoostingClassifier, RandomForestClassifier
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import average_precision_score, brier_score_loss, roc_auc_score
from sklearn.naive_bayes import GaussianNB
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler
from sklearn.tree import DecisionTreeClassifier
from SurvSet.data import SurvLoader

warnings.simplefilter("ignore")
folder, rng, size = Path(sys.argv[1]), np.random.default_rng(int(sys.argv[2])), int(sys.argv[3])
TRAINING, SAMPLE = 8000, 2000


def patients(n, prevalence, strength):
    """Correlated features in clinical units: some normal, some skewed, some yes or no."""
    z = 0.8 * rng.normal(size=(n, 8)) + 0.6 * rng.normal(size=(n, 1))
    x = np.column_stack(
        [65 + 15 * z[:, 0], 120 + 20 * z[:, 1], 37 + z[:, 2] / 2, z[:, 3], *np.exp(z[:, 4:6].T / 2), z[:, 6:] > 0.5]
    )
    signal = z @ rng.normal(0.5, 0.7, 8) + 0.5 * z[:, 0] * z[:, 3]
    signal *= strength / signal.std()
    offset = brentq(lambda b: expit(signal + b).mean() - prevalence, -40, 40)
    return x.round(3).astype(np.float32), (rng.random(n) < expit(signal + offset)).astype(np.int64)


def scaled(model):
    return make_pipeline(StandardScaler(), model)


MODELS = {
    "logistic": lambda: scaled(LogisticRegression()),
    "logistic, unscaled": lambda: LogisticRegression(max_iter=300),
    "logistic, balanced": lambda: scaled(LogisticRegression(class_weight="balanced")),
    "logistic, shrunk": lambda: scaled(LogisticRegression(C=1e-5)),
    "naive Bayes": GaussianNB,
    "tree": lambda: DecisionTreeClassifier(max_depth=5, min_samples_leaf=20, random_state=0),
    "forest": lambda: RandomForestClassifier(20, max_depth=8, random_state=0),
    "boosting": lambda: GradientBoostingClassifier(n_estimators=30, max_features=3, random_state=0),
    "AdaBoost": lambda: AdaBoostClassifier(n_estimators=20, random_state=0),
    "network": lambda: scaled(MLPClassifier([16], max_iter=15, learning_rate_init=0.01, random_state=0)),
}


def real_patients(name):
    frame = SurvLoader().load_dataset(ds_name=name)["df"].sample(frac=1, random_state=rng)
    numbers = frame.filter(regex="^num_")
    codes = [frame[c].astype("category").cat.codes for c in frame.filter(regex="^fac_")]
    x = np.column_stack([numbers.fillna(numbers.median()), *codes]).astype(float).round(3).clip(-8000, 8000)
    return x.astype(np.float32), frame["event"].to_numpy(np.int64)


def describe(name, x, y, training, sample):
    table = {"Name": name, "Path": str(folder / f"{name}.npz"), "Features": x.shape[1], "Sample": sample, "Models": []}
    np.savez(table["Path"], images=x[training:], label=y[training:])
    test = slice(training + sample, None)
    for kind, make in MODELS.items():
        model = make().fit(x[:training], y[:training])
        file = to_onnx(model, x[:1], options={"zipmap": False}, target_opset={"": 17, "ai.onnx.ml": 3}).SerializeToString()
        path = folder / f"{name}, {kind}.onnx"
        path.write_bytes(file)
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = 1
        risk = onnxruntime.InferenceSession(file, options).run(None, {"X": x[test]})[1][:, 1].clip(0, 1)
        figures = [f(y[test], risk.astype(float)) for f in (roc_auc_score, average_precision_score, brier_score_loss)]
        table["Models"].append({"Name": kind, "Path": str(path), "Figures": figures})
    return table


tables = []
for source in sys.argv[4:]:
    if source[0].isalpha():
        x, y = real_patients(source)
        tables.append(describe(source, x, y, len(y) // 3, 1000))
        continue
    for strength in 0.7, 3:
        x, y = patients(TRAINING + SAMPLE + size, float(source), strength)
        tables.append(describe(f"prevalence {source}, strength {strength}", x, y, TRAINING, SAMPLE))
print(json.dumps(tables))
