# Where the rush's time goes

## The question for many machines

Every published rush had no withdrawals, no final, and disks that sync at once. `rush-template.json` has all three, and its peak needs about 100 cores, so one machine cannot show it.
On the rush's 24 machines: what does a team wait with version 3, in which phases, and for whom? And where has that moved once version 3's extra waits are gone?
