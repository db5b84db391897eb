package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
)

const (
	configVariable     = "HOLDFAST_CONFIG"
	systemClientConfig = "/etc/holdfast/client.yaml"
	// defaultCallTimeout is the default --timeout of commands that wait for nothing.
	defaultCallTimeout = 30 * time.Second
	// operatorGCPercent trades memory for speed in commands that exit within seconds.
	operatorGCPercent = 300
)

// operator is the environment of a command that calls the API.
type operator struct {
	command *cobra.Command
	client  *client.Client
	// output is buffered standard output.
	output  *bufio.Writer
	format  string
	timeout time.Duration
	// lastIssuedAt is the issued_at of the last transaction that was sent.
	lastIssuedAt atomic.Pointer[timestamppb.Timestamp]
}

// operatorOptions configures defineOperatorCommand.
type operatorOptions struct {
	// timeout is the default of --timeout; zero means defaultCallTimeout.
	timeout        time.Duration
	extraFormats   []string
	disableHedging bool
}

// defineOperatorCommand adds the connection and output flags to command, and
// makes it connect and call run.
func defineOperatorCommand(command *cobra.Command, options operatorOptions, run func(o *operator, arguments []string) error) *cobra.Command {
	flags := command.Flags()
	configFile := flags.String("config", "", "client configuration `file` (default: $"+configVariable+", ~/.config/holdfast/client.yaml, "+systemClientConfig+")")
	endpoints := flags.StringSlice("endpoints", nil, "API `addresses` of one or more controllers, as host:port")
	timeout := flags.Duration("timeout", cmp.Or(options.timeout, defaultCallTimeout), "timeout of each API call")
	var files pki.Files
	addCredentialFlags(flags, &files)
	format := addFormatFlag(command, options.extraFormats...)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *timeout <= 0 {
			return newExitError(exitInvalid, "--timeout %s is not positive", *timeout)
		}
		debug.SetGCPercent(operatorGCPercent)
		apiClient, err := newAPIClient(command, *configFile, *endpoints, files, options.disableHedging)
		if errors.As(err, new(*pki.ExpiredError)) {
			return err
		} else if err != nil {
			return exitError{exitInvalid, err}
		}
		defer apiClient.Close()
		output := bufio.NewWriterSize(command.OutOrStdout(), 64<<10)
		err = run(&operator{command: command, client: apiClient, output: output, format: format.value, timeout: *timeout}, arguments)
		return cmp.Or(err, output.Flush())
	}
	return command
}

// newAPIClient merges the configuration file with the flags, which take precedence.
func newAPIClient(command *cobra.Command, configFile string, endpoints []string, files pki.Files, disableHedging bool) (*client.Client, error) {
	// Falling back to a default file could send the command to another cluster.
	if value, isSet := os.LookupEnv(configVariable); isSet && isBlank(value) && configFile == "" && len(endpoints) == 0 {
		return nil, errors.New("$" + configVariable + " is empty: give it a value or unset it")
	}
	var config client.FileConfig
	configFile = cmp.Or(configFile, os.Getenv(configVariable), findDefaultConfig())
	if configFile != "" {
		var err error
		config, err = client.ReadFileConfig(configFile)
		if err != nil {
			return nil, err
		}
	}
	if len(endpoints) == 0 {
		endpoints = config.Endpoints
	}
	if len(endpoints) == 0 {
		return nil, errors.New("no endpoints are configured: pass --config FILE or set " + configVariable + " (`holdfast dev` writes DIR/client.yaml)")
	}
	tlsConfig, err := client.LoadTLSConfig(
		cmp.Or(files.CAFile, config.CAFile), cmp.Or(files.CertificateFile, config.CertificateFile), cmp.Or(files.KeyFile, config.KeyFile))
	if err != nil {
		return nil, err
	}
	certificate, err := tlsConfig.GetClientCertificate(nil)
	if err != nil {
		return nil, err
	}
	if expiry := pki.GetChainExpiry(certificate.Leaf); expiry.IsNear() {
		printLine(command.ErrOrStderr(), "warning: your certificate expires at %s", expiry.NotAfter.UTC().Format(time.RFC3339))
	}
	return client.New(client.Config{Endpoints: endpoints, TLS: tlsConfig, DisableHedging: disableHedging, Dialer: sockets.GetDialer(command.Context())})
}

// findDefaultConfig returns the first default configuration file that exists, or "".
func findDefaultConfig() string {
	paths := []string{systemClientConfig}
	if directory, err := os.UserConfigDir(); err == nil {
		paths = []string{filepath.Join(directory, "holdfast", "client.yaml"), systemClientConfig}
	}
	for _, path := range paths {
		if _, err := os.Stat(path); err == nil {
			return path
		}
	}
	return ""
}

func (o *operator) newCallContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(o.command.Context(), o.timeout)
}

// callAPI performs one unary call within --timeout.
func callAPI[Request, Response any](
	o *operator, method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request,
) (*Response, error) {
	ctx, cancel := o.newCallContext()
	defer cancel()
	response, err := method(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// printResult prints value for --output json, and otherwise calls printText.
func (o *operator) printResult(value any, printText func(output io.Writer)) error {
	if o.format == formatJSON {
		return printJSON(o.output, value)
	}
	printText(o.output)
	return nil
}

// printSummary is printResult for a text of one line.
func (o *operator) printSummary(value any, format string, arguments ...any) error {
	return o.printResult(value, func(output io.Writer) { printLine(output, format, arguments...) })
}

// printNotice prints one line to standard error, after the output so far.
func (o *operator) printNotice(format string, arguments ...any) {
	_ = o.output.Flush() // The writer keeps the error for the final Flush.
	printLine(o.command.ErrOrStderr(), format, arguments...)
}
