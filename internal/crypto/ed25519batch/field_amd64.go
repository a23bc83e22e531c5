package ed25519batch

import "golang.org/x/sys/cpu"

// hasIFMA reports whether this processor has the instructions that vectorBackend needs.
func hasIFMA() bool { return cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ }

// multiply sets out to a * b.
//
//go:noescape
func multiply(out, a, b *vector)

// squareRepeatedly sets out to a^(2^count). count must be positive.
//
//go:noescape
func squareRepeatedly(out, a *vector, count int)

// addAndSubtract sets sum to a + b and difference to a - b.
//
//go:noescape
func addAndSubtract(sum, difference, a, b *vector)

// selectMultiple sets each lane of out to the multiple that its digit, from -8 to 8, names.
//
//go:noescape
func selectMultiple(out *addend, table *multipleTable, digits *[laneCount]int8)
