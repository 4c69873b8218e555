# A hostile review of the spot check and the coin

2027-01-04

[The spot check](2027-01-04-spot-check.md) is our own arrangement, and a flaw in it could forge a score. So it was attacked three times: from
[docs/reference/protocol.md](../docs/reference/protocol.md) alone, by writing a second verifier from that text, and then from the code. **This is no peer review, and no formal proof.**

No way was found to pass a false proof. Three flaws were found around it, and each is fixed with a test that failed first.

## What was found

### A snapshot made a member forget whom it had answered

The bound rests on each hospital getting one coin, so a member syncs the first commitment from each seat. It kept those in the ledger's database. A member that is more than
128 blocks behind restores a snapshot, which replaces that database. The documents allowed for forgetting only by a lost disk or a replacement, which are rare. Falling behind is
routine, and a hospital can keep a tally open while it waits: one that scores a submission again waits for every hospital, without limit.

On real nodes, a member that had answered one commitment was stopped for 140 blocks. It then answered a second, and refused the first.

| option | |
| --- | --- |
| give no coin for a tally from before a snapshot | a few routine restores would leave an open tally without a quorum for good |
| a second database | one more log to sync for each request |
| copy them while the snapshot is fetched | right only for as long as a member answers nothing between the copy and its restart |
| **copy them at the next start, before the old database is set aside** | neither database is in use, and a crash only repeats the copy |

The test is `e2e.TestASnapshotGivesNoSecondCoin`.

### A score's words promised more than its noise allows

A sampled score said how far misreported records could move its figure, "even if all hospitals colluded". With noise, which is the default, colluding hospitals have a better
way. They put the greatest noise on the matrix's diagonal. The coin chooses the signs, but a board keeps the best of a team's tries, and among hundreds one has nearly every sign right.

This is a simulation through the real `Mirrored`, `Draw` and `score.Of`: 40 hospitals, 2 million records, ten classes, a width of 63, and the best of 600 tries, nine times over.

| hospitals that lie | gain in accuracy, in points: median (range) |
| --- | --- |
| 0 | 0.21 (0.18–0.23) |
| 1 | 0.24 (0.21–0.27) |
| 3 | 0.39 (0.34–0.42) |
| 10 | 1.0 (0.93–1.2) |
| 40 | 4.5 (3.6–4.5) |

Each of those scores said that accuracy could move by 0.27 points. The threat model knew that hospitals can widen the noise, but the score did not say so. Now every proved
score with noise says how far each lying hospital can move a count, and the threat model has these figures. **The attack itself remains.** A sign for each hospital would
make lies add up as a square root, at [a cost that was weighed and refused](2027-01-04-noise.md). A final has one try, so a ranking with something at stake should rest on one.

### A receipt could have strides that its bound does not cover

The bound on all records is worked out from the stride behind the front. The ledger never makes the front the sparser, but the receipt's verifier did not check that.
A lying quorum could sign a stride of 1 with a front's of 2^24, and the score would say that no record could be misreported. Such a quorum can foresee the coin anyway, so this is small.
The verifier now refuses it: `receipt.TestStridesThatTheBoundDoesNotCoverAreRefused`.

## The second verifier

It was written in Go on `ristretto255` and the generated messages, before any of the proof's code was read. It writes φ out in full and batches nothing, so it shares no shortcut
with ours. It was thrown away afterwards. It agreed at its first run on all of these:

| | |
| --- | --- |
| vectors of the coin | 20 of 20 |
| vectors of the proof, each with its reason, and the digest and sample of the valid ones | 86 of 86 |
| vectors of strides and bounds | 7 and 7 |
| reports in 12 real receipts with noise, at stride 100: linear models, networks and forests, with ten classes or with bins | 72 of 72, with their coins and strides |
| reports in a real receipt with two groupings and a rare class, at strides 4 and 6, and in an exact one | 10 of 10 |
| circuits of random integer models, with numbers up to the limits, compared side by side at a random point | 8,703 of 8,703 |

For the receipts it took each integer model's encoding from our converter, and checked that against the ledger's digest. It did not implement the conversion.

Nothing in the text was wrong. These had to be guessed, and are now said: that each of a toss's contexts is its own `Append`; the fields of the vectors' circuits, the order of a
gate's sides, and that a vector's coin has no toss; that "cut to" never raises a sample; which outcomes a matrix's count has; and that the matrix has counts even where noise keeps it
from being decrypted. The bound's section now also states the joint limit on both zones, on which each figure's leeway relies.

## Attacks that failed

These were followed through on paper and then in the code, unless a test is named.

| attack | why it fails |
| --- | --- |
| choosing a message after the challenge that it must precede | every message enters the transcript as it is read, and each error has a monomial of its own |
| an enrolment or a commitment with a part on G or U, or with entries past its page | z′ and ξ come later, and φ is 0 in the entries that are not in use |
| reciprocals, outcomes or packs in the padding | they meet only powers of η, which come after the D_p, and λ is 0 there |
| no proof at enrolment: false rows, rare records behind the front, packs that overflow | the sum of reciprocals covers every place in every proof, and a bad pack is misreported under every model |
| counts of several groupings that disagree | all are sums of one committed table |
| a witness with a false outcome | each gadget leaves one solution, and no constraint can wrap |
| a model on which an honest hospital fails, as a signal | every width holds; 564,911 runs of `FuzzCircuitAgainstEvaluator` found nothing |
| coins after the seal, which are unlimited, used on a later tally | an id is saved once, even if set aside, and second scores and finalists have ids of their own |
| a second score after the close, under a lowered t | the queue waits until t is over 2f again |
| a finalist that is scored twice | only first scores on the open board are queued |
| a coin under an earlier sharing | the value is the same, and a member's memory is by tally and seat |
| aiming a ciphertext at the coin's point, to have it decrypted | the row proof shows knowledge of each ciphertext's logarithm |
| a share without its noise, or under a second coin | a sum refuses to be shared until its noise is added; a sum under an accused's coin can never be shared; a remade share uses the published coin |
| foreseeing the noise's signs | a share of that coin is made only from a sealed tally in the member's own ledger |
| learning records from a proof, its length or the coin's request | all that is opened is masked, the length follows from public facts, and a commitment's blinders depend on its tally and its outcomes |
| a false receipt after a true one | the remembered sum is found by every record that was read and by the model's file, and a false proof is never remembered |

The last of those had no test in its package for proofs of inference: taking the model's file out of the key, or remembering a false proof, failed none there.
`receipt.TestARememberedSumExcusesNoProofOfInference` fails for both.

## A later reading of three late changes

**Members who are excused from checking.** The count holds for every size of roster, and across a handover, since nobody is excused on an older tally. Every path checks the row proof.
One flaw was found. A vouch that is ordered after the seal counts as a late one, and f+1 of those bring a barred hospital back. Barring can seal a tally at once, so the unchecked
vouches of five excused members could undo the bar that the same false report had earned. The ledger now ignores an excused member's late vouch, which still leaves f+1 honest members who can
give one. `ledger.TestAnExcusedMembersVouchBringsNoLiarBack` failed first. A false proof that is sent only to excused members can also stay off the record of lies, though it never counts.
That remains, and the threat model now says so.

**`LabelEncoder` and missing values.** Random chains of up to four operators (tables, imputers, arithmetic, `Where`, casts and comparisons, with NaN and infinity among the constants)
ended in a sum or a stump. The 7,800 that converted agreed with ONNX Runtime to within 0.002 on all 372 records of a table with gaps, and none panicked. That test was thrown away. The limits on time
and memory, and the operator's cost, were read and not measured.

**Paths to a seal.** Only `sealOver` makes one, and it has two callers. Each checks the budget on the cohort that it seals, and takes that cohort from the rule against subtraction.
A postponed finalist is not checked again, but it has the same share, width and cohort as the one that was. Nothing was found. The accounts of training jobs were not read.

## Left open

- Lies about noise, above. [Each hospital has since been given signs of its own](2027-01-04-cheaper-proofs.md#signs-for-each-hospital).
- A lost disk, an old copy of one or a replaced member still forgets. The published bound does not allow for that, and the threat model says what it adds.
- The arguments for knowledge and for hiding across many proofs are still only sketched.
- Not reviewed: the assembly kernels and `bitfold`, beyond their agreement with the second verifier on real proofs; the conversion from ONNX; and timing, which was not measured.
