"""Keeps the order of a naive Bayes model's surest risks, which 32 bits would round to 0 or 1.

Its log odds run into the hundreds, and it is often wrong out there, so their order counts. The library's 64 bits keep
that from -745 to 37. Here the ends of that range are pressed into what 32 bits can hold. No risk moves by 2e-6.
"""

from typing import Any

import numpy as np
import onnx
from onnx import helper, numpy_helper

# Log odds are kept as they are between the middle two.
_LEAST, _LOW, _HIGH, _MOST = -745.0, -40.0, 13.3, 36.7
# What becomes of the least, which is still above the denormal numbers.
_PRESSED = -80.0


def keep_sure_risks_apart(model: onnx.ModelProto, classes: int) -> None:
    """Takes the risks anew from the joint log likelihoods. What it leaves unused must be pruned."""
    graph = model.graph
    total = [node for node in graph.node if node.op_type == "ReduceLogSumExp"][-1]
    joint = total.input[0]

    def named(operand: Any) -> str:
        if isinstance(operand, str):
            return operand
        values, name = np.asarray(operand), f"{joint}_constant_{len(graph.initializer)}"
        kind = np.int64 if values.dtype.kind == "i" else np.float32
        graph.initializer.append(numpy_helper.from_array(values.astype(kind), name))
        return name

    def op(kind: str, *inputs: Any, **attributes: Any) -> str:
        output = f"{joint}_step_{len(graph.node)}"
        graph.node.append(helper.make_node(kind, [named(each) for each in inputs], [output], **attributes))
        return output

    others = op("Add", op("Reshape", joint, [-1, 1, classes]), -1e30 * np.eye(classes))
    odds = op("Sub", joint, op("ReduceLogSumExp", others, axes=[2], keepdims=0))
    below = op("Mul", op("Clip", op("Sub", odds, _LOW), _LEAST - _LOW, 0.0), (_PRESSED - _LOW) / (_LEAST - _LOW))
    # The runtime's Sigmoid gives 0 far sooner.
    risks = op("Reciprocal", op("Add", op("Exp", op("Neg", op("Add", op("Clip", odds, _LOW, _HIGH), below))), 1.0))
    above = op("Mul", op("Clip", op("Sub", odds, _HIGH), 0.0, _MOST - _HIGH), np.exp(-_HIGH) / (_MOST - _HIGH))
    graph.output[1].name = op("Clip", op("Add", risks, above), 0.0, 1.0)
