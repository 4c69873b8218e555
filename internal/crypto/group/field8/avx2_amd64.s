//go:build !purego

#include "textflag.h"

// The twins of the routines in ifma_amd64.s. A register holds four lanes, so each
// routine works on one half of an Element and then on the other.
//
// AVX2 multiplies 32 bits by 32. So a product splits every limb at bit 26, into ten
// short limbs in radix 2^25.5, each below 2^26. Its column k collects in Yk.

#define EVERY_LANE(name, value) \
	DATA name<>+0(SB)/8, $value; DATA name<>+8(SB)/8, $value; \
	DATA name<>+16(SB)/8, $value; DATA name<>+24(SB)/8, $value; \
	GLOBL name<>(SB), RODATA|NOPTR, $32

EVERY_LANE(ones25, 0x1ffffff)
EVERY_LANE(ones26, 0x3ffffff)
EVERY_LANE(ones51, 0x7ffffffffffff)
EVERY_LANE(nineteen, 19)
EVERY_LANE(twoPFirst, 0xfffffffffffda)
EVERY_LANE(twoPOther, 0xffffffffffffe)
EVERY_LANE(bit32, 0x100000000)

// toSign shifts bit i of a Mask to the sign of lane i.
DATA toSign<>+0(SB)/8, $63
DATA toSign<>+8(SB)/8, $62
DATA toSign<>+16(SB)/8, $61
DATA toSign<>+24(SB)/8, $60
DATA toSign<>+32(SB)/8, $59
DATA toSign<>+40(SB)/8, $58
DATA toSign<>+48(SB)/8, $57
DATA toSign<>+56(SB)/8, $56
GLOBL toSign<>(SB), RODATA|NOPTR, $64

// CX is the offset of the half, and AT(k, p) is its limb k. An Element's limbs are
// held in the even registers from Y0 to Y8.
#define AT(k, p) (64*k)(p)(CX*1)
#define NEXT_HALF(label) ADDQ $32, CX; CMPQ CX, $64; JNE label; VZEROUPPER

#define EACH_LIMB(do) do(0, Y0); do(1, Y2); do(2, Y4); do(3, Y6); do(4, Y8)
#define LOAD(k, limb) VMOVDQU AT(k, AX), limb
#define STORE(k, limb) VMOVDQU limb, AT(k, DI)

// CARRY brings limbs below 2^61 to below 2^51 + 19·2^10.
#define CARRY \
	VMOVDQU ones51<>(SB), Y10; \
	VPSRLQ $51, Y8, Y9; VPAND Y10, Y8, Y8; \
	VPSRLQ $51, Y0, Y1; VPAND Y10, Y0, Y0; \
	VPSRLQ $51, Y2, Y3; VPAND Y10, Y2, Y2; \
	VPSRLQ $51, Y4, Y5; VPAND Y10, Y4, Y4; \
	VPSRLQ $51, Y6, Y7; VPAND Y10, Y6, Y6; \
	VPMULUDQ nineteen<>(SB), Y9, Y9; \
	VPADDQ Y1, Y2, Y2; VPADDQ Y3, Y4, Y4; VPADDQ Y5, Y6, Y6; VPADDQ Y7, Y8, Y8; VPADDQ Y9, Y0, Y0

// JOIN moves an odd column's low 25 bits to the limb below, and leaves the rest.
#define JOIN(even, odd) VPAND ones25<>(SB), odd, Y10; VPSLLQ $26, Y10, Y10; VPADDQ Y10, even, even; VPSRLQ $25, odd, odd

// REDUCE turns ten columns into five limbs. A column is at most 267·2^52. The last
// has no term that was multiplied by 19, so its carry is below 2^31.
#define REDUCE \
	JOIN(Y8, Y9); JOIN(Y0, Y1); JOIN(Y2, Y3); JOIN(Y4, Y5); JOIN(Y6, Y7); \
	VPMULUDQ nineteen<>(SB), Y9, Y9; \
	VPADDQ Y1, Y2, Y2; VPADDQ Y3, Y4, Y4; VPADDQ Y5, Y6, Y6; VPADDQ Y7, Y8, Y8; VPADDQ Y9, Y0, Y0; \
	CARRY

// One factor is spread out on the stack, around R8. SHORT(j) is its short limb j.
// 2^255 is 19, so SHORT(j − 10) is 19 times as much.
#define SHORT(j) (32*(j))(R8)
#define KEEP(j, limb) VMOVDQA limb, SHORT(j)
#define KEEP_WRAPPED(j, limb) KEEP(j, limb); VPMULUDQ nineteen<>(SB), limb, limb; KEEP(j-10, limb)
#define SPLIT(from, even, odd) VMOVDQU from, odd; VPAND ones26<>(SB), odd, even; VPSRLQ $26, odd, odd
#define SPLIT_ALL(p) SPLIT(AT(0, p), Y0, Y1); SPLIT(AT(1, p), Y2, Y3); SPLIT(AT(2, p), Y4, Y5); SPLIT(AT(3, p), Y6, Y7); SPLIT(AT(4, p), Y8, Y9)
#define KEEP_UPPER KEEP_WRAPPED(5, Y5); KEEP_WRAPPED(6, Y6); KEEP_WRAPPED(7, Y7); KEEP_WRAPPED(8, Y8); KEEP_WRAPPED(9, Y9)

#define FIRST(factor, j, column) VPMULUDQ SHORT(j), factor, column
#define TERM(factor, j, column) VPMULUDQ SHORT(j), factor, Y13; VPADDQ Y13, column, column

// ROW takes short limb i to every column. Two odd limbs each stand half a bit high,
// so an odd limb goes to the even columns doubled.
#define ROW(term, i, toEven, toOdd) \
	term(toEven, 0-i, Y0); term(toOdd, 1-i, Y1); term(toEven, 2-i, Y2); term(toOdd, 3-i, Y3); term(toEven, 4-i, Y4); \
	term(toOdd, 5-i, Y5); term(toEven, 6-i, Y6); term(toOdd, 7-i, Y7); term(toEven, 8-i, Y8); term(toOdd, 9-i, Y9)

#define ROWS(term, k) \
	SPLIT(AT(k, AX), Y10, Y11); VPADDQ Y11, Y11, Y12; \
	ROW(term, 2*k, Y10, Y10); ROW(TERM, (2*k+1), Y12, Y11)

// func multiplyAVX2(v, a, b *Element)
TEXT ·multiplyAVX2(SB), 0, $640-24
	MOVQ v+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	LEAQ (32*10)(SP), R8
	ANDQ $-32, R8
	XORQ CX, CX

half:
	SPLIT_ALL(BX)
	KEEP(0, Y0); KEEP_WRAPPED(1, Y1); KEEP_WRAPPED(2, Y2); KEEP_WRAPPED(3, Y3); KEEP_WRAPPED(4, Y4); KEEP_UPPER
	ROWS(FIRST, 0); ROWS(TERM, 1); ROWS(TERM, 2); ROWS(TERM, 3); ROWS(TERM, 4)
	REDUCE
	EACH_LIMB(STORE)
	NEXT_HALF(half)
	RET

#define ONCE Y10
#define TWICE Y11
#define FOURFOLD Y12
#define LIMB(i) VMOVDQA SHORT(i), ONCE; VPADDQ ONCE, ONCE, TWICE
#define KEEP_FOR_SQUARE KEEP(0, Y0); KEEP(1, Y1); KEEP(2, Y2); KEEP(3, Y3); KEEP(4, Y4); KEEP_UPPER

#define FROM_EVEN(from, to) VPSRLQ $26, from, Y10; VPAND Y14, from, from; VPADDQ Y10, to, to
#define FROM_ODD(from, to) VPSRLQ $25, from, Y10; VPAND Y15, from, from; VPADDQ Y10, to, to
#define FROM_LAST VPSRLQ $25, Y9, Y10; VPAND Y15, Y9, Y9; VPMULUDQ nineteen<>(SB), Y10, Y10; VPADDQ Y10, Y0, Y0

// The halves take turns, between R8 and R9, so that one multiplies while the other
// carries. They stay in short limbs until the last turn.
//
// func squareAVX2(v, a *Element, n int)
TEXT ·squareAVX2(SB), 0, $992-24
	MOVQ    v+0(FP), DI
	MOVQ    a+8(FP), AX
	MOVQ    n+16(FP), DX
	LEAQ    (32*6)(SP), R8
	ANDQ    $-32, R8
	LEAQ    (32*15)(R8), R9
	VMOVDQU ones26<>(SB), Y14
	VMOVDQU ones25<>(SB), Y15
	MOVQ    $32, CX
	SPLIT_ALL(AX); KEEP_FOR_SQUARE
	XCHGQ   R8, R9
	XORQ    CX, CX
	SPLIT_ALL(AX); KEEP_FOR_SQUARE
	LEAQ    -2(DX)(DX*1), DX // the turns before each half's last

turn:
	// Products of two different limbs count twice, and so do those of two odd limbs.
	LIMB(0)
	FIRST(ONCE, 0, Y0); FIRST(TWICE, 1, Y1); FIRST(TWICE, 2, Y2); FIRST(TWICE, 3, Y3); FIRST(TWICE, 4, Y4)
	FIRST(TWICE, 5, Y5); FIRST(TWICE, 6, Y6); FIRST(TWICE, 7, Y7); FIRST(TWICE, 8, Y8); FIRST(TWICE, 9, Y9)
	LIMB(1); VPADDQ TWICE, TWICE, FOURFOLD
	TERM(TWICE, 1, Y2); TERM(TWICE, 2, Y3); TERM(FOURFOLD, 3, Y4); TERM(TWICE, 4, Y5); TERM(FOURFOLD, 5, Y6)
	TERM(TWICE, 6, Y7); TERM(FOURFOLD, 7, Y8); TERM(TWICE, 8, Y9); TERM(FOURFOLD, -1, Y0)
	LIMB(2)
	TERM(ONCE, 2, Y4); TERM(TWICE, 3, Y5); TERM(TWICE, 4, Y6); TERM(TWICE, 5, Y7); TERM(TWICE, 6, Y8)
	TERM(TWICE, 7, Y9); TERM(TWICE, -2, Y0); TERM(TWICE, -1, Y1)
	LIMB(3); VPADDQ TWICE, TWICE, FOURFOLD
	TERM(TWICE, 3, Y6); TERM(TWICE, 4, Y7); TERM(FOURFOLD, 5, Y8); TERM(TWICE, 6, Y9); TERM(FOURFOLD, -3, Y0)
	TERM(TWICE, -2, Y1); TERM(FOURFOLD, -1, Y2)
	LIMB(4)
	TERM(ONCE, 4, Y8); TERM(TWICE, 5, Y9); TERM(TWICE, -4, Y0); TERM(TWICE, -3, Y1); TERM(TWICE, -2, Y2)
	TERM(TWICE, -1, Y3)
	LIMB(5); VPADDQ TWICE, TWICE, FOURFOLD
	TERM(TWICE, -5, Y0); TERM(TWICE, -4, Y1); TERM(FOURFOLD, -3, Y2); TERM(TWICE, -2, Y3); TERM(FOURFOLD, -1, Y4)
	LIMB(6)
	TERM(ONCE, -4, Y2); TERM(TWICE, -3, Y3); TERM(TWICE, -2, Y4); TERM(TWICE, -1, Y5)
	LIMB(7); VPADDQ TWICE, TWICE, FOURFOLD
	TERM(TWICE, -3, Y4); TERM(TWICE, -2, Y5); TERM(FOURFOLD, -1, Y6)
	LIMB(8)
	TERM(ONCE, -2, Y6); TERM(TWICE, -1, Y7)
	LIMB(9)
	TERM(TWICE, -1, Y8)
	DECQ DX
	JMI  last

	// Two chains of carries, from columns 0 and 5, leave even limbs below 2^26 + 2^11
	// and odd ones below 2^25 + 2^11, whose columns are within the bounds of REDUCE.
	FROM_EVEN(Y0, Y1); FROM_ODD(Y5, Y6); FROM_ODD(Y1, Y2); FROM_EVEN(Y6, Y7); FROM_EVEN(Y2, Y3); FROM_ODD(Y7, Y8)
	FROM_ODD(Y3, Y4); FROM_EVEN(Y8, Y9); FROM_EVEN(Y4, Y5); FROM_LAST; FROM_ODD(Y5, Y6); FROM_EVEN(Y0, Y1)
	KEEP_FOR_SQUARE
	XCHGQ R8, R9
	JMP   turn

last:
	REDUCE
	EACH_LIMB(STORE)
	XCHGQ R8, R9
	NEXT_HALF(turn)
	RET

#define PLUS(k, limb) VPADDQ AT(k, BX), limb, limb
#define MINUS(k, limb) VPSUBQ AT(k, BX), limb, limb

// func addAVX2(v, a, b *Element)
TEXT ·addAVX2(SB), NOSPLIT, $0-24
	MOVQ v+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	XORQ CX, CX

half:
	EACH_LIMB(LOAD)
	EACH_LIMB(PLUS)
	CARRY
	EACH_LIMB(STORE)
	NEXT_HALF(half)
	RET

// func subtractAVX2(v, a, b *Element)
TEXT ·subtractAVX2(SB), NOSPLIT, $0-24
	MOVQ    v+0(FP), DI
	MOVQ    a+8(FP), AX
	MOVQ    b+16(FP), BX
	VMOVDQU twoPFirst<>(SB), Y14
	VMOVDQU twoPOther<>(SB), Y15
	XORQ    CX, CX

half:
	// Start from 2p, so that no limb goes below 0.
	VPADDQ AT(0, AX), Y14, Y0
	VPADDQ AT(1, AX), Y15, Y2
	VPADDQ AT(2, AX), Y15, Y4
	VPADDQ AT(3, AX), Y15, Y6
	VPADDQ AT(4, AX), Y15, Y8
	EACH_LIMB(MINUS)
	CARRY
	EACH_LIMB(STORE)
	NEXT_HALF(half)
	RET

#define RIPPLE(from, to) VPSRLQ $51, from, Y1; VPADDQ Y1, to, to
#define OVERFLOW(k, limb) VPADDQ limb, Y1, Y1; VPSRLQ $51, Y1, Y1

// SIGNS shifts the four signs of a half into the top of a byte.
#define SIGNS(from, to) VMOVMSKPD from, BX; SHLL $4, BX; SHRL $4, to; ORL BX, to

// func classifyAVX2(a *Element) (zero, negative Mask)
TEXT ·classifyAVX2(SB), NOSPLIT, $0-10
	MOVQ a+0(FP), AX
	XORQ CX, CX
	XORL SI, SI
	XORL DI, DI

half:
	EACH_LIMB(LOAD)
	CARRY

	// The value is now below 2p, and is p or more if adding 19 reaches 2^255.
	// Then take p away: add 19, and drop bit 255.
	VMOVDQU  nineteen<>(SB), Y1
	EACH_LIMB(OVERFLOW)
	VPMULUDQ nineteen<>(SB), Y1, Y1
	VPADDQ   Y1, Y0, Y0
	RIPPLE(Y0, Y2); RIPPLE(Y2, Y4); RIPPLE(Y4, Y6); RIPPLE(Y6, Y8)

	VPSLLQ   $63, Y0, Y1
	SIGNS(Y1, DI)
	VPOR     Y2, Y0, Y0
	VPOR     Y4, Y0, Y0
	VPOR     Y6, Y0, Y0
	VPOR     Y8, Y0, Y0
	VPAND    ones51<>(SB), Y0, Y0
	VPXOR    Y1, Y1, Y1
	VPCMPEQQ Y1, Y0, Y0
	SIGNS(Y0, SI)
	NEXT_HALF(half)
	MOVB     SI, zero+8(FP)
	MOVB     DI, negative+9(FP)
	RET

// SPREAD turns the Mask in DX into the signs of Y14 and Y15, one for each half.
#define SPREAD VMOVQ DX, X13; VPBROADCASTQ X13, Y13; VPSLLVQ toSign<>+0(SB), Y13, Y14; VPSLLVQ toSign<>+32(SB), Y13, Y15
#define STORE_BOTH(k) VMOVDQU Y12, (64*k)(DI); VMOVDQU Y13, (64*k+32)(DI)

#define CHOOSE(k, limb) \
	VPBROADCASTQ (8*k)(AX), Y1; VPBROADCASTQ (8*k)(BX), limb; \
	VBLENDVPD Y14, Y1, limb, Y12; VBLENDVPD Y15, Y1, limb, Y13; \
	STORE_BOTH(k)

// func chooseAVX2(v *Element, a, b *[5]uint64, m Mask)
TEXT ·chooseAVX2(SB), NOSPLIT, $0-25
	MOVQ    v+0(FP), DI
	MOVQ    a+8(FP), AX
	MOVQ    b+16(FP), BX
	MOVBLZX m+24(FP), DX
	SPREAD
	EACH_LIMB(CHOOSE)
	VZEROUPPER
	RET

#define TAKE(k, limb) \
	VMOVDQU (64*k)(DI), limb; VBLENDVPD Y14, (64*k)(AX), limb, Y12; \
	VMOVDQU (64*k+32)(DI), limb; VBLENDVPD Y15, (64*k+32)(AX), limb, Y13; \
	STORE_BOTH(k)

// func takeAVX2(v, a *Element, m Mask)
TEXT ·takeAVX2(SB), NOSPLIT, $0-17
	MOVQ    v+0(FP), DI
	MOVQ    a+8(FP), AX
	MOVBLZX m+16(FP), DX
	SPREAD
	EACH_LIMB(TAKE)
	VZEROUPPER
	RET

// SOURCES turns four lane numbers into the numbers of their 32-bit words within a
// half, and signs that say which half.
#define SOURCES(from, words, upper) \
	VPMOVZXBQ from, upper; \
	VPSLLQ $33, upper, words; VPADDQ upper, words, words; VPADDQ upper, words, words; VPOR bit32<>(SB), words, words; \
	VPSLLQ $61, upper, upper

#define FETCH(limb, words, upper, to) VPERMD limb, words, Y3; VPERMD Y1, words, Y5; VBLENDVPD upper, Y5, Y3, to

#define PERMUTE(k, limb) \
	VMOVDQU (64*k)(AX), limb; VMOVDQU (64*k+32)(AX), Y1; \
	FETCH(limb, Y10, Y14, Y12); FETCH(limb, Y11, Y15, Y13); \
	STORE_BOTH(k)

// func permuteAVX2(v, a *Element, from *[Lanes]uint8)
TEXT ·permuteAVX2(SB), NOSPLIT, $0-24
	MOVQ v+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ from+16(FP), BX
	SOURCES(0(BX), Y10, Y14)
	SOURCES(4(BX), Y11, Y15)
	EACH_LIMB(PERMUTE)
	VZEROUPPER
	RET

// TRANSPOSE turns the 4 by 4 matrix in Y0-Y3 in place.
#define TRANSPOSE \
	VPUNPCKLQDQ Y1, Y0, Y4; VPUNPCKHQDQ Y1, Y0, Y5; VPUNPCKLQDQ Y3, Y2, Y6; VPUNPCKHQDQ Y3, Y2, Y7; \
	VINSERTI128 $1, X6, Y4, Y0; VINSERTI128 $1, X7, Y5, Y1; VPERM2I128 $0x31, Y6, Y4, Y2; VPERM2I128 $0x31, Y7, Y5, Y3

// In both directions R8-R11 are the half's rows, and a block is four of a row's 20 limbs.
#define HALF_ROWS MOVQ 0(SI)(CX*1), R8; MOVQ 8(SI)(CX*1), R9; MOVQ 16(SI)(CX*1), R10; MOVQ 24(SI)(CX*1), R11
#define IN_ROWS(move, b) move((32*b)(R8), Y0); move((32*b)(R9), Y1); move((32*b)(R10), Y2); move((32*b)(R11), Y3)
#define IN_QUAD(move, b) move(AT(4*b, DI), Y0); move(AT((4*b+1), DI), Y1); move(AT((4*b+2), DI), Y2); move(AT((4*b+3), DI), Y3)
#define GET(place, register) VMOVDQU place, register
#define PUT(place, register) VMOVDQU register, place
#define GATHER(b) IN_ROWS(GET, b); TRANSPOSE; IN_QUAD(PUT, b)
#define SCATTER(b) IN_QUAD(GET, b); TRANSPOSE; IN_ROWS(PUT, b)

// func gatherAVX2(q *Quad, rows *[Lanes]*Row)
TEXT ·gatherAVX2(SB), NOSPLIT, $0-16
	MOVQ q+0(FP), DI
	MOVQ rows+8(FP), SI
	XORQ CX, CX

half:
	HALF_ROWS
	GATHER(0); GATHER(1); GATHER(2); GATHER(3); GATHER(4)
	NEXT_HALF(half)
	RET

// func scatterAVX2(q *Quad, rows *[Lanes]*Row)
TEXT ·scatterAVX2(SB), NOSPLIT, $0-16
	MOVQ q+0(FP), DI
	MOVQ rows+8(FP), SI
	XORQ CX, CX

half:
	HALF_ROWS
	SCATTER(0); SCATTER(1); SCATTER(2); SCATTER(3); SCATTER(4)
	NEXT_HALF(half)
	RET

// A row has 192 bytes, and a bucket eight rows.
DATA rowOffsets<>+0(SB)/8, $(192<<32)
DATA rowOffsets<>+8(SB)/8, $(384+576<<32)
DATA rowOffsets<>+16(SB)/8, $(768+960<<32)
DATA rowOffsets<>+24(SB)/8, $(1152+1344<<32)
GLOBL rowOffsets<>(SB), RODATA|NOPTR, $32

// func Pick(rows *[Lanes]*Row, buckets *[Lanes]Row, digits *[Lanes]int16) Mask
TEXT ·Pick(SB), NOSPLIT, $0-25
	MOVQ         rows+0(FP), DI
	MOVQ         digits+16(FP), SI
	VPBROADCASTQ buckets+8(FP), Y3
	VPMOVSXWD    (SI), Y0
	VMOVMSKPS    Y0, AX
	VPABSD       Y0, Y0
	VPSLLD       $10, Y0, Y1
	VPSLLD       $9, Y0, Y0
	VPADDD       Y1, Y0, Y0
	VPADDD       rowOffsets<>(SB), Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPMOVZXDQ    X0, Y0
	VPMOVZXDQ    X1, Y1
	VPADDQ       Y3, Y0, Y0
	VPADDQ       Y3, Y1, Y1
	VMOVDQU      Y0, 0(DI)
	VMOVDQU      Y1, 32(DI)
	MOVB         AX, ret+24(FP)
	VZEROUPPER
	RET
