"""Challenges with several targets: their outcomes, their models, and their tables worked out in the clear.

As in models.py, every output is a multiple of 1/64 and an odd fraction, so none lies on an edge of `own_bins`."""
import numpy as np
from onnx import TensorProto, helper, numpy_helper

import models

COLUMNS = ["second", "grade", "time", "died", "stay"]  # beside the label of every table of records
TARGETS = {"outcome": 'label = "outcome", classes = ["c0", "c1"], bins = 32',
           "second": 'label = "second", classes = ["c0", "c1"], bins = 32',
           "grade": 'label = "grade", classes = ["c0", "c1", "c2"]',
           "time": 'label = "time", event = "died", bins = 24',
           "stay": 'label = "stay", min = 0, max = 40, bins = 16',
           "whole": 'label = "tumour", mask = { input = "scan", axes = 3, tolerance = 2, hd95_cap = 6, regions = ['
                    '{ name = "whole", labels = [1, 2, 4] }, { name = "core", labels = [4], tolerance = 1 }] }'}
REGIONS = ["whole", "core"]  # of scans.py's mask. Each has a table, which only counts the patients.
DIRECTIONS = {"outcome": [[-1, 1, 0, 0, 0, 0]], "second": [[0, 0, 1, 0, 0, -1]], "grade": [[0, 0, 0, 1, 0, 0], [0, 0, 0, 0, 1, 0], [0, 0, 0, 0, 0, 1]],
              "time": [[1, 0, 1, 0, 0, 0]], "stay": [[0, 4, 0, 4, 0, 0]]}  # of a good model's weights, in 64ths


def with_outcomes(rng, table):
    x = np.array(table["x"])
    def signal(name):
        return x @ np.array(DIRECTIONS[name]).T / 64
    happens, ends = rng.exponential(300 * np.exp(-0.7 * signal("time")[:, 0])), rng.uniform(50, 900, len(x))
    columns = {"second": signal("second")[:, 0] + rng.logistic(size=len(x)) > 1, "grade": (signal("grade") + rng.gumbel(size=(len(x), 3))).argmax(1),
               "time": np.ceil(np.minimum(happens, ends)), "died": happens <= ends,
               "stay": np.clip(np.round(16 + signal("stay")[:, 0] + rng.normal(0, 4, len(x))), 0, 40)}
    return {**table, **{name: values.astype(int).tolist() for name, values in columns.items()}}


def csv(table, id_prefix):
    header, *rows = models.csv(table, id_prefix).splitlines()
    cells = zip(*([f"c{v}" if name in ("second", "grade") else str(v) for v in table[name]] for name in COLUMNS))
    return "\n".join([",".join([header, *COLUMNS])] + [",".join([row, *more]) for row, more in zip(rows, cells)]) + "\n"


def random_model(rng, kind, names):
    """kind is "linear", which can be proved, or "product", whose last target is NaN wherever the first feature is negative."""
    heads = {}
    for name in (name for name in names if name not in REGIONS):
        weights = np.array(DIRECTIONS[name]).T + rng.choice([-1, 0, 0, 0, 0, 1], np.shape(DIRECTIONS[name])[::-1]) * (np.array(DIRECTIONS[name]).T == 0)
        columns = weights.shape[1]
        bias = rng.integers(-20, 21, columns) / 64 + (np.arange(columns) + 1) / 256 + 16 * (name == "stay")
        heads[name] = {"weights": (weights / 64).tolist(), "bias": bias.tolist()}
    return {"kind": "product" if kind == "product" else "linear", "heads": heads}


def onnx_file(model):
    nodes, constants, outputs = [], {"first": np.eye(len(models.FEATURES))[:, :1], "zero": [0]}, []
    for name, head in model["heads"].items():
        constants |= {f"{name}_weights": head["weights"], f"{name}_bias": head["bias"]}
        nodes.append(helper.make_node("Gemm", ["x", f"{name}_weights", f"{name}_bias"], [f"{name}_sums"]))
        if name in ("outcome", "second"):
            nodes.append(helper.make_node("Sigmoid", [f"{name}_sums"], [f"{name}_risk"]))
        if model["kind"] == "product" and name == list(model["heads"])[-1]:
            nodes += [helper.make_node("MatMul", ["x", "first"], ["f0"]), helper.make_node("Sqrt", ["f0"], ["plain_root"]),
                      helper.make_node("Floor", ["plain_root"], ["root"]),  # which no proof covers
                      helper.make_node("Mul", ["root", "zero"], ["zero_or_nan"]), helper.make_node("Add", [nodes[-1].output[0], "zero_or_nan"], ["spoilt"])]
        outputs.append(helper.make_tensor_value_info(nodes[-1].output[0], TensorProto.FLOAT, ["N", len(head["bias"])]))
    used = {name for node in nodes for name in node.input}
    graph = helper.make_graph(nodes, "model", [helper.make_tensor_value_info("x", TensorProto.FLOAT, ["N", len(models.FEATURES)])], outputs,
                              [numpy_helper.from_array(np.array(v, "f4"), k) for k, v in constants.items() if k in used])
    return helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=8).SerializeToString()


def own_bins(names):
    """Even bins for each target in turn."""
    bins = {"edges": [], "risks": []}
    for name in names:
        if name in ("outcome", "second"):
            part = models.even_bins(32)
        elif name in ("time", "stay"):
            count = {"time": 24, "stay": 16}[name]
            steps = (np.arange(count + 1) - count / 2) * (1 / 4 if name == "time" else 32 / count) + 16 * (name == "stay")
            part = {"edges": steps[1:-1].tolist(), "risks": ((steps[1:] + steps[:-1]) / 2).tolist()}
        else:
            continue
        bins = {key: values + part[key] for key, values in bins.items()}
    return bins


def outputs(model, name, x):
    """A target's columns, before any sigmoid. A NaN counts as 0 for a time or a number, and for a label as the first class."""
    head, x = model["heads"][name], np.array(x, float)
    sums = x @ np.array(head["weights"]) + head["bias"]
    if model["kind"] == "product" and name == list(model["heads"])[-1]:
        sums[x[:, 0] < 0] = 0 if name in ("time", "stay") else -99
    return sums


def places(grid, records):
    """Times on a grid, as metrics.md has them: each event is rounded up, and each censoring down."""
    return np.where(records["died"], np.searchsorted(grid, records["time"], "left") + 1, np.searchsorted(grid, records["time"], "right"))


def tables(model, name, records, shown):
    """A target's table as protocol.md has it, twice: with each record that is near an edge of the shown bins put above it, and below it."""
    if name in REGIONS:
        return [np.array([[len(records["x"])]])] * 2
    sums = outputs(model, name, records["x"])
    if name == "grade":
        counts = np.zeros((3, 3), int)
        np.add.at(counts, (records[name], sums.argmax(1)), 1)
        return counts, counts
    if name in ("outcome", "second"):
        as_two_logits = {"kind": "linear", "weights": [[0, 1]], "bias": [0, 0]}
        return models.histograms(as_two_logits, sums, records["y" if name == "outcome" else name], shown["bins"]["edges"])
    grid, truth, edges = np.array(shown["grid"], "f4").astype(float), np.array(records[name]), np.array(shown["bins"]["edges"])
    if name == "time":
        rows, height = 2 * places(grid, records) - records["died"], 2 * len(grid) + 2
    else:
        rows, height = np.abs(grid - truth[:, None]).argmin(1), len(grid)
    doubt, both = 0 if model["own_bins"] else models.NEAR_AN_EDGE, []
    for shifted in (edges - doubt, edges + doubt):
        counts = np.zeros((height, len(edges) + 1), int)
        np.add.at(counts, (rows, (sums > shifted).sum(1)), 1)
        both.append(counts)
    return both


def c_index(time, event, risk):
    """Harrell's, as scikit-survival has it: an event comes before a later time, and before a censoring at its own."""
    time, event = np.array(time), np.array(event, bool)
    first = (time[event, None] < time) | ((time[event, None] == time) & ~event)
    return ((risk[event, None] > risk) + (risk[event, None] == risk) / 2)[first].mean()
