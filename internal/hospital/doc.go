// Package hospital is the program that a hospital runs beside its records.
//
// [Run] enrols the records that a [Config] lists, and reports on every model and round of training
// that the ledger asks it to. [Enrol] does only the first of those. [Audit] shows, on the hospital's own
// premises, that a past report was true, and [OwnResults] how a model did there.
//
// A hospital only dials out, and takes no member's word for anything. What it has enrolled and
// what it owes are read from the ledger with proof, so a restart needs nothing from its disk.
// Its only output is its reports: no count, and no failure of a model, is logged or sent.
//
// Each part owns its state, and hands the next an immutable value:
//
//	registrar    keeps the ledger's enrolments in step with the files     watch.go, registrar.go, enrol.go
//	follower     keeps the newest proved statement of what is owed        follow.go, duties.go, window.go
//	dispatcher   starts a task for each owed tally, and stops the others  dispatcher.go
//	task         fetches, runs, proves, logs and delivers one report      task.go, recordset.go
//	             or, for a round of training, checks, computes and proves round.go, policy.go
//	             with a proof of inference, it commits and gets a coin    inference.go, coin.go
//	scheduler    says which task gets memory and cores next               scheduler.go, semaphore.go, longproofs.go
//	time slot    hides how long a model took, and lets a long run yield   slot.go, run.go, rehearse.go
//	audit log    keeps on disk what an audit needs                        auditlog.go, audit.go
//	broadcaster  takes reports to every member, as each has room          broadcaster.go, route.go
//	presence     says "working" when the ledger has waited a while        presence.go, claims.go
//
// This area is the only one that holds records. It may import areas host to client, and none of a member's code.
package hospital
