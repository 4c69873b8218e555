"""A verifier of the proof that a report's ciphertexts are well formed, written from protocol.md: "A halved row proof" and "What a scoring report holds"."""
import collections
import io
import itertools
from typing import NamedTuple

import numpy as np

from ristretto import ORDER, G, Transcript, combine, hash_to_point, inverse, number, times, u64, words

Constraint = tuple[int, list[tuple[int, int]]]  # a total, and terms of a position and a coefficient


class Layout:
    """The positions of a report's ciphertexts, for one label with no loss, and at most one grouping."""

    def __init__(self, classes: int, bins: int, bins_below: int, subgroups: int, lanes: int, withdrawals: int, noise_width: int):
        self.bins_below, self.withdrawals, self.noise_width, self.size = bins_below, withdrawals, noise_width, 0
        parts = self.take(1 + subgroups, classes * (classes + bins))
        self.parts, self.lanes = parts, self.take(lanes)
        self.matrices, self.histograms = parts[:, :classes ** 2].reshape(-1, classes, classes), parts[:, classes ** 2:].reshape(len(parts), classes, bins)
        self.decrypted = parts if not noise_width else (self.histograms if bins else self.matrices).reshape(len(parts), -1)
        self.adjustments = self.take(len(parts) * bool(withdrawals), self.decrypted.shape[1])
        self.unused = self.take(len(self.adjustments))
        self.noise = self.take(self.decrypted.size * bool(noise_width))

    def take(self, *shape: int) -> np.ndarray:
        positions = self.size + np.arange(np.prod(shape)).reshape(shape)
        self.size += positions.size
        return positions

    def bounds(self, records: int) -> list[int]:
        in_lanes = [len(range(lane, records, self.lanes.size)) or 1 for lane in range(self.lanes.size)]
        return [records] * self.parts.size + in_lanes + [self.withdrawals] * (self.adjustments.size + self.unused.size) + [8 * self.noise_width] * self.noise.size

    def constraints(self, records: int) -> list[Constraint]:
        def equal(added: object, taken: object = (), total: int = 0) -> Constraint:
            return total, [(int(j), 1) for j in np.ravel(added)] + [(int(j), -1) for j in np.ravel(taken)]
        rows = list(itertools.chain(*self.matrices))
        due = [equal(row, self.size + anchor) for anchor, row in enumerate(rows)] + [equal(self.matrices[0], total=records)]
        for bins, row in zip(itertools.chain(*self.histograms), rows) if self.histograms.size else []:
            due += [equal(bins[:self.bins_below], row[0]), equal(bins[self.bins_below:], row[1])]
        due += [equal(column[1:], column[0]) for column in self.parts.T if len(column) > 1]
        due += [equal(self.lanes, self.matrices[0].diagonal())] * bool(self.lanes.size) + [equal(self.lanes[records:])] * (self.lanes.size > records)
        return due + [equal(part, unused, (len(part) - 1) * self.withdrawals) for part, unused in zip(self.adjustments, self.unused)]


class Statement(NamedTuple):
    key: bytes
    context: bytes
    bounds: list[int]
    anchors: bytes
    anchor_bound: int
    constraints: list[Constraint]


def arrange(bounds: list[int]) -> tuple[int, list[tuple[int, int]], list[tuple[int, int]]]:
    """The number of rows, each ciphertext's row and slot, and each column's slot and weight."""
    sizes = collections.Counter(sorted(bounds))
    rows = min(range(1, len(bounds) + 1), key=lambda r: 8 * r + sum(-(-size // r) * bound.bit_length() for bound, size in sizes.items()))
    places, columns, slots = {}, [], 0
    for bound, size in sizes.items():
        places |= {j: (k % rows + 1, slots + k // rows) for k, j in enumerate(j for j, its in enumerate(bounds) if its == bound)}
        top = bound.bit_length() - 1
        for _ in range(-(-size // rows)):
            columns += [(slots, weight) for weight in [*(2 ** bit for bit in range(top)), bound - 2 ** top + 1]]
            slots += 1
    return rows, [places[j] for j in range(len(bounds))], columns


def flaw_in(report: bytes, s: Statement) -> str | None:
    """The first check that the report fails."""
    rows, places, columns = arrange(s.bounds)
    slots, rounds = columns[-1][0] + 1, next(n for n in itertools.count() if -(-len(columns) // 2 ** n) <= 12)
    kept = -(-len(columns) // 2 ** rounds)
    columns += [(0, 0)] * (kept * 2 ** rounds - len(columns))
    stream, lengths = io.BytesIO(report), [2 * len(s.bounds), rows + 1, 2, rows + 1, 3, *[2] * rounds, kept]
    if len(report) != 32 * sum(lengths):
        return "length"
    ciphertexts, commitments, mask, q, response, *halves, left = (stream.read(32 * length) for length in lengths)

    transcript = Transcript("row-proof/2", key=s.key, context=s.context, bounds=u64(*s.bounds), layout=u64(rows, len(columns)),
                            constraints=b"".join(u64(total, len(terms), *itertools.chain(*terms)) for total, terms in s.constraints),
                            anchor_bounds=u64(s.anchor_bound) * (len(s.anchors) // 64), anchors=s.anchors, ciphertexts=ciphertexts, commitments=commitments)
    base, e, gamma = transcript.challenge("lambda"), transcript.short_challenges("e", slots), transcript.short_challenges("gamma", len(s.constraints))
    x = transcript.append(mask=mask, q=q).challenge("x")
    xi = transcript.append(response=response).challenge("xi")
    u, (v, beta, rho) = [1, *(inverse(x - i) for i in range(1, rows + 1))], map(number, words(response))

    over_k = list(itertools.accumulate([inverse(base)] * len(columns), lambda a, b: a * b % ORDER))
    t = [(xi * e[slot] * weight * r * r - sum(u[1:]) * (ORDER + 1) // 2) % ORDER for (slot, weight), r in zip(columns, over_k)]
    f, on_halves = list(map(number, words(left))), []
    on_j = sum(a * a for a in f) - sum(a * number(b) for a, b in zip(u, words(q))) - 2 * xi * v - sum((pow(base, c, ORDER) * a) ** 2 for c, a in enumerate(t, 1))
    for h in reversed([transcript.append(halves=pair).challenge("h") for pair in halves]):
        f, on_halves = f + [a * h % ORDER for a in f], [h, h * h - 1, *on_halves]  # so f ends as what is left, on the first generators
    generators = [hash_to_point("row-proof/g", u64(c)) for c in range(len(columns))]
    if (combine([*u, *on_halves, -beta, on_j], [*words(commitments + b"".join(halves)), hash_to_point("row-proof/H"), hash_to_point("row-proof/J")])
            != combine([a * r - b for a, r, b in zip(f, over_k, t)], generators)):
        return "commitments"

    w = [u[row] * e[slot] for row, slot in places] + [0] * (len(s.anchors) // 64)
    for weight, (_, terms) in zip(gamma, s.constraints):
        for position, coefficient in terms:
            w[position] += x * weight * coefficient
    points = words(mask + ciphertexts + s.anchors)
    if combine([1, *w], points[::2]) != times(rho, G):
        return "randomness"
    if combine([1, *w], points[1::2]) != combine([v + x * sum(weight * total for weight, (total, _) in zip(gamma, s.constraints)), rho], [G, s.key]):
        return "counts"
    return None
