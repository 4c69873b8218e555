# Every score proved: the coin, the strides and the words

> **Superseded in part.** Who checks a proof, and the figures for the rush, are [in a later entry](2027-01-04-proved-rush.md).

The old proof of inference covered every record. It cost 209 CPU-seconds a score in the rush, where the machines then managed 0.26 scores a
second against a peak of 11.7, so every headline figure had it turned off. It was last in the history just before `571e313`. This entry is about
how its successor, a spot check, goes through the product. The proof itself is in [protocol.md](../docs/reference/protocol/inference.md#the-proof-of-inference).

| | the old proof | the spot check |
| --- | --- | --- |
| what a score shows | every record's result | the totals exactly, and results on a sample; or every record's, with a stride of 1 |
| at enrolment | a range proof as large as a report's, uploaded to every member and endorsed by a quorum | a few kB of commitments, in the entry itself |
| a hospital's steps | prove, send | commit, get a coin, prove, send |
| what a member keeps | the uploads, with their own repair and discarding | each seat's first commitment, until the seal |

## The coin

**It uses the key that members already share.** A member hashes the point itself, from the tally, the seat and the commitment, so nobody can aim it
at a ciphertext. A second key would have doubled key generation and resharing for no gain. The point depends on the collective key and not on the sharing, so a
coin has the same value after a change of members, and its old proof still passes.

**The proof of a coin states its point.** Otherwise a member would interpolate 40 coins for each score, with a multiplication of nine points for each. Stated,
it is one more equation in the batch, on points that are there already. On one core with IFMA a share takes 0.19 ms to make, a hospital's check of nine
0.49 ms, and a member's check of 40 coins 7.2 ms.

**Our first version was wrong below the default threshold.** Its proof held t shares, which is all that the value needs. But at t = 7 of 12 a hospital
with three liars needs only four honest members for a coin, and there are nine, so it could have two. The proof now holds a quorum's shares, and t must be over 2f.
Nothing failed: it turned up while writing down why there is one coin. `proving.ACoinIsProvedOnlyByAQuorum` now guards it.

**Commitments go in the member's database,** and not among the tally's blobs. A blob's file is synced by itself and kept for good. The database's log gives
everyone who is waiting one sync, and the value is deleted at the seal. After the seal any commitment is answered, unrecorded: no sample
matters any more, and a stalled hospital needs a coin for the late report that brings it back.

**Neither lie needs f+1 accusers.** Two signed commitments, or one signed false share, fit in an entry, and the ledger checks them itself.

## Strides belong to the tally

The plan was to fix the stride when a challenge opens. That fails twice. A challenge may open with few records and gain latecomers, and would then prove all of
theirs, in reports that do not fit. And whether a proof fits depends on the model, which is what a final must go by. So the ledger works the strides out
when it begins a tally. With no latecomers and an ordinary model they are the same as at the opening.

The key in a challenge's file is `proof_sample`, since `sample` already names its public data.

## Feature commitments moved onto the ledger

Each report now proves that its sampled records are in range, so nothing is left to prove at enrolment, and the commitments are small enough for an
entry. That removed the upload, the quorum's endorsements and their expiry, a store, and the repair, discarding and rate limit that went with them.
They are a record of their own, since the enrolment is read for every report and they are not.

## How far a figure could move

We considered computing each figure again on the best and the worst table that the bound allows. That triples the cost of every row of a board,
and doubles the bound for accuracy, because both tables spend the allowance once for each class. Closed forms on the matrix cost nothing. A test makes 6,000
random lies: none may move a figure beyond its bound, and for each figure some lie must use 15% of it, so that no bound is vacuous.

## Time slots

The evaluator and the prover run the same instructions whatever the records, but not at the same addresses. On 100,000 records, with all of them alike
against all of them scattered, the best of 15 runs in CPU time, on a busy machine:

| | commit, ms | prove, ms |
| --- | --- | --- |
| linear | 5.3 against 5.6 | 52.6 against 52.6 |
| 100 trees | 37.1 against 39.9 | 170 against 176 |

That is up to 7%, which a team with hundreds of tries could find, so both steps run in time slots. But the same runs' medians were up to twice their best, from other
programs alone. A slot that doubles when it is missed, like a sandboxed model's, would then waste most of a hospital's cores. These grow by a quarter.

Their length cannot be learnt from real proofs, whose time is the secret. A hospital times a proof on made-up records. Its best time was 0.60 of its estimate,
and the real ones' were 0.50 to 0.58 of theirs, so it is a fair guide. Four tries at the start were not enough: on a busy machine they gave 1.31, which
would have made every slot twice too long for good. It now keeps the best of about 24, spread over five minutes.

With slots and without, `desk-proved.json` on a saturated machine had the same waits: a p99 of 24.8 and 23.2 s, one run each. The attack on the coin's request guessed 4 to 9
hospitals of 30 with slots, where chance is 6. It guessed 2 to 8 without them, so **that test is too coarse to show that the slots work.**

## The rush's peak

We cut `rush-private.json` to 40 s at its peak of 11.7 submissions a second, and ran that once after each change.

| | scored within the 40 s, of about 454 | what was full |
| --- | --- | --- |
| every member checks every proof | 153 | the members: 0.32 CPU-seconds a score each, of which 0.13 for proofs of inference |
| a busy member leaves some to the others | 188 | the largest hospital, whose proofs held cores that they did not use |
| proofs under way share a hospital's cores evenly | 253 | one slow machine with several hospitals |
| the same, with long proofs yielding | 282 | the same machine |

**Excused checkers were meant as a last resort, and the first row needed them.** Each tally excuses five members of twelve, and only while they are busy. A quorum
of vouchers then still has four who checked, so one is honest. Row proofs, which protect privacy, are checked by all as before. The price is margin: four liars,
where it took nine, could now get a false proof of inference counted during a rush. The team, who has the model, would still find it in the receipt.
