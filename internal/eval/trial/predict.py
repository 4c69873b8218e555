"""Runs a model for predict.go. The input is the file and then its records; the output is each named tensor in turn."""

import sys

sys.path = [folder for folder in sys.path if folder]  # so that no file in the working directory stands in for a package

import numpy as np
import onnxruntime

size, batch, shape, is_unguarded, width, label, scores = sys.argv[1:]
options = onnxruntime.SessionOptions()  # as at a hospital: see ort.NewOptions
options.graph_optimization_level = onnxruntime.GraphOptimizationLevel.ORT_DISABLE_ALL
options.add_session_config_entry("session.disable_prepacking", "1")
options.add_session_config_entry("session.set_denormal_as_zero", "0" if is_unguarded == "true" else "1")
session = onnxruntime.InferenceSession(sys.stdin.buffer.read(int(size)), options, providers=["CPUExecutionProvider"])
given, names, batch = session.get_inputs()[0], [name for name in (label, scores) if name], int(batch)
records = np.frombuffer(sys.stdin.buffer.read(), "<f4").reshape(-1, *map(int, shape.split()))
records = records.astype("f8" if given.type == "tensor(double)" else "f4")


def run(some):
    try:
        return session.run(names, {given.name: some})
    except Exception:  # the runtime's errors share no other class
        if is_unguarded != "true":
            raise
        failed = {label: np.full(len(some), -1, "<i8"), scores: np.full(len(some) * int(width), np.nan)}
        return [failed[name] for name in names]


batches = [run(records[i : i + batch]) for i in range(0, len(records), batch)]
for parts in zip(*batches):
    sys.stdout.buffer.write(b"".join(part.tobytes() for part in parts))
