"""Exports tree models into the directory given, and prints a list of them as JSON."""

import json
import sys
from pathlib import Path

import numpy as np
from skl2onnx import to_onnx
from sklearn.ensemble import ExtraTreesClassifier, GradientBoostingClassifier, RandomForestClassifier, RandomForestRegressor, VotingClassifier
from sklearn.impute import SimpleImputer
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler
from sklearn.tree import DecisionTreeClassifier

FEATURES = 8
random = np.random.default_rng(0)
x = random.normal(size=(600, FEATURES)).astype(np.float32)
exported = []


def export(name, estimator, classes, split=True):
    y = np.argsort(np.argsort(x[:, 0] * x[:, 1] + x[:, 2] + random.normal(size=len(x)) / 2)) * classes // len(x)
    path = Path(sys.argv[1], f"{name}-{classes}.onnx")
    path.write_bytes(to_onnx(estimator.fit(x, y), x[:1], target_opset={"": 17, "ai.onnx.ml": 3}).SerializeToString())
    exported.append({"name": path.stem, "path": str(path), "features": FEATURES, "classes": classes, "split": split})


for classes in 2, 27:
    export("tree", DecisionTreeClassifier(random_state=0), classes)
    export("forest", RandomForestClassifier(5, random_state=0), classes)
    export("boosting", GradientBoostingClassifier(n_estimators=4, random_state=0), classes)
    export("pipeline", make_pipeline(SimpleImputer(), StandardScaler(), ExtraTreesClassifier(3, random_state=0)), classes)
export("regressor", RandomForestRegressor(5, random_state=0), 2)
voters = [(name, DecisionTreeClassifier(max_depth=depth, random_state=0)) for name, depth in (("a", 2), ("b", 4))]
export("vote", VotingClassifier(voters, voting="soft", flatten_transform=False), 2, split=False)
json.dump(exported, sys.stdout)
