//go:build !linux

package bench

func prefaultMemory(*Plan, int, int64) error { return nil }

func readFreeBytes() int64 { return 0 }
