//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define EQUAL 0x00
#define GREATER 0x1e
#define TOWARDS_ZERO 0x0b
#define COLUMN_BYTES (4*(const_lanes+const_strip))

// FOR_EACH_VECTOR starts a laneOp. Its body finds a in Y0, b in Y1, c at (DX)(AX*4) and ones in Y3, and leaves its result in Y0.
#define FOR_EACH_VECTOR \
	MOVL         $0x3f800000, AX; \
	VMOVD        AX, X3;          \
	VPBROADCASTD X3, Y3;          \
	MOVQ         out+0(FP), DI;   \
	MOVQ         a+8(FP), SI;     \
	MOVQ         b+16(FP), BX;    \
	MOVQ         c+24(FP), DX;    \
	XORL         AX, AX;          \
	PCALIGN      $32;             \
vector:                           \
	VMOVUPS      (SI)(AX*4), Y0;  \
	VMOVUPS      (BX)(AX*4), Y1

#define END \
	VMOVUPS Y0, (DI)(AX*4);   \
	ADDL    $8, AX;           \
	CMPL    AX, $const_lanes; \
	JLT     vector;           \
	VZEROUPPER;               \
	RET

TEXT ·add(SB), NOSPLIT, $0-32
	FOR_EACH_VECTOR
	VADDPS Y1, Y0, Y0
	END

TEXT ·subtract(SB), NOSPLIT, $0-32
	FOR_EACH_VECTOR
	VSUBPS Y1, Y0, Y0
	END

TEXT ·multiply(SB), NOSPLIT, $0-32
	FOR_EACH_VECTOR
	VMULPS Y1, Y0, Y0
	END

TEXT ·divide(SB), NOSPLIT, $0-32
	FOR_EACH_VECTOR
	VDIVPS Y1, Y0, Y0
	END

TEXT ·greater(SB), NOSPLIT, $0-32
	FOR_EACH_VECTOR
	VCMPPS $GREATER, Y1, Y0, Y0
	VANDPS Y3, Y0, Y0
	END

TEXT ·equal(SB), NOSPLIT, $0-32
	FOR_EACH_VECTOR
	VCMPPS $EQUAL, Y1, Y0, Y0
	VANDPS Y3, Y0, Y0
	END

TEXT ·absolute(SB), NOSPLIT, $0-32
	FOR_EACH_VECTOR
	VPSLLD $1, Y0, Y0
	VPSRLD $1, Y0, Y0
	END

TEXT ·truncate(SB), NOSPLIT, $0-32
	FOR_EACH_VECTOR
	VROUNDPS $TOWARDS_ZERO, Y0, Y0
	END

TEXT ·multiplyAdd(SB), NOSPLIT, $0-32
	FOR_EACH_VECTOR
	VFMADD213PS (DX)(AX*4), Y1, Y0
	END

TEXT ·maximum(SB), NOSPLIT, $0-32
	FOR_EACH_VECTOR
	VMAXPS Y1, Y0, Y0
	END

TEXT ·minimum(SB), NOSPLIT, $0-32
	FOR_EACH_VECTOR
	VMINPS Y1, Y0, Y0
	END

TEXT ·choose(SB), NOSPLIT, $0-32
	FOR_EACH_VECTOR
	VCMPPS $EQUAL, Y3, Y0, Y0
	VMOVUPS (DX)(AX*4), Y2
	VBLENDVPS Y0, Y1, Y2, Y0
	END

TEXT ·powerOfTwo(SB), NOSPLIT, $0-32
	FOR_EACH_VECTOR
	VPSLLD $23, Y0, Y0
	VPADDD Y3, Y0, Y0
	END

// A strip is four vectors. Y0 to Y3 hold the sums of a pair's first unit, Y4 to Y7 those of its second, and Y8 and Y9 their weights.
#define EACH_VECTOR(f) f(0, Y0, Y4); f(32, Y1, Y5); f(64, Y2, Y6); f(96, Y3, Y7)

#define CLEAR(offset, first, second) \
	VXORPS first, first, first; \
	VXORPS second, second, second

#define ADD_PRODUCTS(offset, first, second) \
	VMOVUPS     offset(AX), Y10; \
	VFMADD231PS Y10, Y8, first;  \
	VFMADD231PS Y10, Y9, second

#define ADD_BIASES_AND_STORE(offset, first, second) \
	VADDPS  Y8, first, first;   \
	VADDPS  Y9, second, second; \
	VMOVUPS first, offset(AX);  \
	VMOVUPS second, offset(BX)

#define NEXT_WEIGHTS \
	VBROADCASTSS (DX), Y8;  \
	VBROADCASTSS 4(DX), Y9; \
	ADDQ         $8, DX

// STRIP_OF finds the strip in the column that a value names.
#define STRIP_OF(value, to) \
	IMUL3L $COLUMN_BYTES, value, to; \
	ADDQ   R8, to

// func denseStrip(first *float32, in, out []value, weights []float32)
TEXT ·denseStrip(SB), NOSPLIT, $0-80
	MOVQ first+0(FP), R8
	MOVQ in_base+8(FP), SI
	MOVQ in_len+16(FP), R9
	MOVQ out_base+32(FP), DI
	MOVQ out_len+40(FP), R10
	MOVQ weights_base+56(FP), DX

pair:
	EACH_VECTOR(CLEAR)
	XORL CX, CX
	PCALIGN $32

input:
	STRIP_OF((SI)(CX*4), AX)
	NEXT_WEIGHTS
	EACH_VECTOR(ADD_PRODUCTS)
	INCQ CX
	CMPQ CX, R9
	JLT  input

	STRIP_OF((DI), AX)
	STRIP_OF(4(DI), BX)
	NEXT_WEIGHTS
	EACH_VECTOR(ADD_BIASES_AND_STORE)
	ADDQ $8, DI
	SUBQ $2, R10
	JGT  pair
	VZEROUPPER
	RET

#define FLUSH_TO_ZERO (1<<15)
#define DENORMALS_ARE_ZERO (1<<6)

// func flushDenormals() uint32
TEXT ·flushDenormals(SB), NOSPLIT, $8-4
	STMXCSR setting-8(SP)
	MOVL    setting-8(SP), AX
	MOVL    AX, ret+0(FP)
	ORL     $(FLUSH_TO_ZERO|DENORMALS_ARE_ZERO), setting-8(SP)
	LDMXCSR setting-8(SP)
	RET

// func restoreDenormals(setting uint32)
TEXT ·restoreDenormals(SB), NOSPLIT, $0-4
	LDMXCSR setting+0(FP)
	RET
