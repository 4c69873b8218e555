# One bound on memory

## The problem
Every budget was sized for 1 GiB, though a member's machine has 16. A rush therefore met limits that were meant for attacks, and the collector ran for each 256 MiB.

## The choice
`memory_mib` is half of the machine or cgroup by default, and at least 1024. Pools and the room for garbage grow with it, up to eight times. The large room does not,
since its size is what keeps two large admissions apart. A setting for each pool was not built: nobody could say what to put in them.

Its gain was not timed by itself. With it, at a rush's peak on members of 16 GiB, the collector's workers were 0.7% of a member's profile, and a member held 2.6 GiB.
The cost is that memory, most of which is garbage.

## A stranger's certificates
[The attack](bugs/W2920-certificates-parsed-before-their-size-is-checked.md) took a member to 1,041 MiB on a busy machine. These are single runs on a busy machine too.

| | a member's peak, MiB |
| --- | --- |
| before | 826, 862, 1,041 |
| visitors' connections in 384 MiB, not 576 | 636, 693, 716, 893 |
| and no certificate of over 2 KiB is read | 422, 429 |

The first guess, that evicted connections lingered, was at most a part of it. A heap profile showed 2.8 of 3.5 GB being allocated to parse certificates that were then refused.

## Open files
A soak had shown two more for each score. They are the two caches of open packs, of 1,024 and 4,096, which it had not filled. Nothing was changed.
Four members took 6,000 unproved scores at 20 a second, from 600 teams, with `GOGC=40` so that garbage hid nothing:

| scores | 592 | 1,069 | 2,081 | 3,060 | 4,104 | 5,111 | 6,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| open files | 1,644 | 2,614 | 3,656 | 4,634 | 5,667 | 5,657 | 5,623 |
| resident, MiB | 135 | 164 | 197 | 201 | 207 | 217 | 228 |

Files level off. Memory had not yet. The largest parts of the heap's growth were connections' buffers, the ranked board and caches that were still filling, each of which has a bound.
