// The twin of addTreePortable in walk.go. Go's compiler cannot keep eight walks in registers.

#include "go_asm.h"
#include "textflag.h"

// R8 to R15 hold the lanes' nodes, SI the tree's nodes, DI the group's keys and DX the tree.
#define EACH_LANE(f) f(0, R8); f(1, R9); f(2, R10); f(3, R11); f(4, R12); f(5, R13); f(6, R14); f(7, R15)

// The root's threshold is in AX, its keys at BX, and its next in CX.
#define FIRST_STEP(lane, at) \
	MOVL CX, at;           \
	CMPL AX, (4*lane)(BX); \
	ADCL $0, at

#define STEP(lane, at) \
	MOVWLZX node_key(SI)(at*8), AX;       \
	MOVL    (4*lane)(DI)(AX*4), AX;       \
	CMPL    node_threshold(SI)(at*8), AX; \
	MOVWLZX node_next(SI)(at*8), at;      \
	ADCL    $0, at

#define AND_THRESHOLD(lane, at) ANDL node_threshold(SI)(at*8), AX
#define LEAF_NUMBER(lane, at) MOVWLZX node_threshold(SI)(at*8), at

// The weights are at BX, and the sums at AX, CX bytes apart.
#define ADD_ONE(lane, leaf) \
	VMOVSS (AX), X0;             \
	VADDSS (BX)(leaf*4), X0, X0; \
	VMOVSS X0, (AX);             \
	ADDQ   CX, AX

#define ROW_OFFSET(lane, leaf) IMULQ CX, leaf

#define ADD_VECTOR(lane, row) \
	VMOVUPS (AX), Y0;            \
	VADDPS  (BX)(row*1), Y0, Y0; \
	VMOVUPS Y0, (AX);            \
	ADDQ    CX, AX

// func addTreeAVX(t *tree, nodes *node, weights *float32, keys *uint32, sums *float32, groupBytes, strideBytes, records int)
TEXT ·addTreeAVX(SB), NOSPLIT, $0-64
	MOVQ t+0(FP), DX
	MOVQ keys+24(FP), DI

group:
	MOVQ    nodes+8(FP), SI
	MOVL    (tree_root+node_threshold)(DX), AX
	MOVWLZX (tree_root+node_key)(DX), BX
	MOVWLZX (tree_root+node_next)(DX), CX
	LEAQ    (DI)(BX*4), BX
	EACH_LANE(FIRST_STEP)
	MOVQ    $1, CX

level:
	CMPQ CX, tree_minDepth(DX)
	JLT  step
	CMPQ CX, tree_maxDepth(DX)
	JGE  leaves
	MOVL $-1, AX
	EACH_LANE(AND_THRESHOLD)
	CMPL AX, $const_leafMark
	JCC  leaves

step:
	EACH_LANE(STEP)
	INCQ CX
	JMP  level

leaves:
	EACH_LANE(LEAF_NUMBER)
	MOVQ weights+16(FP), BX
	MOVQ sums+32(FP), AX
	MOVQ strideBytes+48(FP), CX
	CMPQ tree_width(DX), $1
	JNE  rows
	EACH_LANE(ADD_ONE)
	JMP  next

rows:
	EACH_LANE(ROW_OFFSET)
	XORL SI, SI

vector:
	MOVQ sums+32(FP), AX
	ADDQ SI, AX
	EACH_LANE(ADD_VECTOR)
	ADDQ $(4*const_vector), BX
	ADDQ $(4*const_vector), SI
	CMPQ SI, CX
	JLT  vector

next:
	SUBQ $const_lanes, records+56(FP)
	JLE  done
	ADDQ groupBytes+40(FP), DI
	IMULQ $const_lanes, CX
	ADDQ CX, sums+32(FP)
	JMP  group

done:
	VZEROUPPER
	RET
