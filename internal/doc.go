// Package internal is the map of Tallyboard's code. It has eleven areas, and each imports only those above it:
//
//	host      what any program needs of its machine: files, waiting, limits, metrics
//	crypto    threshold ElGamal, and every proof
//	protocol  the messages that parties sign, their keys, and the links between them
//	ledger    the consortium's rules, as a pure state machine
//	eval      models and records: admission, integer models, the sandbox
//	verify    receipts and scores, checked offline
//	client    talking to a consortium without trusting any one member
//	hospital  the node that runs beside the records
//	member    the node that each institution runs
//	lab       whole consortiums on one machine, the benchmark and the fault tests
//	cli       the commands
//
// Each area's own doc comment says what belongs in it. CONTRIBUTING.md follows one report through them.
// The tests here hold the order of the areas, what each program may link, and the house style.
package internal
