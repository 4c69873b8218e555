// Arithmetic on limbs that are doubles: see avx2_amd64.go. Every step is exact, except where it rounds on purpose, and no value
// is ever subnormal, so no step's time depends on its operands.
//
// It is assembled for AVX2 and for AVX-512. Each names the routines, the registers V0 to V15, and their WIDTH in bytes. An Element's limbs are held in
// V0 to V5, and AT(k, p) is its limb k. BEGIN and AGAIN repeat a step until it has covered all lanes.

#define EVERY_LANE(name, value) \
	DATA name<>+0(SB)/8, $value; DATA name<>+8(SB)/8, $value; \
	DATA name<>+16(SB)/8, $value; DATA name<>+24(SB)/8, $value; \
	DATA name<>+32(SB)/8, $value; DATA name<>+40(SB)/8, $value; DATA name<>+48(SB)/8, $value; DATA name<>+56(SB)/8, $value; \
	GLOBL name<>(SB), RODATA|NOPTR, $64

// Adding rounder k rounds to a multiple of the scale of limb k + 1, for anything under 2^51 times that scale.
EVERY_LANE(rounder0, 0x45e8000000000000) // 1.5·2^(52 + 43)
EVERY_LANE(rounder1, 0x4888000000000000) // 1.5·2^(52 + 85)
EVERY_LANE(rounder2, 0x4b38000000000000) // 1.5·2^(52 + 128)
EVERY_LANE(rounder3, 0x4dd8000000000000) // 1.5·2^(52 + 170)
EVERY_LANE(rounder4, 0x5088000000000000) // 1.5·2^(52 + 213)
EVERY_LANE(rounder5, 0x5328000000000000) // 1.5·2^(52 + 255)
EVERY_LANE(wrap, 0x3043000000000000) // 19·2^−255
EVERY_LANE(one, 0x3ff0000000000000)
EVERY_LANE(signBit, 0x8000000000000000)

#define SIX(do, at, p) do(at, p, V0); do((at+1), p, V1); do((at+2), p, V2); do((at+3), p, V3); do((at+4), p, V4); do((at+5), p, V5)
#define LOAD(k, p, limb) VMOVUPD AT(k, p), limb
#define STORE(k, p, limb) VMOVUPD limb, AT(k, p)
#define PLUS(k, p, limb) VADDPD AT(k, p), limb, limb
#define MINUS(k, p, limb) VSUBPD AT(k, p), limb, limb

// START sets R8 for the factor that is spread out on the stack. V15 holds 1, since the multipliers have time for some additions.
#define START LEAQ (WIDTH*6)(SP), R8; ANDQ $-WIDTH, R8; VMOVUPD one<>(SB), V15

// PASS_ON adds V6 to V11, which are multiples of the next limb's scale, to the next limb. 2^255 is 19.
#define PASS_ON \
	VFMADD231PD wrap<>(SB), V11, V0; VFMADD231PD V15, V6, V1; VFMADD231PD V15, V7, V2; \
	VFMADD231PD V15, V8, V3; VFMADD231PD V15, V9, V4; VFMADD231PD V15, V10, V5

#define EACH_ROUNDER(do) \
	do(rounder0<>(SB), V0, V6); do(rounder1<>(SB), V1, V7); do(rounder2<>(SB), V2, V8); \
	do(rounder3<>(SB), V3, V9); do(rounder4<>(SB), V4, V10); do(rounder5<>(SB), V5, V11)

#define EXCESS(rounder, limb, high) VMOVUPD rounder, V13; VADDPD V13, limb, high; VSUBPD V13, high, high; VSUBPD high, limb, limb
#define CARRY EACH_ROUNDER(EXCESS); PASS_ON

// SPREAD_OUT makes the limbs in the registers one factor of the products that follow. FACTOR(j) is its
// limb j, and FACTOR(j − 6) is that times 19·2^−255.
#define FACTOR(j) (WIDTH*(j))(R8)
#define KEEP(j, limb) VMOVAPD limb, FACTOR(j)
#define KEEP_WRAPPED(j, limb) KEEP(j, limb); VMULPD wrap<>(SB), limb, limb; KEEP(j-6, limb)
#define KEEP_UPPER KEEP_WRAPPED(3, V3); KEEP_WRAPPED(4, V4); KEEP_WRAPPED(5, V5)
#define SPREAD_OUT KEEP(0, V0); KEEP_WRAPPED(1, V1); KEEP_WRAPPED(2, V2); KEEP_UPPER

// A column has a high sum, which starts as its rounder and so rounds each product, and a low one of what
// that leaves out. TERM adds a times FACTOR(j) to both. The high sum moves from one register to another.
#define RESIDUE(a, j, from, to) VMOVAPD FACTOR(j), to; VFMADD213PD from, a, to; VSUBPD to, from, from; VFMADD231PD FACTOR(j), a, from
#define TERM(a, j, from, to, low) RESIDUE(a, j, from, to); VADDPD from, low, low
#define FIRST(a, j, rounder, high, low) VMOVUPD rounder<>(SB), low; RESIDUE(a, j, low, high)

// In each row the high sums move by one register, down from V7-V12 to V6-V11 or up again.
#define DOWN(i) \
	TERM(V13, 0-i, V7, V6, V0); TERM(V13, 1-i, V8, V7, V1); TERM(V13, 2-i, V9, V8, V2); \
	TERM(V13, 3-i, V10, V9, V3); TERM(V13, 4-i, V11, V10, V4); TERM(V13, 5-i, V12, V11, V5)
#define UP(i) \
	TERM(V13, 5-i, V11, V12, V5); TERM(V13, 4-i, V10, V11, V4); TERM(V13, 3-i, V9, V10, V3); \
	TERM(V13, 2-i, V8, V9, V2); TERM(V13, 1-i, V7, V8, V1); TERM(V13, 0-i, V6, V7, V0)

#define UNROUND(rounder, limb, high) VSUBPD rounder, high, high
#define REDUCE EACH_ROUNDER(UNROUND); PASS_ON; CARRY

// TIMES sets the registers to the spread factor times another.
#define TIMES(at, p) \
	LOAD(at, p, V13); \
	FIRST(V13, 0, rounder0, V7, V0); FIRST(V13, 1, rounder1, V8, V1); FIRST(V13, 2, rounder2, V9, V2); \
	FIRST(V13, 3, rounder3, V10, V3); FIRST(V13, 4, rounder4, V11, V4); FIRST(V13, 5, rounder5, V12, V5); \
	LOAD((at+1), p, V13); DOWN(1); LOAD((at+2), p, V13); UP(2); LOAD((at+3), p, V13); DOWN(3); \
	LOAD((at+4), p, V13); UP(4); LOAD((at+5), p, V13); DOWN(5); \
	REDUCE

// SQUARED squares the registers. Products of two different limbs count twice, so V14 holds twice the limb in V13.
#define LIMB(i) VMOVAPD FACTOR(i), V13; VADDPD V13, V13, V14
#define IN_PLACE(a, j, high, low) TERM(a, j, high, V12, low); VMOVAPD V12, high
#define SQUARED \
	KEEP(0, V0); KEEP(1, V1); KEEP(2, V2); KEEP_UPPER; \
	LIMB(0); FIRST(V13, 0, rounder0, V6, V0); FIRST(V14, 1, rounder1, V7, V1); FIRST(V14, 2, rounder2, V8, V2); \
	FIRST(V14, 3, rounder3, V9, V3); FIRST(V14, 4, rounder4, V10, V4); FIRST(V14, 5, rounder5, V11, V5); \
	LIMB(1); IN_PLACE(V14, -1, V6, V0); IN_PLACE(V13, 1, V8, V2); IN_PLACE(V14, 2, V9, V3); IN_PLACE(V14, 3, V10, V4); IN_PLACE(V14, 4, V11, V5); \
	LIMB(2); IN_PLACE(V14, -2, V6, V0); IN_PLACE(V14, -1, V7, V1); IN_PLACE(V13, 2, V10, V4); IN_PLACE(V14, 3, V11, V5); \
	LIMB(3); IN_PLACE(V13, -3, V6, V0); IN_PLACE(V14, -2, V7, V1); IN_PLACE(V14, -1, V8, V2); \
	LIMB(4); IN_PLACE(V13, -2, V8, V2); IN_PLACE(V14, -1, V9, V3); \
	VMOVAPD FACTOR(5), V13; IN_PLACE(V13, -1, V10, V4); \
	REDUCE

// func multiply(v, a, b *Element)
TEXT MULTIPLY(SB), NOSPLIT, $768-24
	MOVQ v+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	START
	BEGIN(half); SIX(LOAD, 0, BX); SPREAD_OUT; TIMES(0, AX); SIX(STORE, 0, DI); AGAIN(half)
	VZEROUPPER
	RET

// func square(v *Element, elements, n int)
TEXT SQUARE(SB), NOSPLIT, $768-24
	MOVQ n+16(FP), DX
	START

again:
	MOVQ v+0(FP), DI
	MOVQ elements+8(FP), SI

next:
	BEGIN(half); SIX(LOAD, 0, DI); SQUARED; SIX(STORE, 0, DI); AGAIN(half)
	ADDQ $384, DI
	DECQ SI
	JNZ  next
	DECQ DX
	JNZ  again
	VZEROUPPER
	RET

// The rest adds whole points. Sums and differences are not carried, so a product can be up
// to 12 times that of two carried Elements, and the rounders have room for 13. DI is the Quad, and SI the Scratch.

#define X 0
#define Y 6
#define Z 12
#define T 18
#define E 0
#define F 6
#define G 12
#define H 18

#define TWICE(k, p, limb) VADDPD limb, limb, limb
#define DOUBLE SIX(TWICE, 0, DI)
#define Y_MINUS_X SIX(LOAD, Y, DI); SIX(MINUS, X, DI)
#define Y_PLUS_X SIX(LOAD, Y, DI); SIX(PLUS, X, DI)

// BUTTERFLY keeps the registers less the element at minus in its place, and their sum at plus.
#define BOTH_WAYS(minus, plus, limb) \
	VMOVUPD AT(minus, SI), V6; VADDPD V6, limb, V7; STORE(plus, SI, V7); VSUBPD V6, limb, limb; STORE(minus, SI, limb)
#define BUTTERFLY(minus, plus) \
	BOTH_WAYS(minus, plus, V0); BOTH_WAYS((minus+1), (plus+1), V1); BOTH_WAYS((minus+2), (plus+2), V2); \
	BOTH_WAYS((minus+3), (plus+3), V3); BOTH_WAYS((minus+4), (plus+4), V4); BOTH_WAYS((minus+5), (plus+5), V5)

// TWO_PRODUCTS spreads out one factor for two coordinates.
#define PRODUCT(to, other) TIMES(other, SI); SIX(STORE, to, DI)
#define TWO_PRODUCTS(shared, to1, other1, to2, other2) SIX(LOAD, shared, SI); SPREAD_OUT; PRODUCT(to1, other1); PRODUCT(to2, other2)

// FINISH ends an addition once F and G are known, given the other points' y − x at AX and y + x at BX.
#define FINISH \
	BEGIN(a); Y_MINUS_X; SPREAD_OUT; TIMES(0, AX); SIX(STORE, E, SI); AGAIN(a); \
	BEGIN(b); Y_PLUS_X; SPREAD_OUT; TIMES(0, BX); BUTTERFLY(E, H); AGAIN(b); \
	BEGIN(zy); TWO_PRODUCTS(G, Z, F, Y, H); AGAIN(zy); \
	BEGIN(xt); TWO_PRODUCTS(E, X, F, T, H); AGAIN(xt)

// func addAffine(q *Quad, p *Affine, s *Scratch)
TEXT ADD_AFFINE(SB), NOSPLIT, $768-24
	MOVQ q+0(FP), DI
	MOVQ p+8(FP), AX
	MOVQ s+16(FP), SI
	LEAQ 384(AX), BX
	START
	BEGIN(c); SIX(LOAD, T, DI); SPREAD_OUT; TIMES(12, AX); SIX(STORE, F, SI); SIX(LOAD, Z, DI); DOUBLE; BUTTERFLY(F, G); AGAIN(c)
	FINISH
	VZEROUPPER
	RET

// func addCached(q *Quad, diff, sum, z, t2d *Element, s *Scratch)
TEXT ADD_CACHED(SB), NOSPLIT, $768-48
	MOVQ q+0(FP), DI
	MOVQ diff+8(FP), AX
	MOVQ sum+16(FP), BX
	MOVQ z+24(FP), R9
	MOVQ t2d+32(FP), R10
	MOVQ s+40(FP), SI
	START
	BEGIN(c); SIX(LOAD, T, DI); SPREAD_OUT; TIMES(0, R10); SIX(STORE, F, SI); AGAIN(c)
	BEGIN(d); SIX(LOAD, Z, DI); SPREAD_OUT; TIMES(0, R9); DOUBLE; BUTTERFLY(F, G); AGAIN(d)
	FINISH
	VZEROUPPER
	RET

// func double(q *Quad, n int, s *Scratch)
TEXT DOUBLE_POINTS(SB), NOSPLIT, $768-24
	MOVQ q+0(FP), DI
	MOVQ n+8(FP), DX
	MOVQ s+16(FP), SI
	START

again:
	BEGIN(yy); SIX(LOAD, Y, DI); SQUARED; SIX(STORE, G, SI); AGAIN(yy)
	BEGIN(xx); SIX(LOAD, X, DI); SQUARED; BUTTERFLY(G, H); AGAIN(xx)
	BEGIN(f); SIX(LOAD, Z, DI); SQUARED; DOUBLE; SIX(PLUS, G, SI); SIX(STORE, F, SI); AGAIN(f)
	BEGIN(e); Y_PLUS_X; SQUARED; SIX(STORE, E, SI); SIX(LOAD, H, SI); SIX(MINUS, E, SI); SIX(STORE, E, SI); AGAIN(e)
	BEGIN(zy); TWO_PRODUCTS(G, Z, F, Y, H); AGAIN(zy)
	BEGIN(x); SIX(LOAD, E, SI); SPREAD_OUT; PRODUCT(X, F); AGAIN(x)
	DECQ DX
	JNZ  again
	BEGIN(t); SIX(LOAD, E, SI); SPREAD_OUT; PRODUCT(T, H); AGAIN(t)
	VZEROUPPER
	RET
