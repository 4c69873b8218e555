// Package lab is the area that runs whole consortiums of real processes, to try, measure and break them.
// It may import every area but cli. Only the program tallyboard-lab and the tests link it.
//
//	local     lays out and runs a consortium on one machine
//	workload  reads a workload file, and draws its arrivals and faults with draw
//	synth     makes synthetic records and models
//	bench     drives a workload through the public API, and reports the waits
//	player    runs one machine's nodes and plays their faults, with relay, rogue and meter
//	rogue     lying members and hospitals
//	clear     computes each score in the clear, with none of the hospital's code
//	floor     times our evaluator of integer models alone, which is the least that a score could cost
//	probe     a hostile team, which tries to read patients' records from its scores
//	checker   the history checker, which holds what clients saw against docs/promises.md
//	season    half a year of absent and lying hospitals, on the ledger's rules in virtual time
//	golden    a ledger and receipts that earlier code made, and that all later code must accept
//	e2e       the end-to-end tests
package lab
