"""Fronts that also announce submissions which no quorum has seen, and note the models that hospitals ask for before they are saved."""
import contextlib
import hashlib
import random
from collections.abc import AsyncIterator

from tallyboard.v1 import api_pb2, entry_pb2

from liars import Fronts, digest


class Heralds(Fronts):
    """They sign with one member's key alone, and tell no other lie."""

    def forge(self, announced: api_pb2.Announced, rng: random.Random, member: str = "m0") -> api_pb2.Assignment:
        consortium = self.identities[member].consortium_id
        tally = announced.announcement.tally
        submission = entry_pb2.Submission.FromString(tally.submission.payload)
        submission.model = tally.proof.integer_model = hashlib.sha256(submission.model).digest()
        tally.submission.CopyFrom(self.identities[tally.team].sign(submission))
        tally.id = digest("submission", consortium, tally.submission.author, submission.challenge.encode(), submission.model, submission.bins.SerializeToString())
        own = entry_pb2.Endorsement(member=int(member[1:]), signature=self.identities[member].key.sign(digest("announcement", consortium, announced.announcement.SerializeToString())))
        endorsements = {"alone": [own], "repeated": [own] * len(announced.endorsements), "another's": list(announced.endorsements),
                        "in others' names": [entry_pb2.Endorsement(member=e.member, signature=own.signature) for e in announced.endorsements]}
        self.told(member, "announcement", how := rng.choice(list(endorsements)), submission=tally.id.hex())
        return api_pb2.Assignment(announced=[api_pb2.Announced(announcement=announced.announcement, endorsements=endorsements[how])])

    async def call(self, member: str, caller: tuple, headers: dict, request: bytes) -> AsyncIterator:
        if headers[":path"].endswith("/GetAnnouncedModel"):
            self.history.write("early start", node=caller[0], submission=api_pb2.AnnouncedModelRequest.FromString(request).submission.hex())
        async with contextlib.aclosing(super().call(member, caller, headers, request)) as parts:
            async for part in parts:
                yield part

    def assignments_after(self, hospital: str, true: api_pb2.Assignment) -> list[api_pb2.Assignment]:
        rng = random.Random(hospital.encode() + true.SerializeToString())
        return [self.forge(announced, rng) for announced in true.announced if rng.random() < 0.4]  # a hospital then heeds none for a while, so not always
