"""Runs a model for python.go. The input is the file and then calls: a count of records, and each of the model's inputs as float32.

It greets first, and then answers with a byte, which is 1 for yes: whether it has onnxruntime, whether denormal numbers are kept once the file is loaded,
and whether each call succeeded. That is followed by the size and the bytes of each output.
"""

import sys

sys.path = [folder for folder in sys.path if folder]  # so that no file in the working directory stands in for a package

import importlib.util
import json
import math
import os

replies = os.fdopen(os.dup(1), "wb")
os.dup2(2, 1)  # so that nothing that is printed passes for a reply


def answer(reply: bytes) -> None:
    replies.write(reply)
    replies.flush()


terms, read = json.loads(sys.argv[1]), sys.stdin.buffer.read
answer(terms["greeting"].encode())
answer(bytes([importlib.util.find_spec("onnxruntime") is not None]))

import numpy as np
import onnxruntime

TYPES = {"tensor(float)": "f4", "tensor(double)": "f8", "tensor(int32)": "i4", "tensor(int64)": "i8", "tensor(bool)": "?"}

options = onnxruntime.SessionOptions()  # as at a hospital: see ort.NewOptions
options.intra_op_num_threads = options.inter_op_num_threads = 1
options.graph_optimization_level = onnxruntime.GraphOptimizationLevel.ORT_DISABLE_ALL
options.add_session_config_entry("session.disable_prepacking", "1")
options.add_session_config_entry("session.set_denormal_as_zero", "0" if terms["is_unguarded"] else "1")
session = onnxruntime.InferenceSession(read(terms["size"]), options, providers=["CPUExecutionProvider"])
types = {given.name: TYPES[given.type] for given in session.get_inputs()}

# That setting acts only on x86, and there on this very thread.
answer(bytes([bool(np.ones(1, "u4").view("f4")[0] != 0)]))
while count := read(4):
    inputs = {}
    for given in terms["inputs"]:
        shape = [int.from_bytes(count, "little"), *given["sides"]]
        inputs[given["name"]] = np.frombuffer(read(4 * math.prod(shape)), "<f4").reshape(shape).astype(types[given["name"]])
    try:
        outputs = session.run(terms["outputs"], inputs)
    except Exception:  # the runtime's errors share no other class
        if not terms["is_unguarded"]:
            raise
        answer(b"\0")
    else:
        answer(b"\1" + b"".join(output.nbytes.to_bytes(8, "little") + output.tobytes() for output in outputs))
