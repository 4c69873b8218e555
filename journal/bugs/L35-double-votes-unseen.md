# L35: a member that gave each peer one of two votes was never seen to sign twice

**Status:** fixed in pass 1

**Found by:** the work on the fix of C1.

## How it showed

With the first fix for [C1](C1-one-block-behind.md), `TestTwinsAreExposedAndChangeNoScore` ran for five minutes. The twin met a conflicting vote
from its own key over 400 times, and no honest member met any.

## Cause

Consensus sees a conflict only if both votes reach one member before it decides. Gossip is held back, and brings nobody a second vote from one voter.

## Fix

A member keeps the precommits that peers send, even late ones, and compares them with the commit in the next block (`consensus/conflicts.go`).

## Tests

`TestALiarThatGivesEachMemberOneVoteGoesOnRecord` failed without the fix.

## Cost

Up to 512 precommits are held for each peer. A signature is checked only if it conflicts. The time was not measured.

## What was tried and failed

Nothing.

## Attempts to break the fix

A hostile reading tried precommits with wild indexes, heights and rounds against the comparison, and found nothing. Nothing was run for this.
