package cli

import (
	"context"
	"io"
	"log/slog"
)

// embedding is what a command has in place of its own process.
type embedding struct {
	output io.Writer
	// logger replaces the default logger of a daemon.
	logger *slog.Logger
}

type embeddingKey struct{}

// RunEmbedded is Main for a command that shares its process with others, as in a test in virtual time.
// output takes its standard output and standard error, and the end of ctx stands for SIGTERM.
// The command leaves the signal handlers, the default logger and the Go runtime's settings alone.
func RunEmbedded(ctx context.Context, arguments []string, output io.Writer) (exitCode int) {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(output)
	root.SetErr(output)
	for _, child := range root.Commands() {
		child.SetErr(output) // That of a daemon, which its subcommands inherit, is the process's standard error.
	}
	return execute(context.WithValue(ctx, embeddingKey{}, &embedding{output: output}), root)
}

// getEmbedding returns nil for a command that has its own process.
func getEmbedding(ctx context.Context) *embedding {
	found, _ := ctx.Value(embeddingKey{}).(*embedding)
	return found
}

// getLogger returns the logger of the daemon that runs with ctx.
func getLogger(ctx context.Context) *slog.Logger {
	if embedded := getEmbedding(ctx); embedded != nil {
		return embedded.logger
	}
	return slog.Default()
}
