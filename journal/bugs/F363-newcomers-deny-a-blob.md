# F363: a blob was taken for lost on the word of peers that had never vouched

**Status:** fixed.

**Found by:** an independent reading of changes of members.

## How it showed
Of four members, one was rebuilding, one denied a report and two were slow. Two newcomers lacked it too, and the member went on without it.
After a removal, those who stayed could likewise give a blob up, and release those who left, while these were only restarting.

## Cause
Denials were counted, whoever made them, against the quorum of the present roster.

## Fix
Each denial names its member, and only those on the roster count. Until those who left are released, a quorum of the former roster must lack the blob too.

## Cost
If a recent blob is really lost, and the removed members are gone, they stay peers for ten minutes.

## Tests
`blobs.TestOnlyAQuorumsWordShowsThatABlobIsLost` and `TestAfterAHandoverABlobIsLostOnlyIfTheFormerMembersLackItToo`, both seen to fail.
