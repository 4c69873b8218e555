# V9: a hospital's memory of the ledger rests on files' times

**Status:** fixed

**Found by:** an independent review, by reading.

## How it showed
After a step back of the clock and a kill, a hospital forgot what it had seen at its last reports, and still relied on its folder. And a second process wrote to a running node's folder before the lock refused it.

## Fix
Beside `seen`, the folder notes the length of the audit log that this covers. Any other length makes the hospital read its last report, or doubt its folder if that is cut short. The node takes the lock before it opens its history.

To compare heights would not do, since after a fork the last report is of a history that the hospital has left.

## Cost
One more small file is written every 5 s while reports go out.

## Tests
`history.TestAKilledHospitalRecallsItsLastReportThoughTheClockWentBack`.
