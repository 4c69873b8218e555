// Package dkg makes the collective key with no dealer, and reshares it, as a
// public record that a ledger orders.
//
// A [Ceremony] is a pure state machine: the same [Config] and the same
// deals in the same order give the same record everywhere. The ledger
//
//  1. calls [New], and keeps [Ceremony.MarshalBinary] as one value of its state;
//  2. authenticates the sender of each deal, and hands it to [Ceremony.AddDeal];
//  3. keeps each deal's [Ceremony.Sealed] shares, which the record only names by a digest;
//  4. reads [Ceremony.Key] when the round is [Finished].
//
// A member keeps nothing but the seed of its [PrivateKey]. It asks
// dkgprover.Next what to send. At the end it hands the sealed shares to
// [Ceremony.Restore], and [Ceremony.Share] rebuilds its key share. Anyone else calls [Verify].
//
// The protocol is Pedersen's, with deals that anyone can verify: each proves that every
// member can open its share. So no member has to be present, and there is no deadline that one could miss.
// docs/reference/protocol/keys.md gives the equations. A dealer who speaks last can bias the key but cannot
// learn it, which is enough for ElGamal and would not be for a random beacon.
package dkg
