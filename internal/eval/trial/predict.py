"""Runs a model for python.go. The input is the file and then calls: a count of records, and each of the model's inputs as float32.

It greets first. The file and each call get a byte, which is 1 for success. A call's is followed by the size and the bytes of each output.
"""

import sys

sys.path = [folder for folder in sys.path if folder]  # so that no file in the working directory stands in for a package

import json
import math
import os

replies = os.fdopen(os.dup(1), "wb")
os.dup2(2, 1)  # so that nothing that is printed passes for a reply


def end_if_out_of_memory(error: BaseException) -> None:
    """Ends as if killed, since another run may succeed. The runtime and the loader say so only in an error's text."""
    signs = "bad_alloc", "Failed to allocate memory", "failed to map segment"
    if isinstance(error, MemoryError) or any(sign in str(error) for sign in signs):
        os._exit(128 + 9)


sys.excepthook = lambda kind, error, trace: end_if_out_of_memory(error)

import numpy as np
import onnxruntime

TYPES = {"tensor(float)": "f4", "tensor(double)": "f8", "tensor(int32)": "i4", "tensor(int64)": "i8", "tensor(bool)": "?"}


def answer(reply: bytes) -> None:
    replies.write(reply)
    replies.flush()


terms, read = json.loads(sys.argv[1]), sys.stdin.buffer.read
answer(terms["greeting"].encode())
options = onnxruntime.SessionOptions()  # as at a hospital: see ort.NewOptions
options.intra_op_num_threads = options.inter_op_num_threads = 1
options.graph_optimization_level = onnxruntime.GraphOptimizationLevel.ORT_DISABLE_ALL
options.add_session_config_entry("session.disable_prepacking", "1")
options.add_session_config_entry("session.set_denormal_as_zero", "0" if terms["is_unguarded"] else "1")
session = onnxruntime.InferenceSession(read(terms["size"]), options, providers=["CPUExecutionProvider"])
types = {given.name: TYPES[given.type] for given in session.get_inputs()}

answer(b"\1")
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
