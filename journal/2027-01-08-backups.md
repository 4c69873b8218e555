# Backups of a running member, and a disk that hangs

Of ten copies of a running node's files, one could not be started, and nothing could check a copy beforehand.

| option | verdict |
| --- | --- |
| stop or freeze the member | uses up one of the f faults for as long as the copy takes |
| the member writes the backup | a service may write only to its data folder |
| fetch it as a peer would | a second rebuild, over TLS |
| the member makes a Pebble checkpoint in its folder, and the command copies that and then the packs | chosen: packs only grow, so they hold all that the checkpoint names |

Only the last was built, and it was not timed on a large ledger. Opening a database changes it, so the full reading happens once, when the backup is
taken. A later check compares each file with a manifest, and so works on storage that cannot be written. A backup with gaps is kept, with a
failing exit status, since in a disaster it may be the best there is. The archive is not copied: it can be terabytes.

Health stayed 200 on a disk that had hung for 100 s, because no probe wrote anything. Each probe writes and syncs one byte. A loop in the background
would also do, but would sync on nodes that nobody watches.
