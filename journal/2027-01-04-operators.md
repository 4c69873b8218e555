# Profiles, health, doctor, units and guides

## Which setting wins

The usual order is flag, variable, file. We put a profile that is named on the command line before the variables: someone who types
`--profile organiser` with a team's key still exported means the organiser. A standing profile does not apply to a node's commands, or
`hospital init` without `--key` would quietly have written a team's key into a hospital's settings.

Profiles made optional keys ever-present, and that broke a command: `final show` failed for an organiser, whose key is no team's.
The guides' test found it on its first run with a final.

## Live and ready

A member is ready when it could answer a read, so the probe runs the same poll of a quorum. A hospital's probe reads its own record from
the ledger. The other way was to note when its streams last spoke, but a member's stream repeats itself every five seconds even with no
quorum. Live asks nothing more than that the process serves, since a node that cannot go on exits. If live depended on the quorum, an
outage would have every supervisor restart its node at once. For the same reason the units have no watchdog and do not wait to be ready.

A hospital's probe says that some records are not in order, and never how: the reason may name a row, and the probe has no authentication.

## The clock, with no time server

What matters is agreement with the other members, since the ledger allows 2 s. The time of a checkpoint is of no use, because a quiet
ledger's may be days old. Every HTTP answer has a `Date` header, even an error from a member with no quorum. It is in whole seconds, and was
read at some moment during the call, so `doctor` takes the least skew that fits, and the median over members. A slow link can then hide
a skew, but cannot invent one.

## The units had to be booted

`systemd-analyze security` rated our first hospital unit 1.4, where 10 is unconfined. It could not have run one model. We booted Debian 12
in QEMU, and followed the guide there as root:

| boot | found |
| --- | --- |
| the first that showed its log | the runtime needs libstdc++, which a minimal system lacks and no page had mentioned. The service's user also needed a home folder, to keep heights in |
| the next | `ProtectProc=invisible` hides a model's process from the hospital, since that process forbids core dumps. The hospital could not read its size, and refused to start. We had suspected this from the code, and left it in to see |
| the last | a score, under seccomp and Landlock, with `MemoryDenyWriteExecute`, `PrivateUsers` and the filter on system calls in force. 1.2 for the member, and still 1.4 for the hospital |

That boot takes 106 s in emulation on a busy machine, so it is `make test-systemd`, outside `make test`.

## Guides that are run

The four guides interleave, so no page can be run from top to bottom. The test plays twelve readers, each with a home folder, and says whose
turn it is by page and heading. It swaps only names, addresses and one threshold, and fails if a block was never run. It takes about 40 s.

We then typed some 80 wrong commands. Most refusals from the ledger already said what to do, and most errors about files did not: they were
the system's own words, and one named a temporary file. Three mistakes were accepted: one port for both of a member's addresses, a listening
address with no port, and `--receipt` without `--wait`, which saved nothing.

## A hole that the API's page found

Writing down which encodings a member accepts, we saw that Connect serves JSON unless told not to. Our screen against messages that are small
on the wire and large in memory was in the protobuf codec alone, so any caller could have gone round it. A test showed that JSON was read, and
links now refuse it.
