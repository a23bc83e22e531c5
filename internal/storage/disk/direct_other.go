//go:build !linux

package disk

// WriteDirectAt implements File.
func (f *systemFile) WriteDirectAt(data []byte, offset int64) (int, error) {
	return f.WriteAt(data, offset)
}
