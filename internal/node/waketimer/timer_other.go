//go:build !linux || !(amd64 || arm64)

package waketimer

var openSystemBackend = openRuntimeBackend
