"""A small convolutional network scores as it does in PyTorch.

PyTorch is too large to install for every run, so only `make test-pytorch` has it. Without it, the same
operators are put together by hand. The test with PyTorch fails if its exporters come to use any other.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import onnx.parser
import pandas as pd
import pytest
from onnx.reference import ReferenceEvaluator
from sklearn.datasets import load_digits
from sklearn.metrics import confusion_matrix
from sklearn.tree import DecisionTreeClassifier

import tallyboard

from consortium import Consortium, running, started

IMAGES, DIGITS = (array.astype("float32") for array in load_digits(return_X_y=True))
IMAGES = IMAGES.reshape(-1, 1, 8, 8)
TRAINING, TEST = slice(0, 1200), slice(1200, None)

BY_HAND = """
<ir_version: 10, opset_import: ["" : 20]>
network (float[N, 1, 8, 8] x) => (float[N, 10] y) <int64[1] rest = {-1}, int64[1] first = {0}, int64 zero = {0}> {
    sixteen = Constant <value = float {16}> ()
    scaled = Div (x, sixteen)
    a = Conv <pads = [1, 1, 1, 1]> (scaled, w1, b1)
    b = BatchNormalization (a, gain, shift, mean, variance)
    c = Relu (b)
    d = MaxPool <kernel_shape = [2, 2], strides = [2, 2]> (c)
    e = Conv <pads = [1, 1, 1, 1]> (d, w2, b2)
    f = AveragePool <kernel_shape = [2, 2], strides = [2, 2]> (e)
    shape = Shape (f)
    records = Gather (shape, zero)
    rows = Unsqueeze (records, first)
    flat = Concat <axis = 0> (rows, rest)
    g = Reshape (f, flat)
    h = Gemm <transB = 1> (g, w3, b3)
    y = LogSoftmax <axis = 1> (h)
}"""


@pytest.fixture(scope="module")
def digits(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Consortium]:
    records = pd.DataFrame(IMAGES[TEST].reshape(-1, 64)).add_prefix("p").assign(label=DIGITS[TEST].astype(int))
    folder = tmp_path_factory.mktemp("digits")
    np.savez(folder / "sample.npz", images=IMAGES[TRAINING], label=DIGITS[TRAINING].astype(int))
    with running(folder, records, list("0123456789"), 'shape = [1, 8, 8]\nsample = "sample.npz"') as up:
        yield up


def test_a_table_model_takes_the_pixels_of_the_sample(digits: Consortium) -> None:
    sample = digits.teams[0].sample()
    model = DecisionTreeClassifier(max_depth=6, random_state=0).fit(sample.drop(columns="label"), sample.label)
    predicted = model.predict(digits.records.drop(columns="label"))
    assert digits.teams[0].submit(model).matrix.to_numpy().tolist() == digits.matrix(predicted)


def test_the_operators_that_pytorch_exports(digits: Consortium) -> None:
    model, random = onnx.parser.parse_model(BY_HAND), np.random.default_rng(0)
    shapes = {"w1": (8, 1, 3, 3), "w2": (8, 8, 3, 3), "w3": (10, 32), "b3": (10,)}
    for name in ["b1", "b2", "gain", "shift", "mean", "variance", *shapes]:
        weights = random.normal(0, 1 if name[0] in "wg" else 0.1, shapes.get(name, (8,))) + (name == "variance")
        model.graph.initializer.append(onnx.numpy_helper.from_array(weights.astype("float32"), name))
    outputs: Any = ReferenceEvaluator(model).run(None, {"x": IMAGES[TEST]})
    predicted = outputs[0].argmax(axis=1)
    assert len(set(predicted)) > 2, "so few classes would hide a wrong answer"
    score = digits.teams[0].submit(model)
    assert score.matrix.to_numpy().tolist() == digits.matrix(predicted)
    assert score.inference_proved and score.inference_checked


@pytest.mark.pytorch
@pytest.mark.parametrize("dynamo", [True, False])
def test_a_network_from_pytorch(digits: Consortium, dynamo: bool) -> None:
    import torch
    from torch import nn

    class Network(nn.Module):  # type: ignore[misc]
        def __init__(self) -> None:
            super().__init__()
            first = [nn.Conv2d(1, 8, 3, padding=1), nn.BatchNorm2d(8), nn.ReLU(), nn.MaxPool2d(2)]
            self.layers = nn.Sequential(*first, nn.Conv2d(8, 16, 3, padding=1), nn.ReLU(), nn.AvgPool2d(2))
            self.head = nn.Sequential(nn.Dropout(0.1), nn.Linear(64, 10), nn.LogSoftmax(dim=1))

        def forward(self, x: Any) -> Any:
            x = self.layers(x / 16)
            return self.head(x.view(x.size(0), -1))

    torch.manual_seed(0)
    network, images = Network(), torch.tensor(IMAGES)
    optimiser = torch.optim.Adam(network.parameters(), 0.02)
    for _ in range(100):
        optimiser.zero_grad()
        nn.functional.nll_loss(network(images[TRAINING]), torch.tensor(DIGITS[TRAINING]).long()).backward()
        optimiser.step()
    network.eval()
    with pytest.raises(tallyboard.ConversionError, match=r"torch\.onnx\.export"):
        digits.teams[0].submit(network)

    if dynamo:
        torch.onnx.export(network, (images[:2],), "model.onnx", dynamic_shapes=({0: "N"},), external_data=False)
    else:
        torch.onnx.export(
            network, (images[:2],), "model.onnx", input_names=["x"], dynamic_axes={"x": [0]}, dynamo=False
        )
    score = digits.teams[0].submit("model.onnx")
    assert score.matrix.to_numpy().tolist() == digits.matrix(network(images[TEST]).argmax(dim=1).numpy())
    assert score.metrics["accuracy"] > 0.9 and score.inference_proved
    guarded = {node.op_type for node in onnx.parser.parse_model(BY_HAND).graph.node}
    assert {node.op_type for node in onnx.load("model.onnx").graph.node} <= guarded


def _enlarged(kind: str) -> Any:
    """Returns the digits as grey or colour images of bytes, or drawn out into twelve noisy signals."""
    import torch

    images, resize = torch.tensor(IMAGES) / 16, torch.nn.functional.interpolate
    if kind == "signals":
        leads = resize(images.reshape(-1, 1, 64), size=1000, mode="linear") * torch.linspace(-2, 2, 12).reshape(12, 1)
        return ((leads + torch.randn(leads.shape) / 10) * 1000).round() / 1000
    if kind == "colour":
        return (resize(images, size=64, mode="bilinear") * 255 * (1 + torch.rand(len(images), 3, 1, 1)) / 2).round()
    return (resize(images, size=28, mode="bilinear") * 255).round()


def _two_layers(kind: str) -> Any:
    from torch import nn

    if kind == "signals":
        first = [nn.Conv1d(12, 32, 7, padding=3), nn.BatchNorm1d(32), nn.ReLU(), nn.MaxPool1d(2)]
        second = [nn.Conv1d(32, 64, 5, padding=2), nn.ReLU(), nn.AvgPool1d(25)]
        return nn.Sequential(*first, *second, nn.Flatten(), nn.Linear(1280, 10))
    if kind == "colour":
        first = [nn.BatchNorm2d(3), nn.Conv2d(3, 16, 3), nn.ReLU(), nn.MaxPool2d(2)]
        second = [nn.Conv2d(16, 32, 3, padding=1), nn.ReLU(), nn.MaxPool2d(2)]
        return nn.Sequential(*first, *second, nn.Flatten(), nn.Linear(7200, 10))
    # This is the network of PyTorch's own example for MNIST.
    first = [nn.BatchNorm2d(1), nn.Conv2d(1, 32, 3), nn.ReLU(), nn.Conv2d(32, 64, 3), nn.ReLU(), nn.MaxPool2d(2)]
    return nn.Sequential(*first, nn.Dropout(0.25), nn.Flatten(), nn.Linear(9216, 128), nn.ReLU(), nn.Linear(128, 10))


@pytest.mark.pytorch
@pytest.mark.parametrize("kind", ["grey", "colour", "signals"])
def test_a_wide_network_is_proved_with_no_special_setting(tmp_path: Path, kind: str) -> None:
    import torch

    torch.manual_seed(0)
    records, labels, network = _enlarged(kind), torch.tensor(DIGITS).long(), _two_layers(kind)
    optimiser = torch.optim.Adam(network.parameters(), 0.002)
    for batch in torch.randint(1200, (60, 32)):
        optimiser.zero_grad()
        torch.nn.functional.cross_entropy(network(records[batch]), labels[batch]).backward()
        optimiser.step()
    network.eval()
    model = tmp_path / "model.onnx"
    torch.onnx.export(network, (records[:2],), model, dynamic_shapes=({0: "N"},), external_data=False)

    def save(path: Path, rows: slice) -> None:
        np.savez(path, images=records[rows].numpy(), label=labels[rows].numpy())

    (tmp_path / "records").mkdir()
    save(tmp_path / "sample.npz", slice(50))
    for h in range(5):
        save(tmp_path / "records" / f"h{h}.npz", slice(1200 + h, None, 5))
    terms = f'name = "trial"\nlabel = "label"\nclasses = {list("0123456789")}\nnoise = "off"\nsample = "sample.npz"\n'
    (tmp_path / "challenge.toml").write_text(f"{terms}shape = {list(records.shape[1:])}")
    with started(tmp_path, members=4) as (teams, _):
        score = teams[0].submit(model)
    predicted = network(records[TEST]).argmax(dim=1).numpy()
    assert score.matrix.to_numpy().tolist() == confusion_matrix(DIGITS[TEST], predicted).tolist()
    assert score.metrics["accuracy"] > 0.7 and score.inference_proved and score.inference_checked
