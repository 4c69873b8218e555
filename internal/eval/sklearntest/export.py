"""Trains scikit-learn models and exports them with skl2onnx, as a team would.

Usage: export.py DIRECTORY

For each task, writes the test records as CSV and each model as ONNX. Prints a
JSON list of the tasks, with what scikit-learn and onnxruntime predict in the clear.
"""

import json
import sys
import warnings
from pathlib import Path

import numpy as np
import onnxruntime
from skl2onnx import to_onnx
from sklearn.datasets import make_classification
from sklearn.ensemble import RandomForestClassifier
from sklearn.exceptions import ConvergenceWarning
from sklearn.linear_model import LogisticRegression
from sklearn.neural_network import MLPClassifier

FEATURES = 12
TRAINING_RECORDS = 600
TEST_RECORDS = 2500


def estimators():
    return {
        "logistic": LogisticRegression(),
        "forest": RandomForestClassifier(n_estimators=15, max_depth=6, random_state=0),
        "mlp": MLPClassifier([16], learning_rate_init=0.01, max_iter=60, random_state=0),
    }


def run_in_onnxruntime(path, x):
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    options.graph_optimization_level = onnxruntime.GraphOptimizationLevel.ORT_DISABLE_ALL  # as at a hospital
    options.add_session_config_entry("session.disable_prepacking", "1")
    session = onnxruntime.InferenceSession(path, options)
    classes, scores = session.run(None, {session.get_inputs()[0].name: x})
    risks = [float(row[1]) for row in scores]  # a row is an array, or a ZipMap's dict
    return {"classes": classes.ravel().tolist(), "risks": risks}


def export_models(directory, task, x_train, y_train, x):
    for kind, estimator in estimators().items():
        estimator.fit(x_train, y_train)
        expected = {
            "classes": estimator.predict(x).tolist(),
            "risks": estimator.predict_proba(x)[:, 1].tolist(),
        }
        for form, options in {"zipmap": None, "tensor": {"zipmap": False}}.items():
            name = f"{task}-{kind}-{form}"
            path = directory / f"{name}.onnx"
            path.write_bytes(to_onnx(estimator, x[:1], options=options).SerializeToString())
            yield {
                "name": name,
                "path": str(path),
                "sklearn": expected,
                "onnxruntime": run_in_onnxruntime(path, x),
            }


def export_task(directory, name, classes):
    x, y = make_classification(
        TRAINING_RECORDS + TEST_RECORDS, FEATURES, n_informative=8, n_classes=classes, random_state=0
    )
    x_train, x = np.split(x.astype(np.float32), [TRAINING_RECORDS])
    y_train, y = np.split(y, [TRAINING_RECORDS])
    features = [f"x{i}" for i in range(FEATURES)]
    path = directory / f"{name}.csv"
    header = ",".join(features + ["label"])
    np.savetxt(path, np.column_stack([x, y]), fmt=["%.9g"] * x.shape[1] + ["c%d"], delimiter=",", header=header, comments="")
    return {
        "name": name,
        "path": str(path),
        "schema": {"features": features, "targets": [{"label": "label", "classes": [f"c{i}" for i in range(classes)]}]},
        "models": list(export_models(directory, name, x_train, y_train, x)),
    }


def main():
    warnings.simplefilter("ignore", ConvergenceWarning)
    directory = Path(sys.argv[1])
    json.dump([export_task(directory, "binary", 2), export_task(directory, "multiclass", 4)], sys.stdout)


if __name__ == "__main__":
    main()
