// Package tallyboard lets a Go program check Tallyboard's receipts, and submit models for scores.
//
// A journal or a regulator needs the consortium's trust file and a receipt, and no network:
// [ReadTrust], then [Trust.Verify].
//
// A team also needs its key, from "tallyboard keygen team", and an invitation to a challenge:
// [NewTeam], then [Team.Submit] and [Team.Wait]. No single member of the consortium is trusted. Every
// answer is checked against the trust file, and a member that is down or lying is passed over.
//
// The package needs no cgo, and builds for Linux, macOS and Windows.
package tallyboard
