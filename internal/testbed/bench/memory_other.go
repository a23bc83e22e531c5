//go:build !linux

package bench

func prefaultMemory(*Plan, int) error { return nil }
