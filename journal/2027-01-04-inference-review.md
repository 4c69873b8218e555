# A hostile reading of the proof of inference

> **Superseded.** This reviewed the proof that [the spot check](2027-01-04-spot-check.md) replaced.

The proof of inference has had no peer review. So a hostile reading tried to break it, first from
`docs/reference/protocol.md`, `docs/reference/models.md` and `docs/explanation/threat-model.md` alone. The findings were written down before any Go source
was opened. This is one reader's check, and no substitute for that peer review. Figures are from a shared 32-core machine.

**No way was found to prove a false count, or to learn about a record from a proof.** The text was ambiguous in one place
that mattered, and the system around the proof had four flaws.

## From the text alone

A throwaway verifier and prover were written in Python, with libsodium for the group. On its first run the verifier gave
all 35 vectors their result, each refusal for the same reason. Its prover then tried these on an enrolment with counts.
The Go verifier later gave the same verdict on each, so it also accepts proofs from a prover that shares no code with it.

| attempt | result |
| --- | --- |
| a row in the padding; half a record in each row; rows of 2 and −1; a feature one above its range | `constraints` |
| D_1 made to fit false ciphertexts | `constraints` |
| a multiple of U, of G, or of a generator past the strip, added to the commitment | `opening` |
| with the secret key known, false counts hidden in A, so that B opens to the true ones | `counts` |
| anything in an unused slot; a feature out of range in the padding | valid, with true counts, as the text says |

| | finding | what was done |
| --- | --- | --- |
| 1 | "If X has a part outside gates" could mean as written, or after terms cancel. No vector decided it. Nor was it said whether a class with no rows gets a gate. | The text says that nothing is simplified away, and a 36th vector holds a verifier to it. See below. |
| 2 | Validity left out the number of weights, cuts beside several scores, a linear model's shift, and which sums must be within 2^60. "Two classes" seemed to rule out two scores. | All are listed. |
| 3 | The bound against wrapping modulo ℓ rested on a limit that only the code defines, and that was said to play no part in soundness. | It rests on the numbers of wires and gates, and is 2^214. |
| 4 | The algebraic prover was said to know its points in terms of the generators, but it has also seen PK and other hospitals' points. And truth is not knowledge: nothing argued that a copy of another's commitment is useless. | Both are argued, the second only in outline. |
| 5 | Nothing was said of rollback. | An old disk is safe. An image of memory that is resumed twice may not be, and the text says so. |
| 6 | A hospital chooses N, up to 2^24, and the proof grows with it. | This led to flaw A. |
| 7 | The text did not say how the proof sits in a report, the ledger or a receipt, and the threat model did not know of it. | Their author was writing those sections, which were then read with the code. |

**The error bound holds.** The worst single challenge is ρ, at (J + L)/ℓ ≤ 2^15/ℓ < 2^−237. No message separates y from α, so
their chances add, but R + M + the constraints is under 2^15 too.

Tried on paper, in vain: errors that cancel between chunks, or between a count and a constraint; a challenge drawn before
something that it must bind, or a field left out of the hash; ties between classes, and empty or equal bins; a leaf above the
depth being checked; thresholds outside a feature's range; the two ways to write a feature's bits; enrolled strips read with
another S; and, for hiding, a count of the blinders against every message, over many models and one commitment.

## From the code

**Finding 1 was real.** The Go prover made 600 proofs of small degenerate models: ranges of one value, weights of 0 and 2^60,
shifts of 60, trees of one leaf, classes with no rows, 1 to 130 records, more lanes than records. It never failed, and the Python
verifier refused 5 of them. The code adds the gate even when its input comes to 0. With the new wording, all 600 agree.

Each flaw below has a test that failed before the fix.

| | flaw | fix | test |
| --- | --- | --- | --- |
| A | A hospital could enrol 16.7 million records, but a member read at most 4 MiB. A 32-250-10 network needs 5.0 MB at 2 million records, and the worst report was 61 MB. So a team could have made the largest hospitals absent with one model. | Such a test set has at most 2^20 records, and members read 8 MiB. | `proving.WhoeverCanEnrolCanSendAnyProof` |
| B | A hospital could send 4 false reports a second, a rate chosen when one took milliseconds to refuse. A false proof for the 32-64-10 network took 0.26 s alone, and made a batch of 32 take 1.4 s in place of 0.6. That is 1 to 3 cores of every member, for one liar. | 8, and then one in 5 s. Each is charged even into debt, so sending many at once gains nothing. | `e2e.InferenceIsProved`, `fair.ADebtIsWaitedOut` |
| C | A receipt passed with no proof on a challenge that requires them. It took a lying quorum, and the score was shown as not proved. | It fails at `inference`. | `receipt.ASignedFalseStateFails` |
| D | Looking up labels was not counted as work when a model is made integer. A file of 1.7 MB took 0.45 s, after 11 ms of admission, and a refusal costs no quota. | It is counted. | `rounding.LookingUpLabelsCountsAsWork` |

With B in place, 4 members and 10 hospitals took 75 proved models while one hospital cheated for 20 s. Its 13 lies went on record,
and no promise was broken.

**The weights' secrecy hangs on one hash input.** The verifier's check is linear in the model's coefficients, and a receipt has a proof from
each hospital. Outsiders cannot set up those equations only because the challenges depend on the whole model. Hashing the ledger's
digest in its place would look like a harmless saving. The text now forbids it.

Three more were left at first, and are taken up in [bugs.md](2027-01-04-bugs.md#the-gaps-that-were-left-open): a hospital could enrol for a final after
it had run every finalist, columns were not tied to the salted hash of the records, and columns that were never enrolled were kept.

Tried in vain:

- A model that is admitted as provable, but whose statement is over a limit, so that no hospital can prove it. Admission does not
  check J·O ≤ 2^20, but a layout opens at most 10,000 counts, of at most 100 classes.
- A report that counts, or a share that is made, without its proof: after a restart, by a fetch from a peer, as a late report or in
  a final. All go through one function, and columns can reach it only as a type that a passed proof makes.
- Columns moved to another hospital, challenge or number of records, through the members' cache or an endorsement.
- A liar who vouches first for no proof. That makes an offer of its own, which no honest member joins.
- A fused multiplication, a NaN or an order of a map in the rounding, by which members could disagree.
- A panic in the rounding: 90 s of each of its two fuzz targets, and 50,000 admitted random graphs with trees, batch
  normalisation, three classes, infinities and NaNs.
- A prover's failure or time that depends on a record. No sum overflows within the model's bounds. This was by reading, with no
  measurement of timing, and the vector assembly in `internal/crypto/group` was not read.
