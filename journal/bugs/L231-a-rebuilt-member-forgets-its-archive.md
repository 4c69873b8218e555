# L231: a rebuilt member did not notice that its archive was away

**Status:** fixed in pass 4

**Found by:** an independent test of the operator's tools, on real nodes.

## How it showed
A member with archived evidence was rebuilt on an empty data folder, as the guide says. Its archive was then unmounted, and `/health/whole` stayed at 200 with no evidence in reach. That is the signal on which the next member empties its disk.

## Cause
Only a move noted in the data folder that the archive was in use. A rebuilt member finds its blobs in the archive, and so moves nothing.

## Fix
The inventory of [L230](L230-a-replaced-archive-passes-for-whole.md) takes in whatever volumes the storage shows, whoever wrote them. A first inventory needs no mark, since reads need none.

## Tests
`blobs.TestARebuiltMemberNoticesThatItsArchiveIsAway`, seen to fail if only a move begins the inventory. In the first case, run again on real nodes, all three members answered 503.

## Cost
A member whose evidence is on storage with no mark is not whole until `member mark-archive` has been run.

## What was tried and failed
L230's fix alone listed only marked storage. The test's second case, a copy of the archive without its mark, failed on it.

## Attempts to break the fix
An independent attempt on real nodes emptied the storage of a rebuilt member, twice. It answered 503 at once, and 200 only with its evidence back.
