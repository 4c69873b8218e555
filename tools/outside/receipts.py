"""What a receipt holds, read as protocol.md has it. Signatures are checked here, against the cards that the parties made. Proofs are not."""
import base64
import glob
import hashlib
import io
import json
import math
import struct
from collections.abc import Iterable, Iterator

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from tallyboard.v1 import entry_pb2, state_pb2

from consortium import read
from jobs import shown_records, varint
from liars import consortium_id, digest, first_field, opened_report


def signer(names, signature, text):
    """Of those names, by their keys, the one that signed a text, or None."""
    for key, name in names.items():
        try:
            Ed25519PublicKey.from_public_bytes(key).verify(signature, text)
            return name
        except InvalidSignature:
            continue
    return None


def restored(reports: Iterable[bytes]) -> Iterator[bytes]:
    """Each report whole, though the receipt may hold it abridged."""
    pieces = {}  # as a set in order
    for report in reports:
        if report[0] == 0:
            stream, numbered = io.BytesIO(report[1:]), list(pieces)
            report = stream.read(varint(stream))
            while stream.tell() < len(stream.getvalue()):
                report += numbered[varint(stream)] + stream.read(varint(stream))
        coin = opened_report(report).coin
        for content, size in [(coin.proof[:32], 32), (coin.proof[32:], 132), (coin.path, 32)]:
            pieces |= dict.fromkeys(content[at:at + size] for at in range(0, len(content), size))
        yield report


PRIMES = [n for n in range(2, 312) if all(n % d for d in range(2, math.isqrt(n) + 1))]
ROUND_CONSTANTS = [int(math.cbrt(p) % 1 * 2 ** 32) for p in PRIMES]


def hash_of_report(report: bytes) -> bytes:
    """SHA-256 of the whole report. Where its attachment is left out, that goes on from the state in its place, by FIPS 180-4."""
    if report[0] >> 3 != 14:
        return hashlib.sha256(report).digest()
    state, rest = first_field(report)
    words, total = struct.unpack(">8I", state[:32]), int.from_bytes(state[-8:]) + len(rest)
    padded = state[32:-8] + rest + b"\x80" + bytes((55 - total) % 64) + (8 * total).to_bytes(8)
    def turn(x: int, n: int) -> int:
        return (x >> n | x << 32 - n) & 0xFFFFFFFF
    for block in struct.iter_unpack(">16I", padded):
        w = list(block)
        for _ in range(48):
            w.append((w[-16] + (turn(w[-15], 7) ^ turn(w[-15], 18) ^ w[-15] >> 3) + w[-7] + (turn(w[-2], 17) ^ turn(w[-2], 19) ^ w[-2] >> 10)) & 0xFFFFFFFF)
        a, b, c, d, e, f, g, h = words
        for k, word in zip(ROUND_CONSTANTS, w, strict=True):
            t = h + (turn(e, 6) ^ turn(e, 11) ^ turn(e, 25)) + (e & f ^ ~e & g) + k + word
            a, b, c, d, e, f, g, h = (t + (turn(a, 2) ^ turn(a, 13) ^ turn(a, 22)) + (a & b ^ a & c ^ b & c)) & 0xFFFFFFFF, a, b, c, (d + t) & 0xFFFFFFFF, e, f, g
        words = [(x + y) & 0xFFFFFFFF for x, y in zip(words, (a, b, c, d, e, f, g, h))]
    return struct.pack(">8I", *words)


def contents(path):
    with open(path, "rb") as file:
        receipt = state_pb2.Receipt.FromString(file.read())
    records, certificate, consortium = shown_records(receipt.state_proof.proof), receipt.state_proof.certificate, consortium_id()
    names = {base64.b64decode(card["key"]): card["name"] for card in (json.loads(read(path)) for path in glob.glob("[mh]*/*.card"))}
    def record(kind, key):
        return kind.FromString(records.get(hashlib.sha256(key.encode()).digest(), b""))
    def prover(kind, signed):
        payload = kind.FromString(signed.payload)
        if payload.tally == receipt.tally and payload.proved:
            return signer({signed.author: names.get(signed.author)}, signed.signature,
                          digest("signed", consortium, kind.DESCRIPTOR.name.encode(), hashlib.sha256(signed.payload).digest()))
    reporters = [prover(entry_pb2.Report, entry_pb2.Signed.FromString(report)) for report in restored(receipt.reports)]
    panel = record(state_pb2.Tally, f"tally/{receipt.tally}").panel
    enrolments = {name: record(state_pb2.Enrolment, f"enrolment/{panel}/{name}") for name in filter(None, reporters)}
    return dict(tally=receipt.tally, reporters=reporters, sharers=[prover(entry_pb2.Share, share) for share in receipt.shares.shares],
                certifiers=[signer(names, e.signature, digest("checkpoint", certificate.checkpoint.SerializeToString())) for e in certificate.endorsements],
                enrolled={name: dict(commitment=e.commitment.hex(), records=e.records) for name, e in enrolments.items()})
