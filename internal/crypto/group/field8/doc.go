// Package field8 computes on eight elements of GF(2^255 − 19) at once: with the
// 52-bit multipliers of AVX-512 IFMA, or else with the 32-bit ones of AVX2. Both
// keep the same limbs within the same bounds. Check Supported before any other call.
// With IFMA it also adds eight pairs of curve points in one call.
//
// No branch or address depends on an element, a mask or a permutation, so all of
// those may be secret. The rows given to Gather and Scatter show in the cache.
//
// The package is empty on other processors and under the purego build tag.
// GODEBUG=cpu.avx512ifma=off makes it use AVX2, and cpu.avx2=off turns it off.
package field8
