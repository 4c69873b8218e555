# What the fixes for correctness cost

2027-01-05

Pass 4. We compared ba3a578, from before the fixes, with 23a16b24, the end of the [third pass](2027-01-05-pass-3.md). The fourth pass's own fixes are not measured.

- **A burst of unproved models gives 47% fewer scores an hour,** and takes 80% more CPU for each.
- **With proofs and noise, the wait and the CPU for a score did not change by more than the noise.** That is not the fixes' cost alone: see [the limits](#what-this-does-not-show).
- **Reads under load are slower:** their p99 is 4.8 times as long in the burst, and 2.5 times at the desk.
- **In all twelve runs, no score was wrong, lost or pending,** each covered all 40 hospitals, and no promise was broken.

## How

Each workload ran three times at each commit, in turn and the older first, on a machine of 32 cores that ran nothing else. It was an AMD EPYC of family 25, without IFMA, and a fresh one for each workload.
Both files are the same at both commits, and ran with their own seeds. There was no run to warm up, and every run is here.

```sh
make build
bin/tallyboard bench workloads/burst.json | tail -n 1      # and desk-private.json
```

The machine was virtual, and its host had other tenants. This is how many core-seconds they took from each run, which explains much of the spread:

| | ba3a578 | 23a16b24 | a run used about |
| --- | --- | --- | --- |
| `burst.json` | 115; 10; 9 | 38; 12; 22 | 3,100 to 4,800 |
| `desk-private.json` | 501; 175; 36 | 608; 174; 64 | 5,300 to 5,800 |

Where the two ranges of a figure overlap, we count its change as noise. Three runs are few, so a small change is not certain even where they do not.

## `burst.json`

400 unproved models at once. In every run 16 were refused and 384 scored.

| | ba3a578: runs 1, 2, 3 | 23a16b24: runs 1, 2, 3 | median and range of each | change | ranges overlap |
| --- | --- | --- | --- | --- | --- |
| scores an hour | 17,575; 21,648; 21,558 | 10,845; 11,887; 11,501 | 21,558 (17,575 to 21,648); 11,501 (10,845 to 11,887) | −47% | no |
| p50, s | 41.8; 33.6; 34.7 | 57.0; 52.1; 53.3 | 34.7 (33.6 to 41.8); 53.3 (52.1 to 57.0) | +54% | no |
| p99, s | 78.3; 63.7; 63.8 | 125.8; 114.0; 117.8 | 63.8 (63.7 to 78.3); 117.8 (114.0 to 125.8) | +85% | no |
| p99 until saved, s | 4.9; 2.4; 2.6 | 4.1; 3.9; 4.4 | 2.6 (2.4 to 4.9); 4.1 (3.9 to 4.4) | +57% | yes |
| read p99, ms | 862; 552; 551 | 2,649; 2,492; 2,875 | 552 (551 to 862); 2,649 (2,492 to 2,875) | 4.8 times | no |
| CPU for a score, s | 5.7; 4.8; 4.9 | 9.2; 8.5; 8.8 | 4.9 (4.8 to 5.7); 8.8 (8.5 to 9.2) | +80% | no |
| the same, in times the clear | 2.4; 2.1; 2.1 | 4.1; 3.6; 3.9 | 2.1 (2.1 to 2.4); 3.9 (3.6 to 4.1) | +90% | no |
| a hospital's CPU for a report, ms | 68; 58; 59 | 139; 131; 136 | 59 (58 to 68); 136 (131 to 139) | 2.3 times | no |
| a member's CPU for a score, ms | 224; 191; 193 | 270; 243; 247 | 193 (191 to 224); 247 (243 to 270) | +28% | no |
| the teams' and readers' CPU for a score, ms | 272; 223; 231 | 441; 404; 414 | 231 (223 to 272); 414 (404 to 441) | +79% | no |
| a member, MiB | 726; 739; 745 | 596; 612; 616 | 739 (726 to 745); 612 (596 to 616) | −17% | no |
| a hospital, MiB | 327; 356; 341 | 224; 275; 226 | 341 (327 to 356); 226 (224 to 275) | −34% | no |
| a member's disk for a score, kB | 860; 843; 850 | 946; 931; 921 | 850 (843 to 860); 931 (921 to 946) | +10% | no |
| largest receipt, kB | 809; 809; 809 | 802; 802; 802 | 809 (809 to 809); 802 (802 to 802) | −1% | no |

The burst now **misses its target** of at most 3 times the CPU of scoring in the clear. Its median is also below the 17,276 to 19,348 scores an hour that `833ab68` had on a like machine, and its other target was 1.5 times that.

The hospitals account for about four fifths of the added CPU. The likely cause is [P10](bugs/P10-models-in-the-hospitals-process.md), which took out the evaluator that ran unproved models in the hospital's own process.
We did not time the fixes one by one. After the [first pass](2027-01-05-pass-1.md#what-the-fixes-cost) the loss was 42%. That was on another machine, so we cannot say that the later passes added to it.

## `desk-private.json`

136 submissions in 100 s, with proofs and noise. In every run 8 were refused and 128 scored, all with proofs.

| | ba3a578: runs 1, 2, 3 | 23a16b24: runs 1, 2, 3 | median and range of each | change | ranges overlap |
| --- | --- | --- | --- | --- | --- |
| p50, s | 22.3; 20.5; 19.4 | 22.4; 18.5; 16.5 | 20.5 (19.4 to 22.3); 18.5 (16.5 to 22.4) | −10% | yes |
| p99, s | 39.9; 36.9; 33.2 | 36.8; 34.3; 29.4 | 36.9 (33.2 to 39.9); 34.3 (29.4 to 36.8) | −7% | yes |
| longest wait, s | 46.9; 44.1; 41.7 | 44.0; 40.5; 35.6 | 44.1 (41.7 to 46.9); 40.5 (35.6 to 44.0) | −8% | yes |
| p99 until saved, s | 1.94; 1.86; 1.82 | 2.06; 1.98; 2.48 | 1.86 (1.82 to 1.94); 2.06 (1.98 to 2.48) | +10% | no |
| read p99, ms | 341; 348; 316 | 1,411; 867; 782 | 341 (316 to 348); 867 (782 to 1,411) | 2.5 times | no |
| scores an hour | 3,362; 3,460; 3,539 | 3,445; 3,592; 3,725 | 3,460 (3,362 to 3,539); 3,592 (3,445 to 3,725) | +4% | yes |
| CPU for a score, s | 26.9; 25.8; 25.5 | 26.6; 24.8; 24.3 | 25.8 (25.5 to 26.9); 24.8 (24.3 to 26.6) | −4% | yes |
| a hospital's CPU for a report, ms | 421; 412; 408 | 378; 355; 351 | 412 (408 to 421); 355 (351 to 378) | −14% | no |
| a member's CPU for a score, ms | 765; 714; 704 | 862; 797; 770 | 714 (704 to 765); 797 (770 to 862) | +12% | no |
| the teams' and readers' CPU for a score, ms | 831; 774; 748 | 1,110; 1,003; 959 | 774 (748 to 831); 1,003 (959 to 1,110) | +30% | no |
| a member, MiB | 791; 743; 744 | 793; 793; 754 | 744 (743 to 791); 793 (754 to 793) | +7% | yes |
| a hospital, MiB | 801; 799; 803 | 338; 334; 346 | 801 (799 to 803); 338 (334 to 346) | −58% | no |
| a member's disk for a score, kB | 2,024; 2,009; 2,013 | 2,134; 2,127; 2,140 | 2,013 (2,009 to 2,024); 2,134 (2,127 to 2,140) | +6% | no |
| largest receipt, kB | 3,332; 3,332; 3,332 | 2,788; 2,788; 2,788 | 3,332 (3,332 to 3,332); 2,788 (2,788 to 2,788) | −16% | no |

**Both commits miss the target of 12 s** for the p99, since this workload overloads 32 cores without IFMA. The newer commit had the shorter p99 in each pair, but by about as much as one pair differs from the next.
Hospitals use less CPU and far less memory. Members, teams and readers use more CPU, and a member more disk.

## What this does not show

- **The fixes' cost apart, with proofs.** [Cheaper proofs](2027-01-04-cheaper-proofs.md) came just after ba3a578, and their gain is in the same figures.
- **The larger default sample.** The workload sets a sample of 8,000 records, and since [W23](bugs/W23-bounds-too-small.md) the default is 14,000.
- **Why reads are slower.** We did not look.
- **The rush, many machines, or a processor with IFMA.** None was measured.
