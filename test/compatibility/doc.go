// Package compatibility checks that this version opens the files that earlier versions wrote, and serves their
// clients. Each directory in testdata holds one version's files. A released set
// never changes. This command writes the set of the current version, and replaces an unreleased one:
//
//	go test ./test/compatibility -run GenerateFixtures -generate v6
//
// The upgrade tests also run the earlier releases, whose programs $WICKERLINE_RELEASES_DIRECTORY must hold.
package compatibility
