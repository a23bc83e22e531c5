//go:build !linux

package bench

func prefaultMemory(*Plan) error { return nil }
