# D1: one hospital's withdrawals could pick a winner that had no tie

**Status:** fixed

**Found by:** an independent test of the sealed final.

## How it showed
Two teams sent the same model, on 7,000 records. One hospital left out its worst patients for one of them, who won with nothing under `tied`. That took the default 10 withdrawals among 100 hospitals, or 100 among seven.

## Cause
`tied` allowed only for noise, and the documents said to decide a prize by it. With few finalists or many hospitals the noise is narrower than what withdrawals can do.

## Fix
In a sealed final, each finalist's reach has the score's own bound on one hospital's withdrawals. A figure with no such bound is tied with all. The order and `tied_if_fair` do not change.

## Tests
`score.TestASealedFinalsTiesAllowForOneHospitalsWithdrawals`.
