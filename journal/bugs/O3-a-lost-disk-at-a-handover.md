# O3: a ledger that stops at a handover cannot be recovered

**Status:** fixed

**Found by:** an independent test of changes of members.

## How it showed
A dead member was replaced, and another lost its disk at the handover's block. The ledger stopped, and `member recover` and `doctor` said that there was nothing to recover.

## Cause
The former members decide one more block, and recovery counted the present ones.

## Fix
Consensus and recovery take a block's voters from one function. A survey asks the former members too, and both the plan and the stated problem go by whichever roster lacks its quorum. The present members' operators sign.

## Cost
None.

## Tests
`recovery.TestALedgerCanBeRecoveredAroundAHandoverExactlyWhenItCannotGoOn` tries every mix of intact, copied and absent members, at two blocks of three kinds of change.
