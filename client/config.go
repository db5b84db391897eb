package client

import (
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"

	"github.com/nalora-cloud/holdfast/internal/configfile"
	"github.com/nalora-cloud/holdfast/internal/pki"
)

// FileConfig is the content of a client configuration file.
type FileConfig struct {
	Endpoints       []string `yaml:"endpoints" json:"endpoints"`
	CAFile          string   `yaml:"ca_file" json:"ca_file"`
	CertificateFile string   `yaml:"certificate_file" json:"certificate_file"`
	KeyFile         string   `yaml:"key_file" json:"key_file"`
}

// ReadFileConfig parses a YAML configuration file. It resolves relative paths
// against the file's directory.
func ReadFileConfig(path string) (FileConfig, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return FileConfig{}, fmt.Errorf("read client configuration: %w", err)
	}
	var config FileConfig
	if err := configfile.Decode(path, content, &config); err != nil {
		return FileConfig{}, err
	}
	for _, file := range []*string{&config.CAFile, &config.CertificateFile, &config.KeyFile} {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	return config, nil
}

// LoadConfig reads a configuration file and the certificates that it names.
func LoadConfig(path string) (Config, error) {
	file, err := ReadFileConfig(path)
	if err != nil {
		return Config{}, err
	}
	tlsConfig, err := LoadTLSConfig(file.CAFile, file.CertificateFile, file.KeyFile)
	if err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return Config{Endpoints: file.Endpoints, TLS: tlsConfig}, nil
}

// LoadTLSConfig returns a configuration that presents the given certificate
// and accepts any controller certificate from a CA in caFile. New connections
// pick up changes to the files.
func LoadTLSConfig(caFile, certificateFile, keyFile string) (*tls.Config, error) {
	credentials, err := pki.LoadCredentials(pki.Files{CAFile: caFile, CertificateFile: certificateFile, KeyFile: keyFile})
	if err != nil {
		return nil, err
	}
	return credentials.NewClientConfig(""), nil
}
