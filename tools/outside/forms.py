"""Records that are no rows of a table. Each form hides a record's six features in other inputs, and gives a model first layers that find them again.

So a score is still worked out from the features, and is wrong if a model got one value out of place, wrongly padded, or from another patient."""
import hashlib
import json
import os
import shutil
from collections.abc import Callable

import numpy as np
import onnx
from onnx import numpy_helper

import models

Layers = tuple[str, str, dict]  # a graph's inputs and its steps, in ONNX's text form, and its constants


def graph_of(layers: Layers, outputs: str) -> onnx.ModelProto:
    inputs, steps, constants = layers
    model = onnx.parser.parse_model(f'<ir_version: 8, opset_import: ["" : 17, "ai.onnx.ml" : 3]> model ({inputs}) => ({outputs}) {{ {steps} }}')
    arrays = {name: np.array(value) for name, value in constants.items()}
    used = {name for node in model.graph.node for name in node.input}
    model.graph.initializer.extend(numpy_helper.from_array(a.astype("f4") if a.dtype.kind == "f" else a, name) for name, a in arrays.items() if name in used)
    return model


def with_columns(csv: str, columns: dict[str, list], features: int) -> str:
    """The table with only its first features, and with those columns."""
    rows = [line.split(",") for line in csv.splitlines()]
    return "".join(",".join([*row[:1 + features], *row[1 + len(models.FEATURES):], *map(str, more)]) + "\n"
                   for row, more in zip(rows, [list(columns), *(zip(*columns.values()) if columns else [()] * (len(rows) - 1))], strict=True))


def store(folder: str, name: str, values: np.ndarray) -> str:
    np.save(f"{folder}/{name}.npy", values)
    return f"{name}.npy"


def write_text(path: str, text: str) -> None:
    with open(path, "w") as file:
        file.write(text)


def relabel(rng: np.random.Generator, table: dict, x: np.ndarray) -> None:
    """Gives the records those features, and outcomes that go with them."""
    table["x"], table["y"] = x.tolist(), (x[:, :2] - x[:, :2].mean(0) + rng.normal(0, 50, (len(x), 2))).argmax(1).tolist()


class Form:
    def settings(self) -> list[str]:
        """The challenge file's lines, in place of its features and sample."""
        raise NotImplementedError

    def save(self, rng: np.random.Generator, folder: str, table: dict, csv: Callable[[], str]) -> str:
        """Writes a set of records, and returns the ending that its name has after the folder's. It may first change the table."""
        raise NotImplementedError

    def first_layers(self, model: dict) -> Layers:
        """They end in x, the six features."""
        raise NotImplementedError

    def onnx_file(self, model: dict, on_features: bytes) -> bytes:
        whole, rest = graph_of(self.first_layers(model), "float[N, 6] x"), onnx.load_from_string(on_features).graph
        whole.graph.node.extend(rest.node)
        whole.graph.initializer.extend(rest.initializer)
        del whole.graph.output[:]
        whole.graph.output.extend(rest.output)
        return whole.SerializeToString()


class Bundles(Form):
    """Two features, one to three views of any size, a series with gaps, and tokens. Every other set is a .zip file."""

    def settings(self) -> list[str]:
        return ['features = ["f0", "f1"]', 'stall = "60s"',
                'inputs = [{ name = "views", shape = [3, 2, 6, 7], min_shape = [1, 2, 3, 3] }, { name = "vitals", shape = [12, 2], min_shape = [1, 2], missing = true },'
                ' { name = "note", shape = [9], min_shape = [1], integers = true }]']

    def save(self, rng: np.random.Generator, folder: str, table: dict, csv: Callable[[], str]) -> str:
        os.makedirs(folder)
        columns = {"views": [], "vitals": [], "note": []}
        for row, x in enumerate(table["x"]):
            views = rng.integers(0, 3, (rng.integers(1, 4), 2, rng.integers(3, 7), rng.integers(3, 8))).astype(rng.choice(["<i2", ">i4", "<f4", "<f8"]))
            views[0, 0, 1, 1] += x[2] - (views[:, 0] - 1).sum()
            views[-1, 1, 0, -1] = x[3]
            whole = [store(folder, f"views-{row}", np.asarray(views, order=rng.choice(["C", "F"])))] if row % 2 else []
            columns["views"].append("|".join(whole or [store(folder, f"view-{row}-{len(views) - i}", view) for i, view in enumerate(views)]))
            vitals = rng.choice([np.nan, -1, 0, 2], (rng.integers(1, 13), 2))
            vitals[0, 0] = 0
            vitals[0, 0] = x[4] - np.nan_to_num(vitals, nan=5).sum()
            if row % 7 == 6:  # an empty cell stands for two gaps
                x[4] = 10
            columns["vitals"].append(store(folder, f"vitals-{row}", vitals) if row % 7 < 6 else "")
            note = rng.integers(900, 1101, rng.integers(1, 10))
            note[0] += x[5] - (note - 1000).sum()
            columns["note"].append(store(folder, f"note-{row}", note))
        write_text(f"{folder}/labels.csv", with_columns(csv(), columns, features=2))
        if rng.random() < 0.5:
            return ""
        shutil.make_archive(folder, "zip", folder)
        shutil.rmtree(folder)
        return ".zip"

    def first_layers(self, model: dict) -> Layers:
        inputs = ["float[1, 2] features", "float[1, 3, 2, 6, 7] views", "float[1, 3, 6, 7] views_valid", "float[1, 12, 2] vitals", "float[1, 12] vitals_valid",
                  "int64[1, 9] note", "bool[1, 9] note_valid"]
        return ", ".join(np.random.default_rng(model["seed"]).permutation(inputs)), """
            plane = Gather <axis = 2> (views, i0)    less = Sub (plane, views_valid)    of_views = ReduceSum (less)    f2 = Reshape (of_views, cell)
            other_plane = Gather <axis = 2> (views, i1)    top = Gather <axis = 2> (other_plane, i0)    top_valid = Gather <axis = 2> (views_valid, i0)
            last_view = MatMul (less_next_view, top_valid)    last = MatMul (last_view, less_next_column)    picked = Mul (top, last)
            corner = ReduceSum (picked)    f3 = Reshape (corner, cell)
            gaps = IsNaN (vitals)    filled = Where (gaps, five, vitals)    with_padding = ReduceSum (filled)
            hours = MatMul (vitals_valid, filled)    without = ReduceSum (hours)    padding = Sub (with_padding, without)
            of_vitals = Add (with_padding, padding)    f4 = Reshape (of_vitals, cell)
            tokens = Cast <to = 1> (note)    centred = Sub (tokens, thousand)    own = Where (note_valid, centred, tokens)    of_note = ReduceSum (own)    f5 = Reshape (of_note, cell)
            x = Concat <axis = 1> (features, f2, f3, f4, f5)""", dict(
            i0=0, i1=1, five=5.0, thousand=1000.0, cell=[1, 1], less_next_view=np.eye(3) - np.eye(3, k=1), less_next_column=np.eye(7) - np.eye(7, k=-1))


class Embeddings(Form):
    """Images, which each hospital turns into a table with the challenge's encoder. That gives the six features and a seventh value, which makes the length 1,000."""
    SHAPE = [3, 8, 8]

    def __init__(self, embed: Callable[[str], str]):
        """embed runs encoder.onnx on a folder of images, and returns the table that the program prints."""
        self.embed = embed
        values = int(np.prod(self.SHAPE))
        self.encoder = graph_of((f"float{[1, *self.SHAPE]} image", """
            values = Flatten (image)    x = Gemm (values, last, shift)    squares = ReduceSumSquare (x)    left = Sub (million, squares)    rest = Sqrt (left)
            embedding = Concat <axis = 1> (x, rest)""", dict(last=np.eye(values, 6, 6 - values), shift=[-99.0], million=1e6)), "float[1, 7] embedding").SerializeToString()
        with open("encoder.onnx", "wb") as file:
            file.write(self.encoder)

    def settings(self) -> list[str]:
        return ['features = ["f0"]', f'encoder = {{ name = "six", sha256 = "{hashlib.sha256(self.encoder).hexdigest()}", width = 7, shape = {self.SHAPE} }}']

    def save(self, rng: np.random.Generator, folder: str, table: dict, csv: Callable[[], str]) -> str:
        os.makedirs(folder)
        images = rng.integers(0, 256, (len(table["x"]), np.prod(self.SHAPE)), "u1")
        images[:, -6:] = np.array(table["x"]) + 99
        write_text(f"{folder}/labels.csv", "\n".join(["image", *(store(folder, str(row), image.reshape(self.SHAPE)) for row, image in enumerate(images))]) + "\n")
        names, *rows = [line.split(",") for line in self.embed(folder).splitlines()]
        table["embeddings"] = np.array(rows, float).tolist()
        write_text(f"{folder}.csv", with_columns(csv(), dict(zip(names, zip(*rows))), features=1))
        return ".csv"

    def first_layers(self, model: dict) -> Layers:
        pick = 1000 * np.eye(8, 6, -1)
        pick[:2, 0] = [1, 0]
        return "float[N, 8] row", "x = MatMul (row, pick)", dict(pick=pick)


class Digits(Form):
    """Small images, whose features are what convolutions of 32 and 64 channels make of them. Each model has the channels in an order of its own.
    Multiplied out, those layers have 1.2 million weights, so protocol.md calls the model wide."""
    SHAPE = [1, 12, 12]
    UNITS = 32 * 10 * 10 + 64 * 8 * 8
    SHIFT = [1 / 64, 0, 0, 0, 0, 0]  # which keeps every risk off the edges of its bin

    def __init__(self, seed: int):
        rng = np.random.default_rng(seed)
        def sparse(shape: tuple, share: float) -> np.ndarray:
            return rng.choice([-1.0, 0.0, 1.0], shape, p=[share / 2, 1 - share, share / 2])
        self.first, self.second, self.dense = sparse((32, 1, 3, 3), 1), sparse((64, 32, 3, 3), 1), sparse((64, 8, 8, 6), 0.004)
        self.dense[..., 0] = sparse((64, 8, 8), 1) / 16  # the first feature takes every unit, since a client drops those that count for nothing

    def settings(self) -> list[str]:
        return [f"shape = {json.dumps(self.SHAPE)}", "default_scale = { min = 0, max = 1, decimals = 0 }"]

    def save(self, rng: np.random.Generator, folder: str, table: dict, csv: Callable[[], str]) -> str:
        os.makedirs(folder)
        values = rng.integers(0, 2, (len(table["x"]), *self.SHAPE), "u1")
        store(folder, "images", values)
        for weights in (self.first, self.second):
            values = np.maximum(np.einsum("nchwij,ocij->nohw", np.lib.stride_tricks.sliding_window_view(values, (3, 3), (2, 3)), weights, optimize=True), 0)
        relabel(rng, table, np.tensordot(values, self.dense, 3) + self.SHIFT)
        write_text(f"{folder}/labels.csv", with_columns(csv(), {}, features=0))
        return ""

    def first_layers(self, model: dict) -> Layers:
        rng = np.random.default_rng(model["seed"])
        a, b = rng.permutation(32), rng.permutation(64)
        return "float[N, 1, 12, 12] image", """
            c1 = Conv (image, w1)    r1 = Relu (c1)    c2 = Conv (r1, w2)    r2 = Relu (c2)    flat = Flatten (r2)    x = Gemm (flat, w3, shift)
            """, dict(w1=self.first[a], w2=self.second[b][:, a], w3=self.dense[b].reshape(-1, 6), shift=self.SHIFT)


class Wards(Form):
    """A table with gaps and a column of categories, whose features are what a forest makes of it. Many values are on a threshold. Each model has the trees in an order of its own."""
    CATEGORIES = ["medical", "surgical", "intensive care", "0"]
    TESTS = {"BRANCH_LEQ": np.less_equal, "BRANCH_LT": np.less, "BRANCH_GTE": np.greater_equal, "BRANCH_GT": np.greater, "BRANCH_EQ": np.equal}
    TREES, FORKS = 20, 15  # in each tree, node n leads to 2n + 1 if its test holds, and else to 2n + 2

    def __init__(self, seed: int):
        rng, shape = np.random.default_rng(seed), (self.TREES, self.FORKS)
        self.columns, self.tests, self.gap_holds = rng.integers(0, 3, shape), rng.choice(list(self.TESTS), shape), rng.integers(0, 2, shape)
        self.thresholds = np.where(self.columns == 2, rng.integers(0, 4, shape), rng.integers(-8, 9, shape) / 10).astype("f4")
        self.leaves = rng.integers(-20, 21, (self.TREES, self.FORKS + 1, 6))

    def settings(self) -> list[str]:
        return ['features = ["dose", "level", "ward"]', "missing = true", f"columns.ward = {{ categories = {json.dumps(self.CATEGORIES)} }}"]

    def leaf(self, tree: int, row: np.ndarray) -> np.ndarray:
        node = 0
        while node < self.FORKS:
            value = row[self.columns[tree, node]]
            node = 2 * node + 2 - int(self.gap_holds[tree, node] if np.isnan(value) else self.TESTS[self.tests[tree, node]](value, self.thresholds[tree, node]))
        return self.leaves[tree, node - self.FORKS]

    def save(self, rng: np.random.Generator, folder: str, table: dict, csv: Callable[[], str]) -> str:
        values = rng.integers([-10, -10, 0], [11, 11, 4], (len(table["x"]), 3)) / [10, 10, 1]
        values[rng.random(values.shape) < 0.15] = np.nan
        def cell(column: int, value: float) -> str:
            return rng.choice(["", "NA", "NaN", "null"]) if np.isnan(value) else self.CATEGORIES[int(value)] if column == 2 else str(value)
        relabel(rng, table, np.array([sum(self.leaf(tree, row) for tree in range(self.TREES)) for row in values.astype("f4")]))
        write_text(f"{folder}.csv", with_columns(csv(), {name: [cell(i, v) for v in values[:, i]] for i, name in enumerate(["dose", "level", "ward"])}, features=0))
        return ".csv"

    def first_layers(self, model: dict) -> Layers:
        order, nodes = np.random.default_rng(model["seed"]).permutation(self.TREES), np.indices((self.TREES, 2 * self.FORKS + 1))
        def of_nodes(forks: np.ndarray, leaf: object = 0) -> np.ndarray:
            return np.column_stack([forks[order], np.full((self.TREES, self.FORKS + 1), leaf)])
        forks, (tree, leaf, target) = nodes[1, :, :self.FORKS], np.indices(self.leaves.shape)
        lists = dict(nodes_treeids=nodes[0], nodes_nodeids=nodes[1], nodes_featureids=of_nodes(self.columns), nodes_modes=of_nodes(self.tests, "LEAF"),
                     nodes_values=of_nodes(self.thresholds), nodes_truenodeids=of_nodes(2 * forks + 1), nodes_falsenodeids=of_nodes(2 * forks + 2),
                     nodes_missing_value_tracks_true=of_nodes(self.gap_holds), target_treeids=tree, target_nodeids=leaf + self.FORKS, target_ids=target,
                     target_weights=self.leaves[order].astype(float))
        attributes = ", ".join(f"{name} = {json.dumps(values.ravel().tolist())}" for name, values in lists.items())
        return "float[N, 3] row", f"x = ai.onnx.ml.TreeEnsembleRegressor <n_targets = 6, {attributes}> (row)", {}
