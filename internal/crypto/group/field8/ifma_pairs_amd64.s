//go:build !purego

#include "textflag.h"
#include "ifma_amd64.h"

// This file adds two Quads at once. One product is a chain of ten instructions that wait for each other, and the processor
// does not look far enough ahead to start the next. So the rows of two products take turns, and no pair needs the one just before.
//
// The first product has an operand in Z0-Z4 and its columns in Z10-Z19, and the second has Z5-Z9 and Z20-Z29. The other operands
// come from memory through Z30 and Z31. DI and R13 are the Quads, and SI is the Scratch.

#define SECOND_ADDITION 1536

#define ROW_OF(half, a, b0, b1, b2, b3, b4, c0, c1, c2, c3, c4) half a, b0, c0; half a, b1, c1; half a, b2, c2; half a, b3, c3; half a, b4, c4
#define ROWS(half, a, p, b, q, c0, c1, c2, c3, c4, d0, d1, d2, d3, d4) \
	VMOVDQU64 (a)(p), Z30; ROW_OF(half, Z30, Z0, Z1, Z2, Z3, Z4, c0, c1, c2, c3, c4); \
	VMOVDQU64 (b)(q), Z31; ROW_OF(half, Z31, Z5, Z6, Z7, Z8, Z9, d0, d1, d2, d3, d4)

// PRODUCTS leaves them uncarried in Z10-Z14 and Z20-Z24, and the operands as they were.
#define PRODUCTS(a, p, b, q) \
	CLEAR_COLUMNS; CLEAR(Z20, Z21, Z22, Z23, Z24); CLEAR(Z25, Z26, Z27, Z28, Z29); \
	ROWS(HIGH, a+0, p, b+0, q, Z11, Z12, Z13, Z14, Z15, Z21, Z22, Z23, Z24, Z25); \
	ROWS(HIGH, a+64, p, b+64, q, Z12, Z13, Z14, Z15, Z16, Z22, Z23, Z24, Z25, Z26); \
	ROWS(HIGH, a+128, p, b+128, q, Z13, Z14, Z15, Z16, Z17, Z23, Z24, Z25, Z26, Z27); \
	ROWS(HIGH, a+192, p, b+192, q, Z14, Z15, Z16, Z17, Z18, Z24, Z25, Z26, Z27, Z28); \
	ROWS(HIGH, a+256, p, b+256, q, Z15, Z16, Z17, Z18, Z19, Z25, Z26, Z27, Z28, Z29); \
	DOUBLE_COLUMNS; DOUBLE(Z21, Z22, Z23, Z24); DOUBLE(Z25, Z26, Z27, Z28); VPADDQ Z29, Z29, Z29; \
	ROWS(LOW, a+0, p, b+0, q, Z10, Z11, Z12, Z13, Z14, Z20, Z21, Z22, Z23, Z24); \
	ROWS(LOW, a+64, p, b+64, q, Z11, Z12, Z13, Z14, Z15, Z21, Z22, Z23, Z24, Z25); \
	ROWS(LOW, a+128, p, b+128, q, Z12, Z13, Z14, Z15, Z16, Z22, Z23, Z24, Z25, Z26); \
	ROWS(LOW, a+192, p, b+192, q, Z13, Z14, Z15, Z16, Z17, Z23, Z24, Z25, Z26, Z27); \
	ROWS(LOW, a+256, p, b+256, q, Z14, Z15, Z16, Z17, Z18, Z24, Z25, Z26, Z27, Z28); \
	CONSTANTS; FOLD_INTO(Z10, Z11, Z12, Z13, Z14); \
	FOLD(Z29, Z24, Z24); FOLD(Z25, Z20, Z20); FOLD(Z26, Z21, Z21); FOLD(Z27, Z22, Z22); FOLD(Z28, Z23, Z23)

#define KEEP_FIRST(at, p) CARRY_BY(Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19); KEEP(at, p, Z10, Z11, Z12, Z13, Z14)
#define KEEP_SECOND(at, p) CARRY_BY(Z20, Z21, Z22, Z23, Z24, Z15, Z16, Z17, Z18, Z19); KEEP(at, p, Z20, Z21, Z22, Z23, Z24)
#define KEEP_SPARE(at, p) CARRY_BY(Z25, Z26, Z27, Z28, Z29, Z15, Z16, Z17, Z18, Z19); KEEP(at, p, Z25, Z26, Z27, Z28, Z29)

// These are the first limb and the others of 1024p, as in POINT_CONSTANTS.
DATA above<>+0(SB)/8, $(0xfffffffffffda<<9)
DATA above<>+8(SB)/8, $(0xffffffffffffe<<9)
GLOBL above<>(SB), RODATA|NOPTR, $16

// CROSS turns a and b into a + b and a − b.
#define CROSS_LIMB(offset, a, b) VPADDQ.BCST above<>+offset(SB), a, Z15; VPADDQ b, a, a; VPSUBQ b, Z15, b
#define CROSS(a0, a1, a2, a3, a4, b0, b1, b2, b3, b4) \
	CROSS_LIMB(0, a0, b0); CROSS_LIMB(8, a1, b1); CROSS_LIMB(8, a2, b2); CROSS_LIMB(8, a3, b3); CROSS_LIMB(8, a4, b4)

// SIDES takes two values in the products' places. It keeps the second less the first as E, and their sum as H.
#define SIDES(s) CROSS(Z20, Z21, Z22, Z23, Z24, Z10, Z11, Z12, Z13, Z14); KEEP_FIRST(s+E, SI); KEEP_SECOND(s+H, SI)

#define TWICE_Z(p) FETCH(Z, p, Z25, Z26, Z27, Z28, Z29); DOUBLE(Z25, Z26, Z27, Z28); VPADDQ Z29, Z29, Z29

// F_AND_G takes both other points' 2dxy as the operands.
#define F_AND_G \
	PRODUCTS(T, DI, T, R13); \
	TWICE_Z(DI); CROSS(Z25, Z26, Z27, Z28, Z29, Z10, Z11, Z12, Z13, Z14); KEEP_FIRST(F, SI); KEEP_SPARE(G, SI); \
	TWICE_Z(R13); CROSS(Z25, Z26, Z27, Z28, Z29, Z20, Z21, Z22, Z23, Z24); KEEP_SECOND(SECOND_ADDITION+F, SI); KEEP_SPARE(SECOND_ADDITION+G, SI)

// E_AND_H takes one other point's y − x and y + x as the operands, and its Quad's own in the places of E and H.
#define E_AND_H(s) PRODUCTS(s+E, SI, s+H, SI); SIDES(s)

// T_AND_Z leaves the operands for X_AND_Y, which leaves its products uncarried.
#define T_AND_Z(s, p) FIRST(s+E, SI); SECOND(s+G, SI); PRODUCTS(s+H, SI, s+F, SI); KEEP_FIRST(T, p); KEEP_SECOND(Z, p)
#define X_AND_Y(s) PRODUCTS(s+F, SI, s+H, SI)

// NEGATE takes limbs from 2p in the lanes of k.
#define NEGATE(k, l0, l1, l2, l3, l4) \
	VPBROADCASTQ constants<>+16(SB), Z28; VPBROADCASTQ constants<>+24(SB), Z29; \
	VPSUBQ l0, Z28, k, l0; VPSUBQ l1, Z29, k, l1; VPSUBQ l2, Z29, k, l2; VPSUBQ l3, Z29, k, l3; VPSUBQ l4, Z29, k, l4

#define BITS(at) VMOVDQU64 at(BX), Z25; VPSRLVQ.BCST shift+32(FP), Z25, Z25
#define MASKS(upper, negative) VPTESTMQ.BCST lookUpBits<>+0(SB), Z25, upper; VPTESTMQ.BCST lookUpBits<>+8(SB), Z25, negative
#define FIRST_LOOKED_UP(at, k) LOOK_UP(at+0, k, Z0); LOOK_UP(at+64, k, Z1); LOOK_UP(at+128, k, Z2); LOOK_UP(at+192, k, Z3); LOOK_UP(at+256, k, Z4)
#define SIGNED_SIDES(s, p, k) \
	FETCH(X, p, Z10, Z11, Z12, Z13, Z14); NEGATE(k, Z10, Z11, Z12, Z13, Z14); FETCH(Y, p, Z20, Z21, Z22, Z23, Z24); SIDES(s)

// A sum that is negated has −X and −T. The second sign is given to the other factor of T's product.
//
// func addLookedUpInPairs(sums *Quad, pairs int, entries *Entries, from *[Lanes]uint64, shift uint, s *Scratch)
TEXT ·addLookedUpInPairs(SB), NOSPLIT, $0-48
	MOVQ sums+0(FP), DI
	MOVQ pairs+8(FP), CX
	MOVQ entries+16(FP), AX
	MOVQ from+24(FP), BX
	MOVQ s+40(FP), SI
	CONSTANTS

next:
	LEAQ 1536(DI), R13
	BITS(0); MASKS(K1, K2); FIRST_LOOKED_UP(768, K1); NEGATE(K2, Z0, Z1, Z2, Z3, Z4)
	BITS(64); MASKS(K3, K4); LOOKED_UP(768, K3); NEGATE(K4, Z5, Z6, Z7, Z8, Z9)
	SIGNED_SIDES(0, DI, K2)
	F_AND_G
	BITS(0); FIRST_LOOKED_UP(0, K1); LOOKED_UP(384, K1)
	SIGNED_SIDES(SECOND_ADDITION, R13, K4)
	E_AND_H(0)
	BITS(64); FIRST_LOOKED_UP(0, K3); LOOKED_UP(384, K3)
	E_AND_H(SECOND_ADDITION)
	T_AND_Z(0, DI); X_AND_Y(0); KEEP_FIRST(X, DI); KEEP_SECOND(Y, DI)
	T_AND_Z(SECOND_ADDITION, R13); X_AND_Y(SECOND_ADDITION); KEEP_FIRST(X, R13); KEEP_SECOND(Y, R13)
	ADDQ $3072, DI
	ADDQ $128, BX
	DECQ CX
	JNZ  next
	VZEROUPPER
	RET
