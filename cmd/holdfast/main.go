// Command holdfast is the Holdfast controller, agent and operator tool.
package main

import (
	"os"

	"github.com/nalora-cloud/holdfast/internal/cli"
)

func main() {
	os.Exit(cli.Main())
}
