# The rush on the shipped defaults

## The problem

At `821eeec`, `rush-default.json` on the target's 23 machines had a p50 of 2.9 s and a p99 of 71 s. The system carried about 7 scores a second, and the rush peaks at 11.7.
No profile was taken.

## What only many machines can say

The peak needs about 100 cores, so on 32 every party waits for the same processors, and no party's own limit shows. The questions for the target's machines are:

1. At 11.7 a second, which party is short of what: members' cores, their flow control, the largest hospital, or the teams' machine?
2. After each batch of changes, where has that limit moved?
3. On the final code, what are the waits of the whole rush, with and without faults?

The first two use the rush's last two phases, cut to a minute each, with profiles.
