//go:build !purego

#include "textflag.h"

// Z0-Z4 hold the first operand and the result, and Z5-Z9 the second operand.
// Column k of a product collects low halves in Z(10+k) and high halves in Z(19+k).

// Each routine starts by handing over to its twin if the processor has no IFMA.
#define WITHOUT_IFMA(twin) CMPB ·IFMA(SB), $0; JNE 2(PC); JMP twin(SB)

#define MASK Z30
#define NINETEEN Z31

DATA constants<>+0(SB)/8, $0x7ffffffffffff  // 2^51 − 1
DATA constants<>+8(SB)/8, $19
DATA constants<>+16(SB)/8, $0xfffffffffffda // the first limb of 2p
DATA constants<>+24(SB)/8, $0xffffffffffffe // its other limbs
DATA constants<>+32(SB)/8, $1
GLOBL constants<>(SB), RODATA|NOPTR, $40

#define CONSTANTS \
	VPBROADCASTQ constants<>+0(SB), MASK; \
	VPBROADCASTQ constants<>+8(SB), NINETEEN

#define LOAD(p, l0, l1, l2, l3, l4) \
	VMOVDQU64 0(p), l0; \
	VMOVDQU64 64(p), l1; \
	VMOVDQU64 128(p), l2; \
	VMOVDQU64 192(p), l3; \
	VMOVDQU64 256(p), l4

#define STORE(p) \
	VMOVDQU64 Z0, 0(p); \
	VMOVDQU64 Z1, 64(p); \
	VMOVDQU64 Z2, 128(p); \
	VMOVDQU64 Z3, 192(p); \
	VMOVDQU64 Z4, 256(p); \
	VZEROUPPER

// CARRY brings limbs below 2^61 to below 2^51 + 19·2^10.
#define CARRY CARRY_IN(Z0, Z1, Z2, Z3, Z4)

#define CARRY_IN(l0, l1, l2, l3, l4) \
	VPSRLQ $51, l0, Z5; VPANDQ MASK, l0, l0; \
	VPSRLQ $51, l1, Z6; VPANDQ MASK, l1, l1; \
	VPSRLQ $51, l2, Z7; VPANDQ MASK, l2, l2; \
	VPSRLQ $51, l3, Z8; VPANDQ MASK, l3, l3; \
	VPSRLQ $51, l4, Z9; VPANDQ MASK, l4, l4; \
	VPMADD52LUQ NINETEEN, Z9, l0; \
	VPADDQ Z5, l1, l1; \
	VPADDQ Z6, l2, l2; \
	VPADDQ Z7, l3, l3; \
	VPADDQ Z8, l4, l4

#define CLEAR(a, b, c) VPXORQ a, a, a; VPXORQ b, b, b; VPXORQ c, c, c

#define CLEAR_COLUMNS \
	CLEAR(Z10, Z11, Z12); CLEAR(Z13, Z14, Z15); CLEAR(Z16, Z17, Z18); \
	CLEAR(Z19, Z20, Z21); CLEAR(Z22, Z23, Z24); CLEAR(Z25, Z26, Z27)

#define PRODUCT(a, b, low, high) VPMADD52LUQ a, b, low; VPMADD52HUQ a, b, high

// A high half counts units of 2^52, so it goes into the next column twice.
#define MERGE(high, next) VPADDQ high, high, high; VPADDQ high, next, next

// 2^255 is 19, so column k + 5 goes into column k 19 times.
#define FOLD(upper, lower, out) VPMULLQ NINETEEN, upper, upper; VPADDQ upper, lower, out

// A column has at most 5 low and 5 high halves, each below 2^52. So it is below
// 15·2^52 once merged, and below 300·2^52 < 2^61 once folded.
#define REDUCE \
	MERGE(Z19, Z11); MERGE(Z20, Z12); MERGE(Z21, Z13); MERGE(Z22, Z14); \
	MERGE(Z23, Z15); MERGE(Z24, Z16); MERGE(Z25, Z17); MERGE(Z26, Z18); \
	VPADDQ Z27, Z27, Z27; \
	FOLD(Z15, Z10, Z0); FOLD(Z16, Z11, Z1); FOLD(Z17, Z12, Z2); FOLD(Z18, Z13, Z3); FOLD(Z27, Z14, Z4)

// MULTIPLY leaves the product uncarried.
#define MULTIPLY \
	CLEAR_COLUMNS; \
	PRODUCT(Z0, Z5, Z10, Z19); PRODUCT(Z0, Z6, Z11, Z20); PRODUCT(Z0, Z7, Z12, Z21); PRODUCT(Z0, Z8, Z13, Z22); PRODUCT(Z0, Z9, Z14, Z23); \
	PRODUCT(Z1, Z5, Z11, Z20); PRODUCT(Z1, Z6, Z12, Z21); PRODUCT(Z1, Z7, Z13, Z22); PRODUCT(Z1, Z8, Z14, Z23); PRODUCT(Z1, Z9, Z15, Z24); \
	PRODUCT(Z2, Z5, Z12, Z21); PRODUCT(Z2, Z6, Z13, Z22); PRODUCT(Z2, Z7, Z14, Z23); PRODUCT(Z2, Z8, Z15, Z24); PRODUCT(Z2, Z9, Z16, Z25); \
	PRODUCT(Z3, Z5, Z13, Z22); PRODUCT(Z3, Z6, Z14, Z23); PRODUCT(Z3, Z7, Z15, Z24); PRODUCT(Z3, Z8, Z16, Z25); PRODUCT(Z3, Z9, Z17, Z26); \
	PRODUCT(Z4, Z5, Z14, Z23); PRODUCT(Z4, Z6, Z15, Z24); PRODUCT(Z4, Z7, Z16, Z25); PRODUCT(Z4, Z8, Z17, Z26); PRODUCT(Z4, Z9, Z18, Z27); \
	REDUCE

// func multiply(v, a, b *Element)
TEXT ·multiply(SB), NOSPLIT, $0-24
	WITHOUT_IFMA(·multiplyAVX2)
	MOVQ v+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	CONSTANTS
	LOAD(AX, Z0, Z1, Z2, Z3, Z4)
	LOAD(BX, Z5, Z6, Z7, Z8, Z9)
	MULTIPLY
	CARRY
	STORE(DI)
	RET

#define DOUBLE(low, high) VPADDQ low, low, low; VPADDQ high, high, high

// func square(v, a *Element, n int)
TEXT ·square(SB), NOSPLIT, $0-24
	WITHOUT_IFMA(·squareAVX2)
	MOVQ v+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ n+16(FP), CX
	CONSTANTS
	LOAD(AX, Z0, Z1, Z2, Z3, Z4)

again:
	// Products of two different limbs count twice.
	CLEAR_COLUMNS
	PRODUCT(Z0, Z1, Z11, Z20); PRODUCT(Z0, Z2, Z12, Z21); PRODUCT(Z0, Z3, Z13, Z22); PRODUCT(Z0, Z4, Z14, Z23)
	PRODUCT(Z1, Z2, Z13, Z22); PRODUCT(Z1, Z3, Z14, Z23); PRODUCT(Z1, Z4, Z15, Z24)
	PRODUCT(Z2, Z3, Z15, Z24); PRODUCT(Z2, Z4, Z16, Z25)
	PRODUCT(Z3, Z4, Z17, Z26)
	DOUBLE(Z11, Z20); DOUBLE(Z12, Z21); DOUBLE(Z13, Z22); DOUBLE(Z14, Z23); DOUBLE(Z15, Z24); DOUBLE(Z16, Z25); DOUBLE(Z17, Z26)
	PRODUCT(Z0, Z0, Z10, Z19); PRODUCT(Z1, Z1, Z12, Z21); PRODUCT(Z2, Z2, Z14, Z23); PRODUCT(Z3, Z3, Z16, Z25); PRODUCT(Z4, Z4, Z18, Z27)
	REDUCE
	CARRY
	DECQ CX
	JNZ  again
	STORE(DI)
	RET

#define LIMBWISE(op, p) \
	op 0(p), Z0, Z0; op 64(p), Z1, Z1; op 128(p), Z2, Z2; op 192(p), Z3, Z3; op 256(p), Z4, Z4

// func add(v, a, b *Element)
TEXT ·add(SB), NOSPLIT, $0-24
	WITHOUT_IFMA(·addAVX2)
	MOVQ v+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	CONSTANTS
	LOAD(AX, Z0, Z1, Z2, Z3, Z4)
	LIMBWISE(VPADDQ, BX)
	CARRY
	STORE(DI)
	RET

// func subtract(v, a, b *Element)
TEXT ·subtract(SB), NOSPLIT, $0-24
	WITHOUT_IFMA(·subtractAVX2)
	MOVQ v+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	CONSTANTS

	// Start from 2p, so that no limb goes below 0.
	VPBROADCASTQ constants<>+16(SB), Z0
	VPBROADCASTQ constants<>+24(SB), Z1
	VMOVDQA64    Z1, Z2
	VMOVDQA64    Z1, Z3
	VMOVDQA64    Z1, Z4
	LIMBWISE(VPADDQ, AX)
	LIMBWISE(VPSUBQ, BX)
	CARRY
	STORE(DI)
	RET

#define RIPPLE(from, to) VPSRLQ $51, from, Z5; VPADDQ Z5, to, to
#define OVERFLOW(limb) VPADDQ limb, Z5, Z5; VPSRLQ $51, Z5, Z5

// func classify(a *Element) (zero, negative Mask)
TEXT ·classify(SB), NOSPLIT, $0-10
	WITHOUT_IFMA(·classifyAVX2)
	MOVQ a+0(FP), AX
	CONSTANTS
	LOAD(AX, Z0, Z1, Z2, Z3, Z4)
	CARRY

	// The value is now below 2p, and is p or more if adding 19 reaches 2^255.
	// Then take p away: add 19, and drop bit 255.
	VMOVDQA64   NINETEEN, Z5
	OVERFLOW(Z0); OVERFLOW(Z1); OVERFLOW(Z2); OVERFLOW(Z3); OVERFLOW(Z4)
	VPMADD52LUQ NINETEEN, Z5, Z0
	RIPPLE(Z0, Z1); RIPPLE(Z1, Z2); RIPPLE(Z2, Z3); RIPPLE(Z3, Z4)

	VPTESTMQ.BCST constants<>+32(SB), Z0, K2
	VPORQ         Z1, Z0, Z0
	VPORQ         Z2, Z0, Z0
	VPORQ         Z3, Z0, Z0
	VPORQ         Z4, Z0, Z0
	VPTESTNMQ     MASK, Z0, K1
	KMOVB         K1, zero+8(FP)
	KMOVB         K2, negative+9(FP)
	VZEROUPPER
	RET

#define CHOOSE(offset, limb) VPBROADCASTQ offset(BX), limb; VPBROADCASTQ offset(AX), K1, limb

// func choose(v *Element, a, b *[5]uint64, m Mask)
TEXT ·choose(SB), NOSPLIT, $0-25
	WITHOUT_IFMA(·chooseAVX2)
	MOVQ  v+0(FP), DI
	MOVQ  a+8(FP), AX
	MOVQ  b+16(FP), BX
	KMOVB m+24(FP), K1
	CHOOSE(0, Z0); CHOOSE(8, Z1); CHOOSE(16, Z2); CHOOSE(24, Z3); CHOOSE(32, Z4)
	STORE(DI)
	RET

#define TAKE(offset, limb) VMOVDQU64 offset(AX), K1, limb

// func take(v, a *Element, m Mask)
TEXT ·take(SB), NOSPLIT, $0-17
	WITHOUT_IFMA(·takeAVX2)
	MOVQ  v+0(FP), DI
	MOVQ  a+8(FP), AX
	KMOVB m+16(FP), K1
	LOAD(DI, Z0, Z1, Z2, Z3, Z4)
	TAKE(0, Z0); TAKE(64, Z1); TAKE(128, Z2); TAKE(192, Z3); TAKE(256, Z4)
	STORE(DI)
	RET

#define PERMUTE(offset, limb) VPERMQ offset(AX), Z5, limb

// func permute(v, a *Element, from *[Lanes]uint8)
TEXT ·permute(SB), NOSPLIT, $0-24
	WITHOUT_IFMA(·permuteAVX2)
	MOVQ      v+0(FP), DI
	MOVQ      a+8(FP), AX
	MOVQ      from+16(FP), BX
	VPMOVZXBQ (BX), Z5
	PERMUTE(0, Z0); PERMUTE(64, Z1); PERMUTE(128, Z2); PERMUTE(192, Z3); PERMUTE(256, Z4)
	STORE(DI)
	RET

#define INTERLEAVE(a, b, even, odd) VPUNPCKLQDQ b, a, even; VPUNPCKHQDQ b, a, odd
#define SHUFFLE(a, b, even, odd) VSHUFI64X2 $0x88, b, a, even; VSHUFI64X2 $0xdd, b, a, odd

// TRANSPOSE turns the 8 by 8 matrix in Z0-Z7 into Z8-Z15.
#define TRANSPOSE \
	INTERLEAVE(Z0, Z1, Z8, Z9); INTERLEAVE(Z2, Z3, Z10, Z11); INTERLEAVE(Z4, Z5, Z12, Z13); INTERLEAVE(Z6, Z7, Z14, Z15); \
	SHUFFLE(Z8, Z10, Z0, Z2); SHUFFLE(Z9, Z11, Z1, Z3); SHUFFLE(Z12, Z14, Z4, Z6); SHUFFLE(Z13, Z15, Z5, Z7); \
	SHUFFLE(Z0, Z4, Z8, Z12); SHUFFLE(Z1, Z5, Z9, Z13); SHUFFLE(Z2, Z6, Z10, Z14); SHUFFLE(Z3, Z7, Z11, Z15)

// In both directions SI lists the rows, CX is the offset in a row, and DI walks
// through the Quad.
#define GATHER(i, from) MOVQ (8*i)(SI), AX; VMOVDQU64 (AX)(CX*1), from
#define SCATTER(i, to) MOVQ (8*i)(SI), AX; VMOVDQU64 to, (AX)(CX*1)
#define GET(i, from) VMOVDQU64 (64*i)(DI), from
#define PUT(i, to) VMOVDQU64 to, (64*i)(DI)

#define TRANSPOSE_THIRDS(in, out) \
	XORQ CX, CX; \
third: \
	in(0, Z0); in(1, Z1); in(2, Z2); in(3, Z3); in(4, Z4); in(5, Z5); in(6, Z6); in(7, Z7); \
	TRANSPOSE; \
	out(0, Z8); out(1, Z9); out(2, Z10); out(3, Z11); out(4, Z12); out(5, Z13); out(6, Z14); out(7, Z15); \
	ADDQ $512, DI; \
	ADDQ $64, CX; \
	CMPQ CX, $192; \
	JNE  third; \
	VZEROUPPER

// func gather(q *Quad, rows *[Lanes]*Row)
TEXT ·gather(SB), NOSPLIT, $0-16
	WITHOUT_IFMA(·gatherAVX2)
	MOVQ q+0(FP), DI
	MOVQ rows+8(FP), SI
	TRANSPOSE_THIRDS(GATHER, PUT)
	RET

// func scatter(q *Quad, rows *[Lanes]*Row)
TEXT ·scatter(SB), NOSPLIT, $0-16
	WITHOUT_IFMA(·scatterAVX2)
	MOVQ q+0(FP), DI
	MOVQ rows+8(FP), SI
	TRANSPOSE_THIRDS(GET, SCATTER)
	RET

#define PREFETCH(pointer) MOVQ pointer, AX; PREFETCHT0 0(AX); PREFETCHT0 64(AX); PREFETCHT0 128(AX)

// func Prefetch(rows *[Lanes]*Row, e *field.Element)
TEXT ·Prefetch(SB), NOSPLIT, $0-16
	MOVQ rows+0(FP), SI
	PREFETCH(0(SI)); PREFETCH(8(SI)); PREFETCH(16(SI)); PREFETCH(24(SI))
	PREFETCH(32(SI)); PREFETCH(40(SI)); PREFETCH(48(SI)); PREFETCH(56(SI))
	PREFETCH(e+8(FP))
	RET

// The rest of this file adds whole points, with the formulas of the parent package. It
// carries a product only once it has been added to another, and keeps A to H in Scratch.

#define X 0
#define Y 320
#define Z 640
#define T 960
#define A 0
#define E 320
#define F 640
#define G 960
#define H 1280

#define FETCH(at, p, l0, l1, l2, l3, l4) \
	VMOVDQU64 at+0(p), l0; VMOVDQU64 at+64(p), l1; VMOVDQU64 at+128(p), l2; VMOVDQU64 at+192(p), l3; VMOVDQU64 at+256(p), l4
#define KEEP(at, p, l0, l1, l2, l3, l4) \
	VMOVDQU64 l0, at+0(p); VMOVDQU64 l1, at+64(p); VMOVDQU64 l2, at+128(p); VMOVDQU64 l3, at+192(p); VMOVDQU64 l4, at+256(p)
#define FIRST(at, p) FETCH(at, p, Z0, Z1, Z2, Z3, Z4)
#define SECOND(at, p) FETCH(at, p, Z5, Z6, Z7, Z8, Z9)
#define RESULT(at, p) KEEP(at, p, Z0, Z1, Z2, Z3, Z4)
#define APPLY(op, at, p) \
	op at+0(p), Z0, Z0; op at+64(p), Z1, Z1; op at+128(p), Z2, Z2; op at+192(p), Z3, Z3; op at+256(p), Z4, Z4

// Z28 and Z29 hold the first limb and the others of 1024p, which are above an uncarried
// product's. Sums with it stay below 2^63, so once carried they are below 2^51 + 2^17.
#define POINT_CONSTANTS \
	CONSTANTS; \
	VPBROADCASTQ constants<>+16(SB), Z28; VPSLLQ $9, Z28, Z28; \
	VPBROADCASTQ constants<>+24(SB), Z29; VPSLLQ $9, Z29, Z29

#define Y_MINUS_X(p) \
	VPADDQ Y+0(p), Z28, Z0; VPADDQ Y+64(p), Z29, Z1; VPADDQ Y+128(p), Z29, Z2; VPADDQ Y+192(p), Z29, Z3; VPADDQ Y+256(p), Z29, Z4; \
	APPLY(VPSUBQ, X, p); CARRY
#define Y_PLUS_X(p) FIRST(Y, p); APPLY(VPADDQ, X, p); CARRY

#define BOTH_WAYS(at, p, offset, minus, plus) \
	VPADDQ at(p), minus, plus; VPADDQ offset, minus, minus; VPSUBQ at(p), minus, minus

// BUTTERFLY keeps the result less the element at at(p), and the result plus it.
#define BUTTERFLY(at, p, minus, plus) \
	BOTH_WAYS(at+0, p, Z28, Z0, Z10); BOTH_WAYS(at+64, p, Z29, Z1, Z11); BOTH_WAYS(at+128, p, Z29, Z2, Z12); \
	BOTH_WAYS(at+192, p, Z29, Z3, Z13); BOTH_WAYS(at+256, p, Z29, Z4, Z14); \
	CARRY; RESULT(minus, SI); \
	CARRY_IN(Z10, Z11, Z12, Z13, Z14); KEEP(plus, SI, Z10, Z11, Z12, Z13, Z14)

#define TWICE VPADDQ Z0, Z0, Z0; VPADDQ Z1, Z1, Z1; VPADDQ Z2, Z2, Z2; VPADDQ Z3, Z3, Z3; VPADDQ Z4, Z4, Z4
#define COORDINATE(to, a, b) FIRST(a, SI); SECOND(b, SI); MULTIPLY; CARRY; RESULT(to, DI)
#define COMPLETE \
	COORDINATE(T, E, H); COORDINATE(Z, F, G); COORDINATE(X, E, F); COORDINATE(Y, G, H); \
	VZEROUPPER

// func addAffine(q *Quad, diff, sum, t2d *Element, s *Scratch)
TEXT ·addAffine(SB), NOSPLIT, $0-40
	MOVQ q+0(FP), DI
	MOVQ diff+8(FP), AX
	MOVQ sum+16(FP), BX
	MOVQ t2d+24(FP), CX
	MOVQ s+32(FP), SI
	POINT_CONSTANTS
	Y_MINUS_X(DI); SECOND(0, AX); MULTIPLY; RESULT(A, SI)
	Y_PLUS_X(DI); SECOND(0, BX); MULTIPLY; BUTTERFLY(A, SI, E, H)
	FIRST(T, DI); SECOND(0, CX); MULTIPLY; RESULT(A, SI)
	FIRST(Z, DI); TWICE; BUTTERFLY(A, SI, F, G)
	COMPLETE
	RET

// func addPoints(q, p *Quad, twoD *Element, s *Scratch)
TEXT ·addPoints(SB), NOSPLIT, $0-32
	MOVQ q+0(FP), DI
	MOVQ p+8(FP), AX
	MOVQ twoD+16(FP), BX
	MOVQ s+24(FP), SI
	POINT_CONSTANTS
	FIRST(T, DI); SECOND(T, AX); MULTIPLY; CARRY; RESULT(G, SI)
	Y_MINUS_X(AX); RESULT(E, SI)
	Y_PLUS_X(AX); RESULT(F, SI)
	Y_MINUS_X(DI); SECOND(E, SI); MULTIPLY; RESULT(A, SI)
	Y_PLUS_X(DI); SECOND(F, SI); MULTIPLY; BUTTERFLY(A, SI, E, H)
	FIRST(G, SI); SECOND(0, BX); MULTIPLY; RESULT(A, SI)
	FIRST(Z, DI); SECOND(Z, AX); MULTIPLY; TWICE; BUTTERFLY(A, SI, F, G)
	COMPLETE
	RET

#define LOOK_UP(at, limb) VMOVDQU64 at(AX), limb; VPERMT2Q at(BX), Z5, limb

// func lookUp(v, low, high *Element, from *[Lanes]uint64, shift uint)
TEXT ·lookUp(SB), NOSPLIT, $0-40
	MOVQ      v+0(FP), DI
	MOVQ      low+8(FP), AX
	MOVQ      high+16(FP), BX
	MOVQ      from+24(FP), CX
	VMOVQ     shift+32(FP), X6
	VMOVDQU64 (CX), Z5
	VPSRLQ    X6, Z5, Z5
	LOOK_UP(0, Z0); LOOK_UP(64, Z1); LOOK_UP(128, Z2); LOOK_UP(192, Z3); LOOK_UP(256, Z4)
	STORE(DI)
	RET
