"""Adds the files of two challenges to the stored consortium in the current folder.

"scans" has large JPEG images at the first five hospitals, and "closing" a final at the other five.
"""

from pathlib import Path

import numpy as np
import onnx
from onnx import helper, numpy_helper
from PIL import Image

SHAPE, IMAGES = [3, 64, 64], 100
random = np.random.default_rng(1)


def draw_scans(folder):
    folder.mkdir()
    rows = ["id,file,outcome"]
    for i in range(IMAGES):
        light = 100 + 10 * (i % 2) + 10 * random.normal()
        Image.fromarray((light + 40 * random.random((64, 64, 3))).astype("uint8")).save(folder / f"{i}.jpg", quality=90)
        rows.append(f"scan-{i},{i}.jpg,{['no', 'yes'][i % 2]}")
    (folder / "labels.csv").write_text("\n".join(rows) + "\n")


def save_network(path, hidden):
    width = np.prod(SHAPE)
    first = 0.1 / width + random.normal(0, 0.0005, (width, hidden))
    weights = {"first": first, "bias": -125 * first.sum(0), "second": np.full((hidden, 1), 1 / hidden)}
    nodes = [
        helper.make_node("Flatten", ["x"], ["flat"]),
        helper.make_node("Gemm", ["flat", "first", "bias"], ["hidden"]),
        helper.make_node("MatMul", ["hidden", "second"], ["margin"]),
        helper.make_node("Sigmoid", ["margin"], ["risk"]),
    ]
    graph = helper.make_graph(
        nodes,
        "brightness",
        [helper.make_tensor_value_info("x", onnx.TensorProto.FLOAT, ["n", *SHAPE])],
        [helper.make_tensor_value_info("risk", onnx.TensorProto.FLOAT, ["n", 1])],
        [numpy_helper.from_array(value.astype("float32"), name) for name, value in weights.items()],
    )
    onnx.save(helper.make_model(graph, ir_version=8, opset_imports=[helper.make_opsetid("", 17)]), path)


def draw_table(path):
    rows = ["id,age,pulse,lactate,sex,outcome"]
    for i, z in enumerate(random.normal(size=(200, 3)).clip(-3, 3)):
        outcome = "yes" if 1.2 * z[0] + 0.9 * z[2] + random.logistic() > 0.8 else "no"
        sex = random.choice(["female", "male"])
        rows.append(f"{path.stem}-{i},{60 + 12 * z[0]:.0f},{85 + 15 * z[1]:.0f},{4 + z[2]:.1f},{sex},{outcome}")
    path.write_text("\n".join(rows) + "\n")


def describe(name, terms):
    common = 'organiser = "../organiser/organiser.card"\nlabel = "outcome"\nclasses = ["no", "yes"]\nnoise = "off"\n'
    Path("challenges", f"{name}.toml").write_text(f'name = "{name}"\ntitle = "Made-up records: {name}"\n{common}{terms}')


describe("scans", f'shape = {SHAPE}\ninference = "off"\n')
describe(
    "closing",
    """sample = "triage-sample.csv"
features = ["age", "pulse", "lactate", "sex"]
columns.sex = { categories = ["female", "male"] }
""",
)
draw_scans(Path("challenges/scans-sample"))
save_network("models/scans.onnx", 1)
save_network("models/scans-again.onnx", 2)
save_network("models/scans-large.onnx", 400)  # 19 MiB, so it is uploaded apart
hospitals = sorted(Path("hospitals").iterdir())
for hospital in hospitals[:5]:
    draw_scans(hospital / "scans")
for hospital in hospitals[5:]:
    draw_table(hospital / "closing.csv")
    draw_table(hospital / "closing-final.csv")
