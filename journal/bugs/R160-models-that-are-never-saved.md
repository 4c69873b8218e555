# R160: one team could fill every member's disk with models that were never saved

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. A team that sends 40 different models of the largest size in a day, while a quorum of members is up, is turned away until midnight UTC even if none was saved.

**Found by:** a measurement of disks under attack.

## How it showed
The [measurement of disks under attack](../2027-01-05-floods-again.md#pass-3-disks-under-each-attack) found it. A team uploaded models of 9 MiB to a real member, and submitted none.
In 30 s that member kept 60, or 540 MiB, and the team's quota was untouched. By arithmetic it would keep 1,500 in a day: 23 GiB at the default limit and 187 at the largest, or 75 times what the quota allows.
Once a disk is nearly full, every team is turned away.

## Cause
A model is stored before the ledger decides, and only a rate of one a minute bounded those that it never saved. A model that a member offered on the ledger passed even that.
By reading, one that was held already could be sent again each day for nothing, and so be kept for good.

## Fix
For each team and day, a member takes models up to 40 times the challenge's limit, whether they are submitted, uploaded, relayed or offered. Each counts in sixteenths of that limit, rounded up, and once for each day on which it comes.

## Tests
All three cases of `tallies.TestModelsThatAreNeverSavedTakeNoMoreThanTwiceTheQuota` were seen to fail without the fix. `tallies.TestAModelIsChargedOnceForEachDayAndByItsSize` is of the new part.
With the fix, a real member took 40 uploads of the default limit of 16 MiB and refused the rest, while another team got its scores.

## Cost
A team that sends 40 different models of the largest size in a day, or 640 small ones, is told to wait until midnight for any other, even if an outage has left it with quota. It can still send any of those again.
If it sends more than that at once to different members, they may each take others, and fewer than 20 be saved. A restart forgets the count.

## What was tried and failed
Deleting a model when its submission expires was thought through. It would not help, since a team chooses its own expiry.

## Attempts to break the fix
Its author's were by reading. A liar can bring only what the team has signed for that day, and each model counts once, so nobody else can use up a team's room. A model that is refused is not counted.
A saved model is fetched without this check. Teams that an organiser makes up each have their own room, as each has its own quota.

A second, hostile reading found no new way to lock a team out. A retry is the same model, a refused one is not charged, a restart only gives room back, and the quota is the team's over all challenges, as this room is.
A submission that is saved may name any day, which would make a member forget today's counts, but every path returns on it before the charge. In a burst of 400 on real members, with small models, every good one was scored.
The cost above has a worst case, by arithmetic. If a team signs 45 different models of the largest size in a day, before its quota is used, three liars could hand each honest member another 40, and none be saved that day. That was not run.

## An outage took the room
While no quorum was up, a member took 40 models of a team that then had all its quota and no room. It now keeps room for what is left of the quota, unless a quorum has just confirmed its state. The team is told to try again.
That costs one round of messages, and only to a team that has had many models go unsaved. `tallies.TestAnOutageLeavesATeamRoomForItsWholeQuota` was seen to fail without it.

## What is still open
If a quorum answers and yet saves nothing, a member still takes 40 models and refuses the next. It has vouched for those, so it may delete none, and `TestModelsThatAreNeverSavedTakeNoMoreThanTwiceTheQuota` forbids it a 41st. The case of three liars was not run.
`tallies.TestATeamWhoseModelsWereNeverSavedIsNotTurnedAway` shows it, and is marked as expected to fail.
