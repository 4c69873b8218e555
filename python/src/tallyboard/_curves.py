"""Writes splines, logarithms and isotonic calibration with operators that a proof can follow.

skl2onnx cannot convert the first two. For the last it takes the nearest threshold, where scikit-learn interpolates.
All three rest on one form: a continuous function is its first value, plus what it gains over each of its intervals.
"""

from math import factorial
from typing import Any

import numpy as np
import onnx
import pandas as pd
from onnx import helper, numpy_helper

# scikit-learn gives a risk of exactly one half to the first class, and a whole plateau of a curve can be there.
# So the odds are lowered by this share.
_TIES_GO_FIRST = 4e-5


class _Writer:
    """Adds nodes for one of skl2onnx's operators."""

    def __init__(self, scope: Any, container: Any) -> None:
        self._scope, self._container = scope, container

    def op(self, kind: str, *inputs: Any, output: str | None = None, **attributes: Any) -> str:
        output = output or str(self._scope.get_unique_variable_name(kind))
        names = [each if isinstance(each, str) else self._constant(each) for each in inputs]
        self._container.add_node(kind, names, [output], name=self._scope.get_unique_operator_name(kind), **attributes)
        return output

    def _constant(self, values: Any) -> str:
        array, name = np.asarray(values), str(self._scope.get_unique_variable_name("constant"))
        kind = onnx.TensorProto.INT64 if array.dtype.kind == "i" else onnx.TensorProto.FLOAT
        self._container.add_initializer(name, kind, list(array.shape), array.ravel().tolist())
        return name


def converters() -> dict[str, dict[Any, Any]]:
    """Returns the arguments that teach skl2onnx these steps, for one conversion."""
    from sklearn.preprocessing import FunctionTransformer, SplineTransformer

    return {
        "custom_conversion_functions": {SplineTransformer: _convert_splines, FunctionTransformer: _convert_function},
        "custom_shape_calculators": {SplineTransformer: _shape_of_splines, FunctionTransformer: _shape_of_function},
    }


def _set_width(operator: Any, width: int) -> None:
    from skl2onnx.common.data_types import FloatTensorType

    operator.outputs[0].type = FloatTensorType([None, width])


def _shape_of_splines(operator: Any) -> None:
    _set_width(operator, operator.raw_operator.n_features_out_)


def _shape_of_function(operator: Any) -> None:
    _set_width(operator, sum(each.type.shape[1] for each in operator.inputs))


def _joined(w: _Writer, operator: Any) -> str:
    names: list[str] = operator.input_full_names
    return names[0] if len(names) == 1 else w.op("Concat", *names, axis=1)


def _convert_function(scope: Any, operator: Any, container: Any) -> None:
    w, step, (output,) = _Writer(scope, container), operator.raw_operator, operator.output_full_names
    known = {None: "Identity", np.log1p: "Log", np.log: "Log", np.sqrt: "Sqrt", np.square: "Mul"}
    if step.func not in known or step.kw_args:
        raise ValueError("a FunctionTransformer may apply only np.log1p, np.log, np.sqrt or np.square")
    x = w.op("Add", _joined(w, operator), 1.0) if step.func is np.log1p else _joined(w, operator)
    w.op(known[step.func], *[x] * (2 if step.func is np.square else 1), output=output)


def _convert_splines(scope: Any, operator: Any, container: Any) -> None:
    """Each interval's gain is a polynomial in how far through it a value is, from 0 to 1."""
    w, step = _Writer(scope, container), operator.raw_operator
    if step.degree == 0 or step.extrapolation not in ("constant", "error", "linear"):
        raise ValueError('a SplineTransformer needs a degree of 1 or more, and extrapolation "constant" or "linear"')
    x, degree, parts = _joined(w, operator), step.degree, []
    for column, basis in enumerate(step.bsplines_):
        knots, kept = np.unique(basis.t[degree:-degree]), slice(None if step.include_bias else -1)
        starts, lengths, feature = knots[:-1], np.diff(knots), w.op("Gather", x, [column], axis=1)
        if len(knots) < len(basis.t) - 2 * degree:
            raise ValueError(f'the knots of feature {column} of a SplineTransformer repeat; give knots="uniform"')
        powers = [w.op("Clip", w.op("Div", w.op("Sub", feature, starts), lengths), 0.0, 1.0)]
        while len(powers) < degree:
            powers.append(w.op("Mul", powers[-1], powers[0]))
        gains = [basis(starts, nu=n) * lengths[:, None] ** n / factorial(n) for n in range(1, degree + 1)]
        if step.extrapolation == "linear":
            powers.append(w.op("Relu", w.op("Mul", w.op("Sub", feature, knots[[0, -1]]), [-1.0, 1.0])))
            gains.append(basis(knots[[0, -1]], nu=1) * [[-1], [1]])
        first = basis(knots[0])[kept]
        matrix = np.vstack(gains)[:, kept]
        if degree == 1 and step.extrapolation == "linear":
            # scikit-learn 1.9 extrapolates from the second knot, in all features but the first. So it is asked.
            values = _transformed(step, column, [knots[0] - lengths[0], *knots, knots[-1] + lengths[-1]])
            slopes = (values[[0, -1]] - values[[1, -2]]) / lengths[[0, -1], None]
            first, matrix = values[1], np.vstack([np.diff(values[1:-1], axis=0), slopes])
        gained = w.op("MatMul", w.op("Concat", *powers, axis=1), matrix)
        parts.append(w.op("Add", gained, first))
    w.op("Concat", *parts, output=operator.output_full_names[0], axis=1)


def _transformed(step: Any, column: int, values: list[float]) -> Any:
    """Returns one feature's splines at some values."""
    records, names = np.tile(np.c_[values], step.n_features_in_), getattr(step, "feature_names_in_", None)
    splines = step.transform(records if names is None else pd.DataFrame(records, columns=names))
    dense = np.asarray(splines.toarray() if hasattr(splines, "toarray") else splines)
    return np.split(dense, step.n_features_in_, axis=1)[column]


def temper_margin(model: onnx.ModelProto) -> None:
    """Has a linear classifier of two classes take a logarithm of its margin before the logistic function.

    In 32 bits, that function gives one risk to all margins beyond about 16. This keeps the order up to about 10¹².
    An integer model needs none of it, since its bins cut the margin itself.
    """
    graph = model.graph
    at, node = [(i, node) for i, node in enumerate(graph.node) if node.op_type == "LinearClassifier"][-1]
    next(a for a in node.attribute if a.name == "post_transform").s = b"NONE"
    risks = node.output[1]
    margins, signs, one, quarter = (f"{risks}_{name}" for name in ("margins", "signs", "one", "quarter"))
    graph.initializer.extend(
        numpy_helper.from_array(np.array(v, np.float32), n) for n, v in [(one, 1), (quarter, 0.25)]
    )
    node.output[1] = last = margins
    steps = [("Abs", []), ("Add", [one]), ("Log", []), ("Mul", [quarter]), ("Mul", [signs]), ("Sigmoid", [])]
    graph.node.insert(at + 1, helper.make_node("Sign", [margins], [signs]))
    for i, (kind, others) in enumerate(steps):
        output = risks if kind == "Sigmoid" else f"{risks}_step_{i}"
        graph.node.insert(at + 2 + i, helper.make_node(kind, [last, *others], [output]))
        last = output


def interpolate_isotonic(model: onnx.ModelProto) -> None:
    """Replaces each look-up of the nearest threshold by a sum of ramps. What it leaves unused must be pruned."""
    graph, nodes = model.graph, []
    makers = {name: node for node in graph.node for name in node.output}
    constants = {constant.name: constant for constant in graph.initializer}

    def constant(name: str, values: Any) -> str:
        graph.initializer.append(numpy_helper.from_array(np.asarray(values, np.float32), name))
        return name

    for node in graph.node:
        nearest = makers.get(node.input[-1]) if node.op_type == "ArrayFeatureExtractor" else None
        if not nearest or nearest.op_type != "ArgMin":
            nodes.append(node)
            continue
        reshaped, thresholds = makers[makers[nearest.input[0]].input[0]].input
        clipped = makers[makers[reshaped].input[0]]
        score = clipped.input[0] if clipped.op_type == "Clip" else reshaped  # the ramps clip it anyway
        xs, ys = (numpy_helper.to_array(constants[n]).ravel().astype(float) for n in (thresholds, node.input[0]))
        xs, ys = np.append(xs, xs[-1] + 1), np.append(ys, ys[-1])
        ys -= _TIES_GO_FIRST * ys * (1 - ys)
        rising = np.flatnonzero(np.diff(ys)) if ys[0] != ys[-1] else np.array([0])
        (result,), lengths = node.output, np.maximum(np.diff(xs)[rising], 1e-7)
        steps = [
            ("Sub", [constant(result + "_starts", xs[rising])]),
            ("Div", [constant(result + "_lengths", lengths)]),
            ("Clip", [constant(result + "_zero", 0), constant(result + "_one", 1)]),
            ("MatMul", [constant(result + "_gains", np.diff(ys)[rising, None])]),
            ("Add", [constant(result + "_first", ys[:1])]),
        ]
        for kind, others in steps:
            output = result if kind == "Add" else f"{result}_{kind}"
            nodes.append(helper.make_node(kind, [score, *others], [output]))
            score = output
    copies = [onnx.NodeProto.FromString(node.SerializeToString()) for node in nodes]
    del graph.node[:]
    graph.node.extend(copies)
