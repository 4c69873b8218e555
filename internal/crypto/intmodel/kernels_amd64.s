//go:build !purego

// The twins of the functions in kernels.go. A column is 512 bytes.

#include "go_asm.h"
#include "textflag.h"

#define EACH_Z(f) f(0, Z0); f(64, Z1); f(128, Z2); f(192, Z3); f(256, Z4); f(320, Z5); f(384, Z6); f(448, Z7)
#define EACH_Y(f) f(0, Y0); f(32, Y1); f(64, Y2); f(96, Y3); f(128, Y4); f(160, Y5); f(192, Y6); f(224, Y7)

// ROUND_DOWN also suppresses the inexact flag.
#define ROUND_DOWN $9
#define GREATER $0x1e

// In addUp, registers 0 to 7 hold sums, 8 the weight, and 9 to 11 the scale, the least and the most.
#define READ_SUM(scale, low, high) \
	MOVQ         sum_inputs(DX), R8;     \
	MOVQ         (sum_inputs+8)(DX), R9; \
	MOVQ         sum_weights(DX), R10;   \
	VBROADCASTSD sum_scale(DX), scale;   \
	VBROADCASTSD sum_least(DX), low;     \
	VBROADCASTSD sum_most(DX), high

#define READ_TERM(weight) \
	MOVL         (R8)(CX*4), AX; \
	SHLQ         $9, AX;         \
	ADDQ         SI, AX;         \
	VBROADCASTSD (R10)(CX*8), weight

#define START(at, r) VBROADCASTSD sum_bias(DX), r
#define ADD_Z(at, r) VFMADD231PD at(AX), Z8, r
#define ADD_Y(at, r) VFMADD231PD at(AX), Y8, r
#define FINISH_Z(at, r) VMULPD Z9, r, r; VRNDSCALEPD ROUND_DOWN, r, r; VMAXPD Z10, r, r; VMINPD Z11, r, r; VMOVUPD r, at(DI)
#define FINISH_Y(at, r) VMULPD Y9, r, r; VROUNDPD ROUND_DOWN, r, r; VMAXPD Y10, r, r; VMINPD Y11, r, r; VMOVUPD r, at(DI)

// func addUpAVX512(out, values *column, s *sum)
TEXT ·addUpAVX512(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ values+8(FP), SI
	MOVQ s+16(FP), DX
	READ_SUM(Z9, Z10, Z11)
	EACH_Z(START)
	XORL CX, CX
	JMP  more

term:
	READ_TERM(Z8)
	EACH_Z(ADD_Z)
	INCQ CX

more:
	CMPQ CX, R9
	JLT  term
	EACH_Z(FINISH_Z)
	VZEROUPPER
	RET

// func addUpAVX2(out, values *column, s *sum)
TEXT ·addUpAVX2(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ values+8(FP), SI
	MOVQ s+16(FP), DX
	READ_SUM(Y9, Y10, Y11)
	MOVL $2, BX

half:
	EACH_Y(START)
	XORL CX, CX
	JMP  more

term:
	READ_TERM(Y8)
	EACH_Y(ADD_Y)
	INCQ CX

more:
	CMPQ CX, R9
	JLT  term
	EACH_Y(FINISH_Y)
	ADDQ $256, SI
	ADDQ $256, DI
	DECL BX
	JNZ  half
	VZEROUPPER
	RET

// THREE_Z and THREE_Y list a part of a column, and the register that holds it for each of three sums.
#define THREE_Z(f) \
	f(0, Z4, Z12, Z20); f(64, Z5, Z13, Z21); f(128, Z6, Z14, Z22); f(192, Z7, Z15, Z23); \
	f(256, Z8, Z16, Z24); f(320, Z9, Z17, Z25); f(384, Z10, Z18, Z26); f(448, Z11, Z19, Z27)
#define THREE_Y(f) f(0, Y4, Y8, Y12); f(32, Y5, Y9, Y13); f(64, Y6, Y10, Y14); f(96, Y7, Y11, Y15)

// V0 to V3 are the other registers, in the width in use.
#define START_THREE(at, a, b, c) \
	VBROADCASTSD sum_bias(DX), a; VBROADCASTSD (sum__size+sum_bias)(DX), b; VBROADCASTSD (2*sum__size+sum_bias)(DX), c
#define ADD_THREE(at, a, b, c) VMOVUPD at(AX), V3; VFMADD231PD V3, V0, a; VFMADD231PD V3, V1, b; VFMADD231PD V3, V2, c
#define READ_LIMITS(j) \
	VBROADCASTSD (j*sum__size+sum_scale)(DX), V0; VBROADCASTSD (j*sum__size+sum_least)(DX), V1; VBROADCASTSD (j*sum__size+sum_most)(DX), V2
#define FINISH(at, r) VMULPD V0, r, r; ROUND ROUND_DOWN, r, r; VMAXPD V1, r, r; VMINPD V2, r, r; VMOVUPD r, (at)(DI)
#define FINISH_FIRST(at, a, b, c) FINISH(at, a)
#define FINISH_SECOND(at, a, b, c) FINISH(512+at, b)
#define FINISH_THIRD(at, a, b, c) FINISH(1024+at, c)

// ADD_UP_THREE takes the columns in parts of so many bytes.
#define ADD_UP_THREE(each, size) \
	MOVQ sum_inputs(DX), R8;                 \
	MOVQ (sum_inputs+8)(DX), R9;             \
	MOVQ sum_weights(DX), R10;               \
	MOVQ (sum__size+sum_weights)(DX), R11;   \
	MOVQ (2*sum__size+sum_weights)(DX), R12; \
	MOVL $(512/size), BX;                    \
part:                                        \
	each(START_THREE);                       \
	XORL CX, CX;                             \
	JMP  more;                               \
term:                                        \
	READ_TERM(V0);                           \
	VBROADCASTSD (R11)(CX*8), V1;            \
	VBROADCASTSD (R12)(CX*8), V2;            \
	each(ADD_THREE);                         \
	INCQ CX;                                 \
more:                                        \
	CMPQ CX, R9;                             \
	JLT  term;                               \
	READ_LIMITS(0); each(FINISH_FIRST);      \
	READ_LIMITS(1); each(FINISH_SECOND);     \
	READ_LIMITS(2); each(FINISH_THIRD);      \
	ADDQ $size, SI;                          \
	ADDQ $size, DI;                          \
	DECL BX;                                 \
	JNZ  part;                               \
	VZEROUPPER

#define V0 Z0
#define V1 Z1
#define V2 Z2
#define V3 Z3
#define ROUND VRNDSCALEPD

// func addUpThreeAVX512(out *[3]column, values *column, s *[3]sum)
TEXT ·addUpThreeAVX512(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ values+8(FP), SI
	MOVQ s+16(FP), DX
	ADD_UP_THREE(THREE_Z, 512)
	RET

#undef V0
#undef V1
#undef V2
#undef V3
#undef ROUND
#define V0 Y0
#define V1 Y1
#define V2 Y2
#define V3 Y3
#define ROUND VROUNDPD

// func addUpThreeAVX2(out *[3]column, values *column, s *[3]sum)
TEXT ·addUpThreeAVX2(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ values+8(FP), SI
	MOVQ s+16(FP), DX
	ADD_UP_THREE(THREE_Y, 128)
	RET

// In lookUp, each t has two registers for the slope and the intercept that it has reached.
// Every t is above the first piece's cut, so those need no first values.
#define EACH_T_Z(f) \
	f(0, Z0, Z8, Z16, K1); f(64, Z1, Z9, Z17, K2); f(128, Z2, Z10, Z18, K3); f(192, Z3, Z11, Z19, K4); \
	f(256, Z4, Z12, Z20, K1); f(320, Z5, Z13, Z21, K2); f(384, Z6, Z14, Z22, K3); f(448, Z7, Z15, Z23, K4)
#define EACH_T_Y(f) f(0, Y0, Y4, Y8, Y15); f(32, Y1, Y5, Y9, Y15); f(64, Y2, Y6, Y10, Y15); f(96, Y3, Y7, Y11, Y15)

#define READ_PIECE(c, s, i) \
	VBROADCASTSD piece_cut(SI), c;       \
	VBROADCASTSD piece_slope(SI), s;     \
	VBROADCASTSD piece_intercept(SI), i; \
	ADDQ         $piece__size, SI

#define LOAD_T(at, t, s, i, mask) VMOVUPD at(DI), t
#define PASS_Z(at, t, s, i, mask) VCMPPD GREATER, Z24, t, mask; VMOVAPD Z25, mask, s; VMOVAPD Z26, mask, i
#define PASS_Y(at, t, s, i, mask) VCMPPD GREATER, Y12, t, mask; VBLENDVPD mask, Y13, s, s; VBLENDVPD mask, Y14, i, i
#define STORE_T(at, t, s, i, mask) VFMADD231PD t, s, i; VMOVUPD i, at(DI)

// func lookUpAVX512(values *column, pieces []piece)
TEXT ·lookUpAVX512(SB), NOSPLIT, $0-32
	MOVQ values+0(FP), DI
	MOVQ pieces_base+8(FP), SI
	MOVQ pieces_len+16(FP), CX
	EACH_T_Z(LOAD_T)

next:
	READ_PIECE(Z24, Z25, Z26)
	EACH_T_Z(PASS_Z)
	DECQ CX
	JNZ  next
	EACH_T_Z(STORE_T)
	VZEROUPPER
	RET

// func lookUpAVX2(values *column, pieces []piece)
TEXT ·lookUpAVX2(SB), NOSPLIT, $0-32
	MOVQ values+0(FP), DI
	MOVL $4, BX

quarter:
	MOVQ pieces_base+8(FP), SI
	MOVQ pieces_len+16(FP), CX
	EACH_T_Y(LOAD_T)

next:
	READ_PIECE(Y12, Y13, Y14)
	EACH_T_Y(PASS_Y)
	DECQ CX
	JNZ  next
	EACH_T_Y(STORE_T)
	ADDQ $128, DI
	DECL BX
	JNZ  quarter
	VZEROUPPER
	RET

// func rankAVX2(scores []column)
TEXT ·rankAVX2(SB), NOSPLIT, $0-24
	MOVQ         scores_base+0(FP), DI
	MOVQ         $0x3ff0000000000000, AX
	VMOVQ        AX, X5
	VBROADCASTSD X5, Y5                  // 1.0
	MOVL         $16, BX

lanes:
	MOVQ    DI, SI
	MOVQ    scores_len+8(FP), CX
	VMOVUPD (DI), Y0             // the best score so far
	VXORPD  Y1, Y1, Y1           // its place
	VXORPD  Y2, Y2, Y2           // the next score's place

score:
	VMOVUPD   (SI), Y3
	VCMPPD    GREATER, Y0, Y3, Y4
	VMAXPD    Y3, Y0, Y0
	VBLENDVPD Y4, Y2, Y1, Y1
	VADDPD    Y5, Y2, Y2
	ADDQ      $512, SI
	DECQ      CX
	JNZ       score
	VMOVUPD   Y1, (DI)
	ADDQ      $32, DI
	DECL      BX
	JNZ       lanes
	VZEROUPPER
	RET

// loadAVX2 turns squares of four records and four features. The last square of a record may overlap the one before.
//
// func loadAVX2(columns []column, features *int32)
TEXT ·loadAVX2(SB), NOSPLIT, $0-32
	MOVQ columns_base+0(FP), DI
	MOVQ columns_len+8(FP), DX
	MOVQ features+24(FP), SI
	LEAQ -4(DX), R10             // the first feature of the last square
	SHLQ $2, DX
	LEAQ (DX)(DX*2), R11
	MOVQ DX, R12
	SHLQ $6, R12                 // the size of a block
	MOVL $16, BX

records:
	XORL CX, CX

square:
	CMPQ       CX, R10
	CMOVQGT    R10, CX
	LEAQ       (SI)(CX*4), R8
	MOVQ       CX, R9
	SHLQ       $4, R9
	LEAQ       (SI)(R12*1), AX
	PREFETCHT1 (AX)(R9*1)
	SHLQ       $5, R9
	VCVTDQ2PD  (R8), Y0
	VCVTDQ2PD  (R8)(DX*1), Y1
	VCVTDQ2PD  (R8)(DX*2), Y2
	VCVTDQ2PD  (R8)(R11*1), Y3
	VUNPCKLPD  Y1, Y0, Y4; VUNPCKHPD Y1, Y0, Y5
	VUNPCKLPD  Y3, Y2, Y6; VUNPCKHPD Y3, Y2, Y7
	VPERM2F128 $0x20, Y6, Y4, Y0; VPERM2F128 $0x20, Y7, Y5, Y1
	VPERM2F128 $0x31, Y6, Y4, Y2; VPERM2F128 $0x31, Y7, Y5, Y3
	VMOVUPD    Y0, (DI)(R9*1); VMOVUPD Y1, 512(DI)(R9*1)
	VMOVUPD    Y2, 1024(DI)(R9*1); VMOVUPD Y3, 1536(DI)(R9*1)
	CMPQ       CX, R10
	LEAQ       4(CX), CX
	JLT        square
	LEAQ       (SI)(DX*4), SI
	ADDQ       $32, DI
	DECL       BX
	JNZ        records
	VZEROUPPER
	RET

// func setKeysAVX2(keys *walk.Column, values *column)
TEXT ·setKeysAVX2(SB), NOSPLIT, $0-16
	MOVQ         keys+0(FP), DI
	MOVQ         values+8(FP), SI
	MOVL         $(const_MaxTreeValue+1), AX
	VMOVD        AX, X1
	VPBROADCASTD X1, Y1
	XORL         CX, CX

eight:
	VCVTTPD2DQY (SI)(CX*8), X0
	VCVTTPD2DQY 32(SI)(CX*8), X2
	VINSERTI128 $1, X2, Y0, Y0
	VPADDD      Y1, Y0, Y0
	VMOVDQU     Y0, (DI)(CX*4)
	ADDL        $8, CX
	CMPL        CX, $64
	JLT         eight
	VZEROUPPER
	RET
