# L4: liars and one slow honest member lost the collective key for good

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A liar dealt bad shares to whoever missed ten seconds of a ceremony. Once the liars fell silent, the honest members held 8 of the 9 shares
that decrypting and resharing both need.

## Cause
Only a member could tell that its own share was bad, and a deadline ended the round of reviews without it.

## Fix
Anyone can verify a deal. Each share is cut into 11 chunks of 23 bits, which a row proof encrypts and proves small, and a Chaum-Pedersen
proof ties their sum to the commitment. The first t good deals finish a ceremony. Reviews, complaints, the timer, stranding and rescue are gone.
Each dealer is heard once, even after the end, and a bad deal goes on record. The ciphertexts have state records of their own, so receipts
do not carry them. Deals have their own size limit, which fits 256 members.

## Tests
`NineHonestMembersCanDecryptAfterOneOfThemWasPaused`, `OneLiarCannotHoldTheKeyOfFoundersWhoStartLate`,
`ThreeLiarsAndOneRestartCannotTakeAKeyThatIsInUse` and `OneLiarAndLateReviewsDoNotLoseTheKeyForGood` were each seen to fail first. New:
`WhoeverIsAwayHoldsAShareAndLiarsCanBeReplaced`, `ADealFitsAmongTheMostMembersAndNothingElseMayBeAsLarge`, and in `dkg` a dealer that
changes its own deal: `ADealerCannotWrongAMember` (13 lies), `ADealerCannotChangeAnyWordOfItsDeal`,
`ADealerCannotChooseTheRandomnessThatFitsAWrongShare`, `EveryShareThatIsProvedCanBeOpened` and `AChunkOutOfBoundsEndsTheSearch`.

Tests that changed:
- The four above lost their rounds of reviews, and the bad deal now comes first. The third starts its resharing by a motion, since no complaint
  can. The fourth wants all 11 honest shares where it wanted 9, and always tries the replacement. `AStrandedMemberGetsAShareByItself` now needs no help.
- In `dkg`, the vectors and scenarios were made anew. `ComplaintIsNoDecryptionOracle`, `ComplaintCannotFrameDealer`, `FuzzAddReview`,
  `late-complaint.txt` and `more-deals.txt` went with complaints; `away.txt` and the lies above take their place. `AnyMinorityOfFaults` now wants a share for every member.
- `key-lying.txt` and `key-silent.txt` were rewritten. `new-key.txt`, `replacement.txt` and `replays.txt` lost their reviews, and the newcomer sends `ready`.
- Set-ups that sent reviews no longer do: in `simulation`, `mixed`, `membership`, `tallies`, and one hostile entry in `e2e`.
  `tallies.ItDealsAndReviewsInKeyGeneration` is now `ItDealsInKeyGeneration`.

## Cost
Formats of deals, records and state changed. On a busy machine, with three runs each:

| members | one deal | making it | its check | the record in each receipt | sealed shares in the state |
| --- | --- | --- | --- | --- | --- |
| 12 | 29 kB | 35 ms | 5 ms | 4 kB, from 11 kB | 76 kB |
| 100 | 242 kB | 250 ms | 54 ms | 154 kB, from 560 kB | 4.7 MB |

Opening a share takes about 25 ms, once. No ceremony waits for a silent member any more. A large deal is sent again less often.

## What was tried and failed
Waiting for every review lets one silent member hold up every ceremony, and operators who pass over the silent are a deadline again.

## Attempts to break the fix
A hostile reading went through both proofs, the opening of shares, the binding of each hash to its ceremony, dealer and member, deal keys made from
another's, the rules for late, repeated and bad deals, each limit that a large deal meets on its way, and the specification's equations and sizes. It found no break.
It wrote no new forger: the dealers that change their own messages are those of the tests above, which were run again.

The changed tests of the ledger, `simulation`, `mixed` and `e2e` are as strict as those that they replaced. The remade vectors and scenarios were not compared line by line.

In pass 2 the deal was read again as a forger would, for anything left out of a hash, an unchecked length or point, and a replay in another ceremony or for another member. That found nothing.
A second verifier, from the specification, agrees on all 52 vectors: see [X20](X20-stale-documents.md).

Another reading, in pass 2, followed the key through overruled changes, restarted ceremonies, challenges that open during a handover, and lost disks. It found no way to lose it. Nothing was run for this.
