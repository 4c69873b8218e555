# Copying the state in order

## The problem

A member that has lost its disk restores the ledger's state before it votes. At 100,000 scores that took 20 s, and it grew in step with the ledger
([the first measurements](2027-01-04-archive.md)). The sender was the limit. It proved each part of 512 records under the root, and the trie is ordered by the
hashes of keys while the records lie in the order of keys, so every record cost about 18 reads at scattered places. The receiver then built the same trie again, just as scattered.

## Options

| option | why, or why not |
| --- | --- |
| Prove parts on several cores | It spends more cores on the same waste, at a member that is serving a rush. |
| Send bare records, and compare the root at the end | The simplest, but a liar could fill the disk before it was found out. |
| **Send the trie's nodes from the top, and then bare records** | Chosen. Each node is checked against its parent, and each record against the leaves, before it is written. Both ends read and write in order. |
| Vote at once, and fetch each record when the rules first read it | See below. |

The receiver must find a record's leaf without reading the trie, or the scattered reads come back. So it keeps 8 bytes of each leaf in memory: 2.5 MB at 100,000 scores.
Eight bytes of a plain hash would let a liar search for a false record that matches one, in about 2^46 tries. They are hashed with a secret of the receiver's, so a liar gets one guess for each restore.

| 100,000 scores, 800 MiB | restoring the state, s | until it votes and answers, s | peak, MiB |
| --- | --- | --- | --- |
| a proof for each part | 21.6, 19.9 | 38.5, 38.4 | 326, 331 |
| in order | 4.1, 3.9 | 11.5, 11.0 | 241, 248 |

The rows are not alternating runs, and the first had a far busier machine. Fetching blobs, which did not change, went from 17 s to 7, so perhaps half of the gain in the first column is the machine's.

## It still grows

The wait was the same at 10,000 scores as at 100,000, about 11 s, but only because the blobs' time varies by more than the state takes. The state costs 0.04 ms for each score.
A year at a deadline's rate, 1.8 million scores, would take over a minute, which is about what the real blobs of the last 5,000 take on a link of 1 Gbit/s.

We worked through two designs that would not grow, and built neither.

- **Fetching on demand,** as Ethereum's beam sync does. Each new submission reads about five keys at places in the trie that the member has not seen, one after the other, inside the block. At the rush's peak and with
  80 ms between members, that is five seconds of waiting for each second of blocks. The member would vote at once on an idle ledger, and would fall behind just when its vote is needed.
- **Moving closed challenges out of the state,** into a frozen trie each. That bounds the state by what is open. But a score is looked up by its number or id, and a client must be able to get a proof that there is none, so
  an index of every score would stay behind, and every old receipt would need a proof in two steps. It is a change of the rules, and can come with a later version of them.
