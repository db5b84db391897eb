package cli

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"

	systemd "github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/nalora-cloud/holdfast/internal/pki"
)

// addDaemonFlags adds --config, --log-level and --log-format to command and
// sets its PreRunE, which applies the configuration file and installs the
// default slog logger. Required flags may come from the file.
func addDaemonFlags(command *cobra.Command) { addDaemonFlagsWithOutput(command, os.Stderr) }

// addDaemonFlagsWithOutput is addDaemonFlags with a logger that writes to logOutput.
func addDaemonFlagsWithOutput(command *cobra.Command, logOutput io.Writer) {
	flags := command.Flags()
	configFile := flags.String("config", "", "YAML `file` whose keys are flag names; flags on the command line take precedence")
	logLevel := flags.String("log-level", "info", "minimum log `level`: debug, info, warn or error")
	logFormat := flags.String("log-format", "text", "log `format`: text or json")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if *configFile != "" {
			if err := applyConfigFile(command.Flags(), *configFile); err != nil {
				return err
			}
		}
		return installLogger(logOutput, *logLevel, *logFormat)
	}
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// addCredentialFlags binds --ca-file, --certificate-file and --key-file to files.
func addCredentialFlags(flags *pflag.FlagSet, files *pki.Files) {
	flags.StringVar(&files.CAFile, "ca-file", "", "PEM `file` with the trusted CA certificates")
	flags.StringVar(&files.CertificateFile, "certificate-file", "", "PEM `file` with this identity's certificate")
	flags.StringVar(&files.KeyFile, "key-file", "", "PEM `file` with this identity's private key")
}

// applyConfigFile sets each flag that the file names and the command line does
// not. A key may use underscores for hyphens, and a list repeats the flag.
func applyConfigFile(flags *pflag.FlagSet, path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read --config: %w", err)
	}
	var settings map[string]yaml.Node
	if err := yaml.Unmarshal(content, &settings); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for key, node := range settings {
		flag := flags.Lookup(strings.ReplaceAll(key, "_", "-"))
		if flag == nil || flag.Name == "config" {
			return fmt.Errorf("%s:%d: unknown setting %q: expected a flag name from --help", path, node.Line, key)
		}
		if flag.Changed || node.Tag == "!!null" {
			continue
		}
		values := []*yaml.Node{&node}
		if node.Kind == yaml.SequenceNode {
			values = node.Content
		}
		for _, value := range values {
			if value.Kind != yaml.ScalarNode {
				return fmt.Errorf("%s:%d: setting %q: expected a scalar or a list of scalars", path, value.Line, key)
			}
			if err := flags.Set(flag.Name, value.Value); err != nil {
				return fmt.Errorf("%s:%d: %w", path, value.Line, err)
			}
		}
	}
	return nil
}

func installLogger(output io.Writer, levelName, format string) error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return fmt.Errorf("invalid --log-level %q: expected debug, info, warn or error", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		slog.SetDefault(slog.New(slog.NewTextHandler(output, options)))
	case "json":
		slog.SetDefault(slog.New(slog.NewJSONHandler(output, options)))
	default:
		return fmt.Errorf("invalid --log-format %q: expected text or json", format)
	}
	return nil
}

// notifyReady tells systemd that startup has finished. Outside a Type=notify
// unit it does nothing.
func notifyReady() {
	if _, err := systemd.SdNotify(false, systemd.SdNotifyReady); err != nil {
		slog.Warn("systemd readiness notification failed", "error", err)
	}
}
