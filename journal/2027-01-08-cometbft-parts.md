# CometBFT's parts, and no patched copy

## The problem

A member changed CometBFT by reflection in three places: its log, its pool of evidence, and the type of the log's entries. It also had CometBFT build
a whole node, took four reactors out again, and set up RPC only to reach the state of consensus. A review asked for a small declared patch instead.

## Options

| option | cost |
| --- | --- |
| A patched copy, by a `replace` directive | `go install` of a release refuses a module that has one. The copy is 126,000 lines for the packages that a member linked, or else a fork to host. |
| Patch at build time, with `-overlay` | `go install` and a plain `go build` would not apply it. |
| Copy only package `consensus` into this module | 7,700 lines of another project's code to rebase, for two lines of change. |
| **Put the public parts together ourselves, and declare what is left** | Chosen: 120 lines. |

`NewState` takes the pool of evidence as an argument, so that needs no reflection once we call it. No other reactor, RPC or indexer is built, and links are filtered by two
functions in place of queries with paths. Four of the 24 assumptions went. The program shrank from 96.9 MB to 89.2 MB, and from 135 modules to 131.

## What is left

`patch.go` stands for two lines that CometBFT lacks: a setter for the log, and an exported name for its entry. They are still made by reflection, which is checked at each start, beside the version.
If a release adds them, that file goes. Twenty assumptions are more than the dozen at which the review would reopen the choice of engine.
