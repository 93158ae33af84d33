// Command epochlog runs the nodes and witnesses of a replicated log, and is
// the tool with which clients and operators use it.
package main

import (
	"os"

	"github.com/epochlog/epochlog/internal/cli"
)

func main() {
	os.Exit(cli.Main())
}
