// Package training is as much of ledger/training as version 1 of the rules uses, frozen with them.
package training
