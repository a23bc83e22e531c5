//go:build !linux

package idindex

func requestHugePages([]byte) {}
