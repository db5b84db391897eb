package pki

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// The file names that Authority.Save writes.
const (
	CAFileName    = "ca.crt"
	CAKeyFileName = "ca.key"
)

// formatFileName returns ROLE-NAME. If that is too long for a file name, a hash replaces its end.
func formatFileName(id Identity) string {
	// Of the 255 bytes of a name, the extension takes 4 and renameio's temporary name 20.
	const maxLength, hashLength = 231, 8
	name := string(id.Role) + "-" + url.PathEscape(id.Name)
	if len(name) <= maxLength {
		return name
	}
	hash := sha256.Sum256([]byte(id.Name))
	return fmt.Sprintf("%s-%x", name[:maxLength-1-2*hashLength], hash[:hashLength])
}

func encodeCertificates(chain [][]byte) (encoded []byte) {
	for _, der := range chain {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	return encoded
}

func writeKeyPair(certificateFile, keyFile string, pair tls.Certificate) error {
	keyDER, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	if err != nil {
		return fmt.Errorf("encode private key: %w", err)
	}
	if err := os.MkdirAll(filepath.Dir(keyFile), 0o700); err != nil {
		return err
	}
	if err := renameio.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600); err != nil {
		return err
	}
	return renameio.WriteFile(certificateFile, encodeCertificates(pair.Certificate), 0o644)
}

// appendMissingCA makes the file at path contain caPEM.
func appendMissingCA(path string, caPEM []byte) error {
	existing, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if bytes.Contains(existing, caPEM) {
		return nil
	}
	if len(existing) > 0 && !bytes.HasSuffix(existing, []byte("\n")) {
		existing = append(existing, '\n')
	}
	return renameio.WriteFile(path, append(existing, caPEM...), 0o644)
}
