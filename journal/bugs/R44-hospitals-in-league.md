# R44: many hospitals in league can fill a member's memory

**Status:** open. Many hospitals in league can take a member past 1 GiB of memory, with connections and reports that its budget does not count, until they are revoked.

## How it showed
By the arithmetic of [bounds.md](../../docs/reference/bounds.md#a-members-budget). One hospital or member can hold 80 MiB outside the budget, and that adds up: 32 hospitals
may keep 4,096 connections, each of which can hold 288 KiB. The page's sum has room for only one such party beside a full budget. No such attack was run against a member's process.

## Cause
What hospitals and members need is kept outside the budget, so that no flood evicts it ([R26](R26-bounds-do-not-add-up.md)). Each may keep far more there than an honest one needs.

## Fix
None yet.

## Tests
`link.TestTheConnectionsOfManyHospitalsFitBesideAMembersBudget` is expected to fail. It was seen to. It counts the connections that no budget is charged for, and measures no memory.

## Cost
None.

## What was tried and failed
No fix was tried. Charging a party's connections beyond its first few to the budget would raise the number of hospitals that it takes, and would leave the intake.
