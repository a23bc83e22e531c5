//go:build cgo

// Command wickerline-pkcs11 signs with a key in a PKCS#11 token for its parent process, which is wickerline or a
// program that uses the SDK. It is the only part of Wickerline that needs cgo. Package internal/pkcs11 defines its
// protocol.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/wickerline/wickerline/internal/pkcs11"
)

func main() {
	if len(os.Args) != 2 || !pkcs11.IsURI(os.Args[1]) {
		fmt.Fprintf(os.Stderr, "wickerline starts this program for a key of the form %s\n", pkcs11.URISyntax)
		os.Exit(2)
	}
	// A signal to the process group must leave the parent able to sign while it stops.
	signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	output := json.NewEncoder(os.Stdout)
	if err := serveKey(os.Args[1], json.NewDecoder(os.Stdin), output); err != nil {
		_ = output.Encode(pkcs11.Reply{Error: err.Error(), IsPINRejected: isPINRejected(err)})
		os.Exit(1)
	}
}

func serveKey(uriText string, input *json.Decoder, output *json.Encoder) error {
	uri, err := pkcs11.ParseURI(uriText)
	if err != nil {
		return err
	}
	t, err := openToken(uri)
	if err != nil {
		return err
	}
	defer t.closeModule()
	privateKey, data, err := t.findKeyPair(uri)
	for err == nil {
		var message []byte
		if err = output.Encode(pkcs11.Reply{Data: data}); err == nil {
			err = input.Decode(&message)
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			data, err = t.signMessage(privateKey, message)
		}
	}
	return err
}
