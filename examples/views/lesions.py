"""A pretrained vision transformer on several images and an age for each patient. Run it with "make example-views"."""

import shutil
import tempfile
import tomllib
from pathlib import Path

import numpy as np
import numpy.typing as npt
import pandas as pd
import torch
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import confusion_matrix, roc_auc_score
from transformers import AutoModel

from tallyboard import patients

from rehearsal import rehearsal

CHALLENGE = Path(__file__).with_name("challenge.toml")
HOSPITALS, TRAINING, PUBLIC, TEST, SIDE = 5, 300, 50, 1000, 98
# A published AUROC is that of the risks in their bins.
MOST_GAP = 0.003


def photograph(random: np.random.Generator, raggedness: float) -> npt.NDArray[np.uint8]:
    """Draws a dark spot on skin, with an edge that is more or less ragged."""
    y, x = np.mgrid[:SIDE, :SIDE] - random.uniform(40, 58, (2, 1, 1))
    edge = random.uniform(18, 28) * (
        1 + raggedness * np.sin(random.integers(5, 9) * np.arctan2(y, x) + random.random())
    )
    colours = np.where(np.hypot(y, x) < edge, [[[95]], [[60]], [[45]]], [[[225]], [[180]], [[150]]])
    return np.asarray((colours + random.normal(0, 8, colours.shape)).clip(0, 255), np.uint8)


def made_up(count: int) -> pd.DataFrame:
    random = np.random.default_rng(0)
    raggedness, age = random.uniform(0, 0.3, count), random.integers(25, 90, count)
    malignant = random.logistic(size=count) < 20 * (raggedness - 0.17) + (age - 57) / 20
    views = [np.stack([photograph(random, own) for _ in range(random.integers(2, 4))]) for own in raggedness]
    return pd.DataFrame({"id": range(count), "views": views, "age": age, "malignant": np.where(malignant, "yes", "no")})


class Network(torch.nn.Module):  # type: ignore[misc]
    """DINOv2 reads each view, and a linear head reads the mean of those that are not padding, and the age."""

    def __init__(self) -> None:
        super().__init__()
        self.backbone, self.head = AutoModel.from_pretrained("facebook/dinov2-small"), torch.nn.Linear(385, 1)

    def describe(self, views: torch.Tensor, views_valid: torch.Tensor, features: torch.Tensor) -> torch.Tensor:
        seen = self.backbone((views[0] / 255 - 0.45) / 0.225).pooler_output
        return torch.cat([views_valid @ seen / views_valid.sum(), features - 57], dim=1)

    def forward(self, views: torch.Tensor, views_valid: torch.Tensor, features: torch.Tensor) -> torch.Tensor:
        return torch.sigmoid(self.head(self.describe(views, views_valid, features)))


def one_by_one(table: pd.DataFrame) -> list[tuple[torch.Tensor, ...]]:
    """Returns each patient as a hospital gives it to a model: padded to three views, and with a first side of 1."""
    terms = tomllib.loads(CHALLENGE.read_text())["inputs"][0]
    given = [(*patients.pad(views, terms), [age]) for views, age in zip(table.views, table.age, strict=True)]
    return [tuple(torch.tensor(values).float()[None] for values in patient) for patient in given]


def train(table: pd.DataFrame, path: Path) -> Network:
    network = Network()
    network.eval()
    described = torch.cat([network.describe(*patient) for patient in one_by_one(table)])
    fitted = LogisticRegression(C=0.003, max_iter=1000).fit(described, table.malignant)
    network.head.weight.copy_(torch.tensor(fitted.coef_))
    network.head.bias.copy_(torch.tensor(fitted.intercept_))
    # The inputs have the challenge's names.
    torch.onnx.export(network, one_by_one(table)[0], path, external_data=False, verbose=False)
    return network


def main() -> None:
    torch.set_grad_enabled(False)
    everyone = made_up(TRAINING + TEST)
    training, test = everyone[:TRAINING], everyone[TRAINING:]
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        network = train(training, folder / "model.onnx")
        risks = np.array([network(*patient).item() for patient in one_by_one(test)])
        truth = roc_auc_score(test.malignant, risks)
        for exact in (False, True):
            run = folder / f"exact-{exact}"
            patients.convert(training[:PUBLIC], run / "sample", ["views"])
            shutil.make_archive(str(run / "sample"), "zip", run / "sample")
            for i in range(HOSPITALS):
                patients.convert(test[i::HOSPITALS], run / f"records/hospital-{i + 1}", ["views"])
            with rehearsal(run, CHALLENGE, exact=exact) as team:
                score = team.submit(folder / "model.onnx", "lesions", receipt=run / "receipt", progress=None)
            auroc = score.metrics["auroc"]
            print(f"{'With exact counts' if exact else 'With noise'}, AUROC is {auroc:.4f}; PyTorch's is {truth:.4f}.")
            assert score.records == TEST and (score.privacy.kind == "exact") == exact
    print(score.matrix, score.proof.words, sep="\n")
    assert abs(auroc - truth) <= MOST_GAP
    assert np.array_equal(score.matrix, confusion_matrix(test.malignant == "yes", risks > 0.5))


if __name__ == "__main__":
    main()
