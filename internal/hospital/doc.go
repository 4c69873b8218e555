// Package hospital is the program that a hospital runs beside its records.
//
// [enrolment.Enrol] gives the ledger the records and policies that a [Config] lists, and [Run] reports on every model
// and round of training that the ledger then asks it to. [Audit] shows, on the hospital's own
// premises, that a past report was true, and [OwnResults] how a model did there.
//
// [RunWorker] is the same program on another of the hospital's machines, which [AddWorker] gives a share of the work.
//
// A hospital's node only dials out, and takes no member's word for anything. What it has enrolled and
// what it owes are read from the ledger with proof, so a restart needs nothing from its disk.
// Its only output is its reports: no count, and no failure of a model, is logged or sent.
//
// Each part owns its state, and hands the next an immutable value:
//
//	settings     what the operator lists and allows
//	site         the identity key, and proved readings of the ledger
//	history      what the data folder has seen of the ledger, and what a fork has retired
//	recordset    one set of records, ready to be counted and proved
//	enrolment    which sets are on the ledger, under what policy: the seats
//	duties       the newest proved statement of what is owed
//	coordinator  starts a task for each owed report; draws its noise, signs it and delivers it
//	fleet        places tasks on the node's machine and on workers on others
//	worker       takes a task through its steps on one machine, with no key and no link
//	prover       compiles and proves integer models, in confined processes
//	workerwire   what those processes say to each other
//	schedule     which task gets memory and cores next, and the time slots that hide how long a model took
//	delivery     takes reports to every member, and fetches models
//	auditlog     reads what earlier versions kept on disk for an audit
//
// This area is the only one that holds records. It may import areas host to client, and none of a member's code.
package hospital
