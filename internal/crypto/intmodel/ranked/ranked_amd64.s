//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// PICK_n sets a register to one of n vectors, from the ith on, by some masks. The first mask chooses between neighbours.
// ONE gives a vector, BLEND takes another where a mask is set, and T1 to T5 are spare.
#define PICK_2(i, to, a) ONE(i, to); ONE(i+1, T1); BLEND(a, T1, to)
#define PICK_4(i, to, a, b) PICK_2(i, to, a); PICK_2(i+2, T2, a); BLEND(b, T2, to)
#define PICK_8(i, to, a, b, c) PICK_4(i, to, a, b); PICK_4(i+4, T3, a, b); BLEND(c, T3, to)
#define PICK_16(i, to, a, b, c, d) PICK_8(i, to, a, b, c); PICK_8(i+8, T4, a, b, c); BLEND(d, T4, to)
#define PICK_32(i, to, a, b, c, d, e) PICK_16(i, to, a, b, c, d); PICK_16(i+16, T5, a, b, c, d); BLEND(e, T5, to)

#define T1 Z11
#define T2 Z12
#define T3 Z13
#define T4 Z14
#define T5 Z10

// In a search, register 0 has the decisions so far, 1 the keys, 2 their thresholds, and 3 the decisions that pick a lane.
#define ONE(i, to) VPERMD (64*(i))(SI), Z3, to
#define BLEND(mask, from, to) VPBLENDMD from, to, mask, to
#define SHORT(n) VPERMD (4*n)(SI), Z0, Z2
#define DECIDE(level, above) VPCMPGTD Z2, Z1, above; VPADDD Z0, Z0, Z0; VPSUBD Z4, Z0, above, Z0; CMPQ DX, $level; JEQ found

TEXT rankWide<>(SB), NOSPLIT, $0
	VPTERNLOGD $0xff, Z4, Z4, Z4

next:
	VMOVDQU32    (BX)(CX*4), Z1
	VPXORD       Z0, Z0, Z0
	VPBROADCASTD 4(SI), Z2; DECIDE(1, K1)
	SHORT(2); DECIDE(2, K1)
	SHORT(4); DECIDE(3, K1)
	SHORT(8); DECIDE(4, K1)
	VMOVDQA32    Z0, Z3
	ONE(1, Z2); DECIDE(5, K1)
	PICK_2(2, Z2, K1); DECIDE(6, K2)
	PICK_4(4, Z2, K2, K1); DECIDE(7, K3)
	PICK_8(8, Z2, K3, K2, K1); DECIDE(8, K4)

found:
	VPMOVDB Z0, X0
	VPXOR   X9, X0, X0
	VMOVDQU X0, (DI)(CX*1)
	ADDL    $16, CX
	CMPL    CX, $64
	JNE     next
	VZEROUPPER
	RET

#undef ONE
#undef BLEND
#undef SHORT
#undef DECIDE

// In a descent, register 0 has each record's node, 1 its rank, 2 its threshold, and 3 what going right adds.
#define ONE(i, to) MOVL (tree_offsets+4*(i))(SI), AX; VMOVDQU8 (BX)(AX*1), to
#define BLEND(mask, from, to) VPBLENDMB from, to, mask, to
#define THRESHOLDS(n, to) VBROADCASTI32X4 (tree_thresholds+n)(SI), to; VPSHUFB Z0, to, to
#define DECIDE(level, above) VPCMPGTB Z2, Z1, above; VPADDB Z3, Z0, above, Z0; VPADDB Z3, Z3, Z3; CMPQ DX, $level; JEQ reached

TEXT descendWide<>(SB), NOSPLIT, $0
	VPBROADCASTB X9, Z3
	VPXORD       Z0, Z0, Z0
	ONE(1, Z1); THRESHOLDS(1, Z2); DECIDE(1, K1)
	PICK_2(2, Z1, K1); THRESHOLDS(2, Z2); DECIDE(2, K2)
	PICK_4(4, Z1, K1, K2); THRESHOLDS(4, Z2); DECIDE(3, K3)
	PICK_8(8, Z1, K1, K2, K3); THRESHOLDS(8, Z2); DECIDE(4, K4)
	PICK_16(16, Z1, K1, K2, K3, K4); THRESHOLDS(16, Z2); DECIDE(5, K5)
	PICK_32(32, Z1, K1, K2, K3, K4, K5); THRESHOLDS(32, Z2); THRESHOLDS(48, T1); BLEND(K5, T1, Z2); DECIDE(6, K1)

reached:
	VPSLLW   $2, Z0, Z0
	VMOVDQU8 Z0, (DI)
	VZEROUPPER
	RET

#undef ONE
#undef BLEND
#undef THRESHOLDS
#undef DECIDE
#undef T1
#undef T2
#undef T3
#undef T4
#undef T5
#define T1 Y11
#define T2 Y12
#define T3 Y13
#define T4 Y14
#define T5 Y10

#define ONE(i, to) VPERMD (32*(i))(SI), Y3, to
#define BLEND(mask, from, to) VPBLENDVB mask, from, to, to
#define SHORT(n) VBROADCASTI128 (4*n)(SI), Y2; VPERMILPS Y0, Y2, Y2
#define DECIDE(level, above) VPCMPGTD Y2, Y1, above; VPADDD Y0, Y0, Y0; VPSUBD above, Y0, Y0; CMPQ DX, $level; JEQ found

// func rank(ranks *bytes, keys *walk.Column, s *search)
TEXT ·rank(SB), NOSPLIT, $0-24
	MOVQ         ranks+0(FP), DI
	MOVQ         keys+8(FP), BX
	MOVQ         s+16(FP), SI
	MOVQ         search_levels(SI), DX
	MOVQ         search_thresholds(SI), SI
	MOVL         $0x80, AX
	VMOVD        AX, X9
	VPBROADCASTB X9, X9
	XORL         CX, CX
	CMPB         ·Wide(SB), $0
	JEQ          next
	JMP          rankWide<>(SB)

next:
	VMOVDQU      (BX)(CX*4), Y1
	VPXOR        Y0, Y0, Y0
	VPBROADCASTD 4(SI), Y2; DECIDE(1, Y4)
	SHORT(2); DECIDE(2, Y4)
	SHORT(4); DECIDE(3, Y4)
	VMOVDQA      Y0, Y3
	ONE(1, Y2); DECIDE(4, Y4)
	PICK_2(2, Y2, Y4); DECIDE(5, Y5)
	PICK_4(4, Y2, Y5, Y4); DECIDE(6, Y6)
	PICK_8(8, Y2, Y6, Y5, Y4); DECIDE(7, Y7)
	PICK_16(16, Y2, Y7, Y6, Y5, Y4); DECIDE(8, Y8)

found:
	VEXTRACTI128 $1, Y0, X1
	VPACKUSDW    X1, X0, X0
	VPACKUSWB    X0, X0, X0
	VPXOR        X9, X0, X0
	VMOVQ        X0, (DI)(CX*1)
	ADDL         $8, CX
	CMPL         CX, $64
	JNE          next
	VZEROUPPER
	RET

#undef ONE
#undef DECIDE
#define ONE(i, to) MOVL (tree_offsets+4*(i))(SI), AX; VMOVDQU (BX)(AX*1), to
#define THRESHOLDS(n, to) VBROADCASTI128 (tree_thresholds+n)(SI), to; VPSHUFB Y0, to, to
#define DECIDE(level, above) VPCMPGTB Y2, Y1, above; VPAND Y3, above, Y2; VPOR Y2, Y0, Y0; VPADDB Y3, Y3, Y3; CMPQ DX, $level; JEQ reached

// func descend(reached, ranks *bytes, t *tree)
TEXT ·descend(SB), NOSPLIT, $0-24
	MOVQ  reached+0(FP), DI
	MOVQ  ranks+8(FP), BX
	MOVQ  t+16(FP), SI
	MOVQ  tree_depth(SI), DX
	MOVL  $1, AX
	VMOVD AX, X9
	MOVL  $2, CX
	CMPB  ·Wide(SB), $0
	JEQ   half
	JMP   descendWide<>(SB)

half:
	VPBROADCASTB X9, Y3
	VPXOR        Y0, Y0, Y0
	ONE(1, Y1); THRESHOLDS(1, Y2); DECIDE(1, Y4)
	PICK_2(2, Y1, Y4); THRESHOLDS(2, Y2); DECIDE(2, Y5)
	PICK_4(4, Y1, Y4, Y5); THRESHOLDS(4, Y2); DECIDE(3, Y6)
	PICK_8(8, Y1, Y4, Y5, Y6); THRESHOLDS(8, Y2); DECIDE(4, Y7)
	PICK_16(16, Y1, Y4, Y5, Y6, Y7); THRESHOLDS(16, Y2); DECIDE(5, Y8)
	PICK_32(32, Y1, Y4, Y5, Y6, Y7, Y8); THRESHOLDS(32, Y2); THRESHOLDS(48, T1); BLEND(Y8, T1, Y2); DECIDE(6, Y4)

reached:
	VPSLLW  $2, Y0, Y0
	VMOVDQU Y0, (DI)
	ADDQ    $32, DI
	ADDQ    $32, BX
	DECL    CX
	JNZ     half
	VZEROUPPER
	RET

#define EIGHT(do) do(0, Y0); do(1, Y1); do(2, Y2); do(3, Y3); do(4, Y4); do(5, Y5); do(6, Y6); do(7, Y7)
#define LOAD(i, sum) VMOVDQU (32*i)(DI), sum
#define ADD(i, sum) MOVBLZX i(R10), AX; VPADDD (R9)(AX*8), sum, sum
#define STORE(i, sum) VMOVDQU sum, (32*i)(DI)

// func addLeaves(sums *Slab, reached *bytes, addends []addend)
TEXT ·addLeaves(SB), NOSPLIT, $0-40
	MOVQ sums+0(FP), DI
	MOVQ reached+8(FP), BX
	MOVL $8, CX

records:
	MOVQ addends_base+16(FP), SI
	MOVQ addends_len+24(FP), DX
	EIGHT(LOAD)

tree:
	MOVQ addend_leaves(SI), R9
	MOVQ addend_offset(SI), R10
	ADDQ BX, R10
	EIGHT(ADD)
	ADDQ $addend__size, SI
	DECQ DX
	JNZ  tree
	EIGHT(STORE)
	ADDQ $256, DI
	ADDQ $8, BX
	DECL CX
	JNZ  records
	VZEROUPPER
	RET
