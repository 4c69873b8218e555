# Reserves, leases, receipts and returns, checked

An independent test of the changes from `9acecf9a` to about `8711e243`. It found no wrong score, loss or leak. The machine had a load of 130 to 740 on 32 cores, and a busy disk.

## Runs

The benchmark ran on five cores, at `65c2e121`. Its checker found no broken promise, and nothing was wrong, lost or pending.

| seed | nodes | scores | faults | wait p50, p99 |
| --- | --- | --- | --- | --- |
| 3750 | 12 members, 16 hospitals, proofs and noise | 240 | three members bluff, three die, and one each is wiped, rolled back, misleads and cheats; hospitals cheat, split and favour. Members stood by 8,154 times | 25, 48 s |
| 3751 | 4 members, 64 hospitals | 90 | hospitals restart, a member misleads, all members die, a censor, two withdrawals | 10, 19 s |
| 3752 | 12, 7 and then 10 members, 12 hospitals | 360 | discard, wipe, cheat, seven die, rollback, a slow member, two withdrawals | 22, 46 s |

The outside check held on seed 3750 in *lying-member*, *forgetful-members-wait*, *shown-at-the-seal*, *timed-withdrawals*, *patients-withdraw*, *forged-proofs* and *upgrade*. The programs were rebuilt during the last two.
On seed 3751 it held in *lying-members-of-7*. Seven other scenarios of that run were stopped or never begun.

***power-cuts* broke promises 7 and 20 on seed 3751,** at the lowest priority, with a stall of 66 s. No safety promise broke. **The cause is not shown.** Offline commands were quick meanwhile,
and tasks waited for the disk three quarters of the time, but no sync was timed. At the usual priority the same seed held, with a stall of 4 s and syncs of 53 ms, and so did *crashes-in-recovery*.
The tests of `member/recovery` likewise ran out of ten minutes at the lowest priority, and passed in 76 s at the usual one. `TestAStoredConsortium` passed.

Reserves were compared with a build that has none, before the fix of C3752, on 120 scores with one member failing. The machine's load changed too much for these to show a cost.

| fault | with reserves: p50, p99 | without |
| --- | --- | --- |
| paused | 49, 66 s, and in a second run 8, 10 s | 34, 53 s; the second run was stopped |
| false shares | 33, 42 s | 32, 39 s |

## Found
- [C3750](bugs/C3750-a-member-leaves-out-the-proofs.md), [C3751](bugs/C3751-a-model-that-comes-during-a-wait.md), [C3752](bugs/C3752-a-junk-share-held-the-reserves.md) and [C3754](bugs/C3754-a-dropped-memo-missed-a-beat.md), all fixed. Only the fix of C3752 has had a second reader.
- **Brief restarts now spend splits.** One hospital that keeps reconnecting spends one. But among 60, eighteen that each restarted during a score left ten cells, and each such score covered 55. Misses may spend only half of the splits, and these have no such bound.
- By reading: where few members hold a snapshot, as after a disaster, a source that stalls is left only once a trial draws one of those, and each miss doubles the wait.

## Tests that got easier
- **Promise 20,** in both judges. A queue longer than the run's best minute is allowed 1.4 to 2 times what that rate needs. The rate is the system's own, so one that is slow throughout passes:
  30 pending at three a minute get 14 minutes. With 5,000 at 1,000 a minute, two to five minutes may be lost. Promise 7 still finds a standstill of 30 s.
- **Promise 19** in the outside check, above 5 GB. The benchmark's checker got stricter, and now times a return.
- The mixed worlds excuse a score that waits if the fund was empty at the result. Their hospitals read exact timers, and none is ever disconnected.
- The check of a receipt may import the converter.
- The outside check asks lying members only for receipts with proofs of inference, which is no longer the default.

## Read, with no fault found
A reserve checks every report before it sums or shares, and keeps unchecked only what a quorum has synced. A patient's withdrawal that the terms allow ends no stream. A shared read of a board begins after its caller did.
A rebuild trusts saved progress only for blobs that are synced. No receipt without proofs of inference passes as checked.
