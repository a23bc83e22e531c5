// Package audit is a black-box audit of the product's promises. It runs validator processes under
// load and faults, records what clients send and receive, and checks the record.
//
// It was written from the documentation alone. Its encoder, proof verifier and ledger model share no
// code with the product; keep it so, because a shared defect would pass unnoticed.
//
//	go test -tags e2e ./test/audit
//	go test ./test/audit -v -run UnderFaults -args -validators 12 -topology reference -overlap 3 -seed 7
//
// A topology needs root. journal/decisions/testing/promise-audit.md lists the promises and the limits of the method.
package audit
