# S1320: after a lie of four seconds, second scores stand still for over a minute

**Status:** fixed

**Found by:** `bench faults --changing --seed 483821205`, in an independent run on fbc14d93.

## How it showed
hospital-02 favoured models from 26.5 s to 30.5 s, and members found its reports on 11 tallies false. No score was then scored again from 44 s to 107 s, against promise 114, and 21 were still ranked apart at the end.
Its log has one report put off at 59 s. At 107 s members refused an old false one, on tally 77, and only then did it make seven others anew. The run ended 7 s later, so the queue was not seen to clear.

## Cause
This is from the logs and from reading. Members do not log their charges.

`takeDelivery` charges a hospital 5 s for each delivery of a false proof beyond 8, and `Rates.Charge` lets that debt grow without bound. Until it is paid, members turn all its proved reports away, and second scores wait for those.
The threat model says that a member then takes one report in 5 s.

Eleven charges would cost about 20 s, and a wait of 76 s takes about 23. We infer that reports which were made or sent again were charged too. The members changed at 29 s, which sends every report that is under way again.

[S822](S822-old-false-reports-hold-scores-up.md)'s fix makes a report anew only if another was refused after its delivery began. That would explain why the false one on tally 77 outlasted the wait, to be charged in its turn.

## Fix
A member remembers its last 4,096 false proofs, and refuses a copy at once, with no check and no charge, even while the hospital is in debt. So the hospital also learns sooner that it must make that report anew.
The debt for distinct false proofs is meant (promise 59), since a liar would otherwise gain by sending many at once.

## Tests
`tallies.TestOneFalseProofThatIsSentAgainKeepsNoGoodReportOut`. The workload is saved as `483821205.json`. It was not run again, so nothing shows that copies were the whole cause.
