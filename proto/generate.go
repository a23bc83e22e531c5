// Package proto holds the schema of the client API. The generated Go code is in wickerline/v1.
package proto

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate
