package dsn

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/youmark/pkcs8"
)

const (
	// systemRoots is the sslrootcert that stands for the operating system's authorities.
	systemRoots  = "system"
	alpnProtocol = "postgresql"
)

// tlsVersions is keyed in lower case. The empty value leaves the bound to crypto/tls.
var tlsVersions = map[string]uint16{
	"": 0, "tlsv1": tls.VersionTLS10, "tlsv1.1": tls.VersionTLS11, "tlsv1.2": tls.VersionTLS12, "tlsv1.3": tls.VersionTLS13,
}

func (p parameters) isTLSRequired() bool {
	return p["sslmode"] == "require" || strings.HasPrefix(p["sslmode"], "verify-")
}

func (p parameters) getTLSVersions() (minimum, maximum uint16, areValid bool) {
	minimum, isMinimumValid := tlsVersions[strings.ToLower(p["ssl_min_protocol_version"])]
	maximum, isMaximumValid := tlsVersions[strings.ToLower(p["ssl_max_protocol_version"])]
	return minimum, maximum, isMinimumValid && isMaximumValid && (maximum == 0 || minimum <= maximum)
}

func (p parameters) validateTLS() error {
	_, _, areVersionsValid := p.getTLSVersions()
	switch {
	case !areVersionsValid:
		return errors.New("invalid ssl_min_protocol_version or ssl_max_protocol_version, expected a range within TLSv1 to TLSv1.3")
	case p["sslrootcert"] == systemRoots && p["sslmode"] != "verify-full":
		return errors.New("sslrootcert=system needs sslmode=verify-full")
	case strings.Contains(p["sslkey"], ":"):
		return errors.New("sslkey has a colon, so it names an OpenSSL engine, which is not supported")
	case p["sslnegotiation"] == "direct" && !p.isTLSRequired():
		return errors.New("sslnegotiation=direct needs sslmode=require, verify-ca or verify-full")
	}
	return nil
}

// loadTLSConfig reads the certificate files.
func (h Host) loadTLSConfig() (*tls.Config, error) {
	p := h.parameters
	if p["sslmode"] == "verify-full" && !h.hasName {
		return nil, errors.New("sslmode=verify-full needs host as well as hostaddr")
	}
	trusted, err := p.loadTrustStore()
	if err != nil {
		return nil, err
	}
	certificate, err := p.loadClientCertificate(trusted)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{
		NextProtos: []string{alpnProtocol},
		// libpq sends its certificate whichever authorities the server names.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil },
		InsecureSkipVerify:   true, //nolint:gosec // VerifyConnection applies libpq's rules instead.
		VerifyConnection: func(state tls.ConnectionState) error {
			if p["sslnegotiation"] == "direct" && state.NegotiatedProtocol != alpnProtocol {
				return errors.New("sslnegotiation=direct needs a server that negotiates the ALPN protocol " + alpnProtocol)
			}
			if trusted == nil {
				return nil
			}
			if err := trusted.verifyChain(state.PeerCertificates); err != nil || p["sslmode"] != "verify-full" {
				return err
			}
			return verifyHostName(state.PeerCertificates[0], h.name)
		},
	}
	config.MinVersion, config.MaxVersion, _ = p.getTLSVersions()
	if h.hasName && strings.HasPrefix(p["sslsni"], "1") {
		config.ServerName = h.name // crypto/tls omits an IP address.
	}
	return config, nil
}

// loadClientCertificate returns an empty certificate if there is none to send. trusted may be nil.
func (p parameters) loadClientCertificate(trusted *trustStore) (*tls.Certificate, error) {
	path, keyPath := p.getPath("sslcert", ".postgresql/postgresql.crt"), p.getPath("sslkey", ".postgresql/postgresql.key")
	content, err := os.ReadFile(path)
	if p["sslcertmode"] == "disable" || isMissing(err) {
		return &tls.Certificate{}, nil
	} else if err != nil {
		return nil, fmt.Errorf("sslcert: %w", err)
	}
	key, err := readPrivateFile(keyPath, true)
	if err == nil {
		key, err = decodeKey(key, p["sslpassword"])
	}
	if err != nil {
		return nil, fmt.Errorf("sslkey for %s: %w", path, err)
	}
	certificate, err := tls.X509KeyPair(removeByteOrderMarks(content), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	if err != nil {
		return nil, fmt.Errorf("sslcert %s with sslkey %s: %w", path, keyPath, err)
	}
	if trusted != nil && len(certificate.Certificate) == 1 {
		certificate.Certificate = append(certificate.Certificate, trusted.listIssuers(certificate.Leaf)...)
	}
	return &certificate, nil
}

// decodeKey returns the DER form of a private key, which may be in PEM form, and then encrypted.
func decodeKey(content []byte, password string) ([]byte, error) {
	blocks := slices.DeleteFunc(decodePEM(content), func(block *pem.Block) bool { return !strings.HasSuffix(block.Type, "PRIVATE KEY") })
	if len(blocks) == 0 {
		return content, nil
	}
	block := blocks[0]
	isPKCS8, isLegacy := block.Type == "ENCRYPTED PRIVATE KEY", x509.IsEncryptedPEMBlock(block) //nolint:staticcheck // libpq reads that format.
	switch {
	case !isPKCS8 && !isLegacy:
		return block.Bytes, nil
	case password == "":
		return nil, errors.New("the key is encrypted, and sslpassword is not set")
	case isLegacy:
		return x509.DecryptPEMBlock(block, []byte(password)) //nolint:staticcheck // As above.
	}
	key, err := pkcs8.ParsePKCS8PrivateKey(block.Bytes, []byte(password))
	if err != nil {
		return nil, fmt.Errorf("cannot decrypt the key with sslpassword: %w", err)
	}
	return x509.MarshalPKCS8PrivateKey(key)
}

// removeByteOrderMarks drops what Windows tools put before a PEM block. OpenSSL skips it, but encoding/pem would skip the block.
func removeByteOrderMarks(content []byte) []byte {
	return bytes.ReplaceAll(content, []byte("\ufeff-----BEGIN "), []byte("-----BEGIN "))
}

func decodePEM(content []byte) (blocks []*pem.Block) {
	for block, rest := pem.Decode(removeByteOrderMarks(content)); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	return blocks
}

// listIssuers returns the intermediate certificates above leaf. OpenSSL completes a client's chain from sslrootcert.
func (s *trustStore) listIssuers(leaf *x509.Certificate) (issuers [][]byte) {
	for range s.intermediates {
		index := slices.IndexFunc(s.intermediates, func(issuer *x509.Certificate) bool {
			return bytes.Equal(leaf.RawIssuer, issuer.RawSubject) && leaf.CheckSignatureFrom(issuer) == nil
		})
		if index < 0 {
			break
		}
		leaf = s.intermediates[index]
		issuers = append(issuers, leaf.Raw)
	}
	return issuers
}
