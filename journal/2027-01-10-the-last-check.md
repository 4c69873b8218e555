# The last check of version 3

## The problem
The fixes had to be held against every promise once more, after the last of them. The nodes' last fix is 0f733a34, and the clients' f91312a0. Each check ran once, with its folders on disk.

## The outside check
All 194 default scenarios ran on 0f733a34 with the fresh seed 4409456, 20 at a time on 21 busy cores. **190 held.** In 10,006 scores no count was wrong, and nothing was lost or leaked.

| scenario | what was seen | cause |
| --- | --- | --- |
| *burst*, *backlog* | **20.** Scores came over 60 s after the last fault. | They fit [F494](bugs/F494-a-long-queue-outlasts-the-minute.md), which is open. *backlog* had held in [the run before](2027-01-09-the-outside-check-again.md). |
| *pairs-by-any-figure* | **7, 20.** Nothing was published for 37 s, and scores came 85 s late. | Not shown. It had held in the run before. |
| *drawn-disasters* | **Not judged.** `hospital enrol` failed. | The seed had operators sign the whole ledger away, and emptied the hospitals. Those retired the new challenge too, as promise 291 has it, which the scenario does not expect. |

## A record of clients' requests
An independent checker ran ten fresh seeds on 4 and 7 members: four on 0a397606, and six with the nodes' last fix. **All held,** over 5,753 commands, 11,885 direct reads and 1,269 scores.
The faults were kills, pauses, cuts, lost and old disks, power cuts, liars, wrong clocks, signed recoveries and an upgrade from version 2.
It did not cover changes of members, recoveries that give blocks up, or the open bugs F731 and F790.

## The known bugs' scripts
On f91312a0, 69 of the 76 held as they are, and six more [as adapted](2027-01-09-the-scripts-again.md). **H1's showed a healthy hospital left out,** on busy cores, so it ran again on cores of its own:

| commit | outage | scores of five that left it out |
| --- | --- | --- |
| f91312a0 | 60 s | 1, and 0 in another run |
| f91312a0 | 2 s, the script's control | 5 |
| 1ed3935f | 60 s | 0, and 4 in another run |

The script takes each run to need 7.2 s of a stall time of 12. On this processor reports came 10 to 11 s apart, and the control fails too. So it gives no verdict here, and that fix rests on its own test.

## Not run on the final code
- `make test-faults`. [Its saved workloads](2027-01-09-drawn-faults-on-version-3.md) ran on earlier commits, where 27 of 30 passed at the first or second try. No fresh seed ran.
- `wide-default.json`, `wide-consortium.json`, *thousand-nodes* and *deadline-rush*, on any commit of version 3. So promises 80 and 309 are untried.
- `make test-estimators`, which passed on 5ff8fee2, and `make test-pytorch` and the five examples that need PyTorch, which passed on 1ed3935f.

## What the fixes cost
On `burst-default.json` the median fell from 8,398 scores an hour to 7,908, or by 6%, and the ranges overlap. The host held the processors back more in the two slower runs. [The figures](../docs/performance.md#one-machine) have each run.
