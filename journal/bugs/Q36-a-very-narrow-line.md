# Q36: a very narrow line fails a submission

**Status:** open. Under 256 kbit/s a model can be sent many times over, or never be saved.

**Found by:** a reading of the promises against the other pages.

## How it showed
One team submitted to four members, once for each row but where two results are given. That breaks promise 350.

| line, kbit/s | model, KiB | saved after |
| --- | --- | --- |
| 256 | 200 | 7 s |
| 128 | 200 | 28 s |
| 64 | 200 | 48 s |
| 64 | 48 | 30 s |
| 32 | under 1 | 9 s |
| 32 | 24 | not in 80 s; not in 60 s, in which the client wrote 14 times its size |
| 32 | 48 | 60 s; not in 90 s |

Whether a hospital's coded fragments keep to 1.3 times its need was not measured.

## Cause
By the code, a member cuts off a request that comes at under 16 kB a second, and a client whose model has up to 32 KiB sends it to a further member whenever an answer is late. Those copies share the line.

## Why it is open
No fix was built. Sending small models in parts too is not enough, since 48 KiB go that way and failed once. The floor keeps slow callers from holding a member's memory, so a lower one needs another guard.

## Tests
`e2e.TestASmallModelIsSavedOverALineOf32Kilobits` is marked.
