//go:build !purego

// The twins of the portable functions in line.go. No multiplication is fused with an addition, so all round alike.

#include "textflag.h"

#define LESS $0x11

#define READ_ARGUMENTS \
	MOVQ squares+0(FP), DI;       \
	MOVQ nearest+8(FP), R8;       \
	MOVQ places+16(FP), BX;       \
	MOVQ vertices+24(FP), SI;     \
	MOVQ heights+32(FP), DX;      \
	MOVQ count+40(FP), R9;        \
	MOVQ $0x7ff0000000000000, AX; \
	VMOVQ AX, X12;                \
	XORL CX, CX

// Each part of a block has its offset, and registers for its places, least squares and nearest vertices.
#define EACH_Z(f) f(0, Z0, Z4, Z8); f(64, Z1, Z5, Z9)
#define EACH_Y(f) f(0, Y0, Y4, Y8); f(32, Y1, Y5, Y9); f(64, Y2, Y6, Y10); f(96, Y3, Y7, Y11)

#define START(at, place, least, near) VMOVUPD at(BX), place; VBROADCASTSD X12, least; VBROADCASTSD (SI), near
#define STORE_LEAST(at, place, least, near) VMOVUPD least, at(DI)
#define STORE_NEAREST(at, place, least, near) VMOVUPD near, at(R8)

// Register 12 holds a vertex, 13 its height, and 14 its squares.
#define READ(vertex, height) VBROADCASTSD (SI)(CX*8), vertex; VBROADCASTSD (DX)(CX*8), height
#define NEXT(label) INCQ CX; CMPQ CX, R9; JLT label

#define SQUARE_Z(place) VSUBPD Z12, place, Z14; VMULPD Z14, Z14, Z14; VADDPD Z13, Z14, Z14
#define SQUARE_Y(place) VSUBPD Y12, place, Y14; VMULPD Y14, Y14, Y14; VADDPD Y13, Y14, Y14
#define LEAST_Z(at, place, least, near) SQUARE_Z(place); VMINPD Z14, least, least
#define LEAST_Y(at, place, least, near) SQUARE_Y(place); VMINPD Y14, least, least
#define NEAREST_Z(at, place, least, near) SQUARE_Z(place); VCMPPD LESS, least, Z14, K1; VMINPD Z14, least, least; VMOVAPD Z12, K1, near
#define NEAREST_Y(at, place, least, near) SQUARE_Y(place); VCMPPD LESS, least, Y14, Y15; VMINPD Y14, least, least; VBLENDVPD Y15, Y12, near, near

// func lowestAVX512(squares, nearest, places *block, vertices, heights *float64, count int)
TEXT ·lowestAVX512(SB), NOSPLIT, $0-48
	READ_ARGUMENTS
	EACH_Z(START)
	TESTQ R8, R8
	JZ    least

nearest:
	READ(Z12, Z13)
	EACH_Z(NEAREST_Z)
	NEXT(nearest)
	EACH_Z(STORE_NEAREST)
	JMP done

least:
	READ(Z12, Z13)
	EACH_Z(LEAST_Z)
	NEXT(least)

done:
	EACH_Z(STORE_LEAST)
	VZEROUPPER
	RET

// func lowestAVX2(squares, nearest, places *block, vertices, heights *float64, count int)
TEXT ·lowestAVX2(SB), NOSPLIT, $0-48
	READ_ARGUMENTS
	EACH_Y(START)
	TESTQ R8, R8
	JZ    least

nearest:
	READ(Y12, Y13)
	EACH_Y(NEAREST_Y)
	NEXT(nearest)
	EACH_Y(STORE_NEAREST)
	JMP done

least:
	READ(Y12, Y13)
	EACH_Y(LEAST_Y)
	NEXT(least)

done:
	EACH_Y(STORE_LEAST)
	VZEROUPPER
	RET

// func rootsAVX2(cells *uint32, squares *float64, count int)
TEXT ·rootsAVX2(SB), NOSPLIT, $0-24
	MOVQ cells+0(FP), DI
	MOVQ squares+8(FP), SI
	MOVQ count+16(FP), R9
	XORL CX, CX

more:
	VSQRTPD    (SI)(CX*8), Y0
	VCVTPD2PSY Y0, X0
	VMOVUPS    X0, (DI)(CX*4)
	ADDQ       $4, CX
	CMPQ       CX, R9
	JLT        more
	VZEROUPPER
	RET
