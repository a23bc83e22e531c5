// Command wickerline is the validator, the client, the operator's tools and the benchmark.
package main

import (
	"os"
	_ "time/tzdata" // A minimal container has no zone database.

	"github.com/wickerline/wickerline/internal/cli"
)

func main() { os.Exit(cli.RunProgram(os.Args[1:])) }
