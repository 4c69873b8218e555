# A hundred members, with proofs

`wide-consortium.json` now has the terms as they ship: proofs, a sample, noise and withdrawals. With 31 members and 30 hospitals on five cores, every promise held.

## The first run at full size

At `1dc6ee46`, on 31 machines of 8 cores, with five members or 90 hospitals on each. All 20 scores were right, but the p50 was 100 s and the p99 192, and promises 7, 14, 19 and 20 broke.
With the checker's own submissions there were 40 tallies. Every member's machine was full throughout, a block took 3.5 s, a vouch 15 s to be ordered, and a quarter of the members were always several blocks behind.

Proofs were only 15% of a member, and running the rules 7%. Fragments were not used at all. So neither cheaper vouches nor cheaper fragments would have helped. The rest was mostly a storm of repeats, each of which grew as the ledger slowed:

| cause | in the profile | change |
| --- | --- | --- |
| Each hospital's memo went to f + 1 members, and to all once one called it a replay. Each tried it twice and polled the others, and one that was behind sent it on to all. | 11,700 polls asked of a member, and 3% of it in trying entries | the first two tries go through one member (`e83e96c8`) |
| A member repeated each unordered entry to all every 1 to 2 s, and could have 24 vouches waiting. | about 2,400 entries offered a second, and 12% to receive and offer them | every 5 s, and five vouches (`efb8e0d8`) |
| Each offer sorted all members' clocks. | 5 of those 12% | only for an entry with an expiry (`efb8e0d8`) |
| A hospital that had seen no block for 250 ms after any failure showed all members its certificate. | with the memos, about 12% of a member in HTTP, and a quarter of a hospital | twelve members at a time (`5ead9457`) |
| A member that was short of cores heard nobody for 2.5 s, and got copies of everything from everybody. | 3%, and their bytes | 7 s among 100 (`d5533a0c`) |
| Every member posted the commitments that had waited a second. | not measured | 6 s among 100 (`e72a5735`) |

None but the first and third changes anything among 12 members or fewer.

## The second run

At `65c2e121`, with those changes, **every promise held**. The machines had the same sizes but a quicker processor, Zen 5, and the seed was another, so the times are not like for like. The counts depend less on that. Each run was made once.

| | first | second |
| --- | --- | --- |
| wait: p50; p99 | 100 s; 192 s | 8.1 s; 21.3 s |
| reads, p99 | 11.9 s | 0.82 s |
| CPU-s for a score: a member; a hospital | 24.6; 1.04 | 12.1; 0.30 |
| sent by a member for a score | 115 MB | 39 MB |
| a middling member's polls; requests that took a turn | 11,700; 66,000 | 540; 7,200 |
| its wait for a vouch to be ordered | 15 s | 1.3 s |

A member still wrote 61 MB to its disk for a score, or about 30 for a tally, and its memory peaked at 2.4 GiB. Whether the promises hold on the slower machines is not known.

## What could not be measured

Five cores cannot show the storm. A cut with 22 members and 140 hospitals, run once before and once after, is bound by its proofs: a member's CPU for a score was 3.07 s and 3.03, and both runs broke promise 20.
The requests that took a turn at a member fell from 3,413 to 1,902, and its polls from 715 to 534. So no change has a gain of its own on record.
