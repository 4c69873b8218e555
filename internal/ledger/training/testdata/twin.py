"""Training without noise, as docs/reference/protocol/training.md gives it, on Python's unbounded integers.

Usage: twin.py JOB.json. Prints the last weights.
"""

import hashlib
import json
import math
import sys

import numpy as np

job = json.load(open(sys.argv[1]))
spec, classes, widths = job["Spec"], job["Classes"], job["Widths"]
layers = list(zip(widths, widths[1:]))
d = sum((i + 1) * o for i, o in layers)
ONE = 1 << 16
C = spec["clip_milli"] * ONE // 1000


def digest(label, *parts):
    parts = [b"tallyboard/v1/" + label, *parts]
    return hashlib.sha256(b"".join(len(p).to_bytes(8, "big") + p for p in parts)).digest()


def sign(a):
    return -1 if a < 0 else 1


def div(a, b):
    return sign(a) * ((abs(a) + b // 2) // b)


def clamp(a, limit):
    return max(-limit, min(limit, a))


def root(n):
    return math.isqrt(n - 1) + 1


def dot(a, b):
    return sum(x * y for x, y in zip(a, b))


def decay(x):
    t = min(x, 32 * ONE) << 6
    s = t * t >> 30
    e = (1 << 30) - t + s // 2 - (s * t >> 30) // 6
    for _ in range(8):
        e = e * e >> 30
    return e


def single(x):
    return float(np.float32(x))


def scaled(record):
    ratios = [clamp((single(v) - single(c)) / single(s), 16) * ONE for v, c, s in zip(record, spec["centres"], spec["scales"])]
    return [sign(r) * math.floor(abs(r) + 0.5) for r in ratios]


def gradient(weights, x, label):
    flat = iter(weights)
    rows = [[[next(flat) for _ in range(i + 1)] for _ in range(o)] for i, o in layers]
    a = [x + [ONE]]
    z = [dot(row, a[0]) >> 16 for row in rows[0]]
    if len(layers) == 2:
        a.append([min(max(v, 0), 16 * ONE) for v in z] + [ONE])
        z = [dot(row, a[1]) >> 16 for row in rows[1]]
    logits = [0] * (classes - len(z)) + z
    odds = [decay(max(logits) - v) for v in logits]
    e = [[div((o - sum(odds) * (c == label)) * ONE, sum(odds)) for c, o in enumerate(odds)][-len(z) :]]
    if len(layers) == 2:
        back = [div(dot(e[0], [row[u] for row in rows[1]]), ONE) if 0 < h < 16 * ONE else 0 for u, h in enumerate(a[1][:-1])]
        e.insert(0, back)
    others = [e]
    for other in range(classes if spec.get("calibrated") else 0):
        change = [(c == label) - (c == other) for c in range(classes)][-len(z) :]
        others.append([[v + ONE * c for v, c in zip(e[-1], change)]])
        if len(layers) == 2:
            moved = [v + dot(change, [row[u] for row in rows[1]]) for u, v in enumerate(e[0])]
            others[-1].insert(0, [v if 0 < h < 16 * ONE else 0 for v, h in zip(moved, a[1])])
    norm = 16 * root(max(sum((dot(el, el) * dot(al, al) >> 40) + 1 for el, al in zip(errors, a)) for errors in others))
    if norm > C:
        e = [[sign(v) * (abs(v) * C // norm) for v in el] for el in e]
    return [v * x for el, al in zip(e, a) for v in el for x in al]


seed = digest(b"first weights", b"".join(lot.to_bytes(8, "big") for lot in job["Lots"]))
weights, drawn = [], 0
for inputs, outputs in layers:
    limit = ONE // root(inputs) // (64 if len(layers) == 1 else 1)
    for _ in range(outputs):
        for _ in range(inputs):
            weights.append(int.from_bytes(digest(b"weight", seed, drawn.to_bytes(4, "big"))[:8], "big") % (2 * limit + 1) - limit)
            drawn += 1
        weights.append(0)

hospitals = [
    [(scaled(h["Features"][i * widths[0] :][: widths[0]]), label) for i, label in enumerate(h["Labels"])] for h in job["Hospitals"]
]
n, velocity = sum(map(len, hospitals)), [0] * d
is_slope = [k < i for i, o in layers for _ in range(o) for k in range(i + 1)]
rate, r, restarts = spec["learning_rate_milli"], spec.get("ridge_milli", 0) * ONE // 1000, 0
for _ in range(spec["rounds"]):
    total = [0] * d
    for records in hospitals:
        reach = len(records) * min(1024, 4096 // root(d))
        for i, column in enumerate(zip(*(gradient(weights, x, label) for x, label in records))):
            total[i] += clamp(div(sum(column), 64 * C), reach)
    Q = sum(w * w for w, slope in zip(weights, is_slope) if slope) >> 16
    penalty = r and min((r << 32) // (Q + r // 2) * widths[0] // n, (1000 << 32) // max(rate, 1000))
    g = [div(clamp(t, 1024 * n) * C, 1024 * n) + slope * div(penalty * w, 1 << 32) for t, w, slope in zip(total, weights, is_slope)]
    uphill = spec.get("calibrated", False) and dot(g, velocity) > 0
    restarts += uphill
    for i in range(d):
        velocity[i] = div((not uphill) * spec["momentum_milli"] * velocity[i] - div(2 * rate * g[i], 2 + restarts), 1000)
        weights[i] += velocity[i]
json.dump(weights, sys.stdout)
