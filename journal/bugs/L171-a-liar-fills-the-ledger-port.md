# L171: one member's silent connections kept all the others from linking

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. A liar that reaches a member's ledger port from the same address as honest members can keep those from linking.

**Found by:** a hostile reading of consensus.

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
In its author's attempt, the liar kept 600 connections to each node, dialled again with no pause, and sent nearly a megabyte on each. In three runs of three there was a block within 10 s.

A second hostile reading found nothing beyond the stated cost. It used real nodes of `consensus` and a build that counts 127.0.0.1 too, so that all honest members had one address, as behind one NAT. The tests' honest members are otherwise never counted.
Each line is one run, with f members away, and with honest ones that began to dial 4 s after the liar.

| members | the liar's addresses | its connections to each | its pause before it dials again | the first block came after |
| --- | --- | --- | --- | --- |
| 7 | 1 | 100, silent | 0.5 s | 1.6 s |
| 4 | 100 | 500, silent | 0.5 s | 0.8 s |
| 4 | 140 | 1,600, silent | 1 ms | 3.4 s |
| 4 | 200 | 1,600, silent | 1 ms | 5.7 s |
| 4 | the honest members' own | 400, silent | 0.3 s | 3.7 s |
| 4 | the honest members' own | 400, silent | 1 ms | 40 s |

The last is the cost of a proxy, which the guide forbids: 400 connections did not fill the port before. With some 150 addresses, honest dials race the liar's for each place that falls free. They won here, but need not against a faster liar.
Those addresses can be shared among f liars, or lie in one IPv6 prefix, so the guide now says how many a firewall may admit. `TestRandomLinksWithstandLiarsInConsensus` passed with its 22 nodes on one counted address.
A hundred members on one machine were not run, since 127.0.0.1 is not counted.

By reading, the list of arrivals is bounded, no lock is held over a wait, and nothing outlives a node. A node's own dial is counted after all if it takes over 250 ms to connect, which matters only when that address or the port has no places left.
Both tests passed eight times of eight with the race detector on two busy cores, and the whole package passed with it once. Handshakes that stall in their second half were only read: they end within the 7 s.

## Many addresses
A liar with enough addresses, such as one IPv6 prefix, took all 512 places, and every peer was then turned away. A node now keeps places for the hosts at which it dials its peers, up to half of them.
A peer that calls from another address than its own still competes with the rest, so the firewall is still needed. `consensus.TestALiarWithManyAddressesLeavesPlacesForThePeers` was seen to fail without that. It tests the rule, and opens no connection.

## What is still open
Before the handshake, nothing but its address tells a caller from another. `consensus.TestALiarBehindAnHonestMembersAddressLeavesItAPlace` shows that, and is marked as expected to fail.
