# S822: a mended hospital's old false reports hold up every score

**Status:** fixed.

**Found by:** reading the longest waits of `rush-default-faults.json`, which came half a minute after a hospital had stopped cheating.

## How it showed
Scores waited up to 17 s. Nothing was wrong, lost or leaked.

## Cause
Members check one false proof from a hospital in 5 s, and turn all its proved reports away meanwhile. Second scores wait for any time, so the hospital was still delivering sixteen false reports on those.
Its good reports brought it back, and each old one then shut it out for 5 s more, while scores waited for it.

## Fix
Once members have refused one report, the hospital makes anew each other that f+1 have put off and no quorum has taken. The members' limit is unchanged.

## Tests
`delivery.TestAReportThatIsPutOffIsMadeAnewOnceAnotherIsRefused`.

`desk-stall.json` was cut to 16 hospitals, 100,000 records and a sample of 3,000, with 330 linear models in 110 s and one hospital cheating from 8 s to 53. Each row is one run, with first call on 20 cores at a load of 350 to 680.

| | p50 | p99 | coverage | second scores |
| --- | --- | --- | --- | --- |
| before | 0.64 s | 13.2 s | 0.924 | 227 |
| after | 0.55 s | 1.03 s | 0.953 | 141 |

## What is left
A hospital that lies on purpose can still mix good and false reports. That costs less than taking 59 s over each.
