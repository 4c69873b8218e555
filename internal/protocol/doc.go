// Package protocol is the area of what parties say to each other, and how they know who said it.
// It may import areas host and crypto. It holds no rule about what a message may do; those are in area ledger.
//
//	version     the versions of the rules, the links and the data folders
//	wire        the protobuf messages, from proto/, each with exactly one encoding
//	protofield  walks the fields of hostile protobuf before it is decoded
//	identity    keys, cards, signatures, rosters of members, and the trust file
//	invitation  the codes with which teams join a challenge
//	checkpoint  turns a quorum's signatures and a Merkle proof into a state proof
//	compress    shrinks models for their way between nodes
//	link        authenticated connections, and asking several members at once
package protocol
