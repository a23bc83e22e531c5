// Package cli tests the commands of the wickerline program against networks of real validators.
package cli
