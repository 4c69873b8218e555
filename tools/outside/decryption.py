"""A second verifier of a receipt's key, reports, coin, shares and counts, written from protocol.md. It leaves out the state tree and proofs of inference.

The check made every member's key, so it can also do what takes t of them, and decrypt each report by itself. reports.py judges what it finds."""
import base64
import functools
import glob
import hashlib
import io
import json
from pathlib import Path

from tallyboard.v1 import entry_pb2, state_pb2

from consortium import read
from jobs import shown_records
from liars import consortium_id, derived_secret, digest
from receipts import hash_of_report, restored
from ristretto import ORDER, G, Transcript, add, combine, hash_to_point, lagrange, logarithm, number, subtract, times, total, u64, words
from rowproofs import Layout, Statement, flaw_in

CHUNKS, CHUNK_BITS = 11, 23


class Flaw(Exception):
    pass


def require(holds: object, flaw: str) -> None:
    if not holds:
        raise Flaw(flaw)


class Key:
    def __init__(self, encoded: bytes):
        self.encoded, self.threshold, size = encoded, number(encoded[8:12]), number(encoded[12:16])
        self.commitment = words(encoded[16 + 4 * size:])
        self.public = self.commitment[0]

    def proves(self, member: int, base: bytes, image: bytes, proof: bytes, challenge: int) -> bool:
        """Whether a Chaum-Pedersen proof shows that the image is the member's share times the base."""
        r1, r2, z = words(proof)
        share = combine([(member + 1) ** k for k in range(self.threshold)], self.commitment)
        return times(number(z), G) == add(r1, times(challenge, share)) and times(number(z), base) == add(r2, times(challenge, image))


@functools.cache
def key_shares(record: bytes, blocks: tuple[bytes, ...]) -> dict[int, int]:
    """The shares of the first t members in a key's first ceremony, opened from its deals with their key files."""
    stream = io.BytesIO(record.partition(b"\n")[2])
    def u32() -> int:
        return number(stream.read(4))
    stream.read(u32() + 8)
    threshold, _, size = u32(), u32(), u32()
    members = [(u32(), stream.read(32)) for _ in range(size)]
    stream.read(u32())
    heads = [stream.read(4 + 32 * threshold + 96)[4:] for _ in range(threshold)]
    deals = [entry_pb2.Entry.FromString(entry_pb2.Signed.FromString(entry).payload).dealing.deal
             for block in blocks if any(head in block for head in heads) for entry in state_pb2.Block.FromString(block).entries]
    sealed = [words(next(deal for deal in deals if deal.startswith(head))[len(head):][:64 * CHUNKS * threshold]) for head in heads]
    summed, shares = iter(total(points) for points in zip(*sealed)), {}
    names = {base64.b64decode(card["deal_key"]): card["name"] for card in (json.loads(read(path)) for path in glob.glob("m*/*.card"))}
    for member, deal_key in members[:threshold]:
        secret = Transcript("dkg-deal-key", seed=derived_secret(f"{names[deal_key]}/{names[deal_key]}.key", "deal key")).challenge("secret")
        shares[member] = sum(logarithm(add(times(-secret, next(summed)), next(summed)), threshold << CHUNK_BITS) << CHUNK_BITS * j for j in range(CHUNKS)) % ORDER
    return shares


def pooled(shares: dict[int, int], members: list[int]) -> int:
    return sum(weight * shares[member] for weight, member in zip(lagrange(members), members)) % ORDER


class Receipt:
    def __init__(self, content: bytes):
        self.wire, self.consortium = state_pb2.Receipt.FromString(content), consortium_id()
        self.records = shown_records(self.wire.state_proof.proof)
        self.tally = self.record(state_pb2.Tally, f"tally/{self.wire.tally}")
        panel = self.record(state_pb2.Panel, f"panel/{self.tally.panel}")
        self.challenge = self.record(state_pb2.Challenge, f"challenge/{panel.challenge}")
        self.hospitals = [panel.seats[seat].hospital for seat in self.tally.seal.cohort]
        self.enrolments = [self.record(state_pb2.Enrolment, f"enrolment/{self.tally.panel}/{name}") for name in self.hospitals]
        self.signed_reports = list(restored(self.wire.reports))
        self.reports = [entry_pb2.Report.FromString(entry_pb2.Signed.FromString(report).payload).proved for report in self.signed_reports]
        self.bins = entry_pb2.Submission.FromString(self.tally.submission.payload).bins
        self.stored_key = stored = self.record(state_pb2.CollectiveKey, f"key/{self.challenge.key_epoch}")
        self.result = self.wire.plaintext if self.wire.HasField("plaintext") else self.tally.result
        self.key = Key(dict(zip(stored.sharings, stored.earlier)).get(self.tally.result.sharing, stored.key))

    def record(self, kind: type, key: str) -> object:
        return kind.FromString(self.records[hashlib.sha256(key.encode()).digest()])

    @functools.cached_property
    def layout(self) -> Layout | None:
        """None for a report of a kind that this verifier does not know."""
        spec = self.challenge.spec
        target, *others = spec.targets
        if (self.tally.report_format < 2 or others or not target.classes or (len(target.classes) > 2 and target.bins) or target.HasField("loss")
                or spec.noise.study or self.bins.pair or spec.per_record or len(spec.groupings) > 1):
            return None
        bins = self.bins.final if self.tally.entered and target.final_bins else self.bins
        if target.bins and not bins.edges:
            return None
        return Layout(len(target.classes), len(bins.risks), sum(edge <= (target.threshold or 0.5) for edge in bins.edges), sum(len(g.values) for g in spec.groupings),
                      spec.lanes, spec.noise.withdrawals, self.tally.noise_width)

    def verify(self) -> None:
        """Raises the first flaw."""
        self.verify_reports()
        require(list(map(hash_of_report, self.signed_reports)) == self.tally.seal.reports, "its reports are not the seal's")
        self.verify_decryption()

    def verify_reports(self) -> None:
        for name, enrolment, report in zip(self.hospitals, self.enrolments, self.reports, strict=True):
            context = digest("report", self.consortium, self.tally.id, self.tally.panel.encode(), enrolment.key, enrolment.commitment)
            size = enrolment.records
            flaw = flaw_in(report, Statement(self.key.public, context, self.layout.bounds(size), enrolment.anchors, size, self.layout.constraints(size)))
            require(not flaw, f"the report of {name} fails the check of its {flaw}")

    def verify_coin(self, context: bytes) -> None:
        name, proof = Transcript("coin", key=self.key.public, purpose=b"noise", context=context).draw("name"), self.wire.shares.coin_proof
        shares = {number(proof[at:at + 4]): proof[at + 4:at + 132] for at in range(32, len(proof), 132)}
        for member, share in shares.items():
            challenge = Transcript("coin-share", name=name, key=self.key.encoded, member=u64(member), points=share[:96]).challenge("c")
            require(self.key.proves(member, hash_to_point("coin", name), share[:32], share[32:], challenge), f"the coin's share of member {member} is false")
        point = combine(lagrange(list(shares)), [share[:32] for share in shares.values()])
        require(len(shares) == self.key.threshold and Transcript("coin-value", name=name, V=point).draw("value") == self.result.coin, "its coin is not that of the shares")

    def summands(self, enrolment: object, report: bytes) -> list[bytes]:
        """What one hospital adds to each A of the sum, and then to each B."""
        layout, points = self.layout, words(report)
        signs = number(Transcript("noise-signs", coin=self.result.coin, hospital=enrolment.key).draw("signs", -(-layout.noise.size // 8)))
        both = []
        for half, mirror in [(points[::2], times(0, G)), (points[1::2], times(8 * layout.noise_width, G))]:
            for j, position in enumerate(layout.decrypted.ravel()):
                point = add(half[position], half[layout.adjustments.flat[j]]) if layout.withdrawals else half[position]
                if layout.noise_width:
                    noise = half[layout.noise[j]]
                    point = add(point, subtract(mirror, noise) if signs >> j & 1 else noise)
                both.append(point)
        return both

    def verify_decryption(self) -> None:
        context, count = digest("sum", self.consortium, self.tally.id, *self.tally.seal.reports), self.layout.decrypted.size
        if self.layout.noise_width:
            self.verify_coin(context)
        summed = [total(points) for points in zip(*map(self.summands, self.enrolments, self.reports))]
        name = Transcript("sum", context=context, key=self.key.encoded, A=b"".join(summed[:count])).draw("digest")
        roster, shares = self.record(state_pb2.Roster, "roster"), {}
        for signed in self.wire.shares.shares:
            member = next(m.id for m in [*roster.members, *roster.retired] if m.card.key == signed.author)
            proved = entry_pb2.Share.FromString(signed.payload).proved
            transcript, shares[member] = Transcript("share", sum=name, member=u64(member), D=proved[:-96]), words(proved[:-96])
            e = transcript.short_challenges("e", count)
            challenge = transcript.append(R=proved[-96:-32]).challenge("c")
            require(self.key.proves(member, combine(e, summed[:count]), combine(e, shares[member]), proved[-96:], challenge), f"the share of member {member} is false")
        weights = lagrange(list(shares))
        plaintexts = [subtract(b, combine(weights, parts)) for b, parts in zip(summed[count:], zip(*shares.values()))]
        require(plaintexts == [times(m, G) for m in self.result.counts], "its counts are not the plaintext of the sum")

    def key_shares(self, blocks: tuple[bytes, ...]) -> dict[int, int]:
        return key_shares(self.record(state_pb2.Ceremony, f"ceremony/{self.stored_key.sharings[0]}").record, blocks)

    def decrypt(self, report: bytes, shares: dict[int, int]) -> dict[str, list]:
        secret, points = pooled(shares, list(shares)), words(report[:64 * self.layout.size])
        require(times(secret, G) == self.key.public, "t shares do not give its key")
        values = [logarithm(subtract(b, times(secret, a)), 1 << 20) for a, b in zip(points[::2], points[1::2])]
        return ({part: [values[j] for j in getattr(self.layout, part).flat] for part in ("matrices", "histograms", "lanes", "adjustments", "noise")}
                | {"randomness": [a[:8].hex() for a in points[::2]]})


def examine(path: str, blocks: tuple[bytes, ...]) -> dict | None:
    """The fields of an event, or None if the receipt is of a kind that is not known."""
    receipt = Receipt(Path(path).read_bytes())
    if not receipt.layout:
        return None
    found = dict(tally=receipt.wire.tally, counts=list(receipt.result.counts), withdrawals=receipt.layout.withdrawals, flaw=None, reports={})
    try:
        receipt.verify()
        shares = receipt.key_shares(blocks)
        return found | dict(reports={name: receipt.decrypt(report, shares) for name, report in zip(receipt.hospitals, receipt.reports)},
                            fewer_shares_give_the_key=times(pooled(shares, list(shares)[1:]), G) == receipt.key.public)
    except (Flaw, ValueError) as flaw:
        return found | {"flaw": str(flaw)}


def forgeries_that_pass(path: str) -> list[str]:
    """Shows that this verifier can fail. The receipt must have noise."""
    def shifted(content: bytes, word: int) -> bytes:
        return content[:32 * word] + add(words(content)[word], G) + content[32 * word + 32:]
    forged = {name: Receipt(Path(path).read_bytes()) for name in ("randomness", "ciphertext", "commitment", "share", "coin", "count")}
    for name, word in [("randomness", 0), ("ciphertext", 1), ("commitment", 2 * forged["count"].layout.size)]:
        forged[name].reports[0] = shifted(forged[name].reports[0], word)
    signed = forged["share"].wire.shares.shares[0]
    signed.payload = entry_pb2.Share(proved=shifted(entry_pb2.Share.FromString(signed.payload).proved, -2)).SerializeToString()
    forged["coin"].result.coin = bytes(32)
    forged["count"].result.counts[0] += 1
    def passes(receipt: Receipt) -> bool:
        try:
            receipt.verify()
        except Flaw:
            return False
        return True
    return [name for name, receipt in forged.items() if passes(receipt)]
