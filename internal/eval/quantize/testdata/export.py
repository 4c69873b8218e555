"""Trains scikit-learn models on the real tables that ship with it, and exports them.

Prints, for each table, its records and each model's own answers. A table has a few
hundred records, too few to tell 99.5% from 100%, so mixtures of two real records are added.
"""
import json
import sys
import warnings

import numpy as np
import onnxruntime
from skl2onnx import to_onnx
from sklearn import datasets
from sklearn.compose import make_column_transformer
from sklearn.decomposition import PCA
from sklearn.discriminant_analysis import LinearDiscriminantAnalysis
from sklearn.ensemble import GradientBoostingClassifier, RandomForestClassifier
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression, RidgeClassifier
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import MinMaxScaler, RobustScaler, StandardScaler

warnings.simplefilter("ignore")
folder, rng = sys.argv[1], np.random.default_rng(0)

diabetes, progression = datasets.load_diabetes(return_X_y=True, scaled=False)  # age, BMI, blood pressure, six lab values
tables = {
    "diabetes": (diabetes, (progression > 140).astype(int)),
    "diabetes-in-four": (diabetes, np.digitize(progression, [87, 140, 211])),
    "breast-cancer": datasets.load_breast_cancer(return_X_y=True),  # from 0.001 to 4,000
    "wine": datasets.load_wine(return_X_y=True),
}


def models():
    return {
        "logistic": make_pipeline(SimpleImputer(), StandardScaler(), LogisticRegression()),
        "unscaled": LogisticRegression(max_iter=200),
        "columns": make_pipeline(make_column_transformer((RobustScaler(), [0, 2, 3]), remainder="passthrough"), LogisticRegression()),
        "pca": make_pipeline(StandardScaler(), PCA(5), LogisticRegression()),
        "discriminant": LinearDiscriminantAnalysis(),
        "ridge": RidgeClassifier(),
        "network": make_pipeline(StandardScaler(), MLPClassifier((64,), max_iter=100, random_state=0)),
        "small-network": make_pipeline(MinMaxScaler(), MLPClassifier((8,), learning_rate_init=0.02, max_iter=100, random_state=0)),
        "forest": RandomForestClassifier(10, max_depth=5, random_state=0),
        "boosting": make_pipeline(StandardScaler(), GradientBoostingClassifier(n_estimators=10, random_state=0)),
    }


def mixtures(x, count):
    """Keeps each column to the decimals that it was recorded with."""
    a, b, share = x[rng.integers(len(x), size=count)], x[rng.integers(len(x), size=count)], rng.random((count, 1))
    decimals = [next((d for d in range(7) if np.allclose(column, column.round(d), rtol=0, atol=1e-9)), 7) for column in x.T]
    return np.column_stack([column.round(d) for column, d in zip((a * share + b * (1 - share)).T, decimals)])


def risks_of(path, records):
    """The file's own, since skl2onnx doubles the logit of a linear discriminant."""
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(path, options)
    return [row[1] for row in session.run(None, {session.get_inputs()[0].name: records})[1]]


result = []
for table, (x, y) in tables.items():
    records = np.vstack([x, mixtures(x, 4000)]).astype("float32")
    exported = []
    for name, model in models().items():
        model.fit(x, y)
        path = f"{folder}/{table}-{name}.onnx"
        with open(path, "wb") as file:
            file.write(to_onnx(model, records[:1]).SerializeToString())
        risks = risks_of(path, records) if max(y) == 1 and name != "ridge" else None
        exported.append({"Name": name, "Path": path, "Classes": model.predict(records).tolist(), "Risks": risks})
    result.append({"Name": table, "Classes": int(max(y)) + 1, "Records": records.tolist(), "Models": exported})
json.dump(result, sys.stdout)
