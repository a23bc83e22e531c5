//go:build !linux

package bench

func prefaultMemory(int) error { return nil }
