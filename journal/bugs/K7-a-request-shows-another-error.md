# K7: a member that admits a request is told the error on other records

**Status:** fixed

**Found by:** a review of `3cb015e8`, by reading.

## How it showed
For a file that expects 200 records, where the noise swamps the figure, the operator of a request was told of an error of 0.0015 on 100,000 records.

## Cause
A request holds only the ledger's terms, and `expected_records` is not among them. [W1201](W1201-a-forecast-for-other-records.md) mended only the way by a file.

## Fix
From version 3 of the rules, the request that an organiser signs has its `expected_records`, and so has the file that a member writes of it. Members of version 2 would refuse that field, so it is not sent before the switch.
If a file or a request has no such number, none is assumed. The operator is told to ask the organiser, and gets the error on both 5,000 and 100,000 records.

## Cost
The number is not in the request's fingerprint, since it is no term of the challenge.

## Tests
`membercmd.TestAnOperatorIsToldTheSameErrorOfARequestAsOfItsFile`.
