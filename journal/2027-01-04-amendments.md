# Amending a challenge, and approving teams

2027-01-04

## The problem

Real challenges extend deadlines, raise limits and correct their text. Ours could do none of that. And a hospital got nothing for its work: it could
neither see how a model did on its own patients, nor say which teams may use them.

## Amendments

An amendment could have been a whole new file, checked against the old. It is a list of the few things that may change, so a new term is fixed
unless it is added to that list. The limit on a proof's cost is not on it, because it decides whether a saved model must be proved.

Two things depended on the terms in ways that we had not expected.

- A sampled proof's bound allows for a team's tries, which follow from the close. An extension would have changed every score that had been shown. The terms
  now keep their earlier closes, and a score goes by the one that held when it was submitted.
- Hospitals read the terms once, and would have refused for ever a model that a raised limit admitted. A hospital that refuses a model now reads them again.

## Approval

| when approval is asked | why not |
| --- | --- |
| At the invitation | Teams are often invited before hospitals enrol. |
| At every submission | One hospital could stop a team in the last hour, or all of them. |
| By leaving the hospital out of that team's scores | Two teams with one model would then subtract it out. |
| **At a team's first submission** | Chosen. |

A hospital can still keep out every team that has not yet joined. That is what it asked for; the challenge's page names it, and members can revoke it.

## A hospital's own results

They are computed afresh, and not read from the audit log, so they also exist for scores that the hospital missed. Holding back a final's results binds only
a hospital that runs our program: one that changes it has the models and the records, and can compute what it likes.
