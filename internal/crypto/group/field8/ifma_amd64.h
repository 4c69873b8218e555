// These are the steps that both files for IFMA use.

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

#define FETCH(at, p, l0, l1, l2, l3, l4) \
	VMOVDQU64 (at+0)(p), l0; VMOVDQU64 (at+64)(p), l1; VMOVDQU64 (at+128)(p), l2; VMOVDQU64 (at+192)(p), l3; VMOVDQU64 (at+256)(p), l4
#define KEEP(at, p, l0, l1, l2, l3, l4) \
	VMOVDQU64 l0, (at+0)(p); VMOVDQU64 l1, (at+64)(p); VMOVDQU64 l2, (at+128)(p); VMOVDQU64 l3, (at+192)(p); VMOVDQU64 l4, (at+256)(p)
#define LOAD(p, l0, l1, l2, l3, l4) FETCH(0, p, l0, l1, l2, l3, l4)
#define STORE(p) KEEP(0, p, Z0, Z1, Z2, Z3, Z4); VZEROUPPER

// CARRY brings limbs below 2^61 to below 2^51 + 19·2^10.
#define CARRY CARRY_IN(Z0, Z1, Z2, Z3, Z4)
#define CARRY_IN(l0, l1, l2, l3, l4) CARRY_BY(l0, l1, l2, l3, l4, Z5, Z6, Z7, Z8, Z9)

#define CARRY_BY(l0, l1, l2, l3, l4, t0, t1, t2, t3, t4) \
	VPSRLQ $51, l0, t0; VPANDQ MASK, l0, l0; \
	VPSRLQ $51, l1, t1; VPANDQ MASK, l1, l1; \
	VPSRLQ $51, l2, t2; VPANDQ MASK, l2, l2; \
	VPSRLQ $51, l3, t3; VPANDQ MASK, l3, l3; \
	VPSRLQ $51, l4, t4; VPANDQ MASK, l4, l4; \
	VPMADD52LUQ NINETEEN, t4, l0; \
	VPADDQ t0, l1, l1; \
	VPADDQ t1, l2, l2; \
	VPADDQ t2, l3, l3; \
	VPADDQ t3, l4, l4

#define CLEAR(a, b, c, d, e) VPXORQ a, a, a; VPXORQ b, b, b; VPXORQ c, c, c; VPXORQ d, d, d; VPXORQ e, e, e
#define CLEAR_COLUMNS CLEAR(Z10, Z11, Z12, Z13, Z14); CLEAR(Z15, Z16, Z17, Z18, Z19)
#define DOUBLE(a, b, c, d) VPADDQ a, a, a; VPADDQ b, b, b; VPADDQ c, c, c; VPADDQ d, d, d
#define DOUBLE_COLUMNS DOUBLE(Z11, Z12, Z13, Z14); DOUBLE(Z15, Z16, Z17, Z18); VPADDQ Z19, Z19, Z19

#define LOW VPMADD52LUQ
#define HIGH VPMADD52HUQ
#define ROW(half, a, c0, c1, c2, c3, c4) half a, Z5, c0; half a, Z6, c1; half a, Z7, c2; half a, Z8, c3; half a, Z9, c4

// 2^255 is 19, so column k + 5 goes into column k 19 times.
#define FOLD(upper, lower, out) VPMULLQ NINETEEN, upper, upper; VPADDQ upper, lower, out

// A column has at most 5 low halves and twice 5 high halves, each below 2^52. So it is
// below 15·2^52, and below 300·2^52 < 2^61 once folded.
#define FOLD_INTO(l0, l1, l2, l3, l4) \
	FOLD(Z19, Z14, l4); FOLD(Z15, Z10, l0); FOLD(Z16, Z11, l1); FOLD(Z17, Z12, l2); FOLD(Z18, Z13, l3)

// A high half counts units of 2^52, so it goes into the next column twice. The high halves
// therefore come first, and their sums are doubled before the low ones join them.
#define COLUMNS \
	CLEAR_COLUMNS; \
	ROW(HIGH, Z0, Z11, Z12, Z13, Z14, Z15); ROW(HIGH, Z1, Z12, Z13, Z14, Z15, Z16); ROW(HIGH, Z2, Z13, Z14, Z15, Z16, Z17); \
	ROW(HIGH, Z3, Z14, Z15, Z16, Z17, Z18); ROW(HIGH, Z4, Z15, Z16, Z17, Z18, Z19); \
	DOUBLE_COLUMNS; \
	ROW(LOW, Z0, Z10, Z11, Z12, Z13, Z14); ROW(LOW, Z1, Z11, Z12, Z13, Z14, Z15); ROW(LOW, Z2, Z12, Z13, Z14, Z15, Z16); \
	ROW(LOW, Z3, Z13, Z14, Z15, Z16, Z17); ROW(LOW, Z4, Z14, Z15, Z16, Z17, Z18)

// MULTIPLY leaves the product uncarried.
#define MULTIPLY COLUMNS; FOLD_INTO(Z0, Z1, Z2, Z3, Z4)

#define INTERLEAVE(a, b, even, odd) VPUNPCKLQDQ b, a, even; VPUNPCKHQDQ b, a, odd
#define SHUFFLE(a, b, even, odd) VSHUFI64X2 $0x88, b, a, even; VSHUFI64X2 $0xdd, b, a, odd

#define X 0
#define Y 384
#define Z 768
#define T 1152
#define E 0
#define F 384
#define G 768
#define H 1152

#define FIRST(at, p) FETCH(at, p, Z0, Z1, Z2, Z3, Z4)
#define SECOND(at, p) FETCH(at, p, Z5, Z6, Z7, Z8, Z9)

// LOOK_UP picks among the first 16 entries and among the others, and then between the two by k. Z25 has the bits.
#define LOOK_UP(at, k, limb) \
	VMOVDQU64 (at)(AX), limb; VPERMT2Q (at+1152)(AX), Z25, limb; \
	VMOVDQU64 (at+2304)(AX), Z27; VPERMT2Q (at+3456)(AX), Z25, Z27; VMOVDQA64 Z27, k, limb
#define LOOKED_UP(at, k) LOOK_UP(at+0, k, Z5); LOOK_UP(at+64, k, Z6); LOOK_UP(at+128, k, Z7); LOOK_UP(at+192, k, Z8); LOOK_UP(at+256, k, Z9)

DATA lookUpBits<>+0(SB)/8, $16
DATA lookUpBits<>+8(SB)/8, $32
GLOBL lookUpBits<>(SB), RODATA|NOPTR, $16
