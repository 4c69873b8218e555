# A team on a narrow uplink

## The problem

A model of 8.1 MB takes 16 s at 4 Mbit/s. `submit` failed at its timeout of 60 s, after sending 30 MB, and blamed the members.
It turned to another member each second, as for any slow call, and the copies shared the link.

## Options

| option | why not |
| --- | --- |
| wait by the file's size, as large models did | at 8 Mbit/s it is too short for narrow links: 12 MB at 2 Mbit/s took 84 s, for 48. At 256 kbit/s a paused member would cost minutes |
| count the bytes that we have written | not built. They run up to 2 MiB ahead, in buffers and proxies, which is a minute on the narrowest link |
| try a second member, and keep the faster | not built. Those 2 MiB cannot be called back |
| **listen for the member's window updates** | chosen. They show progress from end to end, and need no change of protocol |

Answers to pings come at least 2 s apart, so only closer traffic counts. The default timeout also begins again with each sign of progress.
After a refusal, a file of over 256 KiB goes to one member at a time, and not to all the rest at once.

With four members and a proxy that limits the rate, one run each:

| model | link | one copy needs | saved in | sent |
| --- | --- | --- | --- | --- |
| 8.1 MB | 4 Mbit/s | 16 s | 17 s | 8.1 MB |
| 4.1 MB | 2 Mbit/s | 16 s | 17 s | 4.1 MB |
| 12 MB | 2 Mbit/s | 48 s | 49 s | 12.1 MB |
| 9 MB | 0.5 Mbit/s | 144 s | 145 s | 9.1 MB |
| 1.5 MB | 0.3 Mbit/s | 40 s | 41 s | 1.5 MB |

## The price

A paused member still costs one delay. But a member that reads slowly, by malice or through a narrow line of its own, looks like the team's own link.
It can hold a model for as long as that takes at 256 kbit/s: 3 s for 100 kB, and 270 s for 8 MiB.
