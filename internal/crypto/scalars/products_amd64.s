//go:build !purego

#include "go_asm.h"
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

// func addProductsADX(sum, a, b *Scalar, n, sumStep, aStep int)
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

// A negative coefficient, read as unsigned, is 2^64 too large. So x·2^64 is taken off again, under a mask.
#define ADD_MULTIPLE \
	XORL R14, R14; \
	MULXQ 0(SI), AX, DI; ADOXQ AX, R8; ADCXQ DI, R9; \
	MULXQ 8(SI), AX, DI; ADOXQ AX, R9; ADCXQ DI, R10; \
	MULXQ 16(SI), AX, DI; ADOXQ AX, R10; ADCXQ DI, R11; \
	MULXQ 24(SI), AX, DI; ADOXQ AX, R11; ADCXQ DI, R12; \
	ADOXQ R14, R12; ADCXQ R14, R13; ADOXQ R14, R13; \
	SARQ $63, DX; \
	MOVQ 0(SI), AX; MOVQ 8(SI), DI; MOVQ 16(SI), R14; \
	ANDQ DX, AX; ANDQ DX, DI; ANDQ DX, R14; ANDQ 24(SI), DX; \
	SUBQ AX, R9; SBBQ DI, R10; SBBQ R14, R11; SBBQ DX, R12; SBBQ $0, R13

// func addIntegerDotADX(s *Sum, x *Scalar, k []int64)
TEXT ·addIntegerDotADX(SB), NOSPLIT, $0-40
	MOVQ s+0(FP), AX
	MOVQ x+8(FP), SI
	MOVQ k_base+16(FP), BX
	MOVQ k_len+24(FP), CX
	MOVQ 0(AX), R8; MOVQ 8(AX), R9; MOVQ 16(AX), R10; MOVQ 24(AX), R11; MOVQ 32(AX), R12; MOVQ 40(AX), R13

next:
	MOVQ (BX), DX
	ADD_MULTIPLE
	ADDQ $32, SI
	ADDQ $8, BX
	DECQ CX
	JNZ  next
	MOVQ s+0(FP), AX
	MOVQ R8, 0(AX); MOVQ R9, 8(AX); MOVQ R10, 16(AX); MOVQ R11, 24(AX); MOVQ R12, 32(AX); MOVQ R13, 40(AX)
	RET

// func addTermsADX(s *Sum, values []Scalar, terms []term) bool
TEXT ·addTermsADX(SB), NOSPLIT, $0-57
	MOVQ s+0(FP), AX
	MOVQ terms_base+32(FP), BX
	MOVQ terms_len+40(FP), CX
	MOVQ 0(AX), R8; MOVQ 8(AX), R9; MOVQ 16(AX), R10; MOVQ 24(AX), R11; MOVQ 32(AX), R12; MOVQ 40(AX), R13
	TESTQ CX, CX
	JZ    done

next:
	MOVL 0(BX), SI
	CMPQ SI, values_len+16(FP)
	JAE  done
	SHLQ $5, SI
	ADDQ values_base+8(FP), SI
	MOVQ 8(BX), DX
	ADD_MULTIPLE
	ADDQ $16, BX
	DECQ CX
	JNZ  next

done:
	MOVQ  s+0(FP), AX
	MOVQ  R8, 0(AX); MOVQ R9, 8(AX); MOVQ R10, 16(AX); MOVQ R11, 24(AX); MOVQ R12, 32(AX); MOVQ R13, 40(AX)
	TESTQ CX, CX
	SETEQ ret+56(FP)
	RET

// PASS adds a times one limb of b, for each of CX terms, to six limbs of the result. It leaves the lowest in R14.
#define PASS(limb, loop) \
	XORL R13, R13; \
loop: \
	MOVQ limb(BX), DX; XORL R14, R14; \
	MULXQ 0(SI), AX, DI; ADOXQ AX, R8; ADCXQ DI, R9; \
	MULXQ 8(SI), AX, DI; ADOXQ AX, R9; ADCXQ DI, R10; \
	MULXQ 16(SI), AX, DI; ADOXQ AX, R10; ADCXQ DI, R11; \
	MULXQ 24(SI), AX, DI; ADOXQ AX, R11; ADCXQ DI, R12; \
	ADOXQ R14, R12; ADCXQ R14, R13; ADOXQ R14, R13; \
	ADDQ $32, SI; ADDQ $32, BX; DECQ CX; JNZ loop; \
	MOVQ R8, R14; \
	MOVQ R9, R8; MOVQ R10, R9; MOVQ R11, R10; MOVQ R12, R11; MOVQ R13, R12

// func dotADX(wide *[2]Limbs, a, b *Scalar, n int)
TEXT ·dotADX(SB), NOSPLIT, $0-32
	XORL R8, R8; XORL R9, R9; XORL R10, R10; XORL R11, R11; XORL R12, R12
	MOVQ a+8(FP), SI; MOVQ b+16(FP), BX; MOVQ n+24(FP), CX; PASS(0, first); MOVQ wide+0(FP), AX; MOVQ R14, 0(AX)
	MOVQ a+8(FP), SI; MOVQ b+16(FP), BX; MOVQ n+24(FP), CX; PASS(8, second); MOVQ wide+0(FP), AX; MOVQ R14, 8(AX)
	MOVQ a+8(FP), SI; MOVQ b+16(FP), BX; MOVQ n+24(FP), CX; PASS(16, third); MOVQ wide+0(FP), AX; MOVQ R14, 16(AX)
	MOVQ a+8(FP), SI; MOVQ b+16(FP), BX; MOVQ n+24(FP), CX; PASS(24, fourth); MOVQ wide+0(FP), AX; MOVQ R14, 24(AX)
	MOVQ R8, 32(AX); MOVQ R9, 40(AX); MOVQ R10, 48(AX); MOVQ R11, 56(AX)
	RET

// SCALE adds one limb of b times its own multiple of the factor to R8..R12.
#define SCALE(i, step) \
	MOVQ (8*i)(BX), DX; XORL AX, AX; \
	MULXQ (step*i)(SI), AX, R13; ADOXQ AX, R8; ADCXQ R13, R9; \
	MULXQ (step*i+8)(SI), AX, R13; ADOXQ AX, R9; ADCXQ R13, R10; \
	MULXQ (step*i+16)(SI), AX, R13; ADOXQ AX, R10; ADCXQ R13, R11; \
	MULXQ (step*i+24)(SI), AX, R13; ADOXQ AX, R11; ADCXQ R13, R12; \
	ADOXQ R14, R12

#define START XORL R8, R8; MOVQ 0(DI), R9; MOVQ 8(DI), R10; MOVQ 16(DI), R11; MOVQ 24(DI), R12

// FINISH reduces the sum to below 16ℓ. With ℓ = 2^252 + δ, high·2^252 + low is low − high·δ, to which ℓ is added if it is negative.
#define FINISH \
	REDUCE(R8, R9, R10, R11, R12); \
	MOVQ R12, DX; SHRQ $60, DX; SHLQ $4, R12; SHRQ $4, R12; \
	MULXQ order<>+0(SB), AX, R8; MULXQ order<>+8(SB), DX, R13; ADDQ DX, R8; ADCQ $0, R13; \
	SUBQ AX, R9; SBBQ R8, R10; SBBQ R13, R11; SBBQ $0, R12; SBBQ DX, DX; \
	MOVQ order<>+0(SB), AX; MOVQ order<>+8(SB), R8; ANDQ DX, AX; ANDQ DX, R8; ANDQ order<>+16(SB), DX; \
	ADDQ AX, R9; ADCQ R8, R10; ADCQ $0, R11; ADCQ DX, R12; \
	MOVQ R9, 0(DI); MOVQ R10, 8(DI); MOVQ R11, 16(DI); MOVQ R12, 24(DI)

// func addScaledADX(sum *Scalar, a *[4]Scalar, b *Scalar, n int)
TEXT ·addScaledADX(SB), NOSPLIT, $0-32
	MOVQ sum+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), BX
	MOVQ n+24(FP), CX
	XORL R14, R14

next:
	START
	SCALE(0, 32); SCALE(1, 32); SCALE(2, 32); SCALE(3, 32)
	FINISH
	ADDQ $32, DI
	ADDQ $32, BX
	DECQ CX
	JNZ  next
	RET

#define UNLESS_LAST(limb) CMPQ combined_limbs(SI), $limb; JEQ added

// func combineADX(sum *Scalar, n int, terms []combined, vectors **Scalar)
TEXT ·combineADX(SB), NOSPLIT, $8-48
	MOVQ sum+0(FP), DI
	MOVQ n+8(FP), AX
	SHLQ $5, AX
	ADDQ DI, AX
	MOVQ AX, end-8(SP)
	XORL R14, R14

next:
	MOVQ terms_base+16(FP), SI
	XORL CX, CX
	START

term:
	MOVQ       vectors+40(FP), BX
	MOVQ       (BX)(CX*8), BX
	ADDQ       DI, BX
	SUBQ       sum+0(FP), BX
	PREFETCHT1 1024(BX)
	SCALE(0, 40); UNLESS_LAST(1); SCALE(1, 40); UNLESS_LAST(2); SCALE(2, 40); UNLESS_LAST(3); SCALE(3, 40)

added:
	ADDQ $combined__size, SI
	INCQ CX
	CMPQ CX, terms_len+24(FP)
	JNE  term
	FINISH
	ADDQ $32, DI
	CMPQ DI, end-8(SP)
	JNE  next
	RET
