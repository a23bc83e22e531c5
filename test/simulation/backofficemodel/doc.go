// Package backofficemodel plays random histories of one firm's back office against the real importer, index, client,
// API and ledger, in virtual time and without sockets. A seed determines each history and its results.
//
// The first invariant is that no two payments which share a declared identifier both move money. checker_test.go has
// them all, and journal/decisions/protocol-5/back-office-model.md what the model has found.
package backofficemodel
