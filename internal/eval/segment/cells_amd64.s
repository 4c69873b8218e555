//go:build !purego

#include "textflag.h"

// LANES gives each lane of Y7 its own bit of a byte, and clears Y6.
#define LANES \
	MOVQ      $0x8040201008040201, AX; \
	VMOVQ     AX, X7;                  \
	VPMOVZXBD X7, Y7;                  \
	VPXOR     Y6, Y6, Y6

// CLEAR_BITS fills the lanes of Y0 whose bits are clear in the next byte at DX.
#define CLEAR_BITS \
	VPBROADCASTB (DX), Y0;   \
	VPAND        Y7, Y0, Y0; \
	VPCMPEQD     Y6, Y0, Y0; \
	INCQ         DX

// func countOnAVX2(gaps, beside *uint32, surface *uint64, count int)
TEXT ·countOnAVX2(SB), NOSPLIT, $0-32
	MOVQ     gaps+0(FP), DI
	MOVQ     beside+8(FP), SI
	MOVQ     surface+16(FP), DX
	MOVQ     count+24(FP), R9
	LANES
	VPCMPEQD Y5, Y5, Y5
	XORL     CX, CX

more:
	CLEAR_BITS
	VMOVDQU (SI)(CX*4), Y1
	VPSUBD  Y5, Y1, Y1
	VPAND   Y0, Y1, Y1
	VMOVDQU Y1, (DI)(CX*4)
	ADDQ    $8, CX
	CMPQ    CX, R9
	JLT     more
	VZEROUPPER
	RET

// func markUnaskedAVX2(cells *uint32, asked *uint64, count int)
TEXT ·markUnaskedAVX2(SB), NOSPLIT, $0-24
	MOVQ cells+0(FP), DI
	MOVQ asked+8(FP), DX
	MOVQ count+16(FP), R9
	LANES
	XORL CX, CX

more:
	CLEAR_BITS
	VPSLLD  $31, Y0, Y0
	VPOR    (DI)(CX*4), Y0, Y0
	VMOVDQU Y0, (DI)(CX*4)
	ADDQ    $8, CX
	CMPQ    CX, R9
	JLT     more
	VZEROUPPER
	RET

// func squareNearerAVX2(squares *float64, before, after *uint32, count int, planes, step float64)
TEXT ·squareNearerAVX2(SB), NOSPLIT, $0-48
	MOVQ         squares+0(FP), DI
	MOVQ         before+8(FP), SI
	MOVQ         after+16(FP), DX
	MOVQ         count+24(FP), R9
	VBROADCASTSD planes+32(FP), Y7
	VBROADCASTSD step+40(FP), Y6
	MOVQ         $0x7ff0000000000000, AX // infinity
	VMOVQ        AX, X5
	VBROADCASTSD X5, Y5
	XORL         CX, CX

more:
	VMOVDQU   (SI)(CX*4), X0
	VPMINUD   (DX)(CX*4), X0, X0
	VCVTDQ2PD X0, Y0
	VCMPPD    $13, Y7, Y0, Y1    // at least so many planes
	VMULPD    Y6, Y0, Y0
	VMULPD    Y0, Y0, Y0
	VBLENDVPD Y1, Y5, Y0, Y0
	VMOVUPD   Y0, (DI)(CX*8)
	ADDQ      $4, CX
	CMPQ      CX, R9
	JLT       more
	VZEROUPPER
	RET

// func upToAVX2(counts, gaps *[8]uint32, bits *uint32, count int, most uint32)
TEXT ·upToAVX2(SB), NOSPLIT, $0-36
	MOVQ         bits+16(FP), SI
	MOVQ         count+24(FP), R9
	MOVL         most+32(FP), AX
	VMOVD        AX, X7
	VPBROADCASTD X7, Y7
	VPXOR        Y4, Y4, Y4
	VPCMPEQD     Y5, Y5, Y5
	VPSUBD       Y5, Y7, Y6       // most + 1
	XORL         CX, CX

more:
	VMOVDQU  (SI)(CX*4), Y0
	VPMINUD  Y7, Y0, Y1
	VPCMPEQD Y0, Y1, Y1
	VPSUBD   Y1, Y4, Y4
	VPSUBD   Y6, Y0, Y0
	VPMINUD  Y0, Y5, Y5
	ADDQ     $8, CX
	CMPQ     CX, R9
	JLT      more
	MOVQ     counts+0(FP), DI
	VMOVDQU  Y4, (DI)
	MOVQ     gaps+8(FP), DI
	VMOVDQU  Y5, (DI)
	VZEROUPPER
	RET
