# The last changes, checked

An independent test of `dc0105a1` to `586457b4`, mostly by reading. No network was put under faults.

| what | how | found |
| --- | --- | --- |
| loops, maps and waits that became helpers | every hunk was read, and each list that is now empty in place of nil was followed to its users | no slip |
| a step's withdrawals | 300,000 draws in which two like patients withdraw | true counts always fit the statement, and some reach its bound exactly |
| the smaller split | 300 panels of 51 to 110 uneven hospitals, half with a subgroup, and 12 sums each | every cell could form, and no combination exposes one |
| dropping the gone | 120 seasons of 52 to 96 hospitals, with 2 lost, 3 long away and 9 briefly, in 2 to 7 epochs | no exposure, and each result has every team on identical patients. None had a liar. |
| a status's score from the board | read | its key has all that the figures depend on, and no caller writes to it |
| the longer waits for a tally's reports | read, and one test | [C3760](bugs/C3760-a-report-lingers-for-a-hospital-that-is-not-asked.md) |
| the fix of W801 | 13 models' words and statements, and one model on real nodes | [W802](bugs/W802-a-category-read-as-a-gap-beside-the-gaps-word.md): an AUROC of 0.685 for 0.689, if a category was read as a gap and the gaps have a word |
| the fix of C3754 | a memo off the beat | [C3761](bugs/C3761-a-memo-off-the-beat-and-a-delayed-one.md) |
| the fixes of W800, C3701, C3750, C3751 and E3350 | read only | nothing |

All three are fixed. One guess was wrong: that a hospital whose report lingers for 8 s would call itself stuck, and be left out. It goes by pings and failed tries, and a member that only waits gives it neither cause.

## What the whole suite found
At `c0c6d334` three tests failed, none for a fault of the product. A browser read a test's ledger while the test changed it. A planted bug no longer matched the code.
And the test of bent answers compared a status that came from the board with one that did not. They differed only in the size that protobuf notes in a message which it has encoded.

A later run of the upgrades hung: all four members of `TestAnUpgradeFromVersion1SurvivesDrawnFaults` took their disks for old, since they had "signed block 436" of a ledger that stood at 206.
Our first guess was the fix of [O7750](bugs/O7750-the-last-founder-waits-for-those-that-left.md). But they had also learnt of seven members, and that test had not yet made its three newcomers.
Another test on a copy of the same stored consortium had left its own three running, with the same keys and addresses, so the members were right to stop. It now stops them. Those three are still missing from that test's drawn faults.
