# R4, at a member: a liar's answers and relays, a hospital's streams and honest models took it past its memory

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A liar's answers took a member to 3 GiB, and so did its compressed relays, and one hospital's 2,000 streams of duties. With gzip refused,
long plain answers still took it to 2.7 GiB. One team's 20 models took it to 1.1 GiB while three peers were paused.

## Cause
Fetches, relays and streams were bounded in number, and not in bytes, or were built before anything was charged.

## Fix
- Answers from peers share 64 MiB, charged to the peer as they arrive. Relays under way share 128 MiB, by peer.
- A relay is charged for its expanded size, and one of a model that is saved and held is not admitted again.
- A hospital has at most 8 streams of duties, and each proof is built in its turn. `Watch` is charged for the records that it follows.
- A receipt's shares are read in the caller's turn on the disk.
- A repair or a rebuild holds 32 MiB of models at once, and stores reports every 4 MiB.
- A share of over 12 KiB is kept only once its tally is sealed, since a liar could send one for every tally in the queue.
- At most 320 MiB of garbage gathers between collections, where 576 MiB could.

[bounds.md](../../docs/reference/bounds.md) lists every such place.

## Tests
These failed without the fix, all in `e2e`: `TestOneLyingMemberCannotExhaustAnothersMemoryWithItsAnswers` (now 110 MiB),
`TestOneLyingMemberCannotExhaustAnothersMemoryWithLongAnswers` (573), `TestOneMembersCompressedRelaysCannotExhaustAnothersMemory` (494),
`TestOneHospitalsDutiesCannotExhaustAMembersMemory` (197) and `TestOneTeamsQuotaCannotExhaustAMembersMemoryWhileItIsRelayed` (562).
`TestAWipedMemberFetchesLargeModelsWithinItsMemory` passed already, and `TestAWipedMemberFetchesOrdinaryModelsWithinItsMemory` went from 831
to 487 MiB. `mesh.TestAPeersLongAnswersGiveWayToAnothers` and `tallies.TestALargeShareIsKeptOnlyOnceItsTallyIsSealed` were run only with the fix.

## Cost
A peer that loses a relay fetches the model once it sees the offer, about half a second later. A wide tally's share that comes before the
seal is sent again after a second. A member under load collects garbage more often. None of this was measured apart.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading found that a stream's short message could hold a long one's buffer: R25, which is fixed. Models of 8 to 32 MiB that state no size were
still fetched into memory, eight at once: R26's fix charges for those. The tests lost only their marks.
