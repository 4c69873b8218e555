"""Calls that no command makes: for what is not the caller's due, and with entries that the ledger has had already."""
import collections

from tallyboard.v1 import api_pb2, entry_pb2, state_pb2

from consortium import each
from liars import flipped


class Pryer:
    """A caller is a party's name, or None for a stranger. Those that are allowed show that the call itself is right."""

    def __init__(self, clients, identities):
        self.clients, self.identities, self.members = clients, identities, clients.consortium.members
        self.spoilt = set()

    def try_calls(self, about, saved, calls, allowed, barred):
        for caller in allowed + barred:
            given = [f"{member} by {method}" for member in self.members for service, method, request, kind in calls if member != caller
                     and (self.clients.ask(member, method, request, kind, service=service, identity=self.identities.get(caller)) or kind()).ByteSize()]
            self.clients.history.write("pried", about=about, tally=saved["tally"], caller=caller, allowed=caller in allowed, given_by=given)

    def ask_for_model(self, saved, allowed, barred):
        model = bytes.fromhex(saved["model_sha256"])
        calls = [("Hospital", "GetModel", state_pb2.Number(tally=saved["tally"])), ("Peer", "CopyModel", api_pb2.ModelRequest(hash=model))]
        calls += [("Public", "GetEvidence", api_pb2.EvidenceRequest(tally_id=place, hash=model)) for place in (bytes.fromhex(saved["submission"]), model, b"../models")]
        self.try_calls("models", saved, [(*call, api_pb2.Blob) for call in calls], allowed, barred)

    def ask_for_shares(self, saved, allowed, barred):
        number = state_pb2.Number(tally=saved["tally"])
        self.try_calls("shares", saved, [("Recovery", "RemakeShare", number, api_pb2.RemadeShare), ("Recovery", "GetShares", number, entry_pb2.ShareSet)], allowed, barred)

    def ask_for_an_early_receipt(self, saved, allowed, barred):
        """Which holds shares too."""
        self.try_calls("shares", saved, [("Public", "GetEarlyReceipt", api_pb2.EarlyRequest(tally=saved["tally"]), state_pb2.Receipt)], allowed, barred)

    def entries(self, member):
        blocks = []
        top = self.clients.call("consortium", "consortium", "show")["height"]
        while len(blocks) < top:
            page = self.clients.ask(member, "GetBlocks", api_pb2.BlocksRequest(**{"from": len(blocks) + 1, "to": top}), api_pb2.Blocks, timeout=20)
            blocks += page.blocks
        return [entry for block in blocks for entry in state_pb2.Block.FromString(block).entries]

    def replay(self, rng):
        """Sends some entries of each kind again, as they were and with one bit of the signature or another nonce."""
        def kind(entry):
            return entry_pb2.Entry.FromString(entry_pb2.Signed.FromString(entry).payload).WhichOneof("step")
        members, by_kind, posts = [m for m in self.members if m in self.clients.consortium.processes], collections.defaultdict(list), []
        for entry in self.entries(members[0]):
            by_kind[kind(entry)].append(entry)
        for entry in (entry for alike in by_kind.values() for entry in rng.sample(alike, min(len(alike), 12))):
            true, unsigned, renewed = (entry_pb2.Signed.FromString(entry) for _ in range(3))
            unsigned.signature, payload = flipped(true.signature, rng), entry_pb2.Entry.FromString(true.payload)
            payload.nonce ^= 1
            renewed.payload = payload.SerializeToString()
            self.spoilt |= {unsigned.SerializeToString(), renewed.SerializeToString()}
            posts += [(rng.choice(members), signed) for signed in (true, unsigned, renewed)]
        each(lambda post: self.clients.ask(post[0], "Post", post[1], state_pb2.Moment, timeout=2), posts)
        held = collections.Counter(self.entries(members[0]))
        self.clients.history.write("replayed", sent=len(posts), twice=[kind(e) for e, times in held.items() if times > 1], spoilt=[kind(e) for e in self.spoilt & set(held)])
