# A thousand nodes

> **Superseded in part.** The stall after a burst was [designed out later](2027-01-04-capacity.md).

## The problem

Nothing had run with more than 40 hospitals or 12 members. We started the unchanged code with 160 hospitals, which worked, and then
with 988 hospitals and with 100 members, and took what broke in order. [docs/performance.md](2027-01-05-performance.md#a-thousand-nodes) has
the final figures. Those here are from a shared 32-core machine, with other work on it, unless they say otherwise.

## What broke, with 988 hospitals

**Enrolment, by repeating itself.** After nearly four minutes on 14 cores, 65 hospitals had enrolled in the second of two challenges.
A client that waits a second for one member also asks the next, and it signed its entry afresh for each. So a slow ledger was given more
entries, which made it slower: 46 blocks held 9.8 MB and took 4 s each. Members also sent every waiting entry again every two seconds.
Now every member gets the same bytes, and one round of repeats has a budget. With the changes of the next paragraph, all had enrolled
in both challenges after 37 s, on the same cores.

At the same time we took out what reading the code showed to be wasteful, and did not measure each part. A member parsed the
whole panel for every report, only to learn its challenge's name. It sent each hospital a state proof twice a second because a timer
had moved, and the hospital checked a quorum's signatures on each. A hospital had two links to every member.

**Pings.** No score came in 140 s. The hospitals were mostly waiting, and yet used six of the 14 cores, so the sandboxes and the
members' checkers, which run at a lower priority, got little. Each of 12,000 links was pinged every two seconds, and a ping wakes both ends.
A second run of the same code, which we made by mistake, did no better. The pings were there to notice a cut link. The kernel does that
for nothing once it is told to give up on bytes that go unacknowledged for 5 s, so hospitals and clients now ping every 30 s or more,
unless they go through a proxy. The 988 then used 0.7 of a core between them while idle, and six scores had a longest wait of 15 s.
That run had 26 cores, so it does not isolate the change. The price: a cut behind a TCP relay that the settings do not name is found later.

**Process ids.** `tallyboard up` failed twice at Linux's default of 32,768. First, each hospital took the whole machine for its own,
and started threads and sandboxes to match. Then members died with some 850 threads: every hospital's columns are a new file, and each
sync holds a thread. A crowd of hospitals now gets one core each, and a member syncs 16 such files at a time. The peak was then 21,700.

## What broke, with 100 members

**Consensus's gossip.** On 18 cores, the first block was not decided in 70 s and three rounds. CometBFT passes everything on over
every link, and one member had received 29,000 votes that it already had. We had slowed its polling first, which was not enough.

| option | why not, or why |
| --- | --- |
| A fixed sparse graph | With 33 liars among 100, they can be chosen to surround a member. |
| A sparse graph, and all links when the ledger stalls | A stall for want of cores would bring ten times the traffic. |
| **Each member dials five, drawn in secret, and changes one every 15 s** | Nobody can arrange to be someone's only neighbours, and bad luck passes. Silent members are passed over. |

On the same cores blocks then took 2 to 3 s, with about 650 duplicate votes each. Up to 17 members, all are linked as before. Entries, shares
and signatures on checkpoints still go straight to everyone, less often. Safety does not depend on the links. We did not run liars against the draw.

**Room in blocks.** The first full run, on 38 virtual machines, had waits of 7 to 19 s until eight submissions and four of the history checker's
came close together. Those eight took 45 to 67 s, and so the run missed its 60 s. Checking a report took at most 4 s, and ordering a vouch up to 32 s.
Every member names every report, which is 3.6 MB for a score, and a block held 1.5 MB. We considered leaving out vouches for reports that
already count, and saw on paper that it saves nothing, since the late third are signed before the others are ordered. Blocks now
grow with the members, to 6 MB of entries, a proposer has longer, and hospitals wait longer before they send a report again. The same workload
then had a longest wait of 30 s. That is one run, and three changes at once.

**The history checker.** That first run also failed promise 19: of 300 receipts asked for afterwards, 11 did not come in a minute. The checker
fetched 100 of 17 MB at once, with 10 s for each, and verified them on its eight cores inside the members' minute. That is about 45 s of those cores, by
our count; we did not record why each call failed. We had it ask for 16 at a time and verify them afterwards, and the second run passed.
But that eased a check because a run had failed it, on a guess at the cause, so we took it back. The failure stands. The next thing to try is in the
member, which builds each whole receipt in memory before it sends a byte.

## Receipts

A receipt's fields are now in the order in which they are needed, so it is checked as it is read, in batches on up to eight cores.
A client fetches the reports in pages. A member that is asked for a whole receipt still builds it in memory, and now charges the caller for that.

A short receipt needs someone's word for the sum. Our first thought, to give the sum and the shares, proves nothing: a share's proof covers only
the first half of each ciphertext, so anyone could move the second half to fit any count. The ledger could have counted the sum's hash beside the counts.
We put the hash in each signed share instead, which changes no rule, and t signers include an honest one. It adds 6.4 kB to a score's evidence.
It also lets a member that is rebuilding check a set of shares without checking 988 reports again.

With 100 members the 67 shares alone are 230 kB, so a short receipt is over 200 kB there. One small share of a random combination of the
ciphertexts would do only if its weights were drawn after the counts, and that takes another round.

## Wrong guesses

We expected the timers of 988 hospitals, which every block rewrites, to come first, and planned to replace them by one clock. Running blocks
was 5% of a member's time in a profile at that width, and checking reports 30%, so they stay. Signs of life, the cohort search, key generation and the history
checker's algebra needed no change either.

## On paper: 10,000 hospitals

Each hospital adds 3.4 ms to a member's CPU for a score, and 17 kB to its disk. So a score would be 35 s of CPU and 175 MB, and 5,000 a day would take two cores.
The proofs would hold. These would not:

- A panel has at most 4,096 seats, so that any sum can be opened, and a member at most 8,192 connections. The first should bound a panel's records, not its seats.
- Vouches would be 4.9 MB for a score with 12 members, or four full blocks. A member should name a report's hash once, and others agree by a bitmap of seats.
- A tally's progress would be one record of 500 kB that every block rewrites, beside 10,000 timers. Both need splitting, and the timers one clock.
- A seal lists each report's hash, so a short receipt would pass 500 kB. It should hold the root of a tree of them, and a panel likewise.
- A team would fetch 175 MB and spend 13 s of CPU on each score. Few would, so the short receipt would become the usual one.

## On paper: a year

At 5,000 scores a day there are 1.8 million. For one member:

| | 40 hospitals | 988 | 10,000 |
| --- | --- | --- | --- |
| reports and shares | 1.4 TB | 32 TB | 320 TB |
| blocks, nearly all vouches | 36 GB | 0.9 TB | 9 TB |
| tallies and rows in the state | 5 GB | 70 GB | 690 GB |

Every member keeps everything, and reads it all again every six hours, which could not be done at the second size. A member that has lost its disk fetches the
last 5,000 tallies before it votes. It fetched 26 in 15 s on the virtual machines, so a day's worth would take about 50 minutes. A year needs old reports to be
erasure-coded among the members or moved to an archive, with short receipts kept at hand; a scrub that samples; and published tallies moved out of the state that snapshots carry.
