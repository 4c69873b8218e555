# A second whole run of the outside check

## The problem

[The last whole run](2027-01-09-outside-last-promises.md) was on a crowded machine, with its folders in memory. Nine scenarios failed, the judge crashed on one, and one check missed its doctored history.

## The run

All 193 scenarios ran once on 32550e7a, with seed 528108, 19 at a time on 26 cores, with their folders on disk. That took 42 minutes.
**Of them, 187 held and six did not.** In 10,935 scores no count was wrong, and nothing was lost or leaked. Of the nine that failed last time, all held but *survivor-hiccups*, which failed in another way.

The machine was still not calm. The host took 14% of the cores' time, and 38% at first. From the second to the fourth minute, 70 to 340 threads waited for the disk, and later hardly any did. Why the disk was slow is not known. Other tests ran beside its last minutes.

| scenario | what was seen | whose fault | cause |
| --- | --- | --- | --- |
| *a-loss-in-every-cell* | **7,** and so **SELF.** Five revocations left no cohort, though a sum over the other ten was safe | the product's: [S1220](bugs/S1220-patches-that-no-score-used.md), open | Patches for the first three and four revoked stood in the way, though no score had used them |
| *stale-requests* | **281.** A motion passed on an approval that was eight days old | the product's: [X1221](bugs/X1221-an-approval-outlives-a-stop.md), open | The second approval was in the first block after a stop of six days, which has the time of the stop |
| *wide-networks* | **14.** One score lacked the cell of a hospital that had stopped lying 40 s before | the judge's | It then committed to the true results of a tally on which it had lied. Two commitments bar a hospital, and this one was barred for 6 s |
| *sick-hospitals* | **37.** A score took 128 s, where the limit is 100 | the slow disk's | It waited out one lease of 60 s, never renewed. A block adds at most 0.5 s to a lease, and they came about 1 s apart, not 0.25 |
| *survivor-hiccups* | **19.** Three members were whole after 66 to 86 s, where the limit is 60 | most likely the slow disk's | Fetching 200 tallies' blobs took 35 to 41 s, all in those minutes |
| *most-disks-very-old* | **19.** Likewise after 60 to 80 s | likewise | 217 tallies' blobs took 16 to 27 s |

The causes of the first, the third and the fourth were read from the ledger's state, by running the kept blocks again. That of the second is in the blocks' times.
In the last two, 16 s more went on blobs that no peer gave at first, which a member asks for again only after 10 s. No limit was changed, and all six stand as failures.

## Changes to the judge

An independent reading found 346 stricter, and 61 and 111 as strict for every score with bins. 14 is looser, as its row says. When it excuses a hospital it passes over that whole tally, as it did for a late report, so another that is absent too goes unseen.
With seed 15001, on the program of 6d751ee1, *signed-loss*, *study-through-a-recovery*, *waived-bins* and *forged-proofs* each ran once and held, and all 19 doctored histories were caught.
The same reading found the test of padding, in f390cf0f, as strict as before: it asks for the same processor time, though no longer of a child of low priority.

| check | what was wrong | what it does now |
| --- | --- | --- |
| 61, 111 | They required an AUROC of a model that `--force` had sent without bins, and 61 crashed | They excuse the figures that need bins only if the team was warned and the score says `unfitted`. Such a score must then show none of them, and have no rank. The new *waived-bins* makes such scores, and has six doctored histories |
| 346 | It knew a fork only by its rows. So it was blind if the new history was the shorter, or if the survivor had not been read after its last scores | A plan also shows a fork: between a survivor that was read above its height, and any member that was read after it. That only adds findings |
| 14 | It knew of a liar's late reports, and not of its second commitment | It excuses that hospital's absence from 5 s before to 10 s after, once for each tally on which its report was refused. **That is looser,** by what the protocol prescribes. Two doctored histories mark its edges |

The old judge crashes on the history of *waived-bins* as it did before. The history in which 346 missed is gone, and its seed did not bring the miss back.
Either blind spot, put into that seed's new history, makes the old check miss and not the new one. Which of them it was is not known.

## Other runs

Each ran once, on the program of 32550e7a, and held.

| seed | scenario | why it ran |
| --- | --- | --- |
| 53827 | *signed-loss* | To find the miss of 346 |
| 13001 | *waived-bins* | It is new |
| 528108 | *wide-networks*, *forged-proofs*, *restores-across-changes* | To try the changed judge. The first two had five second commitments |
| 528108 | *survivor-hiccups*, *most-disks-very-old* | To tell the disk from the product. With five scenarios running, 176 tallies' blobs took 0.5 to 2.3 s, and members were whole after 4 to 18 s |
