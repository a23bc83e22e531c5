//go:build !linux || !(amd64 || arm64) || race

package rawsocket

import (
	"errors"
	"syscall"
)

// Other platforms use the ordinary calls. So does the race detector, to which they report the memory that they access.

func receiveBytes(descriptor uintptr, data []byte) (count int, err error) {
	return callWithRetry(syscall.Read, descriptor, data)
}

// flagEndOfRecord has no effect here.
const flagEndOfRecord = 0

func sendBytes(descriptor uintptr, data []byte, _ uintptr) (count int, err error) {
	return callWithRetry(syscall.Write, descriptor, data)
}

func callWithRetry(call func(int, []byte) (int, error), descriptor uintptr, data []byte) (count int, err error) {
	for {
		if count, err = call(int(descriptor), data); !errors.Is(err, syscall.EINTR) {
			return max(count, 0), err
		}
	}
}
