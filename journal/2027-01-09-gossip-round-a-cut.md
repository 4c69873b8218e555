# Gossip goes round a cut link

## The problem
With f members down, the other t need each other's shares, and each other's signatures on checkpoints. One cut link among them stopped every score while blocks went on ([M5](bugs/M5-a-cut-link-stops-decryption.md)).

## The options
Only the last was built. The others' costs are from reasoning.

| option | against it |
| --- | --- |
| pass on each kind of message in its own package | five copies of one rule, and answers to polls are not always signed |
| flood everything | n times the traffic, for shares of up to 300 kB |
| the sender floods what it cannot deliver | a member that is merely down, the commonest fault, would set that off |
| choose one route | a liar on it drops everything |
| the member that misses a peer asks, and whoever hears both forwards | it takes up to 3.5 s to begin, and each message comes once from each neighbour |

A member that is down asks for nothing and signs nothing, so it costs each link two short messages a second.

Copies are signed and numbered, since a carrier could otherwise push an honest member's signatures out of a replica's window with old ones.
Numbers are checked against a window and not the greatest so far, or a carrier could censor one copy by hurrying the next. They start again under a random id at each start, so no clock is involved.
Clock readings are not forwarded, since a carrier could hold them back.

## The result
With four members, one down and one link cut, a score that had still been waiting after 90 s came within 8 s, in one run on a busy machine.
