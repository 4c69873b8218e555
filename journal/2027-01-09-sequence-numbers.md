# Sequence numbers for requests

## The problem
A signed request stayed good for ten minutes, whatever its caller had been told. With no liar, a refused job ran ([H2](bugs/H2-a-refused-job-runs.md)), and a choice or a draft that had timed out
undid a later one ([K1](bugs/K1-an-earlier-choice-overrides.md), [M6](bugs/M6-a-draft-displaces-the-finalist.md)). Five of the sixteen kinds of request had revisions of their own, and those were not used up by a refusal or a repeat.

## Options
Only the last was built, so the others have no timings.

| option | why not |
| --- | --- |
| Say "unknown" unless every member that was asked has refused | One paused member would turn every refusal into that, and a liar can refuse and keep the request |
| Order requests by their signed expiries | Two machines of one team need not agree on the time |
| One number for each key, as accounts have in most ledgers | An organiser sends 32 lists of teams at once, and a team 20 models; all would go one by one |
| Save a late draft, but do not make it the latest | If the draft is saved between the signing and the saving of the later model, the rules cannot tell which caller still waits |
| A number for each key and subject, and an entry that only uses one up | Chosen |

Requests share a subject only if one could undo another. Whoever still waits signs again with the next number, so the live caller always has the last word.

## Wrong guesses
We first skipped a number after each `wrong_day`. That is needless, since the next signature bears the same number, and a test of members at midnight failed on it.

A stranger cannot write to the ledger, so it cannot skip. It signs a number that never counts, and still gets the members' own refusal.

## What is left
A request that was signed under rules 2 has no number, and can count until it expires. A recovery that gives blocks up gives their numbers back.

## A fast clock, and codes after an outage
An independent test left two leads: that a fast clock signs expiries which nothing bounds, and that an expired code may pass after an outage. Neither breaks a promise under rules 3.

An approval that was signed by a clock one year fast counted a month later, but not once its number had been skipped (`ledger.TestARequestThatWasRefusedStaysVoidWhateverItsExpiry`). So no refused request comes back, whatever its expiry.
One whose outcome is unknown stays good for as much longer as the clock is fast, until the next request on its subject. Under rules 2 a refused one does too.
A limit at the members would bound nothing, since whoever holds a request can wait until it is within that. A client could count from the ledger's time alone, but one slow clock can hold that back for hours, and every request would then look expired ([L131](bugs/L131-an-expiry-behind-a-slow-clock.md)).

Three of four real members came back two hours later, and were posted a code that had expired after one. All three refused it. With one clock two hours slow, all three said that they could not tell.
It counted in neither run, and a code that was good for five hours counted in both. [H4](bugs/H4-a-job-after-the-close.md) had fixed that.
