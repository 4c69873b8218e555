"""A second client, as api.md describes one. It signs what the command line would not, so that the verdict is the members'."""
import random
import ssl
import time

from cryptography import x509
from google.protobuf import json_format
from tallyboard.v1 import api_pb2, entry_pb2, state_pb2

from clients import Clients
from consortium import API_PORT, each, read
from liars import Identity, consortium_id


def card(path: str) -> entry_pb2.Card:
    return json_format.Parse(read(path), entry_pb2.Card(), ignore_unknown_fields=True)


class Signer:
    """It has the keys of the teams and the organiser. `about` names the promise that a request tries, and `due` says whether it must count."""

    def __init__(self, clients: Clients) -> None:
        self.clients, self.members, self.history = clients, clients.consortium.members, clients.history
        subject = x509.load_pem_x509_certificate(ssl.get_server_certificate((clients.consortium.network.address["m0"], API_PORT)).encode()).subject
        self.identities = {team: Identity(team, consortium_id(), subject, "teams") for team in clients.consortium.teams}
        self.identities["organiser"] = Identity("organiser", consortium_id(), subject, ".")

    def entry(self, party: str, expires_ms: int = 0, **step) -> entry_pb2.Signed:
        """The field of a oneof comes last, whatever its number."""
        return self.identities[party].sign(entry_pb2.Entry(nonce=random.getrandbits(64), expires_ms=expires_ms), entry_pb2.Entry(**step))

    def invitation(self, challenge: str, team: entry_pb2.Card | dict, expiry: float = 0) -> entry_pb2.Signed:
        return self.entry("organiser", invite={"challenge": challenge, "team": team}, expires_ms=int(expiry * 1000))

    def submission(self, team: str, challenge: str, model: str, size: int = 0, expiry: float = 0) -> entry_pb2.Signed:
        return self.identities[team].sign(entry_pb2.Submission(challenge=challenge, model=bytes.fromhex(model), model_bytes=size, day=int(time.time() // 86400),
                                                               expires_ms=int((expiry or time.time() + 600) * 1000)))

    def entries(self, step: str | None = None) -> list[entry_pb2.Signed]:
        """Those in the blocks, or those of one kind."""
        top = self.clients.call("consortium", "consortium", "show")["height"]
        blocks = next(blocks for member in self.members if len(blocks := self.clients.blocks_of(member, top)) == top)
        entries = [entry_pb2.Signed.FromString(entry) for block in blocks for entry in state_pb2.Block.FromString(block).entries]
        return [signed for signed in entries if not step or entry_pb2.Entry.FromString(signed.payload).HasField(step)]

    def post(self, about: str, what: str, signed: entry_pb2.Signed, due: bool) -> None:
        before, failures = self.entries().count(signed), []
        each(lambda member: self.clients.ask(member, "Post", signed, state_pb2.Moment, timeout=20, failures=failures), self.members)
        self.history.write("posted", about=about, what=what, due=due, counted=self.entries().count(signed) > before, failures=failures)

    def submit(self, about: str, signed: entry_pb2.Signed, model: bytes, due: bool) -> None:
        request = api_pb2.SubmitRequest(submission=signed, model=model)
        answers = each(lambda member: self.clients.ask(member, "Submit", request, state_pb2.StateProof, timeout=20), self.members)
        self.history.write("posted", about=about, what="a submission", due=due, counted=any(answers))

    def choose_without_end(self, saved: list[dict], most_bytes: int) -> None:
        """A team chooses each of its submissions in turn, until no member takes the next choice."""
        began, team, sent, revision = time.time(), saved[0]["team"], 0, 1
        while sent < most_bytes:
            signed = self.entry(team, choose={"submission": bytes.fromhex(saved[revision % len(saved)]["submission"]), "revision": revision})
            if not any(self.clients.ask(member, "Post", signed, state_pb2.Moment, timeout=20, identity=self.identities[team]) for member in self.members):
                break
            sent, revision = sent + signed.ByteSize(), revision + 1
        self.history.write("endless choices", began=began, bytes=sum(kept.ByteSize() for kept in self.entries("choose") if kept.author == signed.author))

    def upload(self, team: str, member: str, signed: entry_pb2.Signed, data: bytes = b"") -> int:
        """Sends the start of a submission's model, or with no data only asks. Returns how much the member says that it holds."""
        identity, stated = self.identities[team], entry_pb2.Submission.FromString(signed.payload)
        ticket = identity.sign(api_pb2.UploadTicket(member=card(f"{member}/{member}.card").key, model=stated.model, model_bytes=stated.model_bytes)).signature
        held = self.clients.ask(member, "PutPart", api_pb2.ModelPart(ticket=ticket, submission=signed if data else None, data=data), api_pb2.Held, timeout=20, identity=identity)
        return held.bytes if held else 0
