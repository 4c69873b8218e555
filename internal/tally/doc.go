// Package tally adds up hospitals' counts under a key that no one party holds.
package tally
