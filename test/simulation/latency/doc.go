// Package latency checks the latency of receipts in simulated time, under faults and under each strategy of a faulty
// coalition. One seed says little, since any change of timing draws its result again. So each test plays several, and
// limits the median and the worst. That takes about an hour of processor time, and runs only with the flag -seeds:
//
//	go test -tags e2e ./test/simulation/latency -seeds 8
package latency
