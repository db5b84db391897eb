package cli

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"net/url"
	"os"

	"github.com/spf13/pflag"

	"github.com/nalora-cloud/holdfast/internal/vswitch/metadata"
)

// metadataOptions are the flags of an agent's metadata proxy.
type metadataOptions struct {
	url, secretFile, caFile, certificateFile, keyFile string
}

func (o *metadataOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.url, "metadata-url", "", "`URL` of the instance metadata API, such as Nova's, for the networks with metadata")
	flags.StringVar(&o.secretFile, "metadata-secret-file", "", "`file` with the secret that signs the instance IDs: Nova's metadata_proxy_shared_secret")
	flags.StringVar(&o.caFile, "metadata-ca-file", "", "PEM `file` of the CAs of an https --metadata-url (default: the system's)")
	flags.StringVar(&o.certificateFile, "metadata-certificate-file", "", "PEM `file` of a client certificate for an https --metadata-url")
	flags.StringVar(&o.keyFile, "metadata-key-file", "", "PEM `file` of that certificate's key")
}

// loadConfig returns nil if no flag is set.
func (o *metadataOptions) loadConfig() (*metadata.Config, error) {
	if *o == (metadataOptions{}) {
		return nil, nil
	}
	target, err := url.Parse(o.url)
	if err != nil || target.Scheme != "http" && target.Scheme != "https" || target.Host == "" || target.User != nil || target.RawQuery != "" {
		return nil, newExitError(exitInvalid, "--metadata-url %q: expected a URL such as http://nova.example.net:8775, without a user or a query", o.url)
	}
	if o.secretFile == "" {
		return nil, newExitError(exitInvalid, "--metadata-url needs --metadata-secret-file")
	}
	secret, err := os.ReadFile(o.secretFile)
	if err != nil {
		return nil, newExitError(exitInvalid, "--metadata-secret-file: %w", err)
	}
	config := &metadata.Config{URL: target, Secret: bytes.TrimSpace(secret), TLS: &tls.Config{}}
	if len(config.Secret) == 0 {
		return nil, newExitError(exitInvalid, "--metadata-secret-file %q is empty", o.secretFile)
	}
	if target.Scheme != "https" && o.caFile+o.certificateFile+o.keyFile != "" {
		return nil, newExitError(exitInvalid, "--metadata-url %q must use https with a CA or a client certificate", o.url)
	}
	if o.caFile != "" {
		certificates, err := os.ReadFile(o.caFile)
		if err != nil {
			return nil, newExitError(exitInvalid, "--metadata-ca-file: %w", err)
		}
		if config.TLS.RootCAs = x509.NewCertPool(); !config.TLS.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, newExitError(exitInvalid, "--metadata-ca-file %q has no PEM certificate", o.caFile)
		}
	}
	if o.certificateFile+o.keyFile != "" {
		pair, err := tls.LoadX509KeyPair(o.certificateFile, o.keyFile)
		if err != nil {
			return nil, newExitError(exitInvalid, "--metadata-certificate-file and --metadata-key-file: %w", err)
		}
		config.TLS.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}
