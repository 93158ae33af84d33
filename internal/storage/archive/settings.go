package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
)

// Settings say how to reach an S3 server, and where the encryption keys are.
// Nothing has a default host, and
// nothing is discovered: no profile, no proxy and no instance metadata.
type Settings struct {
	Version int `toml:"version"`
	// Endpoint is the server's URL. Buckets are addressed by path.
	Endpoint        string `toml:"endpoint"`
	Region          string `toml:"region"`
	AccessKeyID     string `toml:"access_key_id"`
	SecretAccessKey string `toml:"secret_access_key"`
	SessionToken    string `toml:"session_token"`
	// KeyFiles has the paths of the encryption keys, for any kind of store. A relative one starts at the file's directory.
	KeyFiles []string `toml:"key_files"`
	// AcceptsUnencrypted lets a reader without the cluster use the log that was stored after archive_key was unset.
	AcceptsUnencrypted bool `toml:"accept_unencrypted"`
}

// ReadSettings returns empty ones if there is no file at path.
func ReadSettings(path string) (settings Settings, err error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Settings{}, nil
	} else if err != nil {
		return Settings{}, err
	}
	if err := settings.parse(content); err != nil {
		return Settings{}, fmt.Errorf("%s is invalid: %w; expected version = %d, the strings endpoint, region, access_key_id, secret_access_key "+
			"and session_token, the list key_files, and the boolean accept_unencrypted", path, err, settingsFormatVersion)
	}
	return settings, nil
}

// loadSettings returns those of S3. They are from the environment if there is no file at path, or it has only key files.
func loadSettings(path string) (Settings, error) {
	settings, err := ReadSettings(path)
	if err != nil {
		return Settings{}, err
	}
	hasOnlyKeys := len(settings.KeyFiles) > 0 && settings.Endpoint+settings.Region+settings.AccessKeyID+settings.SecretAccessKey == ""
	if settings.Version == 0 || hasOnlyKeys {
		settings = Settings{
			Endpoint: cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")), Region: os.Getenv("AWS_REGION"),
			AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
		}
	}
	if settings.Endpoint == "" || settings.AccessKeyID == "" || settings.SecretAccessKey == "" {
		return Settings{}, fmt.Errorf("%w: set endpoint, access_key_id and secret_access_key in %s, or AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
			ErrNoCredentials, cmp.Or(path, "a settings file"))
	}
	if endpoint, err := url.Parse(settings.Endpoint); err != nil || endpoint.Host == "" || endpoint.User != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" {
		return Settings{}, errors.New("the S3 endpoint must have the form https://HOST[:PORT] or http://HOST[:PORT]")
	}
	settings.Region = cmp.Or(settings.Region, "us-east-1") // It only enters the signature.
	return settings, nil
}

// parse names the line of an error, because the parser's message could quote a secret.
func (s *Settings) parse(content []byte) error {
	content = bytes.TrimPrefix(content, []byte("\uFEFF")) // Some editors add a byte order mark.
	s.Version = settingsFormatVersion                     // As in the other files, the key is optional.
	err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(s)
	if unknown, found := errors.AsType[*toml.StrictMissingError](err); found {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d has an unknown key", line)
	}
	switch malformed, found := errors.AsType[*toml.DecodeError](err); {
	case err != nil && (!utf8.Valid(content) || bytes.IndexByte(content, 0) >= 0):
		return errors.New("its encoding is not UTF-8")
	case found:
		line, column := malformed.Position()
		return fmt.Errorf("line %d has a syntax error or a value of the wrong type, at column %d", line, column)
	case err != nil:
		return errors.New("a key is repeated, or its value has the wrong type")
	case s.Version != settingsFormatVersion:
		return fmt.Errorf("version is %d", s.Version)
	}
	return nil
}
