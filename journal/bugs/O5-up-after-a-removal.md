# O5: `up` did not start after `member remove`

**Status:** fixed.

**Found by:** an independent test of the operators' tools.

## How it showed
Every later start ended with `member-5 has stopped (exit status 0)`.

## Cause
`up` starts the founders, since only the ledger knows who is in office. One that has left rightly stops, and that counted as a crash.

## Fix
On a later start, a member that ends with the status 0 has not crashed. Once the ledger answers, `up` lists only those in office, and their pages. It costs the warning about a member that is stopped by hand.

## Tests
`local.TestAFolderCarriesOnWithoutAMemberThatWasRemoved`, which fails without the fix.
