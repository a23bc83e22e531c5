//go:build !purego

#include "textflag.h"
#include "go_asm.h"

// SHA-256 (FIPS 180-4) of 16 inputs at once. Element i of each vector belongs to input i.
//
// Z0-Z7 are the working variables, Z8-Z11 temporaries, and Z16-Z31 the last 16 words of the message schedule.

// The truth tables of VPTERNLOGD.
#define XOR3 $0x96
#define CHOOSE $0xca
#define MAJORITY $0xe8

// SUM sets Z8 to the XOR of three rotations of x.
#define SUM(x, first, second, third) \
	VPRORD     $first, x, Z8; \
	VPRORD     $second, x, Z9; \
	VPRORD     $third, x, Z10; \
	VPTERNLOGD XOR3, Z10, Z9, Z8

// ROUND leaves the new a in h, and the new e in d. The round's constant is at offset(R8).
#define ROUND(a, b, c, d, e, f, g, h, w, offset) \
	VPADDD.BCST offset(R8), w, Z11; \
	VPADDD      Z11, h, h; \
	VMOVDQA32   e, Z11; \
	VPTERNLOGD  CHOOSE, g, f, Z11; \
	VPADDD      Z11, h, h; \
	SUM(e, 6, 11, 25); \
	VPADDD      Z8, h, h; \
	VPADDD      h, d, d; \
	VMOVDQA32   a, Z11; \
	VPTERNLOGD  MAJORITY, c, b, Z11; \
	VPADDD      Z11, h, h; \
	SUM(a, 2, 13, 22); \
	VPADDD      Z8, h, h

// ADD_SIGMA adds the XOR of two rotations and a shift of x to w.
#define ADD_SIGMA(w, x, first, second, shift) \
	VPRORD     $first, x, Z12; \
	VPRORD     $second, x, Z13; \
	VPSRLD     $shift, x, Z14; \
	VPTERNLOGD XOR3, Z14, Z13, Z12; \
	VPADDD     Z12, w, w

// EXTEND replaces word t of the schedule by word t+16, given the words t+1, t+9 and t+14.
#define EXTEND(w, w1, w9, w14) \
	ADD_SIGMA(w, w1, 7, 18, 3); \
	VPADDD w9, w, w; \
	ADD_SIGMA(w, w14, 17, 19, 10)

#define KEEP(w, w1, w9, w14)

#define SIXTEEN_ROUNDS(SCHEDULE) \
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, 0); SCHEDULE(Z16, Z17, Z25, Z30); \
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17, 4); SCHEDULE(Z17, Z18, Z26, Z31); \
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18, 8); SCHEDULE(Z18, Z19, Z27, Z16); \
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, 12); SCHEDULE(Z19, Z20, Z28, Z17); \
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, 16); SCHEDULE(Z20, Z21, Z29, Z18); \
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21, 20); SCHEDULE(Z21, Z22, Z30, Z19); \
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22, 24); SCHEDULE(Z22, Z23, Z31, Z20); \
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, 28); SCHEDULE(Z23, Z24, Z16, Z21); \
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z24, 32); SCHEDULE(Z24, Z25, Z17, Z22); \
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z25, 36); SCHEDULE(Z25, Z26, Z18, Z23); \
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z26, 40); SCHEDULE(Z26, Z27, Z19, Z24); \
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z27, 44); SCHEDULE(Z27, Z28, Z20, Z25); \
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z28, 48); SCHEDULE(Z28, Z29, Z21, Z26); \
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z29, 52); SCHEDULE(Z29, Z30, Z22, Z27); \
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z30, 56); SCHEDULE(Z30, Z31, Z23, Z28); \
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z31, 60); SCHEDULE(Z31, Z16, Z24, Z29); \
	ADDQ $64, R8

// TRANSPOSE_WORDS transposes the 4 by 4 words in each 128-bit quarter of four vectors.
#define TRANSPOSE_WORDS(r0, r1, r2, r3) \
	VPUNPCKLDQ  r1, r0, Z8; \
	VPUNPCKHDQ  r1, r0, Z9; \
	VPUNPCKLDQ  r3, r2, Z10; \
	VPUNPCKHDQ  r3, r2, Z11; \
	VPUNPCKLQDQ Z10, Z8, r0; \
	VPUNPCKHQDQ Z10, Z8, r1; \
	VPUNPCKLQDQ Z11, Z9, r2; \
	VPUNPCKHQDQ Z11, Z9, r3

// TRANSPOSE_QUARTERS transposes the 4 by 4 quarters of four vectors.
#define TRANSPOSE_QUARTERS(r0, r1, r2, r3) \
	VSHUFI32X4 $0x44, r1, r0, Z8; \
	VSHUFI32X4 $0xee, r1, r0, Z9; \
	VSHUFI32X4 $0x44, r3, r2, Z10; \
	VSHUFI32X4 $0xee, r3, r2, Z11; \
	VSHUFI32X4 $0x88, Z10, Z8, r0; \
	VSHUFI32X4 $0xdd, Z10, Z8, r1; \
	VSHUFI32X4 $0x88, Z11, Z9, r2; \
	VSHUFI32X4 $0xdd, Z11, Z9, r3

#define LOAD_ROW(lane, r) \
	VMOVDQU32 (lane*const_laneBytes)(SI), r; \
	VPSHUFB   Z15, r, r

#define LOAD_FOUR_ROWS(lane, r0, r1, r2, r3) \
	LOAD_ROW((lane), r0); \
	LOAD_ROW((lane+1), r1); \
	LOAD_ROW((lane+2), r2); \
	LOAD_ROW((lane+3), r3); \
	TRANSPOSE_WORDS(r0, r1, r2, r3)

// ACCUMULATE adds r to the word of the hash value at offset(DI), in the lanes of K1, and loads the result into r.
#define ACCUMULATE(r, offset) \
	VMOVDQU32 offset(DI), Z8; \
	VPADDD    r, Z8, K1, Z8; \
	VMOVDQU32 Z8, offset(DI); \
	VMOVDQA32 Z8, r

// STORE_DIGESTS takes the first and the last four words of the lanes lane, lane+4, lane+8 and lane+12.
#define STORE_DIGESTS(lane, first, last) \
	VPSHUFB       Z15, first, first; \
	VPSHUFB       Z15, last, last; \
	VEXTRACTI32X4 $0, first, (lane*32)(DI); \
	VEXTRACTI32X4 $0, last, (lane*32+16)(DI); \
	VEXTRACTI32X4 $1, first, (lane*32+128)(DI); \
	VEXTRACTI32X4 $1, last, (lane*32+144)(DI); \
	VEXTRACTI32X4 $2, first, (lane*32+256)(DI); \
	VEXTRACTI32X4 $2, last, (lane*32+272)(DI); \
	VEXTRACTI32X4 $3, first, (lane*32+384)(DI); \
	VEXTRACTI32X4 $3, last, (lane*32+400)(DI)

#define INITIALIZE(r, word) \
	VPBROADCASTD ·initialHashValue+(word*4)(SB), r; \
	VMOVDQU32    r, (word*64)(DI)

// func hashLanes(digests *[laneCount][32]byte, inputs *[laneCount][laneBytes]byte, lengths *[laneCount]uint32, maxLength int)
TEXT ·hashLanes(SB), NOSPLIT, $0-32
	MOVQ digests+0(FP), DI // Holds the hash values, by word, until the end.
	MOVQ inputs+8(FP), SI
	MOVQ lengths+16(FP), DX
	MOVQ maxLength+24(FP), CX
	XORQ BX, BX            // The offset of the block in each input.
	VBROADCASTI32X4 ·byteSwapIndexes(SB), Z15
	INITIALIZE(Z0, 0)
	INITIALIZE(Z1, 1)
	INITIALIZE(Z2, 2)
	INITIALIZE(Z3, 3)
	INITIALIZE(Z4, 4)
	INITIALIZE(Z5, 5)
	INITIALIZE(Z6, 6)
	INITIALIZE(Z7, 7)

nextBlock:
	LOAD_FOUR_ROWS(0, Z16, Z17, Z18, Z19)
	LOAD_FOUR_ROWS(4, Z20, Z21, Z22, Z23)
	LOAD_FOUR_ROWS(8, Z24, Z25, Z26, Z27)
	LOAD_FOUR_ROWS(12, Z28, Z29, Z30, Z31)
	TRANSPOSE_QUARTERS(Z16, Z20, Z24, Z28)
	TRANSPOSE_QUARTERS(Z17, Z21, Z25, Z29)
	TRANSPOSE_QUARTERS(Z18, Z22, Z26, Z30)
	TRANSPOSE_QUARTERS(Z19, Z23, Z27, Z31)
	LEAQ ·roundConstants(SB), R8
	MOVQ $3, R9

nextRounds:
	SIXTEEN_ROUNDS(EXTEND)
	DECQ R9
	JNZ  nextRounds
	SIXTEEN_ROUNDS(KEEP)

	// K1 selects the lanes whose inputs have this block.
	VPBROADCASTD BX, Z8
	VPCMPUD      $1, (DX), Z8, K1
	ACCUMULATE(Z0, 0)
	ACCUMULATE(Z1, 64)
	ACCUMULATE(Z2, 128)
	ACCUMULATE(Z3, 192)
	ACCUMULATE(Z4, 256)
	ACCUMULATE(Z5, 320)
	ACCUMULATE(Z6, 384)
	ACCUMULATE(Z7, 448)
	ADDQ $64, SI
	ADDQ $64, BX
	CMPQ BX, CX
	JLT  nextBlock

	TRANSPOSE_WORDS(Z0, Z1, Z2, Z3)
	TRANSPOSE_WORDS(Z4, Z5, Z6, Z7)
	STORE_DIGESTS(0, Z0, Z4)
	STORE_DIGESTS(1, Z1, Z5)
	STORE_DIGESTS(2, Z2, Z6)
	STORE_DIGESTS(3, Z3, Z7)
	VPXOR X15, X15, X15
	VZEROUPPER
	RET
