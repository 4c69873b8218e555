//go:build !purego

#include "textflag.h"

// Montgomery multiplication modulo ℓ, one limb of b at a time (Koç, Acar and
// Kaliski's CIOS). ℓ is below 2^253, so five limbs hold every partial result.

DATA order<>+0(SB)/8, $0x5812631a5cf5d3ed
DATA order<>+8(SB)/8, $0x14def9dea2f79cd6
DATA order<>+16(SB)/8, $0x1000000000000000 // the top limb; the third is 0
DATA order<>+24(SB)/8, $0xd2b51da312547e1b // −1/ℓ modulo 2^64
GLOBL order<>(SB), RODATA|NOPTR, $32

// R14 holds 0. ROW adds a times one limb of b to t0..t3, and carries into t4.
#define ROW(limb, t0, t1, t2, t3, t4) \
	MOVQ limb(BX), DX; XORL t4, t4; \
	MULXQ 0(SI), AX, R13; ADOXQ AX, t0; ADCXQ R13, t1; \
	MULXQ 8(SI), AX, R13; ADOXQ AX, t1; ADCXQ R13, t2; \
	MULXQ 16(SI), AX, R13; ADOXQ AX, t2; ADCXQ R13, t3; \
	MULXQ 24(SI), AX, R13; ADOXQ AX, t3; ADCXQ R13, t4; \
	ADOXQ R14, t4

// REDUCE adds the multiple of ℓ that clears t0, which leaves the result in t1..t4.
#define REDUCE(t0, t1, t2, t3, t4) \
	MOVQ t0, DX; IMULQ order<>+24(SB), DX; XORL AX, AX; \
	MULXQ order<>+0(SB), AX, R13; ADOXQ AX, t0; ADCXQ R13, t1; \
	MULXQ order<>+8(SB), AX, R13; ADOXQ AX, t1; ADCXQ R13, t2; \
	MULXQ order<>+16(SB), AX, R13; ADOXQ R14, t2; ADCXQ AX, t3; \
	ADOXQ R14, t3; ADCXQ R13, t4; ADOXQ R14, t4

// TRIM takes ℓ off R12, R8, R9, R10, unless that would make them negative.
#define TRIM \
	MOVQ R12, AX; MOVQ R8, DX; MOVQ R9, R11; MOVQ R10, R13; \
	SUBQ order<>+0(SB), AX; SBBQ order<>+8(SB), DX; SBBQ $0, R11; SBBQ order<>+16(SB), R13; \
	CMOVQCC AX, R12; CMOVQCC DX, R8; CMOVQCC R11, R9; CMOVQCC R13, R10

// func addProductsADX(sum, a, b *group.Scalar, n, sumStep, aStep int)
TEXT ·addProductsADX(SB), NOSPLIT, $0-48
	MOVQ sum+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), BX
	MOVQ n+24(FP), CX
	XORL R14, R14

next:
	MOVQ  0(BX), DX
	MULXQ 0(SI), R8, R9
	MULXQ 8(SI), AX, R10
	ADDQ  AX, R9
	MULXQ 16(SI), AX, R11
	ADCQ  AX, R10
	MULXQ 24(SI), AX, R12
	ADCQ  AX, R11
	ADCQ  $0, R12
	REDUCE(R8, R9, R10, R11, R12)
	ROW(8, R9, R10, R11, R12, R8)
	REDUCE(R9, R10, R11, R12, R8)
	ROW(16, R10, R11, R12, R8, R9)
	REDUCE(R10, R11, R12, R8, R9)
	ROW(24, R11, R12, R8, R9, R10)
	REDUCE(R11, R12, R8, R9, R10)
	TRIM

	ADDQ 0(DI), R12
	ADCQ 8(DI), R8
	ADCQ 16(DI), R9
	ADCQ 24(DI), R10
	TRIM
	MOVQ R12, 0(DI)
	MOVQ R8, 8(DI)
	MOVQ R9, 16(DI)
	MOVQ R10, 24(DI)

	ADDQ sumStep+32(FP), DI
	ADDQ aStep+40(FP), SI
	ADDQ $32, BX
	DECQ CX
	JNZ  next
	RET
