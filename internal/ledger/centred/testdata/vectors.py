"""Writes vectors.json: the centred round's arithmetic in Python's integers, as it was first simulated. Run it in this folder."""
import bisect
import json
import math
import random

STEPS = 10_000
random.seed(1)
cases = []
for k in (2, 3, 10, 60, 100) * 4:
    top = random.randrange(32)
    cuts = [-(-k * k * STEPS**2 // 393_216) * (2 + j % 2) * 2 ** (j // 2) for j in range(32)]
    narrowing = random.randrange(10)
    losses = [[random.randrange(STEPS + 1) >> narrowing for _ in range(2)] for _ in range(k)]
    spread = max(k * sum(l * l for l in own) - sum(own) ** 2 for own in zip(*losses))
    length = bisect.bisect_left(cuts, spread)
    halvings = max(0, math.ceil((length - top) / 4))
    weighed = [-(-own[1] // 2**halvings) for own in losses]
    cases.append({"Top": top, "Losses": losses, "Class": length, "Weighed": weighed, "Sensitivity": 2 * math.sqrt(cuts[top] / k) + 2 * math.sqrt(k)})
with open("vectors.json", "w") as file:
    file.write("[\n" + ",\n".join(json.dumps(case, separators=(",", ":")) for case in cases) + "\n]\n")
