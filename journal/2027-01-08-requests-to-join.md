# Requests to join

## The problem

Tried as a new user would, with teams' codes already there, four members, six hospitals, an organiser and two teams took 50 commands before any submission, and 31 files passed by hand. Only six of those files were the founders'.

## The options

Only the chosen ones were built. The others were judged on paper.

| question | option | verdict |
| --- | --- | --- |
| where a request waits | on the ledger | Every member has the same list, and it outlasts a disk. But a challenge's sample would be public for good before any member had looked at it, which is the one check against a real patient in it. A refused hospital would be on record too. |
| | **in each member's data folder** | No rule changes, and members approve the very motions that files give. A member that was away lacks it until the sender asks again. |
| who may ask | anyone | Any bound on the list lets a stranger fill it. |
| | the holder of a code on the ledger | A new rule, for something that grants nothing. |
| | **the holder of a code that a member signed** | 126 more characters. Each member's codes have a bound of their own. |
| how a code is shown | as a token in the request | The first member to see it could use it at the others. |
| | **as the key of the link** | Nothing can be replayed, so requests need no order. |
| how members approve | all that are listed, or by name | One keystroke would admit made-up hospitals. |
| | **by the whole fingerprint** | The same check as for a card. |

A challenge travels as its spec and not as its file, whose paths could name a member's own files. The member writes the file out, reads it back, and approves only if that gives the same motion, so no term escapes its operator.

## The count

| party | before | now |
| --- | --- | --- |
| members: found and start | 14 | 9 |
| members: invite, list and approve | 4 | 5 |
| six hospitals | 24, and one check | 12 |
| the organiser | 4 | 5 |
| two teams | 2, and one look | 2 |
| two submissions | | 2 |

That is 35, with six files between the founders. Ten of the commands saved are `--run`, which starts a node after `member init` or `hospital enrol`. It replaces the process, so a node keeps none of the memory of enrolling.
A careful hospital also runs `doctor` and `check`, which are not counted.
