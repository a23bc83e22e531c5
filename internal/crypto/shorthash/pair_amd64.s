//go:build !purego

#include "textflag.h"

// SHA-256 of two inputs with the SHA extensions. A round waits for the previous one of its input, so the second input
// uses execution units that would be idle.
//
// The first input has its state in X1 (ABEF) and X2 (CDGH), and its message schedule in X3-X6. The second has X7, X8 and
// X9-X12. X0 is the implicit operand of SHA256RNDS2.

#define TEMPORARY X13
#define BYTE_SWAP X14

// FOUR_ROUNDS takes four words of the schedule, whose round constants are at offset(R8).
#define FOUR_ROUNDS(abef, cdgh, words, offset) \
	VPADDD      offset(R8), words, X0; \
	SHA256RNDS2 X0, abef, cdgh; \
	VPSHUFD     $0x0e, X0, X0; \
	SHA256RNDS2 X0, cdgh, abef

// EXTEND replaces the oldest four words of the schedule by the next four.
#define EXTEND(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0; \
	VPALIGNR   $4, w2, w3, TEMPORARY; \
	VPADDD     TEMPORARY, w0, w0; \
	SHA256MSG2 w3, w0

#define KEEP(w0, w1, w2, w3)

#define SIXTEEN_ROUNDS(SCHEDULE, offset) \
	FOUR_ROUNDS(X1, X2, X3, (offset)); FOUR_ROUNDS(X7, X8, X9, (offset)); \
	SCHEDULE(X3, X4, X5, X6); SCHEDULE(X9, X10, X11, X12); \
	FOUR_ROUNDS(X1, X2, X4, (offset+16)); FOUR_ROUNDS(X7, X8, X10, (offset+16)); \
	SCHEDULE(X4, X5, X6, X3); SCHEDULE(X10, X11, X12, X9); \
	FOUR_ROUNDS(X1, X2, X5, (offset+32)); FOUR_ROUNDS(X7, X8, X11, (offset+32)); \
	SCHEDULE(X5, X6, X3, X4); SCHEDULE(X11, X12, X9, X10); \
	FOUR_ROUNDS(X1, X2, X6, (offset+48)); FOUR_ROUNDS(X7, X8, X12, (offset+48)); \
	SCHEDULE(X6, X3, X4, X5); SCHEDULE(X12, X9, X10, X11)

#define LOAD_WORDS(input, offset, words) \
	VMOVDQU offset(input)(BX*1), words; \
	VPSHUFB BYTE_SWAP, words, words

// BEGIN_BLOCK loads the block at offset BX of input, and saves the state at offset(SP).
#define BEGIN_BLOCK(input, abef, cdgh, w0, w1, w2, w3, offset) \
	LOAD_WORDS(input, 0, w0); \
	LOAD_WORDS(input, 16, w1); \
	LOAD_WORDS(input, 32, w2); \
	LOAD_WORDS(input, 48, w3); \
	VMOVDQU abef, (offset)(SP); \
	VMOVDQU cdgh, (offset+16)(SP)

#define END_BLOCK(abef, cdgh, offset) \
	VPADDD (offset)(SP), abef, abef; \
	VPADDD (offset+16)(SP), cdgh, cdgh

// STORE_HALF writes the four words that interleave selects from the state.
#define STORE_HALF(interleave, abef, cdgh, address) \
	interleave abef, cdgh, TEMPORARY; \
	VPSHUFD    $0x1b, TEMPORARY, TEMPORARY; \
	VPSHUFB    BYTE_SWAP, TEMPORARY, TEMPORARY; \
	VMOVDQU    TEMPORARY, address

#define STORE_DIGEST(abef, cdgh, digest) \
	STORE_HALF(VPUNPCKHQDQ, abef, cdgh, (digest)); \
	STORE_HALF(VPUNPCKLQDQ, abef, cdgh, 16(digest))

// func hashPair(firstDigest, secondDigest *[32]byte, first, second *[laneBytes]byte, firstLength, secondLength int)
TEXT ·hashPair(SB), NOSPLIT, $64-48
	MOVQ firstDigest+0(FP), R9
	MOVQ secondDigest+8(FP), R10
	MOVQ first+16(FP), SI
	MOVQ second+24(FP), DI
	MOVQ firstLength+32(FP), CX
	MOVQ secondLength+40(FP), DX
	LEAQ ·roundConstants(SB), R8
	XORQ BX, BX
	VMOVDQU     ·byteSwapIndexes(SB), BYTE_SWAP
	VPSHUFD     $0x1b, ·initialHashValue(SB), X3
	VPSHUFD     $0x1b, ·initialHashValue+16(SB), X4
	VPUNPCKHQDQ X3, X4, X1
	VPUNPCKLQDQ X3, X4, X2
	VMOVDQA     X1, X7
	VMOVDQA     X2, X8

nextBlock:
	BEGIN_BLOCK(SI, X1, X2, X3, X4, X5, X6, 0)
	BEGIN_BLOCK(DI, X7, X8, X9, X10, X11, X12, 32)
	SIXTEEN_ROUNDS(EXTEND, 0)
	SIXTEEN_ROUNDS(EXTEND, 64)
	SIXTEEN_ROUNDS(EXTEND, 128)
	SIXTEEN_ROUNDS(KEEP, 192)
	END_BLOCK(X1, X2, 0)
	END_BLOCK(X7, X8, 32)
	ADDQ $64, BX
	CMPQ BX, CX
	JNE  checkSecond
	STORE_DIGEST(X1, X2, R9)

checkSecond:
	CMPQ BX, DX
	JLT  nextBlock
	JGT  checkFirst
	STORE_DIGEST(X7, X8, R10)

checkFirst:
	CMPQ BX, CX
	JLT  nextBlock
	RET

// func readExtendedFeatures() uint32
TEXT ·readExtendedFeatures(SB), NOSPLIT, $0-4
	MOVL $7, AX
	XORL CX, CX
	CPUID
	MOVL BX, ret+0(FP)
	RET
