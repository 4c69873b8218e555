// Package checker records what clients send and get back during a run, and checks that record
// against the promises in docs/promises.md.
//
// It was written from the documents alone, and decides with its own code: it parses state proofs and
// blocks as docs/reference/protocol.md describes them, and does its own counting and linear algebra. The one
// verdict that it borrows is that of package receipt, on the proofs in a receipt. Keep it so.
//
//  1. [Watch] starts an observer for each member. Each talks to its own member alone, so no failover
//     hides a wrong answer. Given a team, it also races that team's submissions through several members.
//  2. [Watcher.Finish] reads the whole ledger, asks every member for its share of it, and returns a [History].
//  3. Add to the history what the run's own clients saw, and call [History.Check].
//  4. Wherever a member's folder or captured traffic is, search it with [Secrets].
//
// Only the last step and [Rebuild] touch a disk, and they need nothing from the others, so the nodes may be anywhere.
package checker
