//go:build !amd64 || purego

package shorthash

var supportedKernels kernelSet

func hashPair(_, _ *[32]byte, _, _ *[laneBytes]byte, _, _ int) {
	panic("hashPair is not among supportedKernels")
}

func hashLanes(*[laneCount][32]byte, *[laneCount][laneBytes]byte, *[laneCount]uint32, int) {
	panic("hashLanes is not among supportedKernels")
}
