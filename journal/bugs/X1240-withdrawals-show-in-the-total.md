# X1240: a score said that nobody can tell whether a hospital has left patients out

**Status:** fixed, in the score's words and the documents.

**Found by:** [a trial of the manual](../2027-01-09-a-second-newcomers-trial.md).

## How it shows
In a study of six scores on 3,660 records, 34 patients withdrew. The next score's public sum `remaining` stood for 3,624 records, with a standard deviation of 5.6.
With at most ten at each hospital, that shows that several hospitals had left patients out. The same score said "Nobody else can tell whether it has", and promise 520 that nothing on the ledger shows it.

## The fix
The total is meant to be public, since means divide by it, and the privacy budget covers each patient's withdrawal. So only the words change: a score now says "Only their total shows, with noise."

## Tests
`score.TestAScoreSaysThatItsTotalShowsHowManyHaveWithdrawn` was seen to fail, on the words.
