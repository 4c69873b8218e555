# Q37: an upload starts again after its member restarts

**Status:** open. The team must send the whole model again. Nothing that was saved is lost.

**Found by:** a reading of the promises against the other pages.

## How it showed
A member confirmed 64 KiB of a model, and still had them for a new connection. After a restart it had none. Promise 680 has no such condition.

By the pages, a model of up to 8 MiB also starts again once `submit` has given up, and `Upload` never resumes. Those were not run.

## Cause
Parts gather in a scratch file, and only the member's memory knows whose it is.

## Why it is open
No fix was built. It takes a stored list of uploads, with their tickets and their shares of the disk, and a rule for parts that were not synced.

## Tests
`e2e.TestAnUploadGoesOnAfterItsMemberRestarts` is marked.
