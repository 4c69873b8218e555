# A client that trusts no one member

A state proof makes a false answer harmless. It does nothing about the three things that a member can do without
proof: refuse, stay silent, or say that an entry went in. The figures are from a shared 32-core machine that was
heavily overloaded by other work, with 12 members on loopback.

## Failing over

The plan was to call `link.Hedge` in rounds. A round ends only when every member has answered, so one liar that holds a
call open would keep the honest members from being asked again after an outage. A timeout on each round would bound that, at
the price of that timeout after each outage. So there are no rounds: each member that a call has turned to is retried
on its own, and another joins after each failure or delay. The delay is three times the recent mean for that kind of call,
from 0.3 s (1 s for writes) to 4 s, so that a busy consortium does not get each call twelve times.

A member that fails is asked last until a probe in the background finds it well. With three of twelve paused, reading
one after another:

| client | median | reads over 300 ms |
| --- | --- | --- |
| nobody paused | 4.4 ms | 0 of 200 |
| a new client for each read, so no memory | 7.5 ms | 11 of 60 |
| one client | 4.4 ms | 3 of 200 |

The command line keeps only the height between runs, so it is the second row.

## Refusals

A refusal is believed when f+1 members give the same reason. A proved absence counts as a refusal too, in `Status` and
the like, because a client with no memory cannot tell that the proof is old.

The first version then showed the commonest wording among those f+1, after waiting for members that had not yet
answered. That was wrong, and a test under load showed it. With two honest members briefly down, the vote was one liar
against one honest member, and the client printed the liar's "send your key to evil.example". Now words are shown only
if f+1 members use the same ones. If only the reason is agreed after 4 s, the client says so in its own words.

## Waiting

A silent stream looks like a score that is not ready, and a liar can also send true but old news, so no timeout on
silence would do. A wait follows two members and changes each after a turn, whatever it has heard: 1 s at first, growing
to 8 s. With 400 waits on one client and three members paused, the median score was seen 3.3 s after the time of its block,
and its receipt was checked 0.5 s after that. Blocks took about 4 s in that run, and a block carries the time of the one
before it. The client used 25 ms of CPU for each score, with cohorts of 10 and reports of 20 ciphertexts.

## Do the tests bite?

The tests put a front with a real member's key before each real member, and keep the honest ones down until the liar has
spoken. We removed eight defences, one at a time: the height check, f+1 for refusals, the board's chain, the receipt's id,
the blocks' chain, the read after a post, the memory of slow members, and the change of streams. Each time the test meant
for it failed. The race detector found one bug of ours: `connect.Error.Meta` writes to the error on first use, and two
goroutines looked for Retry-After in the same one.
