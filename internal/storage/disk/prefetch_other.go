//go:build !linux

package disk

// Prefetch implements File.
func (*systemFile) Prefetch(int64, int) {}
