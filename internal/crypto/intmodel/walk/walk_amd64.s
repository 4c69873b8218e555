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

// K1 to K5 say which way each record went at the levels so far. KEYS_n sets a to each
// record's key, from those of n nodes.
#define KEYS_2(i, a) \
	MOVWLZX (shallow_columns+2*(i))(SI), AX;   \
	MOVWLZX (shallow_columns+2*(i)+2)(SI), R8; \
	VMOVDQU32 (DI)(AX*8), a;                   \
	VPBLENDMD (DI)(R8*8), a, K1, a
#define KEYS_4(i, a) KEYS_2(i, a); KEYS_2(i+2, Z4); VPBLENDMD Z4, a, K2, a
#define KEYS_8(i, a) KEYS_4(i, a); KEYS_4(i+4, Z5); VPBLENDMD Z5, a, K3, a
#define KEYS_16(i, a) KEYS_8(i, a); KEYS_8(i+8, Z6); VPBLENDMD Z6, a, K4, a
#define KEYS_32(i, a) KEYS_16(i, a); KEYS_16(i+16, Z7); VPBLENDMD Z7, a, K5, a

// DECIDE compares the keys in Z1 with the thresholds in Z2, and moves the nodes in Z0 on by Z3 where they are above.
#define DECIDE(level, above) \
	VPCMPUD $6, Z2, Z1, above; \
	VPADDD  Z3, Z0, above, Z0; \
	VPADDD  Z3, Z3, Z3;        \
	CMPQ    DX, $level;        \
	JEQ     reached
#define THRESHOLDS(n) VPERMD (shallow_thresholds+4*n)(SI), Z0, Z2

// func walkShallow(s *shallow, depth int, keys []Column, leaves *Leaves)
TEXT ·walkShallow(SB), NOSPLIT, $0-48
	MOVQ         s+0(FP), SI
	MOVQ         depth+8(FP), DX
	MOVQ         keys_base+16(FP), DI
	MOVQ         leaves+40(FP), BX
	MOVL         $(const_Block/16), CX
	MOVL         $1, AX
	VPBROADCASTD AX, Z8

sixteen:
	VPXORD       Z0, Z0, Z0
	VMOVDQA32    Z8, Z3
	MOVWLZX      (shallow_columns+2)(SI), AX
	VMOVDQU32    (DI)(AX*8), Z1
	VPBROADCASTD (shallow_thresholds+4)(SI), Z2
	DECIDE(1, K1)
	KEYS_2(2, Z1); THRESHOLDS(2); DECIDE(2, K2)
	KEYS_4(4, Z1); THRESHOLDS(4); DECIDE(3, K3)
	KEYS_8(8, Z1); THRESHOLDS(8); DECIDE(4, K4)
	KEYS_16(16, Z1); THRESHOLDS(16); DECIDE(5, K5)
	KEYS_32(32, Z1)
	VMOVDQU32    (shallow_thresholds+4*32)(SI), Z2
	VPERMT2D     (shallow_thresholds+4*48)(SI), Z0, Z2
	DECIDE(6, K6)

reached:
	VMOVDQU32 shallow_leaves(SI), Z2
	VPERMT2W  (shallow_leaves+64)(SI), Z0, Z2
	VPMOVDW   Z2, (BX)
	ADDQ      $64, DI
	ADDQ      $32, BX
	DECL      CX
	JNZ       sixteen
	VZEROUPPER
	RET

// ADD_VECTOR adds the next vector of each record's row.
#define ADD_VECTOR(add, v, size, record) \
	MOVQ    R8, DI;           \
	XORL    CX, CX;           \
record:                       \
	MOVWLZX (BX)(CX*2), AX;   \
	IMULQ   DX, AX;           \
	VMOVUPS (DI), v;          \
	add     (SI)(AX*1), v, v; \
	VMOVUPS v, (DI);          \
	ADDQ    DX, DI;           \
	INCL    CX;               \
	CMPL    CX, $const_Block; \
	JLT     record;           \
	ADDQ    $size, SI;        \
	ADDQ    $size, R8;        \
	SUBQ    $size, R9

// ADD_ROWS is the twin of addPortable. It takes the sums in R8, the table in SI,
// the width in DX and the leaves in BX, and goes over the records once for each vector of a row.
#define ADD_ROWS(add) \
	SHLQ $2, DX;                          \
	MOVQ DX, R9;                          \
	CMPB ·hasAVX512(SB), $0;         \
	JEQ  narrow;                          \
wide:                                     \
	CMPQ R9, $64;                         \
	JLT  narrow;                          \
	ADD_VECTOR(add, Z0, 64, eachWide);    \
	JGT  wide;                            \
	JMP  done;                            \
narrow:                                   \
	ADD_VECTOR(add, Y0, 32, eachNarrow);  \
	JGT  narrow;                          \
done:                                     \
	VZEROUPPER

// func addIntsInVectors(sums, table []int32, width int, leaves *Leaves)
TEXT ·addIntsInVectors(SB), NOSPLIT, $0-64
	MOVQ sums_base+0(FP), R8
	MOVQ table_base+24(FP), SI
	MOVQ width+48(FP), DX
	MOVQ leaves+56(FP), BX
	ADD_ROWS(VPADDD)
	RET

// func addFloatsInVectors(sums, table []float32, width int, leaves *Leaves)
TEXT ·addFloatsInVectors(SB), NOSPLIT, $0-64
	MOVQ sums_base+0(FP), R8
	MOVQ table_base+24(FP), SI
	MOVQ width+48(FP), DX
	MOVQ leaves+56(FP), BX
	ADD_ROWS(VADDPS)
	RET
