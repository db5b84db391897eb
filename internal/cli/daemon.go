package cli

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	systemd "github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nalora-cloud/holdfast/internal/controller/logbuffer"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
	"github.com/nalora-cloud/holdfast/internal/pki"
)

// addDaemonFlags adds --config, --log-level and --log-format to command and
// sets its PreRunE, which applies the configuration file and installs the
// default slog logger. Required flags may come from the file. The logger and the
// command's error use the returned writer, which never blocks and which Main closes.
func addDaemonFlags(command *cobra.Command) *logbuffer.Writer {
	sink := &logSink{file: os.Stderr}
	output := &struct{ io.Writer }{sink}
	logWriter := logbuffer.NewWriter(output)
	command.SetErr(logWriter)
	flags := command.Flags()
	configFile := flags.String("config", "", "YAML `file` whose keys are flag names; flags on the command line take precedence")
	logLevel := flags.String("log-level", "info", "minimum log `level`: debug, info, warn or error")
	logFormat := flags.String("log-format", "text", "log `format`: text or json")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		setLogger := slog.SetDefault
		if embedded := getEmbedding(command.Context()); embedded != nil {
			output.Writer, setLogger = embedded.output, func(logger *slog.Logger) { embedded.logger = logger }
			command.SetErr(logWriter)
		} else {
			// The default action of both ends the process, and the Go runtime raises SIGPIPE for
			// a closed standard error. Unlike signal.Ignore, this does not affect child processes.
			signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE, syscall.SIGHUP)
			if err := errors.Join(sink.open(), phasetrace.StartFromEnvironment()); err != nil {
				return exitError{exitFailure, err}
			}
		}
		if *configFile != "" {
			if err := applyConfigFile(command.Flags(), *configFile); err != nil {
				return err
			}
		}
		if err := checkAddressFlags(command.Flags()); err != nil {
			return err
		}
		return installLogger(setLogger, logWriter, *logLevel, *logFormat)
	}
	return logWriter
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

func installLogger(setLogger func(*slog.Logger), output io.Writer, levelName, format string) error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return fmt.Errorf("invalid --log-level %q: expected debug, info, warn or error", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		setLogger(slog.New(slog.NewTextHandler(output, options)))
	case "json":
		setLogger(slog.New(slog.NewJSONHandler(output, options)))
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
