# L5: restoring members as the guide said forked the ledger, and from backups of different ages it never started

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
Three of four members were restored from backups, and the survivor was started first. The three went on from the backups, and published
scores were gone. With a small gap they voted again at old heights, and went on record as liars. Four backups of different ages never started.

## Cause
A member believed only the (f+1)th greatest height that its peers claimed, so up to f survivors counted as liars. A snapshot needed f+1
members with the same state, and blocks with their votes are kept for only 500 heights.

## Fix
- `GetLastVotes` carries the member's last block with its votes. One such proof is believed, and the signer signs nothing up to it. The
  block is part of the proof: a liar could otherwise show votes for a block that nobody else can get, and stop the ledger.
- The proof, and the member's own recalled votes, are kept in the file `shown` and passed on. So the survivor may pause.
- A running member asks for proof from a peer that alone claims to be ahead, as a survivor does that starts late.
- If no f+1 members have a snapshot, one member's is taken: its checkpoint must have the signatures of f+1 present members, and the state of
  consensus is checked against the block. A state is signed only after it is stored, so the latest on a disk may have no certificate. Each
  block is therefore stored with the newest certificate and with the values that it overwrites, and the source reads back through those.
- A proof whose time is before the member's own last block is of a history that was left. It is logged, and not followed.

One thing cannot be checked. A quorum that never hears from the survivor cannot know of it, so the guide says to start survivors first. That is open, as [L220](L220-a-survivor-out-of-reach.md).
No block records whose turn it is to propose, so that is checked against the restored state: see [L56](L56-false-turns.md).

## Tests
`TestNothingIsLostIfTheSurvivorStartsFirst`, `TestMembersThatAreRestoredByTheGuideAreNotRecordedAsLiars` and
`TestALedgerStartsFromBackupsOfDifferentAges`, each seen to fail without the fix. New with the fix: `TestOnePeerThatProvesAHeightIsBelievedAndRemembered`,
`TestAFalseProofKeepsNoMemberFromVoting`, `TestALongerHistoryThatWasLeftIsNotBelieved`, `TestASnapshotFromOneMemberNeedsTheSignaturesOfMoreThanF`,
`TestACertifiedStateCanBeGivenAfterARestart`, `TestOneSurvivorBringsBackMembersOnEmptyDisks`,
`TestASurvivorThatCameFromASnapshotBringsBackRecentBackups` and `TestOneMemberCannotGiveAFalseStateOfConsensus`.

The outside check's `survivor-hiccups`, `most-disks-old`, `most-disks-very-old` and `most-disks-old-of-12` held with seeds 1, 2, 3, 7 and 4242.
Only seed 2 was run again after the last change here, and no fresh seed was run.

Tests that changed: the operators' scripts take their ports from a list, and run side by side. A failed set-up now fails a marked test.
`TestAMemberThatLostItsDiskInMidRoundEndsTheRound` posts its entry directly, since `Client.Invite` now reads the ledger first, and that test has no quorum then.

## Cost
Each block also writes the values that it overwrites, which about doubles the state's share of the database's log; not measured. A start
fetches one block from each peer, and syncs one more file if it is behind. There is one new call, and two new fields.

## What was tried and failed
Believing the greatest height unproved confirmed the cause, and lets one liar silence any member that starts.

## Attempts to break the fix

A hostile reading found two ways for one liar to stop the ledger: [L55](L55-proof-for-other-voters.md) and [L56](L56-false-turns.md). It found no fork within the bound on faults,
and no use for a retired quorum's votes against a member that knows of the handover. The two operators' scripts of this bug are unchanged, and what changed in their library eases nothing.
