//go:build cgo && unix

// Command wickerline-pkcs11 signs with a key in a PKCS#11 token for its parent process, which is wickerline or a
// program that uses the SDK. It is the only part of Wickerline that needs cgo. Package internal/crypto/pkcs11 defines its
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

	"golang.org/x/sys/unix"

	"github.com/wickerline/wickerline/internal/crypto/pkcs11"
)

func main() {
	if len(os.Args) != 2 || !pkcs11.IsURI(os.Args[1]) {
		fmt.Fprintf(os.Stderr, "wickerline starts this program for a key of the form %s\n", pkcs11.URISyntax)
		os.Exit(2)
	}
	// A signal to the process group must leave the parent able to sign while it stops.
	signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	requests, replies, err := detachStandardStreams()
	if err != nil {
		fmt.Fprintln(os.Stderr, "detach the standard streams:", err)
		os.Exit(1)
	}
	output := json.NewEncoder(replies)
	if err := serveKey(os.Args[1], json.NewDecoder(requests), output); err != nil {
		_ = output.Encode(pkcs11.Reply{Error: err.Error(), IsPINRejected: isPINRejected(err)})
		os.Exit(1)
	}
}

// detachStandardStreams moves the pipes to the parent to other descriptors. The vendor's library, which may print or
// prompt, gets an empty standard input, and standard error as its standard output.
func detachStandardStreams() (requests, replies *os.File, err error) {
	empty, err := os.Open(os.DevNull)
	if err != nil {
		return nil, nil, err
	}
	defer empty.Close()
	requests, inputErr := replaceDescriptor(unix.Stdin, int(empty.Fd()))
	replies, outputErr := replaceDescriptor(unix.Stdout, unix.Stderr)
	return requests, replies, errors.Join(inputErr, outputErr)
}

// replaceDescriptor makes target a copy of source, and returns the file that target was.
func replaceDescriptor(target, source int) (*os.File, error) {
	saved, err := unix.FcntlInt(uintptr(target), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(saved), "pipe"), unix.Dup2(source, target)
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
