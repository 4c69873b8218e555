# L13: on a link of 50 Mbit/s a member never got a 15 MiB model back, and voted without it

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A wiped member took in 400 MiB in 90 s, and still lacked a model that would cross its link in 2.5 s.

## Cause
It asked one more peer every 300 ms though bytes were coming, so eleven downloads shared the link. All were dropped at 10 s.

## Fix
`link.Fetch` counts bytes as they arrive. It asks another peer only while they come too slowly, at a rate that it halves each time, and
it gives a download more time the further it has come. Hospitals fetch models the same way. A member that is rebuilding waits for as long
as bytes come, and not only while tallies are completed.

## Tests
`TestAWipedMemberOnAnOrdinaryLinkGetsALargeModelBack` passed before this fix, since models of over 8 MiB had come to be pulled from one
member at a time. Smaller ones had not. `TestAWipedMemberOnASlowLinkGetsAnOrdinaryModelBack` is the same test with 7 MiB at 20 Mbit/s, and was seen to fail without the fix.

## Cost
A liar that sends junk fast enough holds a fetch for 1.8 s, and each further liar for twice as long, where each was passed over after 300 ms. One that drips
holds a fetch that nobody else can serve for a second for each 64 KiB.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading of `link.Fetch`, with no run, found no way for junk or a drip to keep an honest member from being asked, beyond the cost above.
