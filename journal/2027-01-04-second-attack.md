# An attack on what was new

[The attack before](2027-01-04-attack-from-outside.md) left out timing and strangers' floods. Since then ordinary models have moved into the hospital's own process, and large uploads,
several targets, shared records, standby and near members have come. This attack began from the documents' claims about those, and read the code behind each claim.

Runs on real nodes used 4 members and 5 hospitals of about 2,000 records, all on four cores of a very busy machine. Each figure is from one run, so waits are rough. Memory is a process's peak resident size.

## Found

### A stranger took a member to 2.7 GiB

A caller says which block it has seen, and a member waits up to a second for that block before it reads the request. HTTP/2 meanwhile takes in 2 MiB of body on each connection, and a request
was charged only as it was read. So 800 connections with no key, each naming a block in the future, were enough. A member allows ten times as many.

We came on it by way of uploads, which took a member to 1,260 MiB through the same buffers. That had just been [mended for uploads alone](2027-01-04-large-inputs.md).

| | the member, MiB | an honest score, s |
| --- | --- | --- |
| no attack | 130 to 180 | 0.4 to 0.8 |
| the attack | 2,712 | 1.4 to 1.9 |
| a request that waits unread is charged for its window | 1,441 | 0.6 to 1.8 |
| **and strangers are read at 32 MiB/s in all** | 414 | 0.7 to 0.8 |
| the same attack with a team's key, which has such a rate of its own | 406 | 0.8 to 0.9 |
| 150 uploads of junk at once, by three teams | 405 | 0.7 to 0.8 |

**A wrong guess:** that charging would do. A newcomer evicts the oldest request, and then takes in its own 2 MiB, so the garbage still came at the speed of the link.
A smaller window would cost every honest model round trips. One rate for all teams would let one of them slow the others' models.

That left hospitals unlimited, and gave each made-up team a rate of its own. So the same attack was tried with their keys, on 840 links. Hospitals now have a team's rate, and all of a
challenge's teams share one of three times as much, which no one team can use up.

| | the member before, MiB | and after, in two runs | the median honest score before, s | and after |
| --- | --- | --- | --- | --- |
| one hospital | 1,525 | 509 at most | 2.1, from 0.5 | 0.5 |
| 120 made-up teams | 993 | 509 at most | 0.6 | 0.5 |

That new test then failed in a full run, at 1,270 MiB. A connection was limited only once its first request's handler had run, and HTTP/2 reads on while that waits for a core.
Connections whose caller is not known yet now share one rate beyond their first 64 KiB. Side by side, six runs each, the peaks were 396 to 1,032 MiB before and 390 to 487 after.

The web pages' server had HTTP/2's default buffers, and no page takes a body, so those are now small. A greeting's body is dropped at once. Neither was attacked.

### Forty files of 300 kB took every hospital to 1 GiB

The compiler of ordinary models said that it took memory in proportion to the model. It had only fixed limits. Seventy-eight layers that share one matrix made it allocate 227 MiB and keep 20, and
a hundred sigmoids, in 3 kB, made it allocate 38. A hospital gives models room by their files, and compiles some thirty small ones before they wait for cores. Two teams' quotas took the hospitals to between 981 and 1,006 MiB.

| option | why not, or what it gave |
| --- | --- |
| compile only once the run has cores | the run's cost, which decides its lane, comes from compiling, so honest forests would be compiled twice |
| lower the fixed limits | large honest forests would lose their speed |
| **allow 3 MiB and twice the file, and send the rest to the sandbox** | hospitals peaked at 158 to 216 MiB, without their sandboxes |

Instructions stop being kept once the room is used, since a single node can make 150,000. Beside those forty models, honest scores took 13 and 16 s before, and 12 and 6 s after, where they take 0.6 s alone.
A second run after the fix gave 12 and 14 s. **That misses the aim of twice the wait.** Five hospitals each took the same four cores for their own, on a machine with a load of 350, and a run kept its cores for 1.4 s
on average. An honest model waits for the few that are due before it, which would explain that. It has not been run with cores for each hospital, so a fault is not ruled out.

### A forest took 14 times its cost

With 1,024 sums, the sums of neighbouring records lie 4 kB apart, and evict each other from the cache. 14,000 trees of one leaf were put at 12 µs for a record and took 174, so they would have run
as a short model that nothing interrupts. With 24 to 128 sums they took 1.7 to 2.6 times their cost, since a tree of no levels was put too low. A forest of over 128 sums now goes to the sandbox, and a tree costs at least two levels.

### An ordinary model's time did depend on the records

The instructions are steady, but the softmax that reads their outputs is Go's, in `float64`, outside the setting that flushes denormal numbers. Nanoseconds for a record:

| scores | 2 classes | 31 classes, with bins |
| --- | --- | --- |
| NaN | 8 | 296 |
| 1 apart | 50 | 817 |
| 720 apart | 71 | 1,446 |
| what the slot allowed | 50 | 1,212 |

A model chooses which records get which. The exponential is now given only numbers within ±200, which changes no risk as a `float32`. Two classes still skip it for NaN and for probabilities,
since that is the common case and the difference is small.

The slot also allowed 30 ns to count a record, however many tables there were. Counting took 48 ns for one table, 313 for 11 and 1,152 for 32, on one core whatever the run had.
So a challenge of many tables would miss its slots. The allowance is now for each table. We did not go on to read a hospital's records through either.

### A near member could teach a client to wait

A client asks first whichever member greets it first, and asks another after three times the usual time, up to 4 s. A liar can greet at once and answer each call just in time. It is never benched, and
its answers become the usual time. That is 4 s for the submission and for each of two downloads. Before there was a race, it would have had a call in twelve.

The winner now gets at most twice the least delay: 2, 1 and 1 s. The least delay itself would halve that, but would send each model twice whenever saving takes over a second, as it does in a rush.

## Read, and held

These were checked against the code, and not run.

- The compiler's indices, shapes and columns, and the kernels' addresses. We found no way to read outside a program's memory, or for one record to reach another's lane.
- Shared records: an amendment cannot change noise or budget, a challenge that closed unopened cannot open and take back its part, and a hospital will not enrol while it cannot compare every enrolled set.

## Left open, or not tried

[The threat model](../docs/explanation/threat-model.md#up-to-f-members) lists what stays open. Its points on standby, checkers and the memory of many tables come from reading, and were not measured.

Bombs in images, models near 128 MiB, and probing through tables of survival or numbers were left to the tests that exist.
