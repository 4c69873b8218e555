# R41: clients refused the receipts of a wide panel with many subgroups

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of R31.

## How it showed
An attempt to break R31's fix found it. With 12 classes and 63 subgroups an enrolment has 52 KiB of anchors, and a receipt holds each hospital's. From about 650 hospitals on,
a client refused every honest receipt as too long. A member also built such a proof, of 50 MiB for 988 hospitals, in several ordinary turns at once, outside its budget.

## Cause
R26 and R31 judged how wide a receipt is by the feature commitments alone.

## Fix
Both go by `receipt.PanelBytes`, which adds the anchors. The client's further limit of 128 MiB is gone, since 988 hospitals with the most of both have 146 MiB.

## Tests
`client.TestTheReceiptOfAWidePanelWithManySubgroupsComes` and `api.TestAProofThatIsWideForItsAnchorsIsBuiltInTheLargeRoom` failed without the fix. No receipt of over 128 MiB was run.

## Cost
A receipt with over 4 MiB of anchors waits for the large room.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading: member and client take the size from one function, and the client from proved state, so a liar cannot raise it. The member's test passed under the race detector. No wider receipt was run.

In pass 2, by reading only: a wide proof waits for the large room in one turn, and holds no other room meanwhile. Its scratch file was charged as memory: [R61](R61-wide-receipts-give-way-first.md).

A receipt that is wide for its feature commitments, and takes the same way, was then [attacked over loopback](R61-wide-receipts-give-way-first.md#attempts-to-break-the-fix). None that is wide for its anchors was.
