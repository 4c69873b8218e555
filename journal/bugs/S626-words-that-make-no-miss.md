# S626: words that make no miss make a live hospital unreachable

**Status:** fixed.

**Found by:** an independent reading of the lease, which had brought it.

## How it showed
Members have one word for a hospital that sends nothing and for one whose reports do not come. If the report arrived just before a quorum of those words, the hospital became `unreachable`.
A sign of life that took 4 s then made it absent, with a patch and no limit on splits.

## Fix
Words on a hospital that needs no time make a miss or nothing. Members who have really lost it speak again, a second later.

## Tests
`ledger.TestWordsThatMakeNoMissDoNotMakeALiveHospitalUnreachable` failed before.
