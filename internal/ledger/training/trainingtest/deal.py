"""Deals a data set unevenly to ten hospitals, and says what scikit-learn makes of it.

Usage: deal.py NAME SEED FOLDER. Writes CSV files to the folder, and prints JSON.
"""

import json
import sys
import warnings
from pathlib import Path

import numpy as np
from sklearn import datasets
from sklearn.linear_model import LogisticRegression
from sklearn.model_selection import train_test_split
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

HOSPITALS = 10
HIDDEN = 16
name, seed, folder = sys.argv[1], int(sys.argv[2]), Path(sys.argv[3])
rng = np.random.default_rng(seed)
warnings.simplefilter("ignore")

if name == "synthetic":
    x, y = datasets.make_classification(
        60_000, 30, n_informative=15, n_classes=4, n_clusters_per_class=1, class_sep=1.5, random_state=seed
    )
elif name in ("support2", "Framingham", "rott2"):
    import pandas as pd
    from SurvSet.data import SurvLoader

    study = SurvLoader().load_dataset(ds_name=name)["df"]
    numbers = study.filter(regex="^num_")
    x = np.hstack([numbers.fillna(numbers.median()), pd.get_dummies(study.filter(regex="^fac_").astype(str))])
    y = (study.time <= 180 if name == "support2" else study.event).to_numpy(int)
else:
    x, y = {"cancer": datasets.load_breast_cancer, "digits": datasets.load_digits}[name](return_X_y=True)
x = x.astype(np.float32)
features = [f"x{i}" for i in range(x.shape[1])]


def save(file, rows):
    lines = [",".join(["id", *features, "y"])]
    lines += [",".join([str(i), *map(str, x[i]), f"c{y[i]}"]) for i in rows]
    (folder / file).write_text("\n".join(lines) + "\n")
    return str(folder / file)


# No hospital trains on the public sample, from which a team may take its scaling.
rest, test = train_test_split(np.arange(len(y)), test_size=0.3, stratify=y, random_state=seed)
train, public = train_test_split(rest, test_size=0.1, stratify=y[rest], random_state=seed)

# Sizes follow Zipf's law, and each hospital favours some classes.
sizes = 1 / np.arange(1, HOSPITALS + 1)
taste = rng.dirichlet(np.ones(y.max() + 1), HOSPITALS) * sizes[:, None]
taste /= taste.sum(axis=0)
home = np.array([rng.choice(HOSPITALS, p=taste[:, label]) for label in y[train]])
home[:HOSPITALS] = np.arange(HOSPITALS)
parts = [train[home == h] for h in range(HOSPITALS)]


def accuracy(model, rows):
    if len(set(y[rows])) == 1:
        return float(np.mean(y[test] == y[rows[0]]))
    return make_pipeline(StandardScaler(), model).fit(x[rows], y[rows]).score(x[test], y[test])


def linear():
    return LogisticRegression(max_iter=1000)


json.dump(
    {
        "Schema": {"Features": features, "Targets": [{"label": "y", "classes": [f"c{c}" for c in range(y.max() + 1)]}]},
        "TrainingFiles": [save(f"training-{h}.csv", rows) for h, rows in enumerate(parts)],
        "TestFiles": [save(f"test-{h}.csv", test[h::HOSPITALS]) for h in range(HOSPITALS)],
        "PublicFile": save("public.csv", public),
        "PooledLinear": accuracy(linear(), train),
        "PooledNetwork": accuracy(MLPClassifier([HIDDEN], max_iter=1000 if len(y) < 2000 else 50, random_state=seed), train),
        "Alone": [accuracy(linear(), rows) for rows in parts],
    },
    sys.stdout,
)
