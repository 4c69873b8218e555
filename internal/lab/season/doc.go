// Package season holds only tests. They play a challenge of half a year on the ledger's real rules, with the default timers, in virtual time.
//
// Hospitals blip, reboot, stay away for weeks, leave, join and lie, and one team tries to drain the budget for second scores.
// Every sum is checked by code that shares nothing with the choice of cohorts, and the waits are held against the targets in docs/performance.md.
//
//	make test-season                                                   # 40, 250 and 1,000 hospitals
//	go test ./internal/lab/season -v -run HalfYear -hospitals 100 -seed 7 -honest
//	go test ./internal/lab/season -v -run Workload -workload $PWD/workloads/season.json -draws 12
//
// Hashes stand in for reports, and the members never fail. A tally takes three seconds if nobody is away.
package season
