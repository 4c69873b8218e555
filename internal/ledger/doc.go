// Package ledger is the consortium's rules, as a pure state machine.
//
// It has no disk, network or clock. The same state and the same block give the same result on
// every member, in an audit, and in a simulation. Its caller must:
//
//  1. call [Genesis] once, on an empty store, and apply the writes;
//  2. pass each block that consensus decides to [Apply], in order, with the checkpoint
//     before it, and apply the writes, all or none, before the next.
//
// No entry can make Apply fail or panic. One that breaks a rule is refused, and changes nothing.
// An error from Apply means that the store is broken or the block takes other rules than this program's, and the member must stop.
//
// A [View] reads the state, and says what the rules make of it. Members read their whole store through one. Clients and
// hospitals read the part that a state proof proves, with the same code. Checking a receipt takes only packages state and form.
//
// # The life of a tally
//
// Blobs never reach the ledger. Each member vouches for those that it has checked and synced,
// and the rules count the vouchers:
//
//	offered     a member vouches for a submission's model            submit.go
//	saved       a quorum has, and the team has quota left
//	collecting  a report counts once a quorum vouches for it         reports.go
//	sealed      nobody more is awaited, and a safe cohort exists     lease.go, seal.go
//	published   a quorum decrypted the sum to the same counts        publish.go
//
// budget.go pays for a score's noise, and widen.go asks for the reports again if a cohort has too little of it.
//
// epoch.go names the base on which a board ranks, and roll.go finds the hospitals that are gone from it. narrow.go holds a score
// that would lack much of it. best.go says what is scored again, rescore.go does that, and standing.go explains it to a team.
//
// A round of a training job is a tally too. The rules start it themselves, at collecting, and take
// its counts into the job's weights: job.go, round.go and consent.go.
//
// timetable.go opens and closes challenges, and amend.go changes them. After the close, final.go starts a tally for each team's
// chosen submission, and jointseal.go seals those together. centred.go has the steps that may follow.
//
// sequence.go orders each key's requests, and deadlines.go says when time alone changes the verdict on one.
//
// reuse.go lets a later challenge use the same records, and history.go keeps the cohorts of them all.
//
// reconfiguration.go and recount.go change the members, revoke.go ends the keys of hospitals and teams, restore.go records where the ledger may have forked, and
// migrate.go takes over the state that earlier rules left.
//
// docs/explanation/architecture.md gives the rules, by the names that comments here use.
//
// # The area
//
// The area may import areas host, crypto and protocol, and does no I/O. The packages below this one hold
// what the rules and their verifiers share:
//
//	state     the stored tables, and the view that reads them
//	form      what a report must prove, given a challenge's terms
//	target    what a challenge asks models to predict, as tables of truth against prediction
//	binning   the ranges in which those tables count predicted risks and numbers
//	counts    lays the tables out as the vector that a report encrypts
//	scale     turns features into integers, for the proof of inference
//	cohort    which hospitals a sum may cover
//	centred   the integers of the rounds that can follow a sealed final
//	privacy   the accountant of the privacy budget, and the noise
//	training  the arithmetic of joint training
package ledger
