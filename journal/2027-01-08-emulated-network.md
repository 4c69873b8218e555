# A wide network on one machine

Every figure assumed unlimited lines, though the largest hospital sends 1.3 MB for a score. A workload had to be able to state distances and
rates, without root, and without charging the emulation to a party.

| option | verdict |
| --- | --- |
| network namespaces and `tc` | the most faithful, but needs privileges; not built |
| delays inside each node | would count as the node's CPU, and ship in the product; not built |
| relays in the player | chosen: faults already used them |
| the teams' relays in the driver | the first prototype; it charged them to the clients |
| a listener for each team and member | 36,000 sockets for 3,000 teams; one gateway with a four-byte header serves instead |

A link that nothing would affect has no relay. Where a line is limited, relays ask for Ethernet's segments and a small window, since loopback's
buffers would take megabytes from a sender at once. That was reasoned, and not measured. Slow start and loss are not emulated.

Bytes are the kernel's counts for each socket, and not the relays'. So they need no `network`, and no node reports on itself.

These are single runs on a machine that was busy with other work, so the waits mean nothing. No score was wrong, lost or pending.

| run | scores | parties' CPU for a score | the player's | the busiest hospital sent |
| --- | --- | --- | --- | --- |
| `desk-default.json` at `39f81810` | 134 | 11.8 s | 0.08 s | 1,355,965 |
| `narrow-lines.json` at `9b793d0a`, cut to 10 hospitals and 20,000 records | 30 | 6.3 s | 0.60 s | 1,193,604 |
| the same without `network` | 30 | 5.8 s | 0.10 s | 1,193,169 |

So relaying took about a third of a core. It was not profiled. The prototype's relays had counted 1.31 MB for that hospital, on a like workload.

The first run called every score lost. Scores were compared with `reflect.DeepEqual`, and encoding a challenge's terms changes the private
state of a message that a score points to. They are compared by their JSON.
