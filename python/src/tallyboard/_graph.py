"""Makes a converter's graph speak in a challenge's terms: its features and its classes, in its order.

Where a model already does, its nodes are left alone. That keeps it one that hospitals can run
quickly, and whose inference they can prove.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import onnx
from onnx import TensorProto, helper, numpy_helper

_PREFIX = "tallyboard_"
_ML = "ai.onnx.ml"
_MOST_OPERANDS = 1024  # of one node, for admission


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


Source = int | Lookup | Match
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

    tests = [("Equal", [feature, number(key)], value) for key, value in source.table.items() if value != source.default]
    if source.if_missing != source.default or not tests:
        tests.append(("IsNaN", [feature], source.if_missing))
    parts: list[str] = []
    for op, inputs, value in tests:
        # A lookup of the test's result, unlike a Where, lets a proof follow a tree's later splits on it exactly.
        passed, base = apply("Cast", apply(op, *inputs), to=TensorProto.FLOAT), 0 if parts else source.default
        parts.append(f"{result}_part_{len(parts)}")
        nodes.append(_look_up(Lookup(0, {1: value - source.default + base}, base), passed, parts[-1]))
    if len(parts) > 1:
        apply("Sum", *parts)
    nodes[-1].output[0] = result
    return nodes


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
    _prune(graph)
    # A tie goes to the first class in the model's own order. That takes a label.
    if list(places) != sorted(places) and any(map(_counts_votes, graph.node)):
        graph.node.append(helper.make_node("ArgMax", [scores], [best], axis=1, keepdims=0))
        graph.node.append(helper.make_node("Gather", [_constant(graph, label + "_places", places), best], [label]))
        graph.output.append(helper.make_tensor_value_info(label, TensorProto.INT64, [None]))


def _counts_votes(node: onnx.NodeProto) -> bool:
    """Reports whether a node's scores are shares of some count, so that two may well be equal."""
    plain = any(a.name == "post_transform" and a.s == b"NONE" for a in node.attribute)
    return node.op_type == "Equal" or (node.op_type == "TreeEnsembleClassifier" and plain)


def _number_classes(node: onnx.NodeProto) -> None:
    integers = "classlabels_ints" if node.op_type == "LinearClassifier" else "classlabels_int64s"
    for attribute in node.attribute:
        if attribute.name in ("classlabels_strings", integers):
            attribute.CopyFrom(helper.make_attribute(integers, range(len(attribute.strings or attribute.ints))))


def _prune(graph: onnx.GraphProto) -> None:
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
    versions = {"": opset} | {imported.domain: imported.version for imported in model.opset_import}
    del model.opset_import[:]
    model.opset_import.extend(helper.make_opsetid(domain, version) for domain, version in sorted(versions.items()))
    return bytes(model.SerializeToString(deterministic=True))
