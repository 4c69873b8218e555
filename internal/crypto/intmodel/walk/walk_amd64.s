//go:build !purego

// walk is the twin of walkPortable. Go's compiler cannot keep eight walks in registers.

#include "go_asm.h"
#include "textflag.h"

// R8 to R15 hold the lanes' nodes, SI the tree's nodes, DI the first lane's keys and DX the tree.
#define EACH_LANE(f) f(0, R8); f(1, R9); f(2, R10); f(3, R11); f(4, R12); f(5, R13); f(6, R14); f(7, R15)

// The root's threshold is in AX, its keys at BX, and its next in CX.
#define FIRST_STEP(lane, at) \
	MOVL CX, at;           \
	CMPL AX, (4*lane)(BX); \
	ADCL $0, at

#define STEP(lane, at) \
	MOVWLZX node_column(SI)(at*8), AX;    \
	MOVL    (4*lane)(DI)(AX*8), AX;       \
	CMPL    node_threshold(SI)(at*8), AX; \
	MOVWLZX node_next(SI)(at*8), at;      \
	ADCL    $0, at

#define PUT_LEAF(lane, at) \
	MOVWLZX node_threshold(SI)(at*8), AX; \
	MOVW    AX, (2*lane)(BX)

// func walk(t *Tree, keys []Column, leaves *Leaves)
TEXT ·walk(SB), NOSPLIT, $8-40
	MOVQ t+0(FP), DX
	MOVQ Tree_nodes(DX), SI
	MOVQ keys_base+8(FP), DI
	MOVQ $0, done-8(SP)

group:
	MOVL    (Tree_root+node_threshold)(DX), AX
	MOVWLZX (Tree_root+node_column)(DX), BX
	MOVWLZX (Tree_root+node_next)(DX), CX
	LEAQ    (DI)(BX*8), BX
	EACH_LANE(FIRST_STEP)
	MOVQ    Tree_depth(DX), CX
	JMP     more

step:
	EACH_LANE(STEP)

more:
	DECQ CX
	JNZ  step

	MOVQ done-8(SP), CX
	MOVQ leaves+32(FP), BX
	LEAQ (BX)(CX*2), BX
	EACH_LANE(PUT_LEAF)
	ADDQ $(4*8), DI
	ADDQ $8, CX
	MOVQ CX, done-8(SP)
	CMPQ CX, $const_Block
	JLT  group
	RET

// ADD_ROWS is the twin of addPortable. It takes the sums in R8, the table in SI,
// the width in DX and the leaves in BX, and goes over the records once for each vector of a row.
#define ADD_ROWS(add) \
	SHLQ    $2, DX;           \
	MOVQ    DX, R9;           \
vector:                       \
	MOVQ    R8, DI;           \
	XORL    CX, CX;           \
record:                       \
	MOVWLZX (BX)(CX*2), AX;   \
	IMULQ   DX, AX;           \
	VMOVDQU (DI), Y0;         \
	add     (SI)(AX*1), Y0, Y0; \
	VMOVDQU Y0, (DI);         \
	ADDQ    DX, DI;           \
	INCL    CX;               \
	CMPL    CX, $const_Block; \
	JLT     record;           \
	ADDQ    $32, SI;          \
	ADDQ    $32, R8;          \
	SUBQ    $32, R9;          \
	JGT     vector;           \
	VZEROUPPER

// func addIntsAVX2(sums, table []int32, width int, leaves *Leaves)
TEXT ·addIntsAVX2(SB), NOSPLIT, $0-64
	MOVQ sums_base+0(FP), R8
	MOVQ table_base+24(FP), SI
	MOVQ width+48(FP), DX
	MOVQ leaves+56(FP), BX
	ADD_ROWS(VPADDD)
	RET

// func addFloatsAVX2(sums, table []float32, width int, leaves *Leaves)
TEXT ·addFloatsAVX2(SB), NOSPLIT, $0-64
	MOVQ sums_base+0(FP), R8
	MOVQ table_base+24(FP), SI
	MOVQ width+48(FP), DX
	MOVQ leaves+56(FP), BX
	ADD_ROWS(VADDPS)
	RET
