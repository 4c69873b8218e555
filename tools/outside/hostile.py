"""Models that a hostile team sends, and that models.md says are refused."""
import numpy as np
from onnx import TensorProto, helper, numpy_helper

from models import FEATURES

node = helper.make_node


def model_file(nodes, constants=(), more=()):
    """The nodes make `inner` from `x`, and a layer makes two logits of that."""
    constants = {"weights": np.ones((len(FEATURES), 2), "f4"), **dict(constants)}
    graph = helper.make_graph([*nodes, node("MatMul", ["inner", "weights"], ["logits"])], "model",
                              [helper.make_tensor_value_info("x", TensorProto.FLOAT, ["N", len(FEATURES)])],
                              [helper.make_tensor_value_info("logits", TensorProto.FLOAT, ["N", 2])],
                              [*(numpy_helper.from_array(np.array(v), k) for k, v in constants.items()), *more])
    return helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=8).SerializeToString()


def branch(inside):
    output = helper.make_tensor_value_info("inner", TensorProto.FLOAT, None)
    return helper.make_graph([inside], "branch", [], [output])


def refused():
    """By name, models that would fail on some records, draw lots, read a file, or take all the time or memory there is."""
    plus = node("Add", ["x", "extra"], ["inner"])
    on_disk = TensorProto(name="extra", data_type=TensorProto.FLOAT, dims=[6], data_location=TensorProto.EXTERNAL, external_data=[{"key": "location", "value": "../h0.key"}])
    nested = node("Identity", ["x"], ["inner"])
    for _ in range(25):
        nested = node("If", ["yes"], ["inner"], then_branch=branch(nested), else_branch=branch(node("Identity", ["x"], ["inner"])))
    square = np.ones((700, 700), "f4")
    return {
        "norm-of-the-batch": model_file([node("LayerNormalization", ["x", "one"], ["inner"], axis=0)], {"one": np.ones(1, "f4")}),
        "division-by-a-record": model_file([node("Cast", ["x"], ["whole"], to=TensorProto.INT64), node("Div", ["whole", "whole"], ["ones"]),
                                            node("Cast", ["ones"], ["inner"], to=TensorProto.FLOAT)]),
        "random": model_file([node("RandomUniformLike", ["x"], ["inner"])]),
        "reads-a-file": model_file([plus], more=[on_disk]),
        "claims-a-terabyte": model_file([plus], more=[TensorProto(name="extra", data_type=TensorProto.FLOAT, dims=[2**38, 1])]),
        "negative-size": model_file([plus], more=[TensorProto(name="extra", data_type=TensorProto.FLOAT, dims=[-1, -6], raw_data=bytes(24))]),
        "makes-a-terabyte": model_file([node("ConstantOfShape", ["shape"], ["huge"]), node("ReduceMax", ["huge"], ["extra"], keepdims=0), plus], {"shape": [2**19, 2**19]}),
        "size-overflows": model_file([node("ConstantOfShape", ["shape"], ["huge"]), node("ReduceMax", ["huge"], ["extra"], keepdims=0), plus], {"shape": [2**32, 2**32]}),
        "a-cycle": model_file([node("Add", ["x", "inner"], ["extra"]), plus]),
        "nested-branches": model_file([nested], {"yes": True}),
        "too-many-nodes": model_file([node("Neg", [f"v{i}" if i else "x"], [f"v{i + 1}" if i < 9999 else "inner"]) for i in range(10_000)]),
        "too-costly": model_file([node("MatMul", ["x", "widen"], ["v0"]), *(node("MatMul", [f"v{i}", "square"], [f"v{i + 1}"]) for i in range(200)),
                                  node("MatMul", ["v200", "narrow"], ["inner"])], {"widen": square[:6], "square": square, "narrow": square[:, :6]}),
        "an-operator-of-its-own": model_file([node("Gelu", ["x"], ["inner"], domain="com.microsoft")]),
    }
