"""What a receipt holds, read as protocol.md has it. Signatures are checked here, against the cards that the parties made. Proofs are not."""
import base64
import glob
import hashlib
import io
import json
from collections.abc import Iterable, Iterator

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from tallyboard.v1 import entry_pb2, state_pb2

from consortium import read
from jobs import shown_records, varint
from liars import consortium_id, digest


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
        coin = entry_pb2.Report.FromString(entry_pb2.Signed.FromString(report).payload).coin
        for content, size in [(coin.proof[:32], 32), (coin.proof[32:], 132), (coin.path, 32)]:
            pieces |= dict.fromkeys(content[at:at + size] for at in range(0, len(content), size))
        yield report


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
