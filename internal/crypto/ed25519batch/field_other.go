//go:build !amd64

package ed25519batch

const unsupportedMessage = "ed25519batch: vector arithmetic was called although hasIFMA is false"

// hasIFMA reports whether this processor has the instructions that vectorBackend needs.
func hasIFMA() bool { return false }

func multiply(_, _, _ *vector)                                       { panic(unsupportedMessage) }
func squareRepeatedly(_, _ *vector, _ int)                           { panic(unsupportedMessage) }
func addAndSubtract(_, _, _, _ *vector)                              { panic(unsupportedMessage) }
func selectMultiple(_ *addend, _ *multipleTable, _ *[laneCount]int8) { panic(unsupportedMessage) }
