# Joining with one code

## The problem

Tried as a new user would, a team needed the trust file by hand, three commands and a card sent back, and then waited for the organiser to type a fourth.
Other challenge sites let a team join with a link.

## The options

Only the chosen ones were built. The others were judged on paper.

| question | option | verdict |
| --- | --- | --- |
| what a code is | a password whose hash is on the ledger | The first member to see it could use it for a key of its own. |
| | a key that the organiser certifies offline | Nothing is stored until it is used, but a signature adds 103 characters, and nobody can list or bound the codes that are out. |
| | **a key whose public half is on the ledger** | One record for each code, and at most 40,000 in a challenge. |
| who signs the entry | the team, around the code's signature | Members limit each author's rate. One code and many fresh keys would each pass the trial, and all be ordered. |
| | **the code, around the team's signature** | The rate is the code's. The team's own word is needed too, since its card is public and names no challenge. |
| what is pinned | the consortium's id | It leaves out addresses and handovers, so a liar could plant false addresses, or retired members. |
| | a hash of the file, served from each member's own copy | Copies differ once an address is edited, or a handover has other signers. |
| | **a hash of the organiser's file, which the ledger keeps** | The team gets exactly what the organiser would have sent it. |
| how members are named | by address and key | 51 more characters for each, to protect an answer that is checked anyway. |
| | **by address** | |

A code has 93 characters, and 1.6 more for each byte of its addresses and their lengths.

## A wrong guess

It seemed that the checks of `invite` would keep hospitals' approval as it was. They do not: hospitals approve names, and an organiser used to see each name before
it counted. The holder of a code could have taken one that a hospital had listed for somebody else. The first repair refused a code any name that a policy in its challenge listed.
An independent check found that this missed a list that is posted later. So a team that chose its own name is approved only by a handle, which adds its key's fingerprint.
