# One lease for each report

## The problem

The rules on absence, pace and overruns had caused 33 bugs, and [the deadline](2027-01-08-deadlines.md) was one more rule beside them. Several timers could apply to one report, and one timer to many.
So a claim could stop the timer that would have ended a miss (S540), and one hopeless model could use up the wait for all of a hospital's other claims.

## The idea

Every report that is owed is under exactly one lease, and its tally waits until that has run out. Progress renews it. It is the hospital's, unless the hospital has claimed that the model is at fault, and then it is the tally's.

| before | now |
| --- | --- |
| One timer for all of a hospital's claims, with rules for tallies that were "past waiting" or "left to few", for renewing it, and for finals | The tally's own lease |
| One rule of pace for reports, and another for claimed ones | One function says what progress earns |
| A count of stalls, a count of late reports, and a second test of "most others have reported" | One count of late reports |
| Two kinds of word from members, each with its own quorum and its own rule against replays | One |
| A claimed report could also be missed | It is under the tally's lease alone |

## How plain a lease can be

We took each clause out in turn. Each is there because something breaks without it.

| the lease, but | what broke |
| --- | --- |
| every report renews all of it | One hospital that delivers every 59 s held the last of 40 scores for 38 min, against under 10. In 4 of 12 mixed worlds, it held one for ten stall times. |
| every report earns only a quarter | A hospital that delivered every 44 s was left out of a queue of seven. |
| any report is progress | A hospital held back one team's score while it served the others. |
| every late report begins a new one | One hospital made eight scores in a row wait 60.5 s each. |
| a claimed report stays under the hospital's | A healthy hospital was absent in 45 of 63 mixed worlds. |
| a miss splits cells as an absence does | Misses went past half of the splits. |

**Signs of life off the ledger** was only thought through. Members would alone judge progress, and the timer of silence would go. But a hospital that keeps restarting looks alive on its streams, and would cost 60 s and not 10.
Hospitals must also send signs of life until the switch from version 1.

## What it gains, and what it does not

The rule of waiting is five clauses, in about 400 words. With what a cohort then is, and what nodes say, the specification has about 850 words. It had 950, and left pace and repeated stalls to another page.
The ledger's code is no shorter: about 675 lines against 686. The hospital's is the same, since it must still claim overruns and say whether it needs time.

Three things changed for users.

- A model that overran everywhere now waits up to a stall time for its last hospitals. It was sealed as soon as one cell had finished, and then ranked apart.
- A new claim has its whole wait even if another of that hospital's has lapsed and is still open. A hospital that fails on some models and delivers others so costs each of those a full stall time, where they used to share one.
- Late reports are counted even when other hospitals were late too. One that a first score still needs, or a prompt one on a second score, always brings a hospital back.

## How it was checked

The mixed simulation played 150 fresh worlds of each of its kinds. One failed, on a board that three revocations had left without any safe cohort. No rule can mend that, so it is now excused. On the final rules, 60 more of each kind all held.
Every scenario file is unchanged. Two tests wanted a seal at once that now comes a stall time later, by the first two changes above.

`desk-stall.json` ran four times on 32 cores that were shared with other work. No score was wrong or lost, and coverage was 0.98 or more. None was on an idle machine.

| the machine's load | p50 | p99 | promises broken |
| --- | --- | --- | --- |
| 115 to 185 | 4.9 s | 17.7 s | none |
| 165 to 1,100 | 12.2 s | 31.7 s | none |
| about 600 | 34.1 s | 63.3 s | promise 20, for six submissions. The disk fell under the members' reserve during this run, which we infer to be the cause. |
| about 140, on the final rules | 3.3 s | 8.7 s | none |

`rush-default-faults.json` with all its faults, but a twentieth of its submissions and records, had a coverage of 0.978 and broke no promise. Its p99 was 48 s, at a load of up to 550.
A short run of a stall, and then two cuts with three members out, had old and new rules side by side at a load of 800. The longest waits were 101 s and 65 s.

## What we had wrong

- A tally's lease at first ran on after its last claimant had left. Six worlds never came to rest.
- The simulation's new check on a dripping hospital could not fail at first, since worlds ended too soon.
- One word for two things needed more care ([S626](bugs/S626-words-that-make-no-miss.md)).

## The ten second scores too many

`desk-stall.json` scored 79 again, where 65 first scores had left a hospital out. The rest were the history checker's own models, which the figure counted. Row by row, another run had 82 narrow first scores and 82 second ones.
The figure now counts only the workload's: 16 for 16 in a later run.

## S16 and S131

S131 is closed: its test also passes with 1,100 hostile teams. S16's tests pass unmarked, by the prover's pause and not by any rule of the ledger. It stays as its file says for a hospital with under 2,048 MiB.

## A final's blocks

`BenchmarkABlockOfAFinal` times a block that counts one report from each hospital, here once, at a load of some hundreds.

| finalists | hospitals | a block |
| --- | --- | --- |
| 300 | 40 | 2.7 ms |
| 2,000 | 40 | 6.0 ms |
| 2,000 | 160 | 17.7 ms |

That is about 50 ns for each report that is owed. Over half is reading, writing and hashing the hospitals' lists of what they owe, and a quarter is finding which tallies are awaited.
To end the growth, those lists would have to be stored as ranges, and hospitals, members and version 1's state all read them. That was not done.
