# The store of blobs

## The problem

A member may confirm a blob only once it is on disk (rule 3). At the peak of a rush that is about 470 reports a second of
19 KB, for about 30 open tallies, and the store keeps growing for as long as the consortium runs.

## The choice

One append-only file for each tally or model, and no index across files. A file for each blob would need a file sync and
a directory entry for every report. A key-value store would rewrite blobs as it compacts. We measured neither. A tally's
blobs are written together and read together, so a file for each tally needs no index, and is dropped with one unlink.

On a shared 32-core machine with ext4 on a virtual disk, for 5 s of 19 KB blobs over 30 packs at a time, from the moment a
put was due until it was synced:

| puts a second | median | p99 |
| --- | --- | --- |
| 470 | 1.6 ms | 3.2 ms |
| 4,700 | 6.3 ms | 97 ms |

## Three decisions

**The magic is escaped.** The usual frame is a magic, a length and a checksum, and after damage the reader searches for the
next magic. But a team chooses a model's bytes. A model could hold frames of its own, which would surface once the real
frame's header was damaged, or thousands of false headers that each make the reader hash megabytes. With the magic escaped
inside frames, reading is one pass that never trusts a length to skip.

**Reads sync too.** A killed process leaves blobs that can be read but are not yet on disk. Had only `Put` synced them,
a caller that confirmed a blob after `Get` or `List` would break rule 3 with no sign of it. All three now report only what
is synced, which costs one sync of the file and one of the folder each time a pack is opened.

**A failed sync cuts the file back.** After one, Linux may keep the pages in memory and mark them clean, so a restarted
member would read the blob, sync without error and vouch for it. The store truncates to what it had last synced, and then
refuses every call. If the truncation fails too, only a reboot or remount clears those pages.

The tests fail each write and sync in turn, both lost and landed, and then keep only what was synced. They model the disk;
they do not cut real power.
