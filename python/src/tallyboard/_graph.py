"""Makes a converter's graph speak in a challenge's terms: its features and its classes, in its order.

Where a model already does, its nodes are left alone. That keeps it one that hospitals can run
quickly, and whose inference they can prove.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import onnx
from onnx import TensorProto, compose, helper, numpy_helper

_PREFIX = "tallyboard_"
_ML = "ai.onnx.ml"
_MOST_OPERANDS = 1024  # of one node, for admission
_LONG_SUM = 512  # terms
_MOST_WIDE_PRODUCTS = 2**19  # which add about a sixth of the default limit to a model's cost
_MOST_WEIGHTS_TO_WIDEN = 2**20  # in a whole file, which is about half of what can be proved


@dataclass(frozen=True)
class Lookup:
    """A number that follows from one feature: by a table, or else the default, which a missing value also gets."""

    column: int
    table: dict[float, float]
    default: float


@dataclass(frozen=True)
class Match:
    """A number that follows from a feature that is not one of categories, and so has too many values to list."""

    column: int
    table: dict[float, float]
    default: float
    if_missing: float
    """It is the default if the feature is never missing, since a proof cannot look up a test that nothing passes."""

    @property
    def is_one_test(self) -> bool:
        """Whether it only asks if the feature has one value, or none. A proved tree can split on no other."""
        others = [value for value in self.table.values() if value != self.default]
        return not others or (len(others) == 1 and self.if_missing in (self.default, *others))


@dataclass(frozen=True)
class Axis:
    """The intervals into which some rising borders cut a feature. A missing value is in the first, or else the last."""

    column: int
    borders: list[float]
    gap_is_high: bool = False


@dataclass(frozen=True)
class Grid:
    """A whole number that follows from the interval on each of several axes. The column has up to 0.25 more."""

    axes: list[Axis]
    counts: Any


Source = int | Lookup | Match | Grid
"""Where one of a model's inputs comes from. An integer is a column, taken as it is."""


def feed(model: onnx.ModelProto, columns: Sequence[Sequence[Source]], width: int) -> None:
    """Gives each of the graph's inputs its columns, from one input that has all the features."""
    graph = model.graph
    if [list(c) for c in columns] == [list(range(width))]:
        return
    records = _PREFIX + "records"
    for given, picked in zip(graph.input, columns, strict=True):
        for node in reversed(_assemble(graph, records, picked, given.name)):
            graph.node.insert(0, node)
    if any(node.op_type == "LabelEncoder" for node in graph.node):
        for imported in [i for i in model.opset_import if i.domain == _ML]:
            model.opset_import.remove(imported)
        model.opset_import.append(helper.make_opsetid(_ML, 3))
    del graph.input[:]
    graph.input.append(helper.make_tensor_value_info(records, TensorProto.FLOAT, [None, width]))


def _assemble(graph: onnx.GraphProto, records: str, sources: Sequence[Source], result: str) -> list[onnx.NodeProto]:
    """Returns the nodes that compute a tensor with a column for each source."""
    plain = [source for source in sources if isinstance(source, int)]
    if len(plain) == len(sources):
        return [_gather(graph, records, plain, result)]
    nodes, parts = [], []
    picked: dict[int, str] = {}
    for i, source in enumerate(sources):
        if isinstance(source, Grid):
            parts.append(f"{_PREFIX}{result}_{i}")
            nodes.append(_as_tree(source, records, parts[-1]))
            continue
        column, part = source if isinstance(source, int) else source.column, f"{_PREFIX}{result}_{i}"
        if column not in picked:
            picked[column] = part + "_feature"
            nodes.append(_gather(graph, records, [column], picked[column]))
        if isinstance(source, Lookup):
            nodes.append(_look_up(source, picked[column], part))
        elif isinstance(source, Match):
            nodes += _match(graph, source, picked[column], part)
        parts.append(picked[column] if isinstance(source, int) else part)
    while len(parts) > _MOST_OPERANDS:
        joined = f"{_PREFIX}{result}_first_{len(nodes)}"
        nodes.append(helper.make_node("Concat", parts[:_MOST_OPERANDS], [joined], axis=1))
        parts[:_MOST_OPERANDS] = [joined]
    return [*nodes, helper.make_node("Concat", parts, [result], axis=1)]


def _look_up(source: Lookup, feature: str, result: str) -> onnx.NodeProto:
    table = {key: value for key, value in source.table.items() if value != source.default} or source.table
    keys, values = [float(key) for key in table], [float(value) for value in table.values()]
    attributes: dict[str, Any] = {"keys_floats": keys, "values_floats": values, "default_float": float(source.default)}
    return helper.make_node("LabelEncoder", [feature], [result], domain=_ML, **attributes)


def _match(graph: onnx.GraphProto, source: Match, feature: str, result: str) -> list[onnx.NodeProto]:
    """Adds to the default what each test that passes changes."""
    nodes: list[onnx.NodeProto] = []

    def number(value: float) -> str:
        name = f"{_PREFIX}number_{len(graph.initializer)}"
        graph.initializer.append(numpy_helper.from_array(np.array([value], np.float32), name))
        return name

    def apply(op: str, *inputs: str, **attributes: Any) -> str:
        nodes.append(helper.make_node(op, inputs, [f"{result}_{len(nodes)}"], **attributes))
        return str(nodes[-1].output[0])

    table = {key: value for key, value in source.table.items() if value != source.default}
    alike = [float(key) for key, value in table.items() if value == source.if_missing]
    if alike:
        feature = apply("Imputer", feature, domain=_ML, imputed_value_floats=alike[:1], replaced_value_float=np.nan)
    tests = [("Equal", [feature, number(key)], value) for key, value in table.items()]
    if source.if_missing != source.default and not alike:
        tests.append(("IsNaN", [feature], source.if_missing))
    parts: list[str] = []
    for op, inputs, value in tests or [("Equal", [feature, number(0)], source.default)]:
        # A lookup of the test's result, unlike a Where, lets a proof follow a tree's later splits on it exactly.
        passed, base = apply("Cast", apply(op, *inputs), to=TensorProto.FLOAT), 0 if parts else source.default
        parts.append(f"{result}_part_{len(parts)}")
        nodes.append(_look_up(Lookup(0, {1: value - source.default + base}, base), passed, parts[-1]))
    if len(parts) > 1:
        apply("Sum", *parts)
    nodes[-1].output[0] = result
    return nodes


def _as_tree(grid: Grid, records: str, result: str) -> onnx.NodeProto:
    """Returns a tree that halves each axis in turn.

    No two leaves are equal. For a proof, admission weighs the rounding of a column that other trees test against
    its spread on a few records, and would refuse one that seemed to have none.
    """
    nodes: list[tuple[int, str, float, int, int, int]] = []
    leaves: dict[int, float] = {}

    def grow(counts: Any, axes: list[Axis]) -> int:
        here = len(nodes)
        nodes.append((0, "LEAF", 0.0, 0, 0, 0))
        if here > 0 and counts.min() == counts.max():
            leaves[here] = float(counts.min())
            return here
        a = next(a for a, axis in enumerate(axes) if axis.borders)
        axis, half = axes[a], len(axes[a].borders) // 2
        low, high = (
            grow(part, [*axes[:a], Axis(axis.column, borders, axis.gap_is_high), *axes[a + 1 :]])
            for part, borders in zip(
                np.split(counts, [half + 1], a), (axis.borders[:half], axis.borders[half + 1 :]), strict=True
            )
        )
        nodes[here] = (axis.column, "BRANCH_LEQ", float(axis.borders[half]), low, high, int(not axis.gap_is_high))
        return here

    grow(grid.counts, grid.axes)
    names = ["featureids", "modes", "values", "truenodeids", "falsenodeids", "missing_value_tracks_true"]
    lists: dict[str, Any] = {f"nodes_{n}": list(v) for n, v in zip(names, zip(*nodes, strict=True), strict=True)}
    lists |= {"nodes_treeids": [0] * len(nodes), "nodes_nodeids": list(range(len(nodes)))}
    lists |= {"target_treeids": [0] * len(leaves), "target_ids": [0] * len(leaves), "target_nodeids": list(leaves)}
    lists["target_weights"] = [count + node / len(nodes) / 4 for node, count in leaves.items()]
    return helper.make_node("TreeEnsembleRegressor", [records], [result], domain=_ML, n_targets=1, **lists)


def name_quotients(model: onnx.ModelProto) -> None:
    """Replaces the division of probabilities by their sum with a Normalizer, which a proof can follow."""
    graph = model.graph
    makers = {name: node for node in graph.node for name in node.output}
    for node in [node for node in graph.node if node.op_type == "Div" and node.input[1] in makers]:
        above, below = node.input[0], makers[node.input[1]]
        if below.op_type == "ReduceSum" and below.input[0] == above and node.output[0] == graph.output[-1].name:
            node.CopyFrom(helper.make_node("Normalizer", [above], node.output, domain=_ML, norm="L1"))
    for node in graph.node:  # the same, as skl2onnx writes it for some estimators
        if node.op_type == "LpNormalization" and any(a.name == "p" and a.i == 1 for a in node.attribute):
            node.CopyFrom(helper.make_node("Normalizer", node.input, node.output, domain=_ML, norm="L1"))
    prune(graph)


def widen_long_sums(model: onnx.ModelProto, parts: int) -> None:
    """Has the first product with a matrix add up in 64 bits, if its sums are long.

    What 32 bits could do to a sum grows with its terms, so a network on thousands of features would be refused a proof.
    But widening takes work at admission, which a large file cannot spare. The model is one of so many parts of that.
    """
    graph = model.graph
    if parts * sum(np.prod(constant.dims) for constant in graph.initializer) > _MOST_WEIGHTS_TO_WIDEN:
        return
    at, node = next(((i, node) for i, node in enumerate(graph.node) if node.op_type == "MatMul"), (0, None))
    matrix = next((c for c in graph.initializer if node and c.name == node.input[1]), None)
    if not node or not matrix or len(matrix.dims) != 2 or matrix.data_type != TensorProto.FLOAT:
        return
    if matrix.dims[0] < _LONG_SUM or matrix.dims[0] * matrix.dims[1] > _MOST_WIDE_PRODUCTS:
        return
    left, right, product = (f"{_PREFIX}wide_{part}" for part in ("left", "right", "product"))
    before = [
        helper.make_node("Cast", [node.input[0]], [left], to=TensorProto.DOUBLE),
        helper.make_node("Cast", [node.input[1]], [right], to=TensorProto.DOUBLE),
        helper.make_node("Gemm", [left, right], [product]),
    ]
    node.CopyFrom(helper.make_node("Cast", [product], node.output, to=TensorProto.FLOAT))
    for each in reversed(before):
        graph.node.insert(at, each)


def drop_final_one(model: onnx.ModelProto) -> None:
    """Takes out the factor of 1 that ends a converted LightGBM booster. With it, the model is not proved."""
    last = model.graph.node[-1]
    ones = {c.name for c in model.graph.initializer if np.array_equal(numpy_helper.to_array(c).ravel(), [1])}
    if last.op_type == "Mul" and last.input[1] in ones:
        last.op_type = "Identity"
        del last.input[1]


def flatten(model: onnx.ModelProto, shape: Sequence[int]) -> None:
    """Makes a graph that takes rows take images of this shape."""
    graph, images = model.graph, _PREFIX + "images"
    graph.node.insert(0, helper.make_node("Flatten", [images], [graph.input[0].name]))
    del graph.input[:]
    graph.input.append(helper.make_tensor_value_info(images, TensorProto.FLOAT, [None, *shape]))


def relabel(model: onnx.ModelProto, places: Sequence[int]) -> None:
    """Makes the model's i-th class the challenge's class places[i], whatever the model calls it."""
    graph = model.graph
    scores, kind = graph.output[1].name, graph.output[1].type.tensor_type.elem_type
    best, label, ordered = (_PREFIX + name for name in ("best", "label", "scores"))
    for node in graph.node:
        _number_classes(node)
    graph.node.append(_gather(graph, scores, np.argsort(places).tolist(), ordered))
    del graph.output[:]
    graph.output.append(helper.make_tensor_value_info(ordered, kind, [None, len(places)]))
    prune(graph)
    # A tie goes to the first class in the model's own order. That takes a label.
    if list(places) != sorted(places) and any(map(_counts_votes, graph.node)):
        graph.node.append(helper.make_node("ArgMax", [scores], [best], axis=1, keepdims=0))
        graph.node.append(helper.make_node("Gather", [_constant(graph, label + "_places", places), best], [label]))
        graph.output.append(helper.make_tensor_value_info(label, TensorProto.INT64, [None]))


def keep_only_class(model: onnx.ModelProto, classes: int) -> None:
    """Gives the winning class a risk of 1. A converted hard vote has the shares of its votes, which it never shows."""
    graph = model.graph
    best, is_best, risks = (_PREFIX + name for name in ("winner", "is_winner", "certain"))
    graph.node.append(helper.make_node("ArgMax", [graph.output[1].name], [best], axis=1))
    graph.node.append(helper.make_node("Equal", [best, _constant(graph, best + "_of", range(classes))], [is_best]))
    graph.node.append(helper.make_node("Cast", [is_best], [risks], to=TensorProto.FLOAT))
    graph.output[1].CopyFrom(helper.make_tensor_value_info(risks, TensorProto.FLOAT, [None, classes]))


def keep_risks(model: onnx.ModelProto, places: Sequence[int]) -> None:
    """Leaves a classifier one output: the risk of the challenge's second class, or of each if there are more."""
    graph, risks = model.graph, _PREFIX + "risks"
    for node in graph.node:
        _number_classes(node)
    order = np.argsort(places).tolist()
    graph.node.append(_gather(graph, graph.output[1].name, order if len(order) > 2 else order[1:], risks))
    del graph.output[:]
    graph.output.append(helper.make_tensor_value_info(risks, TensorProto.FLOAT, None))
    prune(graph)


def drop_final_reshape(model: onnx.ModelProto) -> None:
    """Takes out the step by which a converted network puts all its outputs, of all records, in one column."""
    last = model.graph.node[-1]
    if last.op_type == "Reshape":
        last.op_type = "Identity"
        del last.input[1]
        prune(model.graph)


def side_by_side(models: Sequence[onnx.ModelProto], widths: Sequence[int], output: str | None) -> onnx.ModelProto:
    """Returns a model that gives the same records to each of these, and joins their outputs, which are so wide."""
    records, joined = _PREFIX + "input", output or _PREFIX + "predictions"
    graph, outputs, versions = onnx.GraphProto(), [], dict[str, int]()
    for i, model in enumerate(models):
        part = compose.add_prefix_graph(model.graph, f"part{i}_")
        for node in part.node:
            node.input[:] = [records if name == part.input[0].name else name for name in node.input]
        graph.node.extend(part.node)
        graph.initializer.extend(part.initializer)
        outputs.append(part.output[0].name)
        versions |= {o.domain: max(o.version, versions.get(o.domain, 0)) for o in model.opset_import}
    graph.input.append(models[0].graph.input[0])
    graph.input[0].name = records
    graph.node.append(helper.make_node("Concat", outputs, [joined], axis=1))
    graph.output.append(helper.make_tensor_value_info(joined, TensorProto.FLOAT, [None, sum(widths)]))
    opsets = [helper.make_opsetid(domain, version) for domain, version in versions.items()]
    return helper.make_model(graph, opset_imports=opsets, ir_version=max(model.ir_version for model in models))


def _counts_votes(node: onnx.NodeProto) -> bool:
    """Reports whether a node's scores are shares of some count, so that two may well be equal."""
    plain = any(a.name == "post_transform" and a.s == b"NONE" for a in node.attribute)
    return node.op_type == "Equal" or (node.op_type == "TreeEnsembleClassifier" and plain)


def _number_classes(node: onnx.NodeProto) -> None:
    integers = "classlabels_ints" if node.op_type == "LinearClassifier" else "classlabels_int64s"
    for attribute in node.attribute:
        if attribute.name in ("classlabels_strings", integers):
            attribute.CopyFrom(helper.make_attribute(integers, range(len(attribute.strings or attribute.ints))))


def prune(graph: onnx.GraphProto) -> None:
    """Drops what no output needs, which takes the old labels' text with it."""
    needed = {output.name for output in graph.output}
    for node in reversed(list(graph.node)):
        if needed.isdisjoint(node.output):
            graph.node.remove(node)
        else:
            needed.update(node.input)
    for constant in [c for c in graph.initializer if c.name not in needed]:
        graph.initializer.remove(constant)
    del graph.value_info[:]


def _gather(graph: onnx.GraphProto, source: str, columns: Sequence[int], result: str) -> onnx.NodeProto:
    indices = _constant(graph, f"{_PREFIX}columns_{len(graph.initializer)}", columns)
    return helper.make_node("Gather", [source, indices], [result], axis=1)


def _constant(graph: onnx.GraphProto, name: str, values: Sequence[int]) -> str:
    graph.initializer.append(numpy_helper.from_array(np.array(values, np.int64), name))
    return name


def serialise(model: onnx.ModelProto, opset: int) -> bytes:
    """Returns the same bytes for the same model every time, so that sending it again takes no more quota."""
    model.graph.name = "model"  # converters draw one at random
    versions = {imported.domain: imported.version for imported in model.opset_import} | {"": opset}
    del model.opset_import[:]
    model.opset_import.extend(helper.make_opsetid(domain, version) for domain, version in sorted(versions.items()))
    return bytes(model.SerializeToString(deterministic=True))
