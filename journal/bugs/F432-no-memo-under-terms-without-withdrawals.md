# F432: where no terms allowed withdrawals, a withdrawal never reached the memo

**Status:** fixed.

**Found by:** an independent attempt to break the fix of [F320](F320-no-memo-without-a-ready-seat.md).

## How it showed
An operator retired such a challenge and withdrew two patients, as the command advises. After a restore from an older backup and `report = true`, the next score counted both.

## Cause
The memo was renewed only if some terms allowed withdrawals. But a patient can withdraw from a retired set under any terms.

## Fix
It is also renewed while the ledger shows any challenge as retired, which is public and so shows nothing.

## Cost
Such a hospital posts an entry at each start and every ten minutes.

## Tests
`e2e.TestAWithdrawalOutlastsTheMachineUnderTermsThatAllowNone`, seen to wait in vain for the memo.
