// Package local runs a whole consortium on one machine, for "tallyboard up", the benchmark and
// the end-to-end tests.
//
// It takes the steps that real institutions take. Each party has its own folder and key, only
// cards and the trust file pass between them, and each member and hospital is a process.
//
//  1. [LayOut] writes a new consortium's folder, or [Load] reads one from an earlier run.
//  2. [Consortium.Up] starts every node and opens every challenge. A test that wants to stop
//     halfway calls its steps instead. Each can be taken again, so a restart takes the same ones.
//  3. Use [Consortium.Client] with the keys in Consortium.Teams, and do harm to any [Node].
//  4. [Consortium.Close] stops the nodes. They also die with this process.
//
// The folder holds:
//
//	trust.json         written last, so it marks a complete folder
//	challenges/        the organiser's files and card
//	organiser/         its key
//	teams/             each team's key and card
//	members/NAME/      key, card, trust.json, member.toml, log, data/
//	hospitals/NAME/    key, card, trust.json, hospital.toml, log, data/, records
package local
