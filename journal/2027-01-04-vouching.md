# How blobs are spread and certified

## The problem

A blob counts only once a quorum has checked it and synced it (rule 3). At the rush's peak that is 470 reports a
second of 19 KB, and 12 models. An earlier prototype put 14 KB blobs inside CometBFT's blocks: it saturated at 240
to 370 a second and wrote 15 times the payload. So blobs go beside the ledger, and something must tell the ledger
that a quorum holds one.

## Options

These were first weighed on paper, for 12 members, 40 hospitals and the peak rate. Later we built the hospital's
certificate, and reports inside blocks, and [measured both](#the-other-sides-built-and-measured).

| | signatures that each member checks, a second | ledger bytes for a score | trips from report to proposer | weakness |
| --- | --- | --- | --- | --- |
| The hospital gathers 9 signatures and posts a certificate | 4,200 | 26 KB | 4 | The hospital must stay up to finish the job, and one more round trip. |
| Members vote for a block only if they hold its blobs | 0 | 2 KB | 1 | A blob sent to some members and not others stalls consensus for everyone. Block sync skips the check. Nothing can be audited. |
| Vote extensions carry the vouches | 0 more | 19 KB | 1, and a whole block | Each stage gains a block. |
| **Members post batched vouches, and the rules count them** | at most 400 | 19 KB | 2 | Ledger bytes grow with members × hospitals. |

## The choice

Batched vouches. The number of signatures is set by a timer, not by the load: one entry from each member every 30 ms
at most, however many reports it covers. The same entry carries models, shares, openings and accusations, so there is
one mechanism, and it is all in the state machine where a simulation and an audit can reach it.

- **Spreading.** A hospital sends its report to all 12 members, so no blob is relayed twice. A team sends its model to
  one member, which relays it once. A member that sees others vouch for a blob that it lacks fetches it from them.
  That is also what defeats a hospital which sends different good reports to different members: each ends up with all
  of them, and the first to reach a quorum counts.
- **Entries are not flooded.** CometBFT's mempool would send each entry over all 132 links. The author sends it to
  the 11 others, and repeats the same bytes until a block holds it.
- **Shares skip the ledger.** Ordering shares and then opening would cost a block. Members send them to each other,
  each opens from the first t good ones, and the ledger counts matching plaintexts. Every member pays for an opening,
  about 10 ms, where one would have been enough; in return there is no opener to wait for or to replace.
- **A running total.** A checked report is 35 to 46 KB of curve points. Keeping them until the seal would take 400 ×
  40 × 35 KB = 560 MB in a burst, since the small hospitals finish all their work first. A member adds each to a pile
  instead, and subtracts the few that a seal leaves out.

## The other sides, built and measured

Each is one commit, reverted by the next. Both parents have the same tree, that of `dab2645`.

**Inside blocks, `98429ba`.** A hospital sends its report to every member, and each offers it straight to consensus, so
no mempool floods it. Being ordered is the certificate of storage. Members check the proof in batches while the report
waits for its block, and vouch without syncing anything. It counts once it is ordered and f+1 members, not a quorum, call it
good, which can be in the same block. A block's signatures are checked on every core. Blocks may have 8 MiB, the mempool
512 MiB, and a proposer 3 s. Afterwards each block's reports are copied to their packs, for receipts, and no vouch waits for that.

**The hospital's certificate, `df321fa`.** `Deliver` answers with the member's signature. The hospital checks the first
nine, and posts them as one entry through one member. Members check each certificate as one batch, and a block's
certificates on every core. The limits on entries and their rates are raised so as to be out of the way.

```sh
git checkout COMMIT && make build
sed 's/"records": 2000000/"records": 200000/; s/"submissions": 400/"submissions": 100/' workloads/burst.json > burst.json
sed 's/"seconds": 0, "submissions": 100/"seconds": 15, "submissions": 30/' burst.json > steady.json
bin/tallyboard bench burst.json
```

That is 12 members and 40 hospitals, with a tenth of the records, so that the models cost less and the ledger has the same
work for each score. Each table is from an idle virtual machine of its own, with 32 AMD EPYC cores and no AVX-512 IFMA,
in the order of the runs, without a warm-up. Every run had wrong 0, lost 0, pending 0, coverage 1.0 and no promise broken.
CPU and disk are one member's, for a score. Memory is the highest peak of any member.

100 submissions at once, of which 96 are scored:

| | scores an hour | wait p50 / p99, s | CPU, s | disk, MB | memory, MiB |
| --- | --- | --- | --- | --- | --- |
| vouches | 15,649 | 21.9 / 22.1 | 0.323 | 1.20 | 561 |
| inside blocks | 11,202 | 30.7 / 30.9 | 0.487 | 8.50 | 772 |
| vouches | 16,632 | 20.5 / 20.8 | 0.303 | 1.06 | 622 |
| inside blocks | 12,588 | 27.3 / 27.5 | 0.428 | 8.46 | 925 |
| vouches | 16,201 | 21.1 / 21.3 | 0.314 | 1.25 | 663 |
| inside blocks | 12,130 | 28.4 / 28.5 | 0.442 | 8.53 | 954 |

| | scores an hour | wait p50 / p99, s | CPU, s | disk, MB | memory, MiB |
| --- | --- | --- | --- | --- | --- |
| vouches | 14,999 | 22.9 / 23.0 | 0.342 | 1.24 | 999 |
| certificate | 16,085 | 21.4 / 21.5 | 0.333 | 1.56 | 623 |
| vouches | 18,068 | 18.9 / 19.1 | 0.284 | 1.16 | 536 |
| certificate | 16,525 | 20.8 / 20.9 | 0.325 | 1.77 | 679 |
| vouches | 17,553 | 19.6 / 19.7 | 0.293 | 1.21 | 627 |
| certificate | 15,910 | 21.6 / 21.7 | 0.341 | 1.69 | 629 |

30 submissions in 15 s. Scores an hour is here just the rate of arrivals, and the p99 is the longest wait.

| | scores an hour | wait p50 / p99, s | CPU, s | disk, MB | memory, MiB |
| --- | --- | --- | --- | --- | --- |
| vouches | 6,825 | 1.47 / 2.81 | 0.479 | 1.21 | 237 |
| certificate | 6,738 | 1.62 / 2.25 | 0.485 | 1.28 | 251 |
| vouches | 6,878 | 1.20 / 2.00 | 0.457 | 1.21 | 232 |
| certificate | 6,862 | 1.26 / 1.84 | 0.473 | 1.30 | 241 |
| vouches | 6,866 | 1.23 / 1.90 | 0.463 | 1.22 | 234 |
| certificate | 6,919 | 1.20 / 1.62 | 0.467 | 1.29 | 247 |

**Inside blocks loses.** By the medians it gives 25% fewer scores, for 41% more of a member's CPU, half as much memory again
and seven times the disk, and no range overlaps. The copy for receipts is only 0.77 MB of its 8.5. Much of the rest should be
consensus's log and recent blocks, which are pruned in a longer run, so it would settle lower than this.

**The certificate is close to a draw.** Its median in the burst is 8% lower, but inside the range of the vouches. Under the
steady load the median waits are alike, and its longest wait was shorter in all three pairs, by 0.2 to 0.6 s. Only the disk
separates them in every run: 40% more in the burst, and 6% more under the steady load. Vouches stay, because nothing here
would pay for a second mechanism beside them (models and openings still need one), or for a further round trip.

**Not measured.** All of this was on loopback, where a trip is free. Distance should count against the certificate, with its
two more trips, and against large blocks, but that is still on paper. So are faults: neither commit was run with any, nor
were the tests ported to them. Inside blocks was not run under the steady load.

## What we had wrong

The paper table made the certificate look ten times as costly, by counting signatures. Checked in batches, they cost a
member at most about 0.04 s of its 0.3 s for a score, which is within the spread between runs. It also had the certificate's
ledger bytes 7 KB above the vouches' for a score. A member's disk grew by 70 KB more under the steady load, and by 480 KB more in
the burst; we did not trace where. The cost that we counted hardly showed, and the one that we took for small did.

Reports inside blocks were not in the table at all: we had ruled them out on the prototype's figures. Those held up for
the disk, at 11 times the payload against the prototype's 15. But we had expected consensus to be a wall, and it carried
135 reports of 19 KB a second without a failure while the whole consortium shared 32 cores. Its price here was CPU. These runs
never reach the rush's 470 a second on any side, so they do not show where the wall is.

The first sketch had members post empty "tick" entries, because rule 5's timers need blocks while a tally is open.
They turned out to be needless. A timer that is stored in the state changes the state's root, and CometBFT always
makes one more block after the root changes. So the ledger runs for exactly as long as a timer does.

A block's time is when the block before it was decided. After a quiet night, the first block says that it is still
yesterday, and would have taken yesterday's quota. Vouches for a submission now carry the member's clock, and the
submission is saved only in a block whose time f+1 vouchers agree is fresh. Under load that costs nothing.
