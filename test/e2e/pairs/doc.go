// Package pairs sends one payment twice on real processes: through every ordered pair of interfaces, in every pair of
// spellings of its reference, after each first outcome, and with each event in between. Money must move at most once,
// every final answer must agree with the balance and never change, and a payment that nothing forbids must settle.
//
// By default a seeded sample runs. The flags select others:
//
//	go test ./test/e2e/pairs -run Pairs -seed 7 -pairs 200
//	go test ./test/e2e/pairs -run Pairs/retention -pairs 0 -match 'csv.* > transfer' -timeout 0
//
// With -pairs 0 the table is complete, which takes hours of processor time.
package pairs
