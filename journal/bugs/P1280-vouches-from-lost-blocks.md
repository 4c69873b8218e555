# P1280: vouches from lost blocks counted after a recovery, and published one model's counts for another

**Status:** fixed.

**Found by:** the independent reading of the fix for [P1200](P1200-reports-from-lost-blocks.md).

## How it showed
On real nodes, a score was published over six hospitals, and the members then recovered from older backups. A team sent another model, which got the same tally number.
A stranger posted the members' vouches from the lost blocks. With no hospital running, the tally was sealed over all six, and the lost model's counts were published as its result.
After two recoveries from the same backups, the lost reports were likewise counted and sealed. By reading, the vouches for only some of them would have had members decrypt a second sum, as in P1200.
It takes a recovery that gives blocks up, and anyone who has kept those blocks.

## Cause
A vouch names a tally by its number, and is signed for the consortium, not for one history. Anyone may post a signed entry.
P1200's check is made only by a member that is about to vouch, so old vouches went round it.

## Fix
An entry with a vouch names its member's generation. After a recovery, members refuse any other before they run the rules, both when it is posted and when a proposer brings it.
The state does not hold its generation, so the rules cannot do that. Only accepted entries are kept, so an audit comes to the same state. No entry of a ledger that was never recovered changes.

| option | why not |
| --- | --- |
| Name the tally's id in each vouch | The same model, sent again, has the same id. It also adds 34 bytes to every item |
| Let vouches expire | A recovery can take less time than a slow ledger needs |

## What is left
The audit does not check a vouch's generation.

## An independent reading
Every vouch gets its generation from the replica, which has one generation while it is open and runs only that one's blocks. A member that is late or rebuilt enters at the base or on a snapshot above it.
Queued vouches end with the restart, and the first block leaves version 1. The verdict depends only on the entry's bytes and the generation, so members cannot disagree. That was only read.

It then went through all that is signed, and found [P1281](P1281-lost-words-blame-the-honest.md).

| what | what ties it to its history, or why a replay does no harm |
| --- | --- |
| reports, with their fragments, for scores and rounds of training | name the generation (P1200). A late one is never summed. As evidence: P1281 |
| vouches | name the generation |
| deals, `ready`, `working`, `unreachable` | name the generation (P1281) |
| commitments, and two as evidence | name their terms, or else the generation (P1281) |
| shares of a sample's coin | prove themselves for a tally's id or a root. As evidence: P1281 |
| a sample's coin | is for one commitment. A liar that saw its lost sample can commit anew, so **each recovery gives it one more draw** |
| decryption shares, the noise's coin and its shares | are for the hashes of the sealed reports. As evidence: P1281 |
| announcements, checkpoints, state proofs, confirmations, votes | name the generation. Double signing needs both in one |
| a plan of recovery | names the one before, its base and tickets |
| a handover's signature | is on the change itself, and counts only once that is ready. A lost handover still passes with a reader that has not seen the new one |
| approvals and withdrawals, enrolments, consent, invitations, codes, openings, samples, jobs, stops, choices, shortlists, renouncing, submissions | name things by name or hash, so they mean what their signers meant, and expire in 10 minutes. Until then one can come back without the later one that undid it |
| ticks | change only the time |
| `note_restore` | no rule takes it |
| upload tickets, requests to join, grants | name a model's hash or a key, and no number |
| receipts | name their generation. One from lost blocks still verifies offline, and is true of its own model |

## Tests
`e2e.TestALostScoresVouchesDoNotCountForAnotherModel` and `TestALostScoresVouchesDoNotCountAfterASecondRecoveryFromTheSameBackups` were seen to fail. They failed once with the fix too, since they read the refusal's reason wrongly.
`replica.TestABlocksVouchesOfOtherGenerationsAreRefused` is for a proposer that brings them.
The outside check makes its message types from the `.proto` files, and its fronts keep the fields that they do not change, so it needed no change. It posts no lost vouch itself.
