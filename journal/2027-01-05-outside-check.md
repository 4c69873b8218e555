# The outside check, run by run

[The frozen list](../docs/reference/promise-list.md) has what the brief and the documents promise. [The outside check](../tools/outside/README.md)
runs every node as its own process, breaks nodes under load, records what clients send and get back, and holds that record against the list.
It was written from the documents, and shares no code with Tallyboard. `make test-outside` runs it.

Every run goes in this file, whether it held or not. No scenario's limits, timing, load or seed may change. A scenario may gain just the
setting that a fix adds, and each such edit is listed here.

## Pass 1

The list and the check came into the repository. The list gained D81 to D119, for what the documents have promised since ba3a578. The check
needed no change to speak the present formats.

All its 47 scenarios ran once, seven at a time, on 32 cores that other work kept busy. That was before this pass's fixes, but for the first
ones to CI. **Four scenarios broke four promises, and a known bug explains each breach.** No saved submission was lost, and no count was wrong.

| promise | what was seen | bug |
| --- | --- | --- |
| D1 | Three of four members were restored from backups. They answered from heights 241, 311 and 315, after 331 had been seen. | L5 |
| B10 | Twenty published scores changed their `coverage` once hospitals had enrolled late, and 13 also their bound and `could_move`. Counts and metrics stayed. | W15 |
| D10 | Twelve scores stayed ranked apart after their hospital was back, with 29% of the budget unspent and no second score due. | S4 |
| D13 | After one hospital's absence, three of four teams were refused their tenth score of ten. | S1 |
| D10 | The members lowered t to 2 after a close, and four second scores stayed due for good. | S11 |

L5 is a race, so the other scenarios of restored members prove little by holding once.

**One scenario had gone blind.** *sick-hospitals* kills sandboxes while they run models that cannot be proved. A hospital now evaluates those
very models in its own process, so the signals no longer meet a run of one. That scenario stays as it is, and the new *sick-sandboxes* repeats
its signals with a model that only ONNX Runtime can run. It ran by itself, and held through 1,580 signals. No other scenario, and nothing in
the judge, changed.

**Two settings were added** by the fix that requires proofs by default: `inference = "provable"` in each challenge that has a `proof_sample` and
does not name `inference`, and `allow_unproved_models = true` at each hospital. An independent reading found that they only restore the earlier
defaults. Seven scenarios then ran again, and held. Since unproved scores now have a table of their own, most scenarios wait their whole 40 s for
second scores before the last survey.

**Not done:** other seeds; any scenario for D81 to D119; and members or hospitals that lie, other than twins.

### Every run

Commit A is "Fetch a block that gossip fails to bring, name the cure for a damaged manifest, and pause a node that is starting".
Commit B is "Record the first pass of the outside check, and have it kill sandboxes at work again", which has this pass's first fixes.
"Held" means that no promise which the scenario tries was broken.

| date | commit | seed | scenario | saved | scores | faults | result | bug |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2027-01-05 | A | 1 | calm | 39 | 39 | 0 | held |  |
| 2027-01-05 | A | 1 | churn-of-4 | 113 | 113 | 34 | held |  |
| 2027-01-05 | A | 1 | churn-of-12 | 60 | 60 | 53 | held |  |
| 2027-01-05 | A | 1 | outages | 125 | 125 | 10 | held |  |
| 2027-01-05 | A | 1 | bad-links | 104 | 104 | 4 | held |  |
| 2027-01-05 | A | 1 | sick-hospitals | 91 | 92 | 10 | held |  |
| 2027-01-05 | A | 1 | sick-sandboxes | 90 | 90 | 9 | held |  |
| 2027-01-05 | A | 1 | quiet-ledger | 6 | 6 | 31 | held |  |
| 2027-01-05 | A | 1 | long-partition | 16 | 16 | 5 | held |  |
| 2027-01-05 | A | 1 | mayhem-of-4 | 125 | 125 | 139 | held |  |
| 2027-01-05 | A | 1 | mayhem-of-7 | 71 | 71 | 166 | held |  |
| 2027-01-05 | A | 1 | lost-disks | 70 | 70 | 23 | held |  |
| 2027-01-05 | A | 1 | lost-disks-of-12 | 24 | 24 | 24 | held |  |
| 2027-01-05 | A | 1 | most-disks-lost | 45 | 45 | 14 | held |  |
| 2027-01-05 | A | 1 | most-disks-old | 40 | 40 | 8 | held |  |
| 2027-01-05 | A | 1 | most-disks-very-old | 71 | 71 | 8 | **broke D1** | L5 |
| 2027-01-05 | A | 1 | survivor-hiccups | 77 | 77 | 9 | held |  |
| 2027-01-05 | A | 1 | most-disks-old-of-12 | 54 | 54 | 24 | held |  |
| 2027-01-05 | A | 1 | full-disks | 126 | 141 | 47 | held |  |
| 2027-01-05 | A | 1 | power-cuts | 104 | 104 | 56 | held |  |
| 2027-01-05 | A | 1 | dying-disks | 154 | 154 | 19 | held |  |
| 2027-01-05 | A | 1 | crashes-in-recovery | 106 | 106 | 49 | held |  |
| 2027-01-05 | A | 1 | long-absence | 168 | 168 | 2 | held |  |
| 2027-01-05 | A | 1 | twins | 142 | 142 | 10 | held |  |
| 2027-01-05 | A | 1 | twins-that-fall-silent | 198 | 198 | 4 | held |  |
| 2027-01-05 | A | 1 | twins-from-the-start | 104 | 104 | 10 | held |  |
| 2027-01-05 | A | 1 | dropouts | 64 | 117 | 18 | held |  |
| 2027-01-05 | A | 1 | gone-for-good | 36 | 40 | 6 | held |  |
| 2027-01-05 | A | 1 | latecomers | 27 | 36 | 13 | **broke B10** | W15 |
| 2027-01-05 | A | 1 | tight-budget | 77 | 85 | 1 | **broke D10, D13** | S4 (D10), S1 (D13) |
| 2027-01-05 | A | 1 | burst | 288 | 288 | 29 | held |  |
| 2027-01-05 | A | 1 | backlog | 2060 | 2060 | 12 | held |  |
| 2027-01-05 | A | 1 | large-models | 21 | 21 | 17 | held |  |
| 2027-01-05 | A | 1 | quota-race | 60 | 60 | 6 | held |  |
| 2027-01-05 | A | 1 | final | 53 | 73 | 39 | held |  |
| 2027-01-05 | A | 1 | close-in-an-outage | 16 | 22 | 7 | held |  |
| 2027-01-05 | A | 1 | awkward-final | 15 | 18 | 23 | held |  |
| 2027-01-05 | A | 1 | low-threshold | 4 | 4 | 1 | **broke D10** | S11 |
| 2027-01-05 | A | 1 | new-key | 20 | 20 | 1 | held |  |
| 2027-01-05 | A | 1 | replace-of-4 | 35 | 35 | 14 | held |  |
| 2027-01-05 | A | 1 | replace-of-12 | 24 | 24 | 33 | held |  |
| 2027-01-05 | A | 1 | resharing-of-4 | 199 | 199 | 15 | held |  |
| 2027-01-05 | A | 1 | resharing-of-7 | 107 | 107 | 35 | held |  |
| 2027-01-05 | A | 1 | newcomer-never-comes | 26 | 26 | 9 | held |  |
| 2027-01-05 | A | 1 | two-handovers | 80 | 102 | 46 | held |  |
| 2027-01-05 | A | 1 | handover-at-the-close | 42 | 74 | 8 | held |  |
| 2027-01-05 | A | 1 | motions | 22 | 21 | 12 | held |  |
| 2027-01-05 | A | 1 | self-test | 41 | 64 | 3 | held |  |
| 2027-01-05 | B | 1 | calm, without the two settings | | | | stopped in its set-up: hospitals rightly refused unproved models | none |
| 2027-01-05 | B | 1 | calm, self-test, sick-sandboxes, final, motions, dropouts | | | | stopped in their set-up: a slip in the check, since undone, wrote `inference` twice | none |
| 2027-01-05 | B | 1 | sick-sandboxes | 90 | 90 | 9 | held |  |
| 2027-01-05 | B | 1 | self-test | 40 | 63 | 3 | held |  |
| 2027-01-05 | B | 1 | motions | 23 | 22 | 12 | held |  |
| 2027-01-05 | B | 1 | calm | 39 | 39 | 0 | held |  |
| 2027-01-05 | B | 1 | replace-of-4 | 35 | 35 | 14 | held |  |
| 2027-01-05 | B | 1 | close-in-an-outage | 16 | 22 | 7 | held |  |
| 2027-01-05 | B | 1 | lost-disks | 71 | 71 | 23 | held |  |
