# F43: after a torn line in its audit log, a hospital takes its folder for a copy

**Status:** fixed

**Found by:** an independent test of the operator's tools.

## How it showed
A hospital stopped on a full disk. After a recovery that lost nothing, it retired its challenges on its own folder.

## Cause
It read what it had seen from the log's last line only.

## Fix
It takes the last whole line after what `seen` covers ([V9](V9-a-hospitals-memory-and-the-clock.md)). A log that is shorter than that still makes the folder doubtful.

## Cost
Damage to the lines of a killed hospital's last 5 s passes for a torn end.

## Tests
`history.TestAKilledHospitalRecallsItsLastReportThoughTheClockWentBack`.
