// Package proposers decides who may propose a round under protocol 2.
//
// The schedule gives each of a height's first rounds a fixed list of candidates, and only the first may propose by
// itself. A validator that does not expect a timely proposal from the first k signs a skip request and sends it to the
// candidate of rank k. With requests from more than two thirds of stake, that candidate proposes in the same round and
// attaches them as a certificate:
//
//	validators    ── skip(h, round 0, rank 1) ──►  candidate 1
//	candidate 1   ── certificate ───────────────►  candidate 0, which then does not propose
//	candidate 1   ── proposal + certificate ────►  validators
//
// Requests for a candidate that is down, slow or penalized leave several heights ahead, so it costs no time at all. For
// one that is merely overdue they leave at once, which costs one message delay and no round.
//
// A request names one round of one height, so it neither expires nor can be used later. Less than one third of stake
// can take no round from a candidate that the others wait for. Safety does not depend on any of this: two
// proposals in one round are what an equivocating proposer causes anyway. journal/decisions/consensus/proposer-schedule.md has the
// alternatives.
package proposers
