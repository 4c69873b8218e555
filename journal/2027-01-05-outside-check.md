# The outside check, run by run

[The frozen list](../docs/reference/promise-list.md) has what the brief and the documents promise. [The outside check](../tools/outside/README.md)
runs every node as its own process, breaks nodes under load, records what clients send and get back, and holds that record against the list.
It was written from the documents, and shares no code with Tallyboard. `make test-outside` runs it.

Every run goes in this file, whether it held or not. No scenario's limits, timing, load or seed may change. A scenario may gain just the
setting that a fix adds, and each such edit is listed here.

## Pass 1

The list and the check came into the repository, with the scenarios and the judge unchanged. The list gained D81 to D119, for what the
documents have promised since ba3a578.
