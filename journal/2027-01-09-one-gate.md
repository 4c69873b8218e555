# One gate for a hospital's consent

**The problem.** Each limit was checked where it had first been needed. Training missed two ([N3](bugs/N3-training-ignores-a-lower-limit.md), [J2](bugs/J2-a-job-publishes-a-hospitals-outcomes.md)),
five could not be taken back ([N8](bugs/N8-recognisable-records-cannot-be-taken-back.md)), and queues were checked by a timer ([Y7](bugs/Y7-reports-leave-after-consent-is-withdrawn.md)).

**The choice.** All work needs a seat, only `enrolment/gate.go` gives one, and each request asks again as it is handed to its stream. The gate asks no member.
Some allowances take the sample or the hospital's other sets to judge. For those, a seat remembers the limits under which it was surveyed, and is withheld from the moment that one is taken back until the next survey.

| option | why not |
| --- | --- |
| Work out at each start which allowances every set needs | Each node would fetch every sample and compare all pairs of sets, even where the operator allows everything. |
| Hold an enrolled set to all that a new one must pass | Version 1 asked for no ids and no sample, and a consortium can outgrow a key after an enrolment. Those hospitals would stop though nobody had said no. |
| Cap a training budget at `max_epsilon` | A job stated at another δ would seem to break the limit. Stopping the set is the rule that scores have. |
| Watch the settings with inotify | It misses network storage and a link that is pointed elsewhere, and still leaves what the kernel holds. |

So a set that can be told from the sample, or that looks like another, stops when its line is false or gone. One that cannot be compared, has no ids, has other subgroups or an outgrown key stops only when the line is written as false.

**A wrong guess.** The first version also described a training set's worst cohort. A challenge's proof does not cover that panel, and each job has its own hospitals.
