# Y7: reports still leave after consent is withdrawn

**Status:** fixed

**Found by:** a review of promises that had been eased.

## How it showed
Queued reports went on leaving for up to 250 ms after the settings were saved, and without limit once the ledger awaited nothing.

## Cause
The settings were read before a report was signed, and then by a timer.

## Fix
Each copy, fragment and commitment asks the gate just before it is handed to its stream, and so does the fetching of a model. While more than f members have one unanswered, the settings are read every 20 ms, and a change resets the streams.
What the kernel holds already can leave in that time.
`hospital results` and `hospital audit` also heed `allow_unproved_models` and `allow_large_models` now.

## Cost
Three small files are read for each request to each member.

## Tests
`delivery.TestNothingThatIsQueuedLeavesOnceConsentIsWithdrawn`. The outside check mends the line at once, where it waited 1.2 s.
