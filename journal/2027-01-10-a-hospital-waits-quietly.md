# A hospital's wait for the members costs nothing

**The problem.** Three things at a hospital grew with the time that it waited, and so made an overloaded consortium slower still.
It read its settings 50 times a second until members answered. It sent each commitment again 3 to 20 s after the first answer, or after 20 s with none. And before each repeat it made a confirmed read, which polls every member.

**Consent.** A reading can only stop bytes that are still on the machine. So the watch now ends once the kernel says that all were acknowledged, and goes on as before on a line that is cut.
The question must get past every wrapper of the connection, or its answer is always "maybe".

**Coins.** Members hold a commitment until the ledger has it, so a hospital sends it once. It asks one member again only after that one's failure.
It asks all again, and reads the sharing, only after a handover, or after answers that do not fit together: a later sharing, a second toss or a false share.
A withheld share used to show as two tries in vain, and now as 7 s with over f shares and no coin.

**What it gains by itself.** 12 members and 80 hospitals on four cores of a busy machine, with 12 linear models at once and 10 ms for a sync. Members held commitments in both. Old and new ran in turn, and all scores were checked.

| | a hospital's CPU-ms for a report | CPU-s for a score, in all | median wait, s |
| --- | --- | --- | --- |
| polling and timers | 70, 57, 56 | 12.4, 10.7, 10.0 | 38.5, 34.9, 32.1 |
| quiet | 44, 47, 49 | 9.4, 9.7, 9.7 | 31.2, 32.0, 31.1 |

**What still goes by time.** While it owes a report, a hospital pings each member once a second and gives signs of life, by which the ledger tells it from a dead one. It also reads its settings four times a second.

| option | why it lost |
| --- | --- |
| Fold those four readings into the idle node's one a second | It was built and taken out. Nothing would leave any later, but work that can no longer leave would go on for up to a second, to save three small readings. |
| Have the kernel say when the settings change | It says nothing of a network's file system, or of a link that is pointed elsewhere. |
| Ask again once a minute, in case | A member that is honest answers or fails. By then the hospital is absent anyway. |
