# How bodies are spread and certified

## The problem

A body counts only once a quorum has checked it and synced it (rule 3). At the rush's peak that is 470 reports a
second of 19 KB, and 12 models. An earlier prototype put 14 KB bodies inside CometBFT's blocks: it saturated at 240
to 370 a second and wrote 15 times the payload. So bodies go beside the ledger, and something must tell the ledger
that a quorum holds one.

## Options

These were weighed on paper, for 12 members, 40 hospitals and the peak rate.

| | signatures that each member checks, a second | ledger bytes for a score | trips from report to proposer | weakness |
| --- | --- | --- | --- | --- |
| The hospital gathers 9 signatures and posts a certificate | 4,200 | 26 KB | 4 | The hospital must stay up to finish the job, and one more round trip. |
| Members vote for a block only if they hold its bodies | 0 | 2 KB | 1 | A body sent to some members and not others stalls consensus for everyone. Block sync skips the check. Nothing can be audited. |
| Vote extensions carry the vouches | 0 more | 19 KB | 1, and a whole block | Each stage gains a block. |
| **Members post batched vouches, and the rules count them** | at most 400 | 19 KB | 2 | Ledger bytes grow with members × hospitals. |

## The choice

Batched vouches. The number of signatures is set by a timer, not by the load: one entry from each member every 30 ms
at most, however many reports it covers. The same entry carries models, shares, openings and accusations, so there is
one mechanism, and it is all in the state machine where a simulation and an audit can reach it.

- **Spreading.** A hospital sends its report to all 12 members, so no body is relayed twice. A team sends its model to
  one member, which relays it once. A member that sees others vouch for a body that it lacks fetches it from them.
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

## What we had wrong

The first sketch had members post empty "tick" entries, because rule 5's timers need blocks while a tally is open.
They turned out to be needless. A timer that is stored in the state changes the state's root, and CometBFT always
makes one more block after the root changes. So the ledger runs for exactly as long as a timer does.

A block's time is when the block before it was decided. After a quiet night, the first block says that it is still
yesterday, and would have taken yesterday's quota. Vouches for a submission now carry the member's clock, and the
submission is saved only in a block whose time f+1 vouchers agree is fresh. Under load that costs nothing.
