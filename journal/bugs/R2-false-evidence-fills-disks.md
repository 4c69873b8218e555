# R2: one member's false shares, or one hospital's false reports, filled every disk

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A member accused itself with a "share" of 32 MiB, once for each score, and every honest member kept it. Eight scores went from 799 KiB to
256 MiB. A hospital sent each member another false report of 8 MiB, and each kept them all. Any hospital could also send a member's whole
archive back to its data folder.

## Cause
Whatever failed its proof was evidence, whatever its size. A member fetched every rival accusation and report at once. It stored a sealed
report without asking whether it held that already.

## Fix
- A share, a row proof, a proof of inference or a coin that is larger than a good one is malformed. It is refused, and nothing is kept.
- Of a seat's rival reports, and of rival accusations, a member wants only those before the first that it has joined. It tries them in the
  ledger's order, 2 s apart. So it keeps its own and the first true one, where it kept one for each member.
- A report of a published tally is stored only if neither the data folder nor the archive holds it.

## Tests
These failed without the fix: `e2e.TestOneLyingMemberCannotFillTheOthersDisksWithFalseShares`,
`e2e.TestOneLyingMemberCannotStopTheOthersWithFalseShares`, `e2e.TestOneHospitalCannotFillMembersDisksWithFalseReports`,
`e2e.TestAReceiptCostsNoMoreMemoryForTheEvidenceBesideItsShares`, `tallies.TestAHospitalCannotMoveTheArchiveBackToTheDataFolder`,
`tallies.TestAReportThatIsLargerThanAGoodOneIsNotKept` and `tallies.TestAMemberKeepsOnlyTheFirstOfAHospitalsRivalReports`.

## Cost
An oversized lie does not go on record: its sender is only absent. Each liar that names a made-up report or accusation first puts off the
fetch of the true one by 2 s, unless more than f members have vouched for that.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading found that a liar could hide a seat's report behind another seat's: R24, which is fixed. It found no way to have more kept than before.
