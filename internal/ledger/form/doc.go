// Package form says what a report must prove. A challenge's terms fix the layout of its counts, its noise and the sample on which
// inference is proved, and a [Form] adds one tally and one hospital's enrolment.
//
// Hospitals fill forms in, and members and receipts check them. All is a function of its arguments: package state reads those from the ledger.
package form
