//go:build !linux

package disk

import "os"

// readBirthTimeNs returns 0: on other systems a copy can keep the birth time of its original.
func readBirthTimeNs(*os.File) int64 { return 0 }
