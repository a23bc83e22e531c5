// Package compatibility checks that this version opens the files that earlier versions wrote. Each
// directory in testdata holds one version's genesis file, configuration, data directory, signing
// watermark, snapshot, receipt, client profile, descriptor, governance change, history index and watch
// file. A released set never changes; a new format adds another:
//
//	go test ./test/compatibility -generate v2
package compatibility
