# Key generation as a record that is replayed

## The problem

Nobody may ever hold the key, so the members make it together, with the ledger as their only channel. The rest of the system
asks four things of that ceremony. The ledger must run it as a pure function of ordered messages. A member that has lost its
disk must get its share back from its identity and the ledger. A team must be able to check, offline, where the key came
from. And liars must be named in a way that anyone can check.

## A library, or our own

We read drand's kyber (v1.3.3, `share/dkg`), which runs a public randomness beacon. It does not fit:

- It has no ristretto255. We would write that adapter ourselves.
- A complaint is a bare "no" (`Response{DealerIndex, Status}`), which nobody else can check. The dealer answers in a third
  round by publishing the share. On a ledger, an honest dealer who is paused in that round would look like a liar.
- Its state machine belongs to one participant and holds that participant's private key. There is no public record for the
  ledger to keep or a receipt to carry.

We did not go on to judge whether its arithmetic is constant time. Our own is about 1,050 lines on the group that the proofs
already use.

## What we chose

Pedersen's protocol, in two rounds: deals, then reviews. A complaint reveals the Diffie-Hellman point for one share, with a
proof, so everyone can see who lied and the dealer need not answer.

The record stores the messages and no conclusions. Parsing it replays it, through the code that admitted each message. The
other way was to store the derived state as well, which would parse faster but would need a second decoder and a second
checker, and the two could disagree. Replay turned out cheap enough that the ledger can pay it on every message. On one core
of a shared 32-core machine, from bytes to the key and every public share:

| members | record | replay |
| --- | --- | --- |
| 9 of 12 | 10,693 bytes | 3.0 ms |
| 67 of 100 | 555,861 bytes | 59 ms |

A member keeps nothing between rounds. It encrypts its own share to itself like anyone else's, so it can forget its polynomial
as soon as the deal is made, and if it restarts and deals twice, the first deal ordered counts.

A key is stored as the t commitments to the polynomial, not as n public shares. That is shorter (352 bytes for 9 of 12), and
no parser has to check that the shares agree with the key.

## Traps that shaped the format

Each has a test that carries it out.

- **A complaint decrypts.** A liar can deal junk under an honest deal's ephemeral key, shifted by a known amount. Honest members
  complain, and their complaints unpad the honest deal for everyone. So a dealer proves that it knows its ephemeral key.
- **"No complaints" can be replayed.** If complaints leave too few deals, the ceremony takes more and reviews again. A review
  from the first round must not count in the second, so each opens with a hash of the deals that it covers.
- **Refusing the identity can be the bug.** The usual advice is to refuse it everywhere. But the last dealer can decrypt what the
  others dealt to it and make its own share exactly 0. If that made the key invalid, one liar could stop every ceremony.
- **An impossible key is possible.** The first draft panicked if the collective key came out as the identity, reasoning that
  the proofs of knowledge rule it out. They do not when every dealer colludes, and with one member that is easy. A panic there
  would stop the ledger, so the ceremony now fails instead.
- **A malformed deal is not recorded as a lie.** An honest deal for another ceremony looks the same, so its dealer only counts
  as silent.

## What stays weak

Only a member can tell that its share is bad. The review ends at a deadline once a quorum has spoken, or f silent members could
block it, so a member who is away then can be left without a share. It can still prove who did it, and a resharing gives it a
good one. But resharing needs t good shares. With t = 9 of 12, three liars who strand one member and then refuse to help leave
eight, and the consortium needs a new key. That is four faults where three are tolerated, yet the fourth is only an absence at
the wrong moment, so the deadline for reviews should be generous. Deals that anyone can verify would close the gap, at the price
of a range proof on every chunk of every share. We have not built or measured that.

A dealer who speaks last can bias the key. Removing that takes another round and buys nothing for encryption.

## How it was checked

A property test lets up to f of 1 to 7 members lie, accuse or stay silent in any order, through a generation and a resharing. It
requires a key, a share for every honest member, and that no honest member is called a liar. We broke the code in eight ways,
such as skipping a proof or lowering a quorum, and the tests caught each. A throwaway verifier in Python, sharing no code with
the Go but with the same author, gave the expected result on all 54 vectors.
