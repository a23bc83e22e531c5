#include "textflag.h"

// Each register holds one limb of eight lanes. Z0 to Z9 are the operands and Z16 to Z25 the columns of a product.
#define MASK Z30
#define NINETEEN Z31

#define LOAD_CONSTANTS \
	MOVQ         $0x7ffffffffffff, AX; \
	VPBROADCASTQ AX, MASK;             \
	MOVQ         $19, AX;              \
	VPBROADCASTQ AX, NINETEEN

#define LOAD(pointer, l0, l1, l2, l3, l4) \
	VMOVDQU64 0(pointer), l0;   \
	VMOVDQU64 64(pointer), l1;  \
	VMOVDQU64 128(pointer), l2; \
	VMOVDQU64 192(pointer), l3; \
	VMOVDQU64 256(pointer), l4

#define STORE(pointer, l0, l1, l2, l3, l4) \
	VMOVDQU64 l0, 0(pointer);   \
	VMOVDQU64 l1, 64(pointer);  \
	VMOVDQU64 l2, 128(pointer); \
	VMOVDQU64 l3, 192(pointer); \
	VMOVDQU64 l4, 256(pointer)

// APPLY combines each of five registers with itself: VPXORQ clears them, and VPADDQ doubles them.
#define APPLY(instruction, l0, l1, l2, l3, l4) \
	instruction l0, l0, l0; \
	instruction l1, l1, l1; \
	instruction l2, l2, l2; \
	instruction l3, l3, l3; \
	instruction l4, l4, l4

#define APPLY_TO_COLUMNS(instruction) \
	APPLY(instruction, Z16, Z17, Z18, Z19, Z20); \
	APPLY(instruction, Z21, Z22, Z23, Z24, Z25)

// CARRY turns limbs below 2^61 into Z0 to Z4. A carry is below 2^10, so each result is below 2^51 + 19 * 2^10.
#define CARRY(l0, l1, l2, l3, l4) \
	VPSRLQ      $51, l0, Z10; \
	VPSRLQ      $51, l1, Z11; \
	VPSRLQ      $51, l2, Z12; \
	VPSRLQ      $51, l3, Z13; \
	VPSRLQ      $51, l4, Z14; \
	VPANDQ      MASK, l0, Z0; \
	VPANDQ      MASK, l1, Z1; \
	VPANDQ      MASK, l2, Z2; \
	VPANDQ      MASK, l3, Z3; \
	VPANDQ      MASK, l4, Z4; \
	VPMADD52LUQ NINETEEN, Z14, Z0; \
	VPADDQ      Z10, Z1, Z1;  \
	VPADDQ      Z11, Z2, Z2;  \
	VPADDQ      Z12, Z3, Z3;  \
	VPADDQ      Z13, Z4, Z4

// FOLD uses 2^255 = 19.
#define FOLD(high, low) \
	VPMULLQ NINETEEN, high, high; \
	VPADDQ  high, low, low

// REDUCE turns the columns into Z0 to Z4. A column is below 15 * 2^52, and a folded one below 300 * 2^52 < 2^61.
#define REDUCE \
	FOLD(Z21, Z16); \
	FOLD(Z22, Z17); \
	FOLD(Z23, Z18); \
	FOLD(Z24, Z19); \
	FOLD(Z25, Z20); \
	CARRY(Z16, Z17, Z18, Z19, Z20)

// ADD_ROW adds one half of the products of factor with Z5 to Z9 to five columns.
#define ADD_ROW(instruction, factor, c0, c1, c2, c3, c4) \
	instruction Z5, factor, c0; \
	instruction Z6, factor, c1; \
	instruction Z7, factor, c2; \
	instruction Z8, factor, c3; \
	instruction Z9, factor, c4

// ADD_CROSS_PRODUCTS adds one half of the product of limbs i < j to column ci+j.
#define ADD_CROSS_PRODUCTS(instruction, c1, c2, c3, c4, c5, c6, c7) \
	instruction Z0, Z1, c1; \
	instruction Z0, Z2, c2; \
	instruction Z0, Z3, c3; \
	instruction Z0, Z4, c4; \
	instruction Z1, Z2, c3; \
	instruction Z1, Z3, c4; \
	instruction Z1, Z4, c5; \
	instruction Z2, Z3, c5; \
	instruction Z2, Z4, c6; \
	instruction Z3, Z4, c7

// ADD_SQUARES adds one half of the square of limb i to column c2i.
#define ADD_SQUARES(instruction, c0, c2, c4, c6, c8) \
	instruction Z0, Z0, c0; \
	instruction Z1, Z1, c2; \
	instruction Z2, Z2, c4; \
	instruction Z3, Z3, c6; \
	instruction Z4, Z4, c8

// func multiply(out, a, b *vector)
//
// IFMA splits a product at bit 52 and the radix is 2^51, so a high half counts twice in the next column.
TEXT ·multiply(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_CONSTANTS
	LOAD(SI, Z0, Z1, Z2, Z3, Z4)
	LOAD(DX, Z5, Z6, Z7, Z8, Z9)
	APPLY_TO_COLUMNS(VPXORQ)
	ADD_ROW(VPMADD52HUQ, Z0, Z17, Z18, Z19, Z20, Z21)
	ADD_ROW(VPMADD52HUQ, Z1, Z18, Z19, Z20, Z21, Z22)
	ADD_ROW(VPMADD52HUQ, Z2, Z19, Z20, Z21, Z22, Z23)
	ADD_ROW(VPMADD52HUQ, Z3, Z20, Z21, Z22, Z23, Z24)
	ADD_ROW(VPMADD52HUQ, Z4, Z21, Z22, Z23, Z24, Z25)
	APPLY_TO_COLUMNS(VPADDQ)
	ADD_ROW(VPMADD52LUQ, Z4, Z20, Z21, Z22, Z23, Z24)
	ADD_ROW(VPMADD52LUQ, Z3, Z19, Z20, Z21, Z22, Z23)
	ADD_ROW(VPMADD52LUQ, Z2, Z18, Z19, Z20, Z21, Z22)
	ADD_ROW(VPMADD52LUQ, Z1, Z17, Z18, Z19, Z20, Z21)
	ADD_ROW(VPMADD52LUQ, Z0, Z16, Z17, Z18, Z19, Z20)
	REDUCE
	STORE(DI, Z0, Z1, Z2, Z3, Z4)
	VZEROUPPER
	RET

// func squareRepeatedly(out, a *vector, count int)
//
// The terms enter by weight: 4 (high halves of cross products), 2 (their low halves, high halves of squares), 1.
TEXT ·squareRepeatedly(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ count+16(FP), CX
	LOAD_CONSTANTS
	LOAD(SI, Z0, Z1, Z2, Z3, Z4)

square:
	APPLY_TO_COLUMNS(VPXORQ)
	ADD_CROSS_PRODUCTS(VPMADD52HUQ, Z18, Z19, Z20, Z21, Z22, Z23, Z24)
	APPLY_TO_COLUMNS(VPADDQ)
	ADD_CROSS_PRODUCTS(VPMADD52LUQ, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	ADD_SQUARES(VPMADD52HUQ, Z17, Z19, Z21, Z23, Z25)
	APPLY_TO_COLUMNS(VPADDQ)
	ADD_SQUARES(VPMADD52LUQ, Z16, Z18, Z20, Z22, Z24)
	REDUCE
	DECQ CX
	JNZ  square
	STORE(DI, Z0, Z1, Z2, Z3, Z4)
	VZEROUPPER
	RET

// COMBINE adds bias, a limb of 2p, to the difference, which keeps it positive.
#define COMBINE(a, b, bias, sum, difference) \
	VPADDQ b, a, sum;           \
	VPADDQ bias, a, difference; \
	VPSUBQ b, difference, difference

// func addAndSubtract(sum, difference, a, b *vector)
TEXT ·addAndSubtract(SB), NOSPLIT, $0-32
	MOVQ         sum+0(FP), DI
	MOVQ         difference+8(FP), BX
	MOVQ         a+16(FP), SI
	MOVQ         b+24(FP), DX
	LOAD_CONSTANTS
	MOVQ         $0xfffffffffffda, AX
	VPBROADCASTQ AX, Z28
	VPADDQ       MASK, MASK, Z29
	LOAD(SI, Z0, Z1, Z2, Z3, Z4)
	LOAD(DX, Z5, Z6, Z7, Z8, Z9)
	COMBINE(Z0, Z5, Z28, Z16, Z21)
	COMBINE(Z1, Z6, Z29, Z17, Z22)
	COMBINE(Z2, Z7, Z29, Z18, Z23)
	COMBINE(Z3, Z8, Z29, Z19, Z24)
	COMBINE(Z4, Z9, Z29, Z20, Z25)
	CARRY(Z16, Z17, Z18, Z19, Z20)
	STORE(DI, Z0, Z1, Z2, Z3, Z4)
	CARRY(Z21, Z22, Z23, Z24, Z25)
	STORE(BX, Z0, Z1, Z2, Z3, Z4)
	VZEROUPPER
	RET

// LOAD_MASKED replaces the lanes of K1 with those of the vector at SI, and moves SI to the next vector.
#define LOAD_MASKED(l0, l1, l2, l3, l4) \
	VMOVDQU64 0(SI), K1, l0;   \
	VMOVDQU64 64(SI), K1, l1;  \
	VMOVDQU64 128(SI), K1, l2; \
	VMOVDQU64 192(SI), K1, l3; \
	VMOVDQU64 256(SI), K1, l4; \
	ADDQ      $320, SI

// NEGATE_LIMB negates one limb of the addends in the lanes of K2: y+x and y-x change roles, and t becomes bias - t.
#define NEGATE_LIMB(offset, plus, minus, t, bias) \
	VPBLENDMQ minus, plus, K2, Z10; \
	VPBLENDMQ plus, minus, K2, Z11; \
	VMOVDQU64 Z10, offset(DI);      \
	VMOVDQU64 Z11, offset+320(DI);  \
	VPSUBQ    t, bias, K2, t

// func selectMultiple(out *addend, table *multipleTable, digits *[8]int8)
TEXT ·selectMultiple(SB), NOSPLIT, $0-24
	MOVQ         out+0(FP), DI
	MOVQ         table+8(FP), SI
	MOVQ         digits+16(FP), DX
	LOAD_CONSTANTS
	VPMOVSXBQ    (DX), Z26
	VPMOVQ2M     Z26, K2
	VPABSQ       Z26, Z26

	// Start from the identity: y+x = y-x = 1, 2z = 2, t = 0.
	APPLY(VPXORQ, Z0, Z1, Z2, Z3, Z4)
	APPLY(VPXORQ, Z5, Z6, Z7, Z8, Z9)
	APPLY_TO_COLUMNS(VPXORQ)
	MOVQ         $1, CX
	VPBROADCASTQ CX, Z0
	VMOVDQA64    Z0, Z5
	VPADDQ       Z0, Z0, Z16

entry:
	VPBROADCASTQ CX, Z27
	VPCMPEQQ     Z27, Z26, K1
	LOAD_MASKED(Z0, Z1, Z2, Z3, Z4)
	LOAD_MASKED(Z5, Z6, Z7, Z8, Z9)
	LOAD_MASKED(Z16, Z17, Z18, Z19, Z20)
	LOAD_MASKED(Z21, Z22, Z23, Z24, Z25)
	INCQ         CX
	CMPQ         CX, $8
	JLE          entry

	MOVQ         $0xfffffffffffda, AX
	VPBROADCASTQ AX, Z28
	VPADDQ       MASK, MASK, Z29
	NEGATE_LIMB(0, Z0, Z5, Z21, Z28)
	NEGATE_LIMB(64, Z1, Z6, Z22, Z29)
	NEGATE_LIMB(128, Z2, Z7, Z23, Z29)
	NEGATE_LIMB(192, Z3, Z8, Z24, Z29)
	NEGATE_LIMB(256, Z4, Z9, Z25, Z29)
	ADDQ         $640, DI
	STORE(DI, Z16, Z17, Z18, Z19, Z20)
	ADDQ         $320, DI
	CARRY(Z21, Z22, Z23, Z24, Z25)
	STORE(DI, Z0, Z1, Z2, Z3, Z4)
	VZEROUPPER
	RET
