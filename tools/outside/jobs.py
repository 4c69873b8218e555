"""The rounds of a training job: read from its receipt as protocol.md has it, and worked out again in the clear."""
import hashlib
import io
import math

import numpy as np

from models import FEATURES

UNITS = 1024  # of the clipping norm
RIDGE = 0.5  # the template's


def varint(stream: io.BytesIO) -> int:
    value = shift = 0
    while (digit := stream.read(1)[0]) >= 128:
        value, shift = value | (digit - 128) << shift, shift + 7
    return value | digit << shift


def shown_records(proof):
    """The values in a proof of the state tree, by their keys' hashes."""
    stream, values = io.BytesIO(proof), {}
    while kind := stream.read(1):
        path = stream.read({0: 0, 1: 64, 2: 32, 3: 32, 4: 0}[kind[0]])
        if kind[0] == 3:
            values[path] = stream.read(varint(stream))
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


def shrinkage(terms, weights, summed, records):
    """What the ridge adds to a calibrated job's gradient."""
    slopes, noise = np.append(weights[:-1], 0), min(summed["sigma"] * terms["clip"] / UNITS / records, 1)
    for_the_sample = RIDGE / (slopes @ slopes + RIDGE / 2) * len(FEATURES) / records
    for_the_noise = min(4 * noise ** 2 * len(summed["hospitals"]) * len(FEATURES) / terms["rounds"], 1 / 16)
    return min(for_the_sample + for_the_noise, 1 / max(terms["learning_rate"], 1)) * slopes


def replay(job, tables, skewing=()):
    """The last weights, and every draw of noise in standard deviations. An exact job's steps come from the records of each round's
    hospitals, and a noisy one's from what was decrypted. The first weights are taken for 0, and the last is the bias.
    Hospitals that are skewing put 14σ on every count."""
    terms, draws = job["terms"], []
    weights = velocity = np.zeros(len(FEATURES) + 1)
    calibrated, restarts = terms["method"] == "calibrated", 0
    for summed in job["sums"][1:]:
        x, y = (np.concatenate([tables[name][k] for name in summed["hospitals"]]) for k in "xy")
        inputs, cohort = np.hstack([x / terms["scale"], np.ones((len(y), 1))]), len(summed["hospitals"])
        risks = 1 / (1 + np.exp(-inputs @ weights))
        norms = (np.maximum(risks, 1 - risks) if calibrated else np.abs(risks - y)) * np.linalg.norm(inputs, axis=1)
        total = (risks - y) * np.minimum(1, terms["clip"] / np.maximum(norms, 1e-12)) @ inputs
        if summed["sigma"]:
            shown = np.array(summed["counts"]) - UNITS * len(y) - 14 * summed["sigma"] * cohort
            draws += list((shown - total * UNITS / terms["clip"]) / summed["sigma"] / math.sqrt(sum(14 ** 2 if name in skewing else 1 for name in summed["hospitals"])))
            total = np.clip(shown, -UNITS * len(y), UNITS * len(y)) * terms["clip"] / UNITS
        gradient = total / len(y) + calibrated * shrinkage(terms, weights, summed, len(y))
        overshoots = calibrated and gradient @ velocity > 0
        restarts += overshoots
        velocity = (not overshoots) * terms["momentum"] * velocity - 2 * terms["learning_rate"] * gradient / (2 + restarts)
        weights = weights + velocity
    return weights, draws
