// Command wickerline is the validator, the client, the operator's tools and the benchmark.
package main

import (
	"os"

	"github.com/wickerline/wickerline/internal/cli"
)

func main() { os.Exit(cli.RunProgram(os.Args[1:])) }
