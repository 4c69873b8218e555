// Package dkg makes the collective key with no dealer, and reshares it, as a
// public record that a ledger orders.
//
// A [Ceremony] is a pure state machine: the same [Config] and the same
// messages in the same order give the same record everywhere. The ledger
//
//  1. calls [New], and keeps [Ceremony.MarshalBinary] as one value of its state;
//  2. authenticates the sender of each message, and hands it to
//     [Ceremony.AddDeal] or [Ceremony.AddReview];
//  3. calls [Ceremony.Deadline] on every block once the round has run long
//     enough, and restarts its timer whenever [Ceremony.Round] changes;
//  4. reads [Ceremony.Key] when the round is [Finished].
//
// A member keeps nothing but the seed of its [PrivateKey]. Whenever the record
// changes it asks [Ceremony.Next] what to send, and at the end
// [Ceremony.Share] rebuilds its key share. Anyone else calls [Verify].
//
// The protocol is Pedersen's, with a proof of knowledge in each deal and
// complaints that anyone can check. docs/reference/protocol.md gives the equations. A
// dealer who speaks last can bias the key but cannot learn it, which is enough
// for ElGamal and would not be for a random beacon.
package dkg
