// Package stockclient tests the API with a gRPC library and a TLS implementation that are not the validator's.
package stockclient
