"""Steps that would mix the records of a batch, or look a record's value up. A hospital must give such a model one record at a time.

Each has the nodes that make `x` from `record`, and what they make of records that come alone."""
import numpy as np
from onnx import TensorProto, helper

node = helper.make_node
PLUS = node("Add", ["record", "extra"], ["x"])
CONSTANTS = {"rows": np.array([-1, 6]), "first record": np.array([0]), "least": np.float32(-50), "most": np.float32(50), "table": np.arange(50, dtype="f4"), "half more": np.float32(1.5)}


def flattened_softmax(x):
    powers = np.exp(x - x.max(1, keepdims=True))
    return x + np.floor(1.5 * powers / powers.sum(1, keepdims=True))


MIXERS = {
    "mean-of-the-batch": ([node("ReduceMean", ["record"], ["extra"], axes=[0]), PLUS], lambda x: 2 * x),
    "greatest-of-the-batch": ([node("ReduceMax", ["record"], ["extra"], axes=[-2]), PLUS], lambda x: 2 * x),
    "softmax-of-the-batch": ([node("Softmax", ["record"], ["extra"], axis=0), PLUS], lambda x: x + 1),
    "old-softmax-of-the-batch": ([node("Softmax", ["record"], ["shares"], axis=0), node("Mul", ["shares", "half more"], ["more"]), node("Floor", ["more"], ["extra"]), PLUS], flattened_softmax),
    "product-of-records": ([node("Gemm", ["record", "record"], ["square"], transA=1), node("MatMul", ["record", "square"], ["cube"]), node("Clip", ["cube", "least", "most"], ["extra"]), PLUS],
                           lambda x: x + np.clip(x * (x * x).sum(1, keepdims=True), -50, 50)),
    "shuffled-records": ([node("Transpose", ["record"], ["turned"]), node("Reshape", ["turned", "rows"], ["x"])], lambda x: x),
    "first-record": ([node("Gather", ["record", "first record"], ["extra"], axis=0), PLUS], lambda x: 2 * x),
    "size-of-the-batch": ([node("Shape", ["record"], ["size"], end=1), node("Cast", ["size"], ["extra"], to=TensorProto.FLOAT), PLUS], lambda x: x + 1),
    "index-from-a-record": ([node("Abs", ["record"], ["unsigned"]), node("Cast", ["unsigned"], ["places"], to=TensorProto.INT64), node("Gather", ["table", "places"], ["x"])],
                            lambda x: np.minimum(np.abs(x), 49)),
}
