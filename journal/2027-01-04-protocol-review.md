# A second reading of the protocol

`docs/reference/protocol.md` claims to be enough to write a verifier, and the row proof has had no peer review. So a hostile
review built a verifier from the document, then attacked the text, and only then read the code. This is one
reader's check, and no substitute for that peer review. Figures are from a shared 32-core machine.

## A verifier from the document alone

It is one throwaway file of Python, with its own ristretto255 and Protocol Buffers, and a library only for hashes and
Ed25519. Its sources were the document, the `.proto` files and the vectors.

| input | result on the first run |
| --- | --- |
| 95 row proof vectors, 82 of which must fail | the same reason for each, and the same intermediate values |
| 48 vectors of sums and shares, 45 of which must fail | the same verdicts, for the same flaws |
| 54 vectors of key generation, 48 of which must fail | the same verdicts, keys, key shares and lies |
| 39 receipts of the smoke workload, with 2 and 10 classes | all good; one of them was refused with each of 8 flipped bits |

No equation or hash input was wrong. But the verifier passed on five guesses, which the document now settles:

- the order and signs of the terms in a scoring statement, which are hashed, and were given only as equations or in words;
- that a vector's index past the report's ciphertexts does not run on into the anchors;
- that all reports in a sum open the same number of counts;
- how many keys a closed subtree counts as;
- that a share's member is found by its author's key.

It also did not say what the vectors' `reason` and `faults` mean, or that Go's Ed25519 accepts an R or a key of small order.
A verifier on a stricter library could be made to refuse a receipt that members accept. No receipt here had more lanes than
records, a lane for each record or a reshared key, so those parts were only compared with the code.

## Attacking the text

No attack on the row proof, the shares or key generation came of it. Every challenge follows all that it must bind, the
degrees in the soundness argument are right, and each value that is sent has a mask of its own. Three things were overstated
or missing.

**"8 colluders learn nothing" was true of their key shares, and not of the members.** Four members can admit made-up
hospitals. Six are all that two quorums have in common, so they can fork the ledger and have one tally sealed with two
cohorts. Three honest members on each side then bring each sum to 9 shares, and the difference can be one hospital's counts.
The threat model assumed at most f liars, but its table and the README promised more, and it said of more than f only that
they can stop the service. This is by reasoning; we did not stage the fork. [threshold.md](2027-01-04-threshold.md) counts colluders
who only pool their shares.

**The hiding argument covered a report, and not the sums that are opened.** Members decrypt sums that hold a dishonest
hospital's ciphertexts. That is safe because it knows their randomness, but extracting from many dependent proofs takes more
than rewinding. The document now names the assumption.

**The table of mistakes lacked two:** a context that does not name the prover, and leaving out the `randomness` equation,
without which nothing constrains A_j. Each now has a test that carries it out. Shares had such tests and no table.

## The code

**Constant time.** Reading found no branch or index on a secret. As a check, we counted how often each basic block ran,
the curve library's included, while proving 200 counts that were all 0, all at their bounds, and random. All 376 blocks
that ran had the same counts. The first try of this compared three empty profiles, and agreed too. In the machine code of
the four routines that select by secret bits, the only conditional jumps are for loops, bounds and public sizes. Shares and
deals were only read. Nobody has measured timing on a quiet machine.

**Assembly against portable code.** They agreed on 200,000 encodings, most of them at the edges of the field, and on 2,000
sums of up to 300 terms with identities, repeated and opposite points, and extreme scalars. But `make test` ran the vectors
only on whichever path the machine had. It now runs them with `-tags purego` too.

**Speed** on one core, as the median of three runs, in units of `BenchmarkScalarMult` from the same run:

| path | unit | prove (limit 400) | verify in a batch (limit 130) |
| --- | --- | --- | --- |
| AVX-512 IFMA | 70 µs | 13.8 ms, 196 | 0.98 ms, 14 |
| IFMA turned off | 72 µs | 19.8 ms, 276 | 7.0 ms, 98 |
| `-tags purego` | 62 µs | 13.7 ms, 221 | 7.3 ms, 118 |

The machine was busy. Proving does not use IFMA, so the spread in that column is noise, and the three runs of the last cell
went from 74 to 125.

## A fuzz failure with no input

`FuzzDecodeScalar` had once failed at its time limit and saved nothing. 40 runs of 1 s did not repeat that. Of 1,075 runs of
150 ms, six at a time, 25 failed, all with `context deadline exceeded`. The fault is in Go 1.26's fuzzer
([issue 75804](https://go.dev/issue/75804)). It ignores its own deadline only if a child context has the same error, and it
can wake before the child has been cancelled. The first failure's message was not at hand, so this is the likely cause of it.

`make fuzz` runs every target, and passes over exactly that message. It recognised all 25, and still fails on a target that
panics or that fails with the same words. Its first version gave two targets 7 and 99 inputs in 5 s, because the fuzzer
spent the time shrinking an input. With shrinking limited they get 182,000 and 91,000.
