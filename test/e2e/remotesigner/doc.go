// Package remotesigner tests remote signers and PKCS#11 keys with real processes.
package remotesigner
