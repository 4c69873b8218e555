//go:build !purego

#include "textflag.h"
#include "ifma_amd64.h"

// A square root is mostly long runs of squarings. These take a quarter fewer instructions in radix 2^52, where no high half is
// doubled and no limb is masked, since the multiplier ignores what has been carried. Four elements take turns, and stay in registers.

DATA wide<>+0(SB)/8, $608             // 2^260
DATA wide<>+8(SB)/8, $0x7fffffffffff  // 2^47 − 1
GLOBL wide<>(SB), RODATA|NOPTR, $16

#define WRAPPED Z30

#define EACH_ELEMENT(do) \
	do(0, Z0, Z1, Z2, Z3, Z4); do(384, Z5, Z6, Z7, Z8, Z9); do(768, Z20, Z21, Z22, Z23, Z24); do(1152, Z25, Z26, Z27, Z28, Z29)

#define PASS_ON(from, to) VPSRLQ $52, from, Z19; VPADDQ Z19, to, to

// CARRY_WIDE leaves a top limb below 2^47 + 2^12, and rubbish above bit 52 of the others.
#define CARRY_WIDE(l0, l1, l2, l3, l4) \
	VPSRLQ $47, l4, Z19; VPANDQ.BCST wide<>+8(SB), l4, l4; VPMADD52LUQ NINETEEN, Z19, l0; \
	PASS_ON(l0, l1); PASS_ON(l1, l2); PASS_ON(l2, l3); PASS_ON(l3, l4)

// MOVE_DOWN takes the lowest k bits of a limb to the top of the one below.
#define MOVE_DOWN(k, from, to) VPSLLQ $(64-k), from, Z19; VPSRLQ $12, Z19, Z19; VPADDQ Z19, to, to; VPSRLQ $k, from, from
#define WIDEN(at, l0, l1, l2, l3, l4) \
	FETCH(at, DI, l0, l1, l2, l3, l4); \
	MOVE_DOWN(1, l1, l0); MOVE_DOWN(2, l2, l1); MOVE_DOWN(3, l3, l2); MOVE_DOWN(4, l4, l3); CARRY_WIDE(l0, l1, l2, l3, l4)

// MOVE_UP undoes that, and leaves rubbish above bit 51.
#define MOVE_UP(k, from, to) VPSLLQ $12, from, Z19; VPSRLQ $(64-k), Z19, Z19; VPSLLQ $k, to, to; VPORQ Z19, to, to
#define MASKED(limb) VPANDQ.BCST constants<>+0(SB), limb, limb
#define NARROW(at, l0, l1, l2, l3, l4) \
	MOVE_UP(4, l3, l4); MOVE_UP(3, l2, l3); MOVE_UP(2, l1, l2); MOVE_UP(1, l0, l1); \
	MASKED(l0); MASKED(l1); MASKED(l2); MASKED(l3); KEEP(at, DI, l0, l1, l2, l3, l4)

#define PRODUCT(a, b, low, high) LOW a, b, low; HIGH a, b, high
#define FOLD_WIDE(upper, lower, out) VPMULLQ WRAPPED, upper, upper; VPADDQ upper, lower, out

// In units of 2^52, columns 5 to 9 are below 7.1, 5.1, 3.1, 1.1 and 0.1, and the others below 10. So all but column 5 can
// be multiplied by 608 within 64 bits, which are 4,096 units. That one passes its excess on first.
#define SQUARE_WIDE(unused, l0, l1, l2, l3, l4) \
	CLEAR_COLUMNS; \
	PRODUCT(l0, l1, Z11, Z12); PRODUCT(l0, l2, Z12, Z13); PRODUCT(l1, l2, Z13, Z14); PRODUCT(l2, l3, Z15, Z16); PRODUCT(l0, l3, Z13, Z14); \
	PRODUCT(l1, l3, Z14, Z15); PRODUCT(l3, l4, Z17, Z18); PRODUCT(l1, l4, Z15, Z16); PRODUCT(l0, l4, Z14, Z15); PRODUCT(l2, l4, Z16, Z17); \
	DOUBLE(Z11, Z12, Z13, Z18); DOUBLE(Z14, Z15, Z16, Z17); \
	PRODUCT(l2, l2, Z14, Z15); PRODUCT(l0, l0, Z10, Z11); PRODUCT(l1, l1, Z12, Z13); PRODUCT(l3, l3, Z16, Z17); PRODUCT(l4, l4, Z18, Z19); \
	FOLD_WIDE(Z19, Z14, l4); PASS_ON(Z15, Z16); PRODUCT(WRAPPED, Z15, Z10, Z11); VMOVDQA64 Z10, l0; \
	FOLD_WIDE(Z16, Z11, l1); FOLD_WIDE(Z17, Z12, l2); FOLD_WIDE(Z18, Z13, l3); \
	CARRY_WIDE(l0, l1, l2, l3, l4)

// func squareFour(v *[Together]Element, n int)
TEXT ·squareFour(SB), NOSPLIT, $0-16
	MOVQ         v+0(FP), DI
	MOVQ         n+8(FP), CX
	VPBROADCASTQ wide<>+0(SB), WRAPPED
	VPBROADCASTQ constants<>+8(SB), NINETEEN
	EACH_ELEMENT(WIDEN)

again:
	EACH_ELEMENT(SQUARE_WIDE)
	DECQ CX
	JNZ  again
	EACH_ELEMENT(NARROW)
	VZEROUPPER
	RET
