// Package latency checks the latency of receipts in simulated time, under faults and under each strategy of a faulty
// coalition. It is apart from package sim so that each stays well within the timeout of "go test" on two cores.
package latency
