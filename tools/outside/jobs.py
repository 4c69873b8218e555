"""The rounds of a training job: read from its receipt as protocol.md has it, and worked out again in the clear."""
import hashlib
import io
import math

import numpy as np

UNITS = 1024  # of the clipping norm


def shown_records(proof):
    """The values in a proof of the state tree, by their keys' hashes."""
    stream, values = io.BytesIO(proof), {}
    while kind := stream.read(1):
        path = stream.read({0: 0, 1: 64, 2: 32, 3: 32, 4: 0}[kind[0]])
        if kind[0] == 3:
            length = shift = 0
            while (digit := stream.read(1)[0]) >= 128:
                length, shift = length | (digit - 128) << shift, shift + 7
            values[path] = stream.read(length | digit << shift)
    return values


def rounds_of(path, challenge):
    """Each round's hospitals, decrypted counts, σ and start, from round 0."""
    from tallyboard.v1 import state_pb2  # only a scenario's own process has the stubs
    parts, rounds = [], []
    with open(path, "rb") as file:
        file.readline()
        while length := file.read(4):
            parts.append(file.read(int.from_bytes(length)))
    for receipt in map(state_pb2.Receipt.FromString, parts[1:]):
        records = shown_records(receipt.state_proof.proof)
        tally, panel = (kind.FromString(records[hashlib.sha256(key.encode()).digest()])
                        for kind, key in [(state_pb2.Tally, f"tally/{receipt.tally}"), (state_pb2.Panel, f"panel/{challenge}/training")])
        rounds.append({"hospitals": [panel.seats[seat].hospital for seat in tally.seal.cohort], "counts": list(tally.result.counts), "sigma": tally.noise_width,
                       "began": tally.saved.time_ms / 1000})
    return rounds


def cost(summed, k):
    """The ρ of one round, against a hospital that knows its own noise."""
    return (2 * UNITS + math.ceil(math.sqrt(len(summed["counts"])))) ** 2 / (2 * (k - 1) * summed["sigma"] ** 2) if summed["sigma"] else math.inf


def replay(job, tables, skewing=()):
    """The last weights, and every draw of noise in standard deviations. An exact job's steps come from the records of each round's
    hospitals, and a noisy one's from what was decrypted. As in models.py, the first weights are taken for 0.
    Hospitals that are skewing put 14σ on every count."""
    terms, draws = job["terms"], []
    weights = velocity = 0.0
    for summed in job["sums"][1:]:
        x, y = (np.concatenate([tables[name][k] for name in summed["hospitals"]]) for k in "xy")
        inputs, cohort = np.hstack([x / terms["scale"], np.ones((len(y), 1))]), len(summed["hospitals"])
        gradients = (1 / (1 + np.exp(-(inputs * weights).sum(1))) - y)[:, None] * inputs
        total = (gradients * np.minimum(1, terms["clip"] / np.maximum(np.linalg.norm(gradients, axis=1), 1e-12))[:, None]).sum(0)
        if summed["sigma"]:
            shown = np.array(summed["counts"]) - UNITS * len(y) - 14 * summed["sigma"] * cohort
            draws += list((shown - total * UNITS / terms["clip"]) / summed["sigma"] / math.sqrt(sum(14 ** 2 if name in skewing else 1 for name in summed["hospitals"])))
            total = np.clip(shown, -UNITS * len(y), UNITS * len(y)) * terms["clip"] / UNITS
        velocity = terms["momentum"] * velocity - terms["learning_rate"] * total / len(y)
        weights = weights + velocity
    return weights, draws
