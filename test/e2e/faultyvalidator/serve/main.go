// Serve starts every faulty-validator case, prints them as one line of JSON, and serves them until its standard
// input closes.
package main

import (
	"encoding/json"
	"io"
	"log"
	"os"

	"github.com/wickerline/wickerline/test/e2e/faultyvalidator"
)

// process is an apitest.TB for which any failure is fatal, and whose cleanup is the end of the process.
type process struct{}

func (process) Errorf(format string, arguments ...any) { log.Fatalf(format, arguments...) }
func (process) FailNow()                               { os.Exit(1) }
func (process) Helper()                                {}
func (process) Cleanup(func())                         {}

func main() {
	var cases []*faultyvalidator.Case
	for _, name := range faultyvalidator.ListNames() {
		cases = append(cases, faultyvalidator.Start(process{}, name))
	}
	if err := json.NewEncoder(os.Stdout).Encode(map[string]any{"cases": cases}); err != nil {
		log.Fatal(err)
	}
	_, _ = io.Copy(io.Discard, os.Stdin) // An error is an end of the input too.
}
