# L20: a handover was shown as done while the old members' quorum was still needed

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
`consortium show` listed the new roster. The leaver was dead, three more members were stopped, and nothing was saved although 9 of the 12 new members were up.

## Cause
Consensus changes its voters two blocks after the handover, so the old ones decide one more block. Reads were answered before that block.

## Fix
Members confirm no read from when a change is ready until they hold that block. It follows at once, on a quiet ledger too, since the handover changes the state.

## Tests
`replica.NoReadShowsAHandoverWhileTheOldQuorumIsNeeded`, seen to fail without the fix.

## Cost
Reads pause for one more block at each handover.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading found that a client could still be shown the handover's own block. The members told their height just before the change was ready, and a liar then answered
the read itself. A client now asks again whenever a read has brought it a handover, which costs one more round at each change.
`client.NoLateAnswerShowsAHandoverEarly` was seen to fail first.
