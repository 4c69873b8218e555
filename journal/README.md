# Journal

One entry for each design decision: the problem, the options with their numbers, the choice, and what we had wrong.
Figures are those of the day on which an entry was written. Start with the first three.

| the job and its speed | |
| --- | --- |
| [main-job.md](main-job.md) | the one job, and the one number, that we steer by |
| [baseline.md](baseline.md) | the first commit that did that job, and its figures |
| [rush.md](rush.md) | the deadline rush, from the baseline onward |
| [width.md](width.md) | what broke with 988 hospitals and with 100 members, short receipts, and what 10,000 would need |
| [desk.md](desk.md) | the tail on one machine: pushing votes, and two changes that gained nothing |
| [overload.md](overload.md) | why more work than cores brought scoring to a stop, and what holds it steady |
| [2027-01-04-capacity.md](2027-01-04-capacity.md) | credit for reports in place of a collapse, where a member's time goes, and why the window stays |

| cryptography | |
| --- | --- |
| [group-and-proof.md](group-and-proof.md) | which proof a report carries, and how members check 470 a second |
| [arithmetic.md](arithmetic.md) | fast field arithmetic on processors without AVX-512 IFMA |
| [inference-proof.md](inference-proof.md) | proving that the counts are the model's results: gnark measured, folding chosen, and what trees cost |
| [2027-01-04-spot-check.md](2027-01-04-spot-check.md) | proving inference on a sample: the old engine against the new, no proof at enrolment, and a prover that cheats |
| [2027-01-04-spot-check-review.md](2027-01-04-spot-check-review.md) | attacks on the spot check and the coin, a second verifier from the text alone, and the three flaws that they found |
| [key-generation.md](key-generation.md) | a key with no dealer, from a record that anyone can replay |
| [threshold.md](threshold.md) | why it takes 9 of the 12 members to decrypt a sum |
| [opening.md](opening.md) | combining shares, and finding the counts in them |

| the ledger and its members | |
| --- | --- |
| [vouching.md](vouching.md) | how blobs are spread and certified beside the ledger |
| [blob-store.md](blob-store.md) | how a member keeps blobs on disk |
| [state-tree.md](state-tree.md) | the Merkle tree that proves every answer |
| [checkpoints.md](checkpoints.md) | why members sign their own checkpoints, in place of a light client |
| [cohort-rule.md](cohort-rule.md) | choosing cohorts so that no subtraction exposes a hospital |
| [2027-01-04-absence.md](2027-01-04-absence.md) | less patience for a silent hospital, against the members' word that its links are gone |
| [recovery.md](recovery.md) | coming back on an old or empty disk without voting twice |
| [slow-members.md](slow-members.md) | staying live when members are slow |
| [syncs.md](syncs.md) | which syncs safety needs, and why a block now waits for four |
| [membership.md](membership.md) | changing the members while the first trust file stays good |
| [2027-01-04-forks.md](2027-01-04-forks.md) | noticing that a quorum was restored from backups |
| [2027-01-04-clocks.md](2027-01-04-clocks.md) | voting with the time that a quorum's clocks have reached |
| [2027-01-04-member-parts.md](2027-01-04-member-parts.md) | the member's four parts, shares that are made again, and damage that the database hides |
| [2027-01-04-crowds.md](2027-01-04-crowds.md) | made-up teams, many addresses, unread answers, and why receipts were late |
| [floods.md](floods.md) | sharing a member's memory and time among parties that may be flooding |

| hospitals and teams | |
| --- | --- |
| [admission.md](admission.md) | judging a model from its graph, so that everyone agrees |
| [sandbox.md](sandbox.md) | running a stranger's model beside patients' records |
| [forests.md](forests.md) | evaluating trees faster than ONNX Runtime, with the same bits |
| [integer-models.md](integer-models.md) | turning an ONNX file into the same integers everywhere, and how many bits they need |
| [proved-scores.md](proved-scores.md) | putting proofs of inference on the ledger and in receipts, without giving a model away |
| [2027-01-04-proved-by-default.md](2027-01-04-proved-by-default.md) | the coin, strides for each tally, how far a figure could move, and time slots for proofs |
| [hospital.md](hospital.md) | the hospital's order of work, its memory and its audit |
| [2027-01-04-running-time.md](2027-01-04-running-time.md) | hiding how long a model takes, and why resting was not enough |
| [2027-01-04-overruns.md](2027-01-04-overruns.md) | models that hog the hospitals, claims that nobody can check, and setting aside |
| [report-cost.md](report-cost.md) | where a report's CPU time went, and how much came back |
| [client.md](client.md) | a client that trusts no one member |
| [web.md](web.md) | a live board that costs a member little, and the verifier in a browser |
| [metrics.md](metrics.md) | 95% intervals from counts alone, and whether they cover |
| [subgroups.md](subgroups.md) | subgroups that no few hospitals hold alone |
| [2027-01-04-amendments.md](2027-01-04-amendments.md) | amending a challenge, a hospital's approval of teams, and its own results |
| [final.md](final.md) | closing a quiet ledger on time, and one cohort for a blind final |
| [python.md](python.md) | a Python package with no verifier of its own, and converters that were silently wrong |
| [operators.md](operators.md) | profiles, health, `doctor`, systemd units and guides that are run |
| [2027-01-04-noise.md](2027-01-04-noise.md) | scores that cannot be probed: where to toss the coin, how to size the budget, and two things that the tests found |
| [training.md](training.md) | joint training as a chain of tallies, with differential privacy |

| the code | |
| --- | --- |
| [2027-01-04-versions.md](2027-01-04-versions.md) | versions, a switch of the rules by a quorum, and the upgrades that this does not allow |
| [2027-01-04-areas-and-programs.md](2027-01-04-areas-and-programs.md) | a tree that shows the design, a program for each party, and the field's own words |

| how we know that it works | |
| --- | --- |
| [benchmark-inputs.md](benchmark-inputs.md) | the benchmark's plan, records, models and counts in the clear |
| [benchmark-driver.md](benchmark-driver.md) | what the benchmark counts, and whether it can fail |
| [playing-faults.md](playing-faults.md) | cutting, slowing and corrupting real nodes without root |
| [history-checker.md](history-checker.md) | an outsider's check of what clients saw against each promise |
| [2027-01-04-history-check.md](2027-01-04-history-check.md) | that check after noise, samples and second scores: a lost coin that held tallies for ever, and which fault tests had eased |
| [end-to-end-tests.md](end-to-end-tests.md) | tests on real processes, and whether they can fail |
| [ledger-review.md](ledger-review.md) | a second reading of the ledger's rules, and the bugs that it found |
| [protocol-review.md](protocol-review.md) | a second verifier, written from the protocol document alone |
| [inference-review.md](inference-review.md) | attacks on the proof of inference, first from its text alone and then on its code |
| [first-use.md](first-use.md) | following the README and guides as a stranger, and what went wrong |
| [2027-01-04-second-use.md](2027-01-04-second-use.md) | the same again after noise and sampled proofs, on real records: what worked, and what was said wrongly |
| [bugs.md](bugs.md) | each bug that got past its author, how it was found, and the fix |
| [2027-01-04-bins.md](2027-01-04-bins.md) | bins of risk that each submission brings, how near they come to scikit-learn, and files that claim gigabytes |
| [2027-01-04-one-integer-model.md](2027-01-04-one-integer-model.md) | one integer model for networks, forests and images, which of 33 entries it proves, and its exact vector evaluator |
| [2027-01-04-two-faced-models.md](2027-01-04-two-faced-models.md) | bounding how far a file can be from the integer model that is proved, and what that leaves open |
| [2027-01-04-rescoring.md](2027-01-04-rescoring.md) | scoring a submission again once the hospitals that it left out are back |
| [2027-01-04-attack-from-outside.md](2027-01-04-attack-from-outside.md) | a second attack from the documents: small files with large circuits, proofs that would not yield, and two scores read two ways |
| [2027-01-04-archive.md](2027-01-04-archive.md) | the archive for closed challenges, and a start and a lost disk at 100,000 scores |
| [2027-01-04-tables.md](2027-01-04-tables.md) | missing values and text categories, proved with no change to the proof |
| [2027-01-04-privacy-review.md](2027-01-04-privacy-review.md) | a hostile reading of the privacy promise: an overrun that skipped the budget, and the same patients under new ids |
