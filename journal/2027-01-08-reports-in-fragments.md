# Reports in fragments

> **Superseded in part.** A hospital now [sends reports whole](2027-01-10-one-stream-to-each-member.md) as far as its line has room.

## The problem

A hospital sent each report to twelve members. The largest sent about 1 MB a score, which all but fills 10 Mbit/s at one score a second.
On `narrow-lines.json` its deliveries took a mean of 5.6 s, and its requests for coins, which queue behind them, 4.7 s.

## Options

In both new designs the hospital gives each member the hashes on its own stream, so that no peer can replay a report from a lost history.
That message also takes the report's credit, and shows that a report is on its way.

These are single runs of 30 scores in 20 s, with 12 members, 40 hospitals on 10 Mbit/s, and 80 ms. The faulty members acknowledge everything and pass nothing on.
The machine was overloaded by other work, so only the bytes are given. A run with faults also scores 20 models of the checker's own, so its bytes are about 1.6 times too many.

| design | the largest hospital sends, MB a score | the same, with three faulty members | a member sends |
| --- | --- | --- | --- |
| a copy for each member | 0.95, on free lines | 1.48 | 0.42, on free lines |
| through one member, and whole after 2 s (`a1d55974`) | 0.09 | 0.48 | 2.05 |
| **fragments, any nine of twelve** | 0.11 | 0.18 | 2.55 |

Through one member, a quarter of the reports wait for the timer. A score needs all forty, so every score does. Four members at once would need no timer, but take 0.32 MB.
Fragments need none. Any six of twelve would leave more slack, but members would take in twice the report, and not 4/3. Nine members must vouch in any case.

## The whole workload

Single runs of `narrow-lines.json` on 32 cores that other work shared. The load differs, so the rows do not show what each change gains.

| | load average | p50; p99, s |
| --- | --- | --- |
| whole reports | about 110 | 18.8; 36.5 |
| fragments | about 260 | 7.0; 18.0 |
| and a receipt fetched once, `b6c7c9ba` | about 65 | 3.10; 6.6 |
| the same, with the padded models sent whole | about 70 | 3.6; 17.5 |

The first two were stopped before their checks. The third had coverage 1.0, no second score, and 0.15 MB a score from the largest hospital. Of its median, 1.6 s is the receipt's 2 MB at 10 Mbit/s.

**The workload's models of 4 MiB do not travel as that.** Conversion to an integer model drops their padding. For the last row a copy of the benchmark sent those seven as ONNX,
which its checker rightly reported as unproved. Their floor is about 12 s: 3.4 up, 1.8 among the members, 3.4 down, and an ordinary wait.

## The price

One more hop, and up to 10 ms in which fragments gather, later [25](2027-01-08-the-rush.md#a-members-work-beside-the-proofs). In a profile at four scores a second, fragments took 9% of a member's CPU, or 0.02 s a score.
That is spread over system calls, TLS, copies and hashing; decoding is a seventh of it. Reports have 35 to 80 kB, so no threshold of size spares the members and keeps
a hospital under 0.3 MB. `whole_reports` is for a consortium with wide lines and few cores.

With f faulty members and one more broken link between two others, a member waits 2 s for the whole report.
A hostile hospital can have each member send eleven copies of 0.28 MB a second, which is 25 Mbit/s.

## Wrong guesses

Fragments were first to travel under the reports' credit. But one member's wait for fragments would then hold the credit that another's fragment needs, and the reverse.
They now need none, and leave once f + 1 members have had room for the report.

The hospital first sent a whole copy only once nine fragments were acknowledged or four had failed. Three silent members and one failure would have held a report for ever.
