"""False deals in key generation. The member is down, so that its true deal is not heard first, and they are signed with its key."""
from cryptography import x509
from tallyboard.v1 import entry_pb2, state_pb2

from consortium import until
from liars import Identity, consortium_id, flipped
from pry import Pryer

KINDS = ["its old deal", "another's old deal", "its old deal, flipped", "its old deal, cut short", "zeros", "random", "empty", "another's new deal"]


class Dealer:
    def __init__(self, clients, member):
        self.clients, self.member, self.consortium = clients, member, clients.consortium
        self.identity = Identity(member, consortium_id(), x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, member)]))
        self.key = self.identity.sign(entry_pb2.Entry()).author

    def deals(self, witness):
        """Each deal in the blocks, in order: its ceremony, whether it is this member's, and its bytes."""
        signed = map(entry_pb2.Signed.FromString, Pryer(self.clients, {}).entries(witness))
        dealings = [(entry_pb2.Entry.FromString(s.payload).dealing, s.author) for s in signed]
        return [(dealing.ceremony, author == self.key, dealing.deal) for dealing, author in dealings if dealing.HasField("deal")]

    def make(self, how, deals, rng):
        size = 32 * self.consortium.quorum + 96 + 2400 * len(self.consortium.members)
        if how.startswith("another's"):
            return [deal for _, is_own, deal in deals if not is_own][-1]
        if how.startswith("its"):
            own = next((deal for _, is_own, deal in deals if is_own), deals[0][2])  # it may not have been needed so far
            return flipped(own, rng) if how.endswith("flipped") else own[:rng.randrange(size)] if how.endswith("short") else own
        return {"zeros": bytes(size), "random": rng.randbytes(size), "empty": b""}[how]

    def post(self, ceremony, how, deal, members, rng):
        """Sends a deal until a member says that it is in a block. The ceremony need not have begun."""
        def is_taken():
            entry = entry_pb2.Entry(nonce=rng.getrandbits(64), dealing=entry_pb2.Dealing(ceremony=ceremony, deal=deal))
            return self.clients.ask(rng.choice(members), "Post", self.identity.sign(entry), state_pb2.Moment) is not None
        until(is_taken, 30, step=0.02)
        self.clients.history.write("lie", node=self.member, about="deal", how=how, ceremony=ceremony)
