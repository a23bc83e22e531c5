// Package ed25519batch checks the ZIP-215 batch equation of Ed25519 signatures, with one term per distinct key. Where
// the processor has AVX-512 IFMA it works on eight curve points at a time.
//
// It only ever confirms that all signatures of a batch are valid. The caller checks a batch that is not confirmed with
// the general library, so an arithmetic error, which yields an arbitrary point instead of the identity, costs time
// and changes no answer. All inputs are public, and nothing here runs in constant time.
//
// It raises the highest rate of singly signed transfers by a fifth. journal/decisions/consensus/own-signature-code.md and journal/decisions/testing/cpu.md
// have the measurements and the alternatives.
package ed25519batch
