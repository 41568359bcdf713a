package httpserver

import (
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/process/textfile"
)

// LoadTLSConfig reads a PEM certificate chain and its private key.
func LoadTLSConfig(certificatePath, keyPath string) (*tls.Config, error) {
	certificateText, certificateErr := textfile.Read(certificatePath)
	keyText, keyErr := textfile.Read(keyPath)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return nil, fmt.Errorf("load TLS certificate: %w", err)
	}
	certificate, err := tls.X509KeyPair(certificateText, keyText)
	if err != nil {
		return nil, fmt.Errorf("load TLS certificate %s with key %s: %w", certificatePath, keyPath, err)
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}, nil
}
