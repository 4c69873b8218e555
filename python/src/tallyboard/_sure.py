"""Keeps the order of a model's surest risks, which 32 bits would round to 0 or 1.

Its log odds can run into the hundreds, and it may be wrong out there, so their order counts. The library's 64 bits keep
that from -745 to 37. Here the ends of that range are pressed into what 32 bits can hold. No risk moves by 2e-6.
An integer model needs none of this, since its bins cut the log odds themselves.
"""

from typing import Any

import numpy as np
import onnx
from onnx import helper, numpy_helper

from tallyboard._graph import prune

# Log odds are kept as they are between the middle two.
_LEAST, _LOW, _HIGH, _MOST = -745.0, -40.0, 13.3, 53 * np.log(2)
# The step from the greatest 32-bit number below 1.
_LAST = 2.0**-24
# What becomes of the least, which is still above the denormal numbers.
_PRESSED = -80.0


def keep_risks_apart(model: onnx.ModelProto, classes: int) -> None:
    """Takes the risks anew from the scores that a graph's last logistic function or softmax gets, if it ends in one."""
    graph = model.graph
    if (found := _take_off_link(graph, classes)) is None:
        return
    joint, is_logistic = found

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

    if is_logistic:
        odds = op("Mul", op("Gather", joint, [-1], axis=1), [-1.0, 1.0])
    else:
        others = op("Add", op("Reshape", joint, [-1, 1, classes]), -1e30 * np.eye(classes))
        odds = op("Sub", joint, op("ReduceLogSumExp", others, axes=[2], keepdims=0))
    below = op("Mul", op("Clip", op("Sub", odds, _LOW), _LEAST - _LOW, 0.0), (_PRESSED - _LOW) / (_LEAST - _LOW))
    # The runtime's Sigmoid gives 0 far sooner.
    risks = op("Reciprocal", op("Add", op("Exp", op("Neg", op("Add", op("Clip", odds, _LOW, _HIGH), below))), 1.0))
    above = op("Mul", op("Clip", op("Sub", odds, _HIGH), 0.0, _MOST - _HIGH), np.exp(-_HIGH) / (_MOST - _HIGH))
    # Only a risk that the library gives as 1 becomes 1. Those just below would move past half of all that are.
    is_one = op("Cast", op("Greater", odds, _MOST), to=onnx.TensorProto.FLOAT)
    graph.output[1].name = op("Add", op("Clip", op("Add", risks, above), 0.0, 1 - _LAST), op("Mul", is_one, _LAST))
    prune(graph)


def _take_off_link(graph: onnx.GraphProto, classes: int) -> tuple[str, bool] | None:
    """Returns the scores under the risks, and whether their last column is the log odds of the second class of two."""
    makers = {name: node for node in graph.node for name in node.output}
    node = makers[graph.output[1].name]
    while node.op_type in ("Identity", "Cast"):
        node = makers[node.input[0]]
    if node.op_type == "Concat" and classes == 2:  # of 1 - p and p
        node = makers[node.input[-1]]
    if node.op_type == "Exp":  # of naive Bayes's joint log likelihoods, less the logarithm of their sum
        total = [each for each in graph.node if each.op_type == "ReduceLogSumExp"]
        return (total[-1].input[0], False) if total else None
    if node.op_type == "Softmax" or (node.op_type == "Sigmoid" and classes == 2):
        return node.input[0], node.op_type == "Sigmoid"
    link = next((a for a in node.attribute if a.name == "post_transform"), None)
    if link and (link.s == b"SOFTMAX" or (link.s == b"LOGISTIC" and classes == 2)):
        is_logistic, link.s = link.s == b"LOGISTIC", b"NONE"
        return node.output[1], is_logistic
    return None
