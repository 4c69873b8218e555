"""protocol.md's group and transcripts, on libsodium. A point is its encoding, and a scalar is an integer."""
import functools
import hashlib
import itertools
from collections.abc import Iterable

import rbcl

ORDER = 2 ** 252 + 27742317777372353535851937790883648493
IDENTITY = bytes(32)
G = rbcl.crypto_scalarmult_ristretto255_base((1).to_bytes(32, "little"))
BABY_STEPS = 1 << 14
add, subtract = rbcl.crypto_core_ristretto255_add, rbcl.crypto_core_ristretto255_sub


def times(scalar: int, point: bytes) -> bytes:
    if not rbcl.crypto_core_ristretto255_is_valid_point(point):
        raise ValueError(f"{point.hex()} is no point")
    return rbcl.crypto_scalarmult_ristretto255((scalar % ORDER).to_bytes(32, "little"), point) if scalar % ORDER and point != IDENTITY else IDENTITY


def total(points: Iterable[bytes]) -> bytes:
    return functools.reduce(add, points, IDENTITY)


def combine(scalars: Iterable[int], points: Iterable[bytes]) -> bytes:
    return total(itertools.starmap(times, zip(scalars, points, strict=True)))


def inverse(scalar: int) -> int:
    return pow(scalar, -1, ORDER)


def lagrange(ids: list[int]) -> list[int]:
    return [functools.reduce(lambda a, b: a * b % ORDER, ((k + 1) * inverse(k - i) for k in ids if k != i), 1) for i in ids]


@functools.cache
def small_multiples() -> dict[bytes, int]:
    return {point: m for m, point in enumerate(itertools.accumulate([G] * (BABY_STEPS - 1), add, initial=IDENTITY))}


def logarithm(point: bytes, bound: int) -> int | None:
    """The m with m·G = point, if one is within about the bound."""
    stride = times(BABY_STEPS, G) if point not in small_multiples() else IDENTITY
    for base in range(0, bound + 1, BABY_STEPS):
        if point in small_multiples():
            return base + small_multiples()[point]
        point = subtract(point, stride)
    return None


def words(content: bytes) -> list[bytes]:
    return [content[at:at + 32] for at in range(0, len(content), 32)]


def number(content: bytes) -> int:
    return int.from_bytes(content, "little")


def u64(*values: int) -> bytes:
    return b"".join((value % 2 ** 64).to_bytes(8, "little") for value in values)


@functools.cache
def hash_to_point(label: str, data: bytes = b"") -> bytes:
    return rbcl.crypto_core_ristretto255_from_hash(hashlib.sha512(b"tallyboard/v1/hash-to-group" + u64(len(label)) + label.encode() + data).digest())


class Transcript:
    def __init__(self, protocol: str, **fields: bytes):
        self.hash = hashlib.sha256()
        self.frame(0, "tallyboard/v1", protocol.encode())
        self.append(**fields)

    def frame(self, kind: int, label: str, data: bytes) -> None:
        self.hash.update(bytes([kind]) + u64(len(label)) + label.encode() + u64(len(data)) + data)

    def append(self, **fields: bytes) -> "Transcript":
        """An underscore in a label stands for a hyphen."""
        for label, data in fields.items():
            self.frame(1, label.replace("_", "-"), data)
        return self

    def draw(self, label: str, length: int = 32) -> bytes:
        self.frame(2, label, u64(length))
        seed = self.hash.digest()
        return b"".join(hashlib.sha256(seed + u64(block)).digest() for block in range(-(-length // 32)))[:length]

    def short_challenges(self, label: str, count: int) -> list[int]:
        drawn = self.draw(label, 16 * count)
        return [number(drawn[at:at + 16]) for at in range(0, len(drawn), 16)]

    def challenge(self, label: str) -> int:
        return number(self.draw(label, 64)) % ORDER
