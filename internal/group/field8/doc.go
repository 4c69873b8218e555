// Package field8 computes on eight elements of GF(2^255 − 19) at once, with the
// 52-bit multipliers of AVX-512 IFMA. Check Supported before any other call.
//
// It exists to make verification fast, and is given only public values: secrets
// stay with filippo.io/edwards25519. The package is empty on other processors and
// under the purego build tag, and GODEBUG=cpu.avx512ifma=off turns it off.
package field8
