# P310: reports that wait to be sent outlast a withdrawal

**Status:** fixed.

**Found by:** an independent check of withdrawals, on real nodes.

## How it showed
A hospital on 2 Mbit/s had a backlog, was cut off, and set `report = false`. Once its line was back, 35 more of its reports counted. A withdrawal ended the tasks, but a report
outlives its task in each member's queue, so that slow members still get it. The kernel's buffers held more. Version 1 did the same.

## Fix
When a seat is taken away, or its policy changes, the hospital empties every queue and resets its streams. Tasks that go on send their reports again.
Bytes that have reached a proxy or a member cannot be called back.

## Tests
`delivery.TestARecallStopsOnlyTheReportsThatWereGivenUp` fails without the recall.
So does `link.TestAStreamEndsWithAReset` without the reset.

The first fix set no reset, because the connection had a wrapper. A relay that goes on reading hid that. The outside check, which drops packets, still saw 4 of 13 reports count, and
`ss` showed 650 kB behind closed sockets.
