# L171: one member's silent connections kept all the others from linking

**Status:** fixed in pass 3

## How it showed
By reading how a connection is accepted, and then on real nodes of four. A liar kept 1,600 silent connections to the ledger port of each of the other three, who had just started. They decided no block in three minutes.
With 800 they did, after 4 s, and the outside check's *flood* has 650. Links that exist are not touched, so the stop comes with the next restarts or broken links, and lasts for as long as the liar likes.

## Cause
CometBFT takes 512 connections at once, and gives each 3 s for the first half of its handshake. The rest wait in the kernel's queue, where an honest member's dial times out.
The guide has a firewall keep that port to the members, which does not keep out a member. By reading, each of those handshakes could also hold a megabyte.

## Fix
Once 64 connections have come within 7 s, an address that has had three in that time gets no more, and they are closed before the handshake (`consensus/arrivals.go`). A node's own dials are not counted,
and nor are callers from 127.0.0.1 or ::1, so a consortium on one machine runs as before.
Strangers with many addresses can still fill the port, so the firewall is still needed. So can a member for which it admits some 150 addresses.

## Tests
`consensus.TestALiarsSilentConnectionsKeepNobodyUnlinked` was seen to fail without the fix. `consensus.TestLiarsLeavePlacesForEveryOtherMembersConnection` uses what the fix added.

## Cost
By reading, a member that has been paused for long finds its peers' abandoned dials waiting, and may then refuse theirs for 7 s. Its own dials make those links within 2 s.
Members that reach a port from the same address as a liar, as through one proxy, are not protected. If that proxy is on another machine, the liar needs fewer connections than before.

## What was tried and failed
Nothing. More places would only have given the liar more memory and descriptors to fill.

## Attempts to break the fix
Only by its author so far. The liar kept 600 connections to each node, dialled again with no pause, and sent nearly a megabyte on each. In three runs of three there was a block within 10 s.
