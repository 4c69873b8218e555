"""A verifier of the proof of inference, written from docs/reference/protocol.md and RFC 9496 alone.

It writes every vector out, and shares nothing with the product. It takes an integer model to be valid,
and checks only some of a statement's limits.
Usage: twin.py VECTORS.json.gz. It prints its result for each proof, as a JSON list.
"""

import functools
import gzip
import hashlib
import itertools
import json
import math
import sys
from collections.abc import Callable, Iterable, Sequence
from typing import Any

ORDER = 2**252 + 27742317777372353535851937790883648493
PRIME = 2**255 - 19
EDWARDS_D = -121665 * pow(121666, -1, PRIME) % PRIME
SQRT_M1 = pow(2, (PRIME - 1) // 4, PRIME)

Json = dict[str, Any]
Point = tuple[int, int, int, int]
Terms = list[tuple[int, Point]]
Expression = dict[int, int]  # the coefficient of wire i under i, and of gate j under ~j
IDENTITY: Point = (0, 1, 1, 0)


class Refused(Exception):
    pass


def require(holds: object, reason: str) -> None:
    if not holds:
        raise Refused(reason)


# The group


def absolute(x: int) -> int:
    return -x % PRIME if x % PRIME % 2 else x % PRIME


def sqrt_ratio(u: int, v: int) -> tuple[bool, int]:
    r = u * v**3 * pow(u * v**7, (PRIME - 5) // 8, PRIME) % PRIME
    check = v * r * r % PRIME
    if check in (-u % PRIME, -u * SQRT_M1 % PRIME):
        r *= SQRT_M1
    return check in (u % PRIME, -u % PRIME), absolute(r)


INVSQRT_A_MINUS_D = sqrt_ratio(1, -1 - EDWARDS_D)[1]
SQRT_AD_MINUS_ONE = PRIME - sqrt_ratio(-1 - EDWARDS_D, 1)[1]


def decode(data: bytes, reason: str) -> Point:
    s = int.from_bytes(data, "little")
    u1, u2 = (1 - s * s) % PRIME, (1 + s * s) % PRIME
    v = (-EDWARDS_D * u1 * u1 - u2 * u2) % PRIME
    square, root = sqrt_ratio(1, v * u2 * u2 % PRIME)
    x, y = absolute(2 * s * root * u2), u1 * root * root * u2 * v % PRIME
    require(s < PRIME and s % 2 == 0 and square and x * y % PRIME % 2 == 0 and y, reason)
    return x, y, 1, x * y % PRIME


def encode(point: Point) -> bytes:
    x, y, z, t = point
    u1, u2 = (z + y) * (z - y) % PRIME, x * y % PRIME
    root = sqrt_ratio(1, u1 * u2 * u2 % PRIME)[1]
    inverse, below = root * root * u1 * u2 * t % PRIME, root * u2
    if t * inverse % PRIME % 2:
        x, y, below = y * SQRT_M1, x * SQRT_M1, root * u1 * INVSQRT_A_MINUS_D
    if x * inverse % PRIME % 2:
        y = -y
    return absolute(below * (z - y)).to_bytes(32, "little")


def add(p: Point, q: Point) -> Point:
    a, b = (p[1] - p[0]) * (q[1] - q[0]) % PRIME, (p[1] + p[0]) * (q[1] + q[0]) % PRIME
    c, d = 2 * EDWARDS_D * p[3] * q[3] % PRIME, 2 * p[2] * q[2] % PRIME
    return (b - a) * (d - c) % PRIME, (d + c) * (b + a) % PRIME, (d - c) * (d + c) % PRIME, (b - a) * (b + a) % PRIME


def combine(terms: Iterable[tuple[int, Point]]) -> Point:
    reduced = [(k % ORDER, p) for k, p in terms if k % ORDER]
    window, total = max(len(reduced).bit_length() - 3, 1), IDENTITY
    for shift in reversed(range(0, 253, window)):
        buckets, running = [IDENTITY] * 2**window, IDENTITY
        for k, p in reduced:
            if digit := (k >> shift) % 2**window:
                buckets[digit] = add(buckets[digit], p)
        for _ in range(window):
            total = add(total, total)
        for bucket in buckets[:0:-1]:
            running = add(running, bucket)
            total = add(total, running)
    return total


def elligator(data: bytes) -> Point:
    t = int.from_bytes(data, "little") % 2**255
    r = SQRT_M1 * t * t % PRIME
    v = (-1 - r * EDWARDS_D) * (r + EDWARDS_D) % PRIME
    square, s = sqrt_ratio((r + 1) * (1 - EDWARDS_D**2) % PRIME, v)
    s, c = (s, -1) if square else (-absolute(s * t), r)
    w0, w1, w2, w3 = 2 * s * v, (c * (r - 1) * (EDWARDS_D - 1) ** 2 - v) * SQRT_AD_MINUS_ONE, 1 - s * s, 1 + s * s
    return w0 * w3 % PRIME, w2 * w1 % PRIME, w1 * w3 % PRIME, w0 * w2 % PRIME


def u64(*values: int) -> bytes:
    return b"".join((v % 2**64).to_bytes(8, "little") for v in values)


@functools.cache
def hash_to_point(label: bytes, data: bytes = b"") -> Point:
    wide = hashlib.sha512(b"tallyboard/v1/hash-to-group" + u64(len(label)) + label + data).digest()
    return add(elligator(wide[:32]), elligator(wide[32:]))


def generator(c: int) -> Point:
    return hash_to_point(b"inference/g", u64(c))


G = decode(bytes.fromhex("e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76"), "point")
H, U = hash_to_point(b"inference/H"), hash_to_point(b"inference/U")


def cut(data: Any, size: int) -> list[Any]:
    return [data[i : i + size] for i in range(0, len(data), size)]


def points_of(data: bytes, count: int, reason: str) -> list[Point]:
    require(len(data) == 32 * count, reason)
    return [decode(each, reason) for each in cut(data, 32)]


class Transcript:
    def __init__(self, protocol: str) -> None:
        self.hash = hashlib.sha256()
        self.frame(0, "tallyboard/v1", protocol.encode())

    def frame(self, kind: int, label: str, data: bytes) -> None:
        self.hash.update(bytes([kind]) + u64(len(label)) + label.encode() + u64(len(data)) + data)

    def append(self, label: str, data: bytes) -> "Transcript":
        self.frame(1, label, data)
        return self

    def draw(self, label: str = "digest", n: int = 32) -> bytes:
        self.frame(2, label, u64(n))
        seed = self.hash.digest()
        return b"".join(hashlib.sha256(seed + u64(i)).digest() for i in range(ceil(n, 32)))[:n]

    def challenge(self, label: str) -> int:
        self.frame(3, label, b"")
        return int.from_bytes(self.hash.digest(), "little") % (1 << 252)


# Scalars


def ceil(a: int, b: int) -> int:
    return -(-a // b)


def length(v: int) -> int:
    return max(v, 0).bit_length()


def powers(x: int, n: int, first: int = 1) -> list[int]:
    out = [first]
    while len(out) < n:
        out.append(out[-1] * x % ORDER)
    return out[:n]


def dot(a: Iterable[int], b: Iterable[int]) -> int:
    """Fills the shorter one up with zeros."""
    return sum(x * y for x, y in zip(a, b, strict=False)) % ORDER


def tensor(pairs: Iterable[tuple[int, int]]) -> list[int]:
    out = [1]
    for pair in pairs:
        out = [x * y % ORDER for x in out for y in pair]
    return out


def eq(point: Sequence[int]) -> list[int]:
    return tensor((1 - z, z) for z in point)


@functools.cache
def lagrange(kappa: int) -> tuple[list[int], list[list[int]]]:
    """Returns each X_e, and the coefficients of each N_e."""
    nodes = [(e // 4 + 1) * pow(2, (ORDER - 1) // 4 * (e % 4), ORDER) % ORDER for e in range(2 * kappa)]
    basis = []
    for node in nodes:
        n = [1]
        for other in set(nodes) - {node}:
            n = [(low - other * high) % ORDER for low, high in zip([0, *n], [*n, 0], strict=True)]
        inverse = pow(dot(n, powers(node, len(n))), -1, ORDER)
        basis.append([c * inverse % ORDER for c in n])
    return nodes, basis


# Circuits


def mix(*parts: tuple[int, Expression]) -> Expression:
    out: Expression = {}
    for factor, part in parts:
        for key, coefficient in part.items():
            out[key] = out.get(key, 0) + factor * coefficient
    return out


ONE: Expression = {0: 1}


class Circuit:
    def __init__(self) -> None:
        self.wires: list[int | Expression] = []  # a number's greatest value, or a sum
        self.gates: list[Sequence[int]] = []
        self.constraints: list[Expression] = []
        self.outcomes: list[Sequence[int]] = []  # a wire, and how many values it has

    def upto(self, most: int) -> Expression:
        self.wires.append(most)
        return {len(self.wires) - 1: 1}

    def number(self, bits: int) -> Expression:
        return self.upto(2**bits - 1)

    def sum(self, x: Expression) -> int:
        x = {wire: c for wire, c in x.items() if c}
        if list(x.values()) == [1]:
            return next(iter(x))
        self.wires.append(x)
        return len(self.wires) - 1

    def gate(self, x: Expression, y: Expression) -> Expression:
        self.gates.append((self.sum(x), self.sum(y)))
        return {-len(self.gates): 1}

    def require(self, *parts: tuple[int, Expression]) -> None:
        self.constraints.append(mix(*parts))

    def choice(self, n: int) -> list[Expression]:
        each = [self.number(1) for _ in range(n)]
        self.require(*((1, e) for e in each), (-1, ONE))
        return each

    def bits(self) -> list[tuple[int, int]]:
        """Returns the wire and the weight of each of a record's bits."""
        numbers = [(wire, most) for wire, most in enumerate(self.wires) if isinstance(most, int)]
        return [(wire, 2**b if b < length(m) - 1 else m - 2**b + 1) for wire, m in numbers for b in range(length(m))]

    def second_sides(self) -> list[int]:
        return list(dict.fromkeys([0, *(second for _, second in self.gates)]))

    def right_sides(self, alpha: int) -> list[Expression]:
        right: dict[int, Expression] = {wire: {} for wire in self.second_sides()}
        for key, weight in mix(
            *zip(powers(alpha, len(self.constraints), alpha), self.constraints, strict=True)
        ).items():
            first, second = self.gates[~key] if key < 0 else (key, 0)
            right[second][first] = (right[second].get(first, 0) + weight) % ORDER
        return list(right.values())

    def on_bits(self, x: Expression) -> list[int]:
        weights = [x.get(wire, 0) for wire in range(len(self.wires))]
        for wire, made_of in reversed(list(enumerate(self.wires))):
            for earlier, c in made_of.items() if isinstance(made_of, dict) else ():
                weights[earlier] += c * weights[wire] % ORDER
        return [weights[wire] * weight % ORDER for wire, weight in self.bits()]


def listed_circuit(listed: Json) -> Circuit:
    c = Circuit()
    c.wires = [mix(*((k, {i: 1}) for i, k in w["sum"])) if w.get("sum") else w.get("most", 0) for w in listed["wires"]]
    c.gates, c.outcomes = listed["gates"], listed["outcomes"]
    for each in listed["constraints"]:
        c.require(
            *((k, {i: 1}) for i, k in each.get("sum") or ()), *((k, {~j: 1}) for j, k in each.get("products") or ())
        )
    return c


def decode_model(data: bytes) -> Any:
    """Reads an encoding, or else a byte 0, a size and a packed model."""
    stream, is_packed, lists = iter(data), data[0] == 0, list[list[int]]()

    def n() -> int:
        value, shift = 0, 0
        for byte in stream:
            value, shift = value | (byte % 128) << shift, shift + 7
            if byte < 128:
                break
        return ~(value >> 1) if value % 2 else value >> 1

    def many(each: Callable[[], Any] = n) -> list[Any]:
        return [each() for _ in range(n())]

    def pairs() -> list[Any]:
        return many(lambda: (n(), n()))

    def shared() -> list[int]:
        number = n()
        if not number:
            lists.append(many())
        return lists[number - 1]

    def unit() -> Any:
        if not is_packed:
            return many(), many(), n(), n()
        first = n()
        return [first + offset for offset in itertools.accumulate(shared())], shared(), n(), n()

    def layer() -> Any:
        return (
            n(),
            many(unit),
            many(),
            many(),
            many(),
            many(lambda: (pairs(), n(), n(), many())),
        )

    if is_packed:
        n(), n()
    return pairs(), many(layer), many(lambda: (n(), many(), n()))


Value = tuple[Expression, int, int]  # with its bounds


def grouped(splits: list[Any], field: int) -> list[list[Any]]:
    return [[split for split in splits if split[field] == key] for key in sorted({split[field] for split in splits})]


class ModelCircuit(Circuit):
    def __init__(self, encoding: bytes) -> None:
        super().__init__()
        features, layers, heads = decode_model(encoding)
        self.number(1)
        self.values = [self.value(lo, hi) for lo, hi in features]
        for kind, units, *table, trees in layers[:-1]:
            self.values += self.forest(units, trees) if kind == 4 else [self.unit(kind, unit, *table) for unit in units]
        scores = (self.sum_of(unit) for unit in layers[-1][1])
        for count, cuts, _ in heads:
            self.head([next(scores) for _ in range(count)], cuts)

    def value(self, lo: int, hi: int) -> Value:
        return mix((1, self.upto(hi - lo)), (lo, ONE)), lo, hi

    def sum_of(self, unit: Any) -> Value:
        terms, bias = [(w, *self.values[i]) for i, w in zip(unit[0], unit[1], strict=True)], unit[2]
        lo, hi = (bias + sum(end(w * low, w * high) for w, _, low, high in terms) for end in (min, max))
        return mix((bias, ONE), *((w, x) for w, x, _, _ in terms)), lo, hi

    def pieces(self, x: Expression, s: int, lo: int, hi: int, cuts: list[int]) -> tuple[list[Any], Expression]:
        ends = enumerate(zip([lo - 1, *cuts], [*cuts, hi], strict=True))
        spans = [(k, max(lo, a + 1), min(hi, b)) for k, (a, b) in ends if max(lo, a + 1) <= min(hi, b)]
        each = [(e, *span) for e, span in zip(self.choice(len(spans)), spans, strict=True)]
        above, below = (self.number(length(max(b - a for _, a, b in spans))) for _ in range(2))
        self.require((1, x), *((-(2**s) * a, e) for e, _, a, _ in each), (-(2**s), above))
        self.require((1, above), (1, below), *((a - b, e) for e, _, a, b in each))
        return each, above

    def unit(self, kind: int, unit: Any, cuts: list[int], slopes: list[int], intercepts: list[int]) -> Value:
        if kind == 5:
            return self.product(unit)
        (a, lo, hi), s = self.sum_of(unit), unit[3]
        if kind == 0:
            rest, y = self.number(s), self.value(lo >> s, hi >> s)
            self.require((1, a), (-1, rest), (-(2**s), y[0]))
        elif kind == 1:
            n = max(length(hi), length(-lo - 1), s)
            rest, high, sign = self.number(s), self.number(n - s), self.number(1)
            self.require((1, a), (2**n, ONE), (-1, rest), (-(2**s), high), (-(2**n), sign))
            y = self.gate(high, sign), max(lo >> s, 0), max(hi >> s, 0)
        elif kind == 2:
            n = max(length(hi - 1), length(-lo))
            rest, y = self.number(n), self.value(int(lo > 0), int(hi > 0))
            self.require((1, a), (2**n - 1, ONE), (-1, rest), (-(2**n), y[0]))
        else:
            each, above = self.pieces(mix((1, a), (-1, self.number(s))), s, lo >> s, hi >> s, cuts)
            ends = [intercepts[k] + slopes[k] * t for _, k, *span in each for t in span]
            y, rise = self.value(min(ends), max(ends)), self.gate(mix(*((slopes[k], e) for e, k, _, _ in each)), above)
            self.require((1, rise), *((intercepts[k] + slopes[k] * start, e) for e, k, start, _ in each), (-1, y[0]))
        return y

    def product(self, unit: Any) -> Value:
        inputs, _, bias, s = unit
        (x, p, p_hi), (z, q, q_hi) = self.values[inputs[0]], self.values[inputs[-1]]
        u, v = mix((1, x), (-p, ONE)), mix((1, z), (-q, ONE))
        corners = [bias + a * b for a in (p, p_hi) for b in (q, q_hi)]
        rest, y = self.number(s), self.value(min(corners) >> s, max(corners) >> s)
        self.require((1, self.gate(u, v)), (q, u), (p, v), (p * q + bias, ONE), (-1, rest), (-(2**s), y[0]))
        return y

    def splits_of(self, nodes: list[tuple[int, int]], leaves: list[Expression]) -> list[Any]:
        """Returns each split's depth, the value that it tests, its t, L and R, in preorder."""
        splits = list[Any]()
        unread, unused = iter(nodes), iter(leaves)

        def walk(depth: int) -> Expression:
            tested, threshold = next(unread)
            if tested < 0:
                return next(unused)
            _, lo, hi = self.values[tested]
            split: list[Any] = [depth, tested, min(max(threshold - lo, -1), hi - lo)]
            splits.append(split)
            left, right = walk(depth + 1), walk(depth + 1)
            split += [left, right]
            return left | right

        walk(0)
        return splits

    def tested(self, value: int) -> tuple[Expression, int]:
        """Returns v, and its greatest value."""
        x, lo, hi = self.values[value]
        return mix((1, x), (-lo, ONE)), hi - lo

    def level_width(self, level: list[Any]) -> int:
        return length(max(self.tested(split[1])[1] for split in level))

    def level(self, level: list[Any]) -> None:
        parts = [part for _, _, t, L, R in level for part in ((t, L), (-t - 1, R))]
        for own in grouped(level, 1):
            sides = mix(*(part for *_, L, R in own for part in ((-1, L), (1, R))))
            parts.append((1, self.gate(sides, self.tested(own[0][1])[0])))
        self.require(*parts, (-1, self.number(self.level_width(level))))

    def shape(self, splits: list[Any]) -> tuple[int, int, int, list[int]]:
        """Returns B, s and w for the splits of one value, and each t from the one before the first."""
        B = len(splits) // 32 + 1
        s = len(splits) // B + 1
        t = [-1, *sorted(split[2] for split in splits), *[self.tested(splits[0][1])[1]] * (B * s - len(splits))]
        return B, s, length(max(y - x - 1 for x, y in itertools.pairwise(t))), t

    def ranking(self, splits: list[Any]) -> None:
        (B, s, w, t), v = self.shape(splits), self.tested(splits[0][1])[0]
        sides = [split[3:] for split in sorted(splits, key=lambda split: split[2])]
        a, e, above, below = self.choice(B), self.choice(s), self.number(w), self.number(w)
        d = [self.number(1) for _ in range(s)]

        def chosen(of_block: Callable[[int], Iterable[tuple[int, Expression]]]) -> tuple[int, Expression]:
            return 1, mix(*((1, self.gate(mix(*of_block(b * s)), a[b])) for b in range(B)))

        def turns(p: int) -> Iterable[tuple[int, Expression]]:
            return ((3**j, mix((1, R), (-1, L))) for j, (L, R) in enumerate(sides[p : p + s]))

        self.require(chosen(lambda p: ((t[p + j] + 1, e[j]) for j in range(s))), (1, above), (-1, v))
        self.require(chosen(lambda p: ((t[p + j + 1], e[j]) for j in range(s))), (-1, below), (-1, v))
        self.require(chosen(lambda p: [*((1, L) for L, _ in sides[:p]), *((1, R) for _, R in sides[p + s :])]))
        digits = ((3**j, mix(*((1, x) for x in e[: j + 1]), (-1, d[j]))) for j in range(s))
        self.require(chosen(turns), *digits)

    def forest(self, units: list[Any], trees: list[Any]) -> list[Value]:
        added: list[list[Any]] = [[] for _ in units]
        bare = [self.splits_of(nodes, [{}] * len(nodes)) for nodes, *_ in trees]
        by_levels = sum(self.level_width(level) for own in bare for level in grouped(own, 0))
        shapes = map(self.shape, grouped([split for own in bare for split in own], 1))
        is_sorted, splits = sum(16 * B + 2 * s + 2 * w for B, s, w, _ in shapes) < by_levels, []
        for nodes, first, width, numbers in trees:
            leaves = self.choice((len(nodes) + 1) // 2)
            if is_sorted:
                splits += self.splits_of(nodes, leaves)
            else:
                for level in grouped(self.splits_of(nodes, leaves), 0):
                    self.level(level)
            for j in range(width):
                added[first + j].append((numbers[j::width], leaves))
        for of_value in grouped(splits, 1):
            self.ranking(of_value)
        values = []
        for unit, own in zip(units, added, strict=True):
            values.append(self.value(*(unit[2] + sum(end(numbers) for numbers, _ in own) for end in (min, max))))
            self.require(
                (unit[2], ONE), *(part for tree in own for part in zip(*tree, strict=True)), (-1, values[-1][0])
            )
        return values

    def head(self, scores: list[Value], cuts: list[int]) -> None:
        if len(scores) == 1:
            each, _ = self.pieces(scores[0][0], 0, *scores[0][1:], cuts)
            self.outcomes.append((self.sum(mix(*((k, e) for e, k, _, _ in each))), len(cuts) + 1))
            return
        e, levels = self.choice(len(scores)), []
        for c, (z, lo, _) in enumerate(scores):
            d = self.number(length(max(hi for _, _, hi in scores) - lo))
            self.require((1, self.gate(e[c], d)))
            levels.append(mix((1, z), (1, d), *((1, later) for later in e[c + 1 :])))
            if c:
                self.require((1, levels[c]), (-1, levels[0]))
        self.outcomes.append((self.sum(mix(*enumerate(e))), len(scores)))


# The proof. The names are the specification's.

Receive = Callable[[str, int, int], list[Any]]  # takes a message's label, and how many points and scalars it has


def page_size(N: int, front: int, E: int, tables: int, long_pages: bool = False) -> int:
    P = 64
    while P < 4096 and 32 * tables * N > P**2:
        P *= 2
    if long_pages:
        P *= 2
    while P < 2**15 and (N > 1024 * P or 32 * (E + tables) * (ceil(front, P) + ceil(N - front, P)) > 196_608):
        P *= 2
    return P


class Verifier:
    def __init__(self, statement: Json, circuit: Circuit, encoding: bytes) -> None:
        self.s, self.circuit, self.encoding = statement, circuit, encoding
        self.rows, self.rare, self.N = statement["rows"], statement["rare"] or [], statement["records"]
        self.strides = statement["front_stride"], statement["rest_stride"]
        self.check_limits()
        self.lay_out_pages()
        self.lay_out_chunks()

    def field(self, name: str) -> bytes:
        return bytes.fromhex(self.s[name])

    def check_limits(self) -> None:
        def ascend(values: list[int] | None, below: int) -> bool:
            return not values or (values == sorted(set(values)) and values[0] >= 0 and values[-1] < below)

        s, outcomes = self.s, self.circuit.outcomes
        require(1 <= self.N <= 2**25 and all(1 <= n <= 2**24 for n in self.strides), "statement")
        require(any(self.field("key")), "statement")
        require(bool(self.rare) == bool(s["front_ppm"]) and ascend(self.rare, self.rows[0]), "statement")
        require([hi - lo for lo, hi in s["features"]] == self.circuit.wires[1 : 1 + len(s["features"])], "statement")
        for c in s["counts"]:
            require(0 <= c["table"] < len(self.rows), "statement")
            require(
                ascend(c["rows"], self.rows[c["table"]]) and ascend(c["outcomes"], outcomes[c["table"]][1]), "statement"
            )

    def lay_out_pages(self) -> None:
        self.packed, self.E, free = list[tuple[int, int]](), 1, 0
        for lo, hi in self.s["features"]:
            if free + length(hi - lo) > 252:
                self.E, free = self.E + 1, 0
            self.packed.append((self.E - 1, free))
            free += length(hi - lo)
        front, tables = ceil(self.N * self.s["front_ppm"], 10**6), len(self.rows)
        parts = range(front), range(front, self.N)
        self.P = page_size(self.N, front, self.E, tables, self.s.get("long_pages", False))
        self.zones = [(m, behind, part) for m in range(tables) for behind, part in enumerate(parts) if part]
        self.pages = [(m, z, places) for z, (m, _, part) in enumerate(self.zones) for places in cut(part, self.P)]
        self.sample, t = list[int](), Transcript("inference/sample").append("coin", self.field("coin"))
        for part, stride in zip(parts, self.strides, strict=True):
            runs = cut(part, stride)
            drawn = t.draw("places", 16 * len(runs)) if runs and stride > 1 else bytes(16 * len(runs))
            self.sample += [
                run[int.from_bytes(c, "little") % len(run)] for run, c in zip(runs, cut(drawn, 16), strict=True)
            ]

    def lay_out_chunks(self) -> None:
        outcomes = self.circuit.outcomes
        self.joint = [
            (z, a, o)
            for z, (m, _, _) in enumerate(self.zones)
            for a in range(self.rows[m])
            for o in range(outcomes[m][1])
        ]
        words, choices = ceil(len(self.circuit.bits()), 64), []
        for log in range(length(max(self.P, 256) - 1), 16):
            W, kappa = 2**log, 2 ** (log - 6 if log < 12 else (log - 3) // 2)
            for R in (2**i for i in range(length(kappa)) if i == 0 or 64 * words * 2**i <= 2**19):
                L, K = 64 * words * R, ceil(len(self.sample), R)
                V, V1 = ceil(L, W), ceil(len(self.joint), W)
                sent = max(30000, 110 * words) * (K * (V + 1) + V1)
                opened = 1900 * W + 400 * min(W, 4096) + 2000 * max(W - 8192, 0)
                if words > 96:
                    opened += 300_000 * max(K * (V + 1) + V1 - 64, 0) * (W < 4096) - 175 * min(L, 2**16)
                choices.append((opened + 200 * L + sent + 3 * K * L, W, R, kappa, L, K, V, V1))
        _, self.W, self.R, self.kappa, self.L, self.K, self.V, self.V1 = min(choices)
        self.rounds = [length(n - 1) for n in (self.L, len(self.circuit.second_sides()) * self.R, 2 * self.P)]
        is_whole = self.s["report_format"] >= 4 and self.W // self.kappa <= 2 * len(self.sample)
        is_halved = not is_whole and self.W >= (1024 if words > 32 else 4096)
        self.answer_rounds = length(self.W // self.kappa // 8 - 1) if is_halved else 0
        self.m = self.W // self.kappa >> self.answer_rounds
        self.halvings = length(self.V + 3 + self.V1)

    def begin(self, commitment: bytes) -> Transcript:
        t = Transcript("inference/enrolment").append("features", b"".join(u64(*f) for f in self.s["features"]))
        t.append("rows", u64(*self.rows)).append("front", u64(self.s["front_ppm"])).append("rare", u64(*self.rare))
        if self.s.get("long_pages"):
            t.append("long-pages", b"")
        enrolment = t.append("records", u64(self.N)).append("enrolment", self.field("enrolment")).draw()
        t = Transcript("inference/commitment").append("context", self.field("context")).append("enrolment", enrolment)
        self.digest = t.append("strides", u64(*self.strides)).append("outcomes", commitment).draw()
        model = Transcript("inference/model").append("model", self.encoding)
        for _, values in self.circuit.outcomes:
            model.append("outcomes", u64(values))
        for c in self.s["counts"]:
            model.append("count/table", u64(c["table"])).append("count/rows", u64(*c["rows"] or ()))
            model.append("count/outcomes", u64(*c["outcomes"] or ()))
        t = Transcript("inference/2").append("commitment", self.digest).append("model", model.draw())
        for name in "coin", "key", "ciphertexts":
            t.append(name, self.field(name))
        return t

    def verify(self, proof: bytes) -> None:
        pages = len(self.pages)
        enrolment = points_of(self.field("enrolment"), self.E * pages // len(self.rows) + pages, "enrolment")
        ciphertexts = points_of(self.field("ciphertexts"), 2 * len(self.s["counts"]), "ciphertexts")
        n = 3 * pages + self.K * self.V + self.V1 + 7 + 2 * self.halvings + 2 * self.kappa + 2 * self.answer_rounds
        require(len(proof) == 32 * (n + self.K + pages + 15 + 2 * max(self.rounds) + self.m), "length")
        points = points_of(proof[: 32 * n], n, "point")
        scalars = [int.from_bytes(each, "little") for each in cut(proof[32 * n :], 32)]
        require(max(scalars) < ORDER, "scalar")
        unread = iter(points[pages:]), iter(scalars)
        self.converse(
            proof[: 32 * pages],
            lambda _, *due: [next(kind) for kind, k in zip(unread, due, strict=True) for _ in range(k)],
        )
        for reason, terms in self.equations(enrolment, points[:pages], ciphertexts):
            require(not any(encode(combine(terms))), reason)

    def read(self, label: str, points: int = 0, scalars: int = 0) -> list[Any]:
        values = self.receive(label, points, scalars)
        self.transcript.append(label, b"".join(encode(v) if points else v.to_bytes(32, "little") for v in values))
        self.sent.setdefault(label, []).extend(values)
        return values

    def draw(self, *labels: str) -> int:
        for label in labels:
            self.drawn.setdefault(label, []).append(self.transcript.challenge(label))
        return self.drawn[labels[-1]][-1]

    def converse(self, commitment: bytes, receive: Receive) -> None:
        """Keeps every message and every challenge under its label."""
        self.transcript, self.receive = self.begin(commitment), receive
        self.sent, self.drawn = dict[str, list[Any]](), dict[str, list[int]]()
        pages, first = len(self.pages), "X " * len(self.zones) + "zeta mix gamma delta alpha y"
        steps = [
            ("pads", 3, 0, ""),
            ("C", self.K * self.V, 0, ""),
            ("J", self.V1, 0, first),
            ("H", pages, 0, ""),
            ("M", 1, 0, ""),
        ]
        steps += [("q", 0, 1, ""), *[("q", 0, 1, "r")] * self.K, ("linked", 0, 2, "beta rho"), ("D", pages, 0, "")]
        steps += [("nonces", 3, 0, "c"), ("responses", 0, 4, "eta"), ("T", 1, 0, ""), *[("t", 0, 1, "u")] * pages]
        steps += [("pages", 0, 3, "chi"), *[("sumcheck", 0, 2, "s")] * max(self.rounds)]
        steps += [("cross", 0, 1, "s"), ("left", 0, 3, "theta")]
        steps += [*[("strips", 2, 0, "s")] * (self.halvings - 1), ("strips", 2, 0, "s xi")]
        for label, points, scalars, then in [
            *steps,
            ("P", 2 * self.kappa - 1, 0, "x"),
            ("blinder", 0, 1, ""),
            *[("halves", 2, 0, "h")] * self.answer_rounds,
            ("answer", 0, self.m, ""),
        ]:
            self.read(label, points, scalars)
            if then:
                self.draw(*then.split())

    def the(self, labels: str) -> list[int]:
        return [self.drawn[label][0] for label in labels.split()]

    def on_chunk(self, x: Expression, of_records: Sequence[int]) -> list[int]:
        """Returns the weights on a chunk's entries of a weighted sum, over its records, of x."""
        weights = [0] * self.L
        for j, weight in enumerate(self.circuit.on_bits(x)):
            for i in range(self.R):
                weights[(j // 64 * self.R + i) * 64 + j % 64] = weight * of_records[i] % ORDER
        return weights

    def link(self) -> list[int]:
        mu, gamma = self.the("mix gamma")
        features = ((mu**t * 2**b, {1 + f: 1}) for f, (t, b) in enumerate(self.packed))
        outcomes = ((mu ** (self.E + m), {wire: 1}) for m, (wire, _) in enumerate(self.circuit.outcomes))
        return self.on_chunk(mix(*features, *outcomes), powers(gamma, self.R))

    def lambdas(self) -> list[int]:
        by_place = [0] * self.N
        for k, r in enumerate(self.drawn["r"]):
            for j, weight in enumerate(powers(self.drawn["gamma"][0], self.R, r)):
                by_place[self.sample[(k * self.R + j) % len(self.sample)]] += weight
        return by_place

    def psi(self) -> list[int]:
        (zeta, beta, rho), counted = self.the("zeta beta rho"), dict[tuple[int, int, int], int]()
        for c, weight in zip(self.s["counts"], powers(rho, len(self.s["counts"]), rho), strict=True):
            for cell in ((c["table"], a, o) for a in c["rows"] or () for o in c["outcomes"] or ()):
                counted[cell] = counted.get(cell, 0) + weight
        weights = []
        for z, a, o in self.joint:
            m, behind, _ = self.zones[z]
            weight = beta * pow(self.drawn["X"][z] - o - zeta * a, -1, ORDER) + counted.get((m, a, o), 0)
            weights.append(0 if m == 0 and behind and a in self.rare else weight)
        return weights

    def sumcheck(self) -> tuple[list[Any], int, Expression]:
        """Returns eq(s_i, ·), a_i, c_i·a_i and A_i of each product, and then b and B. Capitals are on the pads."""
        sent, u, (eta, chi), n = self.sent, self.drawn["u"], self.the("eta chi"), max(self.rounds)
        (pi1, e, _), etas = sent["pages"], powers(eta, self.P, eta)
        known = sum(x * x * sum(etas[: len(places)]) for x, (_, _, places) in zip(u, self.pages, strict=True))
        claim = dot([1, *self.drawn["r"]], sent["q"]) - sent["linked"][0] + chi * (e + dot(u, sent["t"]) - pi1 + known)
        messages, (*point, tau), omega, pad = iter(sent["sumcheck"]), self.drawn["s"][: n + 1], {0: 1, 3: chi}, 4
        for s in point:
            claim = (s * claim + (1 - 2 * s) * next(messages) + (s * s - s) * next(messages)) % ORDER
            omega, pad = mix((s, omega), (1, {pad: 1 - 2 * s, pad + 1: s * s - s})), pad + 2
        each = [
            (eq(point[n - own :]), a, weight * math.prod(point[: n - own]) * a % ORDER, {pad + 1 + i: tau})
            for i, (own, weight, a) in enumerate(zip(self.rounds, (1, 1, chi), sent["left"], strict=True))
        ]
        return each, claim + tau * sent["cross"][0], omega | {pad: tau}

    def claims(self) -> tuple[list[int], int]:
        """Returns φ and Φ."""
        W, R, P, V = self.W, self.R, self.P, self.V
        gamma, delta, alpha, y, beta, eta, theta = self.the("gamma delta alpha y beta eta theta")
        ((eq1, a1, ca1, A1), (eq2, a2, ca2, A2), (eq3, a3, ca3, A3)), b, B = self.sumcheck()
        unit, etas, lambdas, public = sum(self.drawn["r"]), powers(eta, P, eta), self.lambdas(), 0
        for u, (_, z, places) in zip(self.drawn["u"], self.pages, strict=True):
            known = (e * self.drawn["X"][z] + beta for e in etas[: len(places)])
            public += u * (dot(eq3, known) + dot(eq3[P:], (lambdas[place] for place in places)))
        bits = [e * k % ORDER for e, k in zip(eq1, powers(y, self.L, y), strict=False)]
        of_terms, of_records = [sum(each) for each in cut(eq2, R)], [sum(eq2[i::R]) for i in range(R)]
        left = self.on_chunk(dict(zip(self.circuit.second_sides(), of_terms, strict=False)), of_records)
        right = mix(*zip(of_terms, self.circuit.right_sides(alpha), strict=False))
        z_m, _, z_s, _ = self.sent["responses"]
        gates = self.on_chunk(right, [k * d for k, d in zip(of_records, powers(delta, R, ca2), strict=True)])
        rights = {
            0: [ca1 * k + g for k, g in zip(bits, gates, strict=True)],
            V + 1: [-ca3 * e * k for e, k in zip(eq3, etas, strict=False)],
        }
        seven: list[
            tuple[dict[int, list[int]], Expression, int]
        ] = [  # weights from the start of a strip on, weights on the pads, value
            ({0: eq1[: self.L]}, A1, a1),
            ({0: left}, A2, a2),
            ({V + 2: eq3[:P], V: eq3[P:]}, A3, a3),
            (rights, B, b + ca1 * unit * sum(bits) - ca3 * public),
            ({0: self.link()}, {1: 1}, self.sent["linked"][1]),
            ({0: self.on_chunk(ONE, powers(gamma, R))}, {}, unit * sum(powers(gamma, R))),
            ({V + 3: self.psi()}, {2: 1}, z_m + z_s),
        ]
        phi, weights = [0] * (W << self.halvings), powers(theta, len(seven))
        for weight, (strips, pads, _) in zip(weights, seven, strict=True):
            for strip, own in strips.items():
                for c, k in enumerate(own, strip * W):
                    phi[c] += weight * k % ORDER
            for c, k in pads.items():
                phi[(V + 3 + self.V1) * W + c] += weight * k % ORDER
        return phi, dot(weights, (value for _, _, value in seven))

    def folded(self, enrolment: list[Point], outcomes: list[Point]) -> list[Terms]:
        """Returns the folded commitment to each strip."""
        sent, (mu, zeta, c), (pads, F, F2) = self.sent, self.the("mix zeta c"), self.sent["pads"]
        chunks = [list(zip(self.drawn["r"], own, strict=True)) for own in cut(sent["C"], self.K)]
        chunks[0] += [(1, F), (-sent["linked"][0], G)]
        x, v, h, in_table = [], [], [(1, F2), (-sent["pages"][0], G)], len(self.pages) // len(self.rows)
        for p, (u, (m, _, _)) in enumerate(zip(self.drawn["u"], self.pages, strict=True)):
            x += [(u * mu**t, enrolment[t * in_table + p]) for t in range(self.E) if m == 0]
            x.append((u * mu ** (self.E + m), outcomes[p]))
            v += [(u, outcomes[p]), (u * zeta, enrolment[self.E * in_table + p])]
            h.append((u, sent["H"][p]))
        return [*chunks, x, v, h, *([(c, J)] for J in sent["J"]), [(1, pads)]]

    def opening(self, folded: list[Terms]) -> Terms:
        (phi, Phi), (xi, x), sigmas, kappa = (
            self.claims(),
            self.the("xi x"),
            self.drawn["s"][-self.halvings :],
            self.kappa,
        )
        Z = [(Phi, U)]
        for sigma, (L, R) in zip(sigmas, cut(self.sent["strips"], 2), strict=True):
            Z = [(1, L), *((sigma * k, p) for k, p in Z), (sigma * sigma, R)]
        Gamma = [(w * k, p) for w, strip in zip(tensor((1, s) for s in sigmas), folded, strict=False) for k, p in strip]
        Gamma += [(xi * k, p) for k, p in Z]
        (first, *others), xs, of_strips = lagrange(kappa)[1], powers(x, 2 * kappa), tensor((s, 1) for s in sigmas)
        on_gamma = dot(first, xs) * pow(first[kappa], -1, ORDER)
        terms = [(on_gamma * k, p) for k, p in Gamma]
        terms += [(dot(n, xs) - on_gamma * n[kappa], p) for n, p in zip(others, self.sent["P"], strict=True)]
        hs = self.drawn.get("h", [])
        for h, (X, Y) in zip(hs, cut(self.sent.get("halves", []), 2), strict=True):
            terms += [(h, X), (h * h - 1, Y)]
        (epsilon,) = self.sent["blinder"]
        a = [w * entry % ORDER for w in tensor((1, h) for h in hs) for entry in self.sent["answer"]]
        spread = [a[c // 64 // kappa * 64 + c % 64] * xs[c // 64 % kappa] for c in range(self.W)]
        product = dot(spread, (dot(of_strips, phi[c :: self.W]) for c in range(self.W)))
        return [*terms, *((-k, generator(c)) for c, k in enumerate(spread)), (-xi * product, U), (-epsilon, H)]

    def equations(
        self, enrolment: list[Point], outcomes: list[Point], ciphertexts: list[Point]
    ) -> list[tuple[str, Terms]]:
        sent, (rho, c) = self.sent, self.the("rho c")
        (A, B, D), (z_m, z_r, z_s, z_delta), (_, e, epsilon) = sent["nonces"], sent["responses"], sent["pages"]
        weights, key = powers(rho, len(self.s["counts"]), c * rho), decode(self.field("key"), "statement")
        pages = [(u * u, d) for u, d in zip(self.drawn["u"], sent["D"], strict=True)]
        return [
            ("opening", self.opening(self.folded(enrolment, outcomes))),
            ("pages", [(1, sent["T"][0]), *pages, (-e, G), (-epsilon, H)]),
            ("counts", [(1, A), *zip(weights, ciphertexts[::2], strict=True), (-z_r, G)]),
            ("counts", [(1, B), *zip(weights, ciphertexts[1::2], strict=True), (-z_m, G), (-z_r, key)]),
            (
                "counts",
                [(1, D), *((c, p) for p in sent["M"] + sent["D"]), (-c * sent["linked"][1] - z_s, G), (-z_delta, H)],
            ),
        ]


def verifier_of(statement: Json, circuits: list[Json]) -> Verifier:
    if statement.get("model") or statement.get("packed"):
        encoding = bytes.fromhex(statement.get("model") or "00" + statement["packed"])
        return Verifier(statement, ModelCircuit(encoding), encoding)
    (listed,) = (c for c in circuits if c["name"] == statement["circuit"])
    return Verifier(statement, listed_circuit(listed), bytes.fromhex(listed["encoding"]))


def result_of(vector: Json, circuits: list[Json]) -> str:
    try:
        verifier = verifier_of(vector, circuits)
        verifier.verify(bytes.fromhex(vector["proof"]))
        require(
            vector.get("sample") in (None, verifier.sample) and vector.get("digest") in (None, verifier.digest.hex()),
            "sample",
        )
    except Refused as reason:
        return str(reason)
    return "valid"


def main() -> None:
    with gzip.open(sys.argv[1], "rt", encoding="utf-8") as file:
        vectors = json.load(file)
    for v in vectors["pages"]:
        front, packs = ceil(v["records"] * v["front_ppm"], 10**6), ceil(v["features"], 252 // 32)
        if page_size(v["records"], front, packs, v["tables"]) != v["page_size"]:
            sys.exit(f"another size of page for {v}")
    results = [result_of({**v, "report_format": int(sys.argv[2])}, vectors["circuits"]) for v in vectors["proofs"]]
    json.dump(results, sys.stdout)


if __name__ == "__main__":
    main()
