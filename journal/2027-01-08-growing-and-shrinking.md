# Growing and shrinking

## The problem

Real consortiums start with four institutions. [The first design](2027-01-04-membership.md) kept n fixed, so that no mark moved under a count
and a client could think in places. This one lets a quorum add and remove members while scoring goes on.

## One at a time, or many

| option | 4 to 12 takes | why |
| --- | --- | --- |
| One member in each change, as Raft does | 45 approvals, 8 new keys, and 8 resharings in every later receipt | Raft needs it so that majorities overlap. Here they never had to: the old quorum signs the handover, and falls silent. |
| **Any number in one change** | 3 approvals, 1 new key, 1 resharing | Chosen. Adding and removing are separate changes, since each waits for other members. |

## What a removal needs that a replacement did not

Nine of twelve vouch for a blob, and only one of those need be among the four who stay. Two of the four may also be down, and a roster without a quorum can never hand over again.
So a removal waits until a quorum of those who stay has copied everything.

That leaves the blobs that are saved between their word and the handover.

| option | |
| --- | --- |
| A joint quorum for each vouch while a removal is under way | If those who stay are down, scoring stops though a quorum is up. |
| No vouches once the change is ready | It misses the blobs from before that, and pauses scoring. |
| **Those who leave run on until f+1 others have fetched the recent blobs** | Chosen. It needs no rule, and closes the same gap for a replacement. They stopped 0.8 s after the handover in one run. |

## What assumed a fixed count

- **Counts are tested when a word is added.** Under a lower quorum, all who remain may have spoken, and a report would wait for ever. So the handover counts again.
  A timer that has expired by the new f stops running, so nothing would have stirred its tally either.
- **Marks that were read later.** Whether a report lacks a coin, and whether a lie is on record, were both read as "more than f" long after the count. From 12 to 4, three liars
  would have put a false number in a seal. The first is now a majority of the report's own vouchers, and the second is stored. The audit judged old motions by the last roster too.
- **A member on an empty disk took f from its empty ledger.** Among twelve, two liars could have given it a snapshot. It now takes f from the newest handover.
- **Skip rounds** come every 7 rounds, or every 11 if 7 divides n, and honest members must agree on them at each height. So the roster says when each member came.
- **The bound on a block** followed the roster at a member's start, which would have differed among members. It is the founders', so a consortium that grows past 50 has smaller blocks than one founded so.
- **Places are gone.** A client and a hospital keep a link to each member of the newest roster. A call that is under way keeps what it has sent, since an entry that is sent again is a replay.
- **Fragments** carry their own n, in the number of hashes. A roster on each side would have had to agree at the worst moment.
- **Founders on empty disks** could take themselves for the whole consortium ([X481](bugs/X481-founders-among-themselves.md)). That one was found by a test, and the rest by reading.

## Old shares

A resharing raises the polynomial's degree, and shares of two sharings do not combine. But the old ones still work among themselves, and follow from the ledger and an identity key.
So a challenge that opened among four can be read by three founders for good, and among twelve, three may lie.

| option | |
| --- | --- |
| Erase old shares | They would need keys that are erased too, and a member could no longer come back from its identity key alone. Liars would keep them anyway. |
| Refuse to grow while a challenge is open | A consortium always has one. |
| Move open challenges to the new key | The whole fix, for later reports. Each hospital must enrol its anchors again, with a proof that they hold the same counts under two keys, and tallies and receipts must name their enrolment. Not built. |
| **State each key's least threshold, and have new hospitals refuse it at f** | Chosen, with [P480](bugs/P480-an-outgrown-key.md) left open. Nobody has less than when they enrolled. |
| **Refuse only the growth that takes f to a running challenge's threshold** | Added later, which closes P480. Four can still become nine at once, and seven fifteen. |

The least threshold is set when a resharing begins, since the deals of a removal that is then overruled can be opened all the same.
A removal does lower what hospitals were told, for past reports too. No design avoids that for an open challenge, since three of four must be able to decrypt it.
It takes the same nine who could have decrypted before.

## How it was checked

Members and five hospitals ran as real processes on four cores of a machine with a load of 75 to 100, with proofs and noise, while a client kept three submissions waiting.

| change | from the first approval to the new key | scores meanwhile | the slowest, from saved to published |
| --- | --- | --- | --- |
| 4 to 7 | 3.2 s | 11 | 0.6 s |
| 7 to 12 | 6.4 s | 16 | 1.5 s |
| 12 to 7, with two dead | 4.4 s | 12 | 0.9 s |
| 7 to 4 | 2.6 s | 9 | 0.5 s |

That is one run. Another with exact counts, beside three other tests, took up to 10.8 s and 2.5 s. Drawn faults kill or pause from one node to all of them through each handover.
A consortium of ten also came back from one newcomer's backup, and the stored one of version 1 grew to seven.
