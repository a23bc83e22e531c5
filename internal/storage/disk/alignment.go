package disk

import "unsafe"

// PageBytes is the alignment that File.WriteDirectAt needs.
const PageBytes = 4 << 10

// AlignBuffer returns an empty slice of buffer, for data that will be stored at fileOffset: each page of the file is
// then aligned in memory too. It skips less than PageBytes, which buffer must have.
func AlignBuffer(buffer []byte, fileOffset int64) []byte {
	start := (uintptr(fileOffset) - uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))) % PageBytes
	return buffer[start:start]
}
