//go:build !amd64 || purego

package shorthash

const hasVectorUnit = false

func hashLanes(*[laneCount][32]byte, *[laneCount][laneBytes]byte, *[laneCount]uint32, int) {
	panic("hashLanes requires hasVectorUnit")
}
