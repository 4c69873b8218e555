# Pins in place of frozen copies

## The problem

Version 1's converter and formulas were frozen copies, of 3,750 and 3,075 lines. Most of each did what today's code does, but a reviewer could not know that without reading both.
Being copies did not hold their results still either. They imported today's admission, bins and integer models, and the formulas had no test but the golden boards.

## Options

| option | product lines | what it costs |
| --- | --- | --- |
| Keep the copies | 0 | Two of everything to review. |
| Share only declarations with the same text | about 500 fewer, by [the earlier count](2027-01-10-a-small-verifier.md) | Nearly all rest on a type that differs. |
| Drop version 1's check of drift, and try both of its conversions against the vouched digest | not built | An old receipt would be checked less strictly, and a job's file follows from those refusals. |
| Pin the results, and make the types the same (chosen) | 2,773 fewer for the converter, and 1,471 for the formulas | Today's code carries a few marks of version 1. |

**The converter.** The copies differed mostly in an error bound that version 1 keeps beside each sum. Today's converter is the same with that bound at 0.
The six settings of `quantize.edition` hold every other difference that matters. Version 1 keeps its check of drift, in 715 lines.
It now follows a few patterns that it refused, such as functions of constants. No stored submission has those, since a quorum vouched for each.

**The formulas.** Version 1 uses today's tables, noise, intervals, means and curves, and keeps 1,550 lines of its own estimates.
Today's code asks about it in five places: one leaves a bin's value off the grid, and four add up in its order, for the last bits.

## How we know that nothing changed

| check | result |
| --- | --- |
| Pinned first: 3,500 drawn models of seven families, with searches for the edge of their drift and of their work, and 600 jobs | the same; they reach 95% of the copy's statements |
| Pinned first: 7,000 drawn scores of every target, with and without noise | the same; they reach 99% |
| 21,000 drawn models, against version 1's release | the same verdicts, and the same 11,357 integer models |
| Every model of the converter's own tests and a short fuzzing, against the copy | 4,496 the same, 5,166 refused by both, and 5 newly followed. The copy panicked on 13. |
| 21,000 further scores in version 1, and 840 in each later version, before and after | the same |
| The pins of the figures of versions 1 to 3, against version 3's release | the same |
| 16 changes planted in the shared code | the pins caught 15 |

The sixteenth was the order in which a noisy matrix is added up. All drawn bins were a power of two in number, which makes those sums exact. The pins now have other numbers, and catch it.
They also caught our one mistake: the check of drift is charged by the number of bins, and we had cut the heads after it. The fuzzing found [D3600](bugs/D3600-a-constant-output-crashes-the-converter.md).

## What it costs

Today's conversion of a network of 784, 256 and 128 units took 28.3 to 29.3 ms, and now takes 29.3 to 32.2, in three runs in turn on two cores.
A small convolutional one went from 89 to 103 ms to 93 to 114, and allocates 11% more, since each sum has room for its bound.

The check of a receipt gained 780 lines by importing the whole converter. It lost 1,470 of the formulas, and 490 that fit bins.
With what was added meanwhile it imports 50,700, or 39,000 without version 1, so the aim of 45,000 is still missed. The converter and the admission of ONNX are 10,000 of those.
Handing the converter to the check as a function would take them off the count, and not out of the review, since an old receipt relies on it.

## Judged, and left

| candidate | why it stays |
| --- | --- |
| The two witnesses | They no longer do one job. A member's has fixed slots that redo a lost write, and a hospital's is a log of certificates. |
| Leaving a challenge | The data folder decides already. The settings, the memo and the ledger's doubt only set it, and each covers a loss that the others do not. |
| The trial through Python | Without it, no unproved model could be sent from macOS or Windows but by force. |
| Python's results | They only unpack the program's JSON, but for five lines that draw a ROC curve. |
| The flags of figures 2 and 3 | Each keeps a published interval or bound. |
| Other code for old formats | By the comments that name a version, it reads what was stored. `Upload` and `member threshold` are in released documents. |
| About 80 more loops that `host/lists` could replace | Most would become one long line, and some rely on a nil result. |
| Caches and rates | Those we read already rest on `golang-lru` and `x/time/rate`, or hold locks that measurements chose. |
| A score in the terminal, on a page and in Python | They take their figures from one place, and differ in layout. |

`deadcode` finds 17 functions that no program reaches, nearly all for tests or for work under way. A comparison of all functions by shape, whatever their names, found no pair that shares much over 20 lines.
We read the command line and the pages only in part, `eval/records` only by its outline, and not the client, the links or the members' services.
A later reading of the command line, `eval/{challenge,records,model,sandbox,trial}`, enrolment, the settings and the audit found only small repeats, of about 100 lines in all. The commands read a hospital through `Client.Read`: inside the client's `lookUp`, an absent record would count as a member's refusal.

## A last pass before version 4

We searched by type for what no program uses, for parameters that are always the same and for functions that only forward, and read most of the product's Go again.
That took out about 585 lines. No large mechanism turned out to be needless.

| what went | examples |
| --- | --- |
| Loops, maps made on first use, and selects that spelt out a helper: about half | `lists.Put`, `Split` and `SumOf`, and `wait.Send` and `Each`, are new. |
| Wrappers that only forwarded | `hospital/commands.go`, and the `With` options of members and hospitals, which are now one `Hooks` each |
| Paths that only tests took, or nothing | `packs.Store.Put` for several packs at once, and the field `CentredRound.limit` |
| Small repeats | Writing a private file, a field's number, charging a call's memory, and the settings of the hospital's commands |

Tests caught three mistakes before they landed. One rewrite replaced a list that should have grown. One tested the result of `lists.Map` for nil, which it never is.
One made the sandbox's child import `host/wait`, and with it `runtime/debug`. We then read every rewrite again for the first two.

| judged, and left | why |
| --- | --- |
| `EarlyRequest.without_inference` | It is documented, and costs the server no line. |
| Functions that only tests call, about 45 lines | Tests need them, and moving them there would leave as much to read. |
| Small functions with one caller | Their names explain them. |
| The audit's own arithmetic | It repeats the ledger's on purpose. |
| The assembly, the Python package and what `go fix` proposes | We found nothing to take. |
