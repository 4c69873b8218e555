// Package state is what the ledger stores: its tables, a [View] that reads them, and what a stored tally or job means.
//
// It has none of the rules by which the state changes, which are in package ledger. So checking a receipt needs only this and package form.
// A view reads what any version of the rules wrote. A method that returns no error needs a caller that defers [Catch].
package state
