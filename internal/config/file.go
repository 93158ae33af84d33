// Package config reads and writes epochlog's TOML files: the topology that `init` reads, the
// configuration of a node or witness, and a client's context.
//
// Unknown keys are errors. A relative path is relative to the file that contains it.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

// FormatVersion is the version of all three file formats. A file without one has version 1.
const FormatVersion = 1

const maxFileBytes = 1 * units.MiB

// decodeFile reads the TOML file at path into target, a pointer to a struct.
func decodeFile(path string, target any) error {
	content, err := readFile(path)
	if err != nil {
		return err
	}
	// The version comes first: the keys of a later format are not mistakes.
	var header struct{ Version int }
	if toml.Unmarshal(content, &header) == nil && cmp.Or(header.Version, 1) != FormatVersion {
		return fmt.Errorf("%s has format version %d, but this build reads version %d", path, header.Version, FormatVersion)
	}
	err = toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(target)
	if unknown, found := errors.AsType[*toml.StrictMissingError](err); found {
		line, _ := unknown.Errors[0].Position()
		key := unknown.Errors[0].Key()
		return fmt.Errorf("%s:%d: unknown key %q; expected one of %s", path, line, strings.Join(key, "."),
			strings.Join(listKeys(reflect.TypeOf(target).Elem(), key), ", "))
	}
	if invalid, found := errors.AsType[*toml.DecodeError](err); found {
		line, column := invalid.Position()
		message := describeDecodeError(invalid, content)
		return fmt.Errorf("%s:%d:%d: %s\n%s", path, line, column, message,
			strings.ReplaceAll(invalid.String(), strings.TrimPrefix(invalid.Error(), "toml: "), message))
	}
	var tables map[string]any
	if err == nil {
		err = toml.Unmarshal(content, &tables)
	}
	return addPath(path, cmp.Or(err, checkKeysDiffer(tables)))
}

// typeErrorPattern matches the decoder's message for a value of the wrong type, which names Go's types.
var typeErrorPattern = regexp.MustCompile(`^cannot decode TOML (\w+) into .* of type \*?(\S+)$`)

func describeDecodeError(invalid *toml.DecodeError, content []byte) string {
	message := strings.TrimPrefix(invalid.Error(), "toml: ")
	line, _ := invalid.Position()
	expectedValues := map[string]string{
		"string": "text in double quotes, with its unit if it is a duration", "int": "a number without quotes",
		"bool": "true or false without quotes", "[]string": "a list of texts in brackets",
	}
	if match := typeErrorPattern.FindStringSubmatch(message); match != nil && expectedValues[match[2]] != "" {
		return fmt.Sprintf("this value is of the type %s, expected %s", match[1], expectedValues[match[2]])
	} else if lines := strings.Split(string(content), "\n"); line <= len(lines) && strings.ContainsAny(lines[line-1], "“”„‘’") {
		return `this line has a curly quote, expected a straight one (")`
	}
	return message
}

// checkKeysDiffer refuses two keys that differ only in case, of which the decoder would take the last.
func checkKeysDiffer(value any) (err error) {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			err = cmp.Or(err, checkKeysDiffer(element))
		}
	case map[string]any:
		spellings := map[string]string{}
		for _, key := range slices.Sorted(maps.Keys(value)) {
			if other, isRepeated := spellings[strings.ToLower(key)]; isRepeated {
				return fmt.Errorf("%q and %q are the same key; remove one", other, key)
			}
			spellings[strings.ToLower(key)], err = key, cmp.Or(err, checkKeysDiffer(value[key]))
		}
	}
	return err
}

func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	switch {
	case err != nil:
		return nil, err
	case len(content) > maxFileBytes:
		return nil, fmt.Errorf("%s exceeds the limit of %s", path, units.FormatBytes(maxFileBytes))
	case !utf8.Valid(content) || bytes.IndexByte(content, 0) >= 0:
		return nil, fmt.Errorf("%s is not UTF-8 text; save it with the UTF-8 encoding", path)
	}
	return bytes.TrimPrefix(content, []byte("\ufeff")), nil
}

// listKeys returns the keys of the innermost table of a struct type that key refers to.
func listKeys(table reflect.Type, key toml.Key) []string {
	var names []string
	for _, field := range reflect.VisibleFields(table) {
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		nested := field.Type
		if nested.Kind() == reflect.Slice {
			nested = nested.Elem()
		}
		if len(key) > 1 && name == key[0] && nested.Kind() == reflect.Struct {
			return listKeys(nested, key[1:])
		}
		if name != "" {
			names = append(names, name)
		}
	}
	return names
}

func addPath(path string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", path, err)
}

// resolvePaths makes each of paths absolute, relative to the directory of filePath.
func resolvePaths(filePath string, paths ...*string) error {
	directory, err := filepath.Abs(filepath.Dir(filePath))
	for _, path := range paths {
		if !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
	return err
}

// relativizePaths makes each of paths relative to the directory of filePath if it is inside
// it, so that the directory can be moved.
func relativizePaths(filePath string, paths ...*string) {
	directory, _ := filepath.Abs(filepath.Dir(filePath)) // On failure no path matches.
	for _, path := range paths {
		if relative, err := filepath.Rel(directory, *path); err == nil && filepath.IsLocal(relative) {
			*path = relative
		}
	}
}

func getTLSPaths(files *pki.Files) []*string {
	return []*string{&files.Authority, &files.Certificate, &files.Key}
}

func requireTLS(files pki.Files) error {
	return cmp.Or(requireKey("tls.authority", files.Authority), requireKey("tls.certificate", files.Certificate), requireKey("tls.key", files.Key))
}

func requireKey(key, value string) error {
	if value == "" {
		return fmt.Errorf("missing key %q", key)
	}
	return nil
}

func validateEndpoints(table string, endpoints []wire.Endpoint) error {
	for index, endpoint := range endpoints {
		if err := cmp.Or(topology.ValidateName("name", endpoint.Name), topology.ValidateAddress(endpoint.Address)); err != nil {
			return fmt.Errorf("[[%s]] entry %d: %w", table, index+1, err)
		}
		if slices.ContainsFunc(endpoints[:index], func(other wire.Endpoint) bool { return other.Name == endpoint.Name }) {
			return fmt.Errorf("[[%s]] entry %d: duplicate name %q", table, index+1, endpoint.Name)
		}
	}
	return nil
}

// duration and size are structs because the decoder assigns a TOML integer to an integer type
// directly, which would read `history_age = 7` as 7 ns and accept a negative size.
type (
	duration struct{ value time.Duration }
	size     struct{ value int64 }
	// largeSize is an amount of log to keep.
	largeSize struct{ value int64 }
)

func (d *duration) UnmarshalText(text []byte) (err error) {
	d.value, err = units.ParseDuration(units.AbbreviateDuration(string(text)))
	return err
}

func (s *size) UnmarshalText(text []byte) (err error) {
	s.value, err = units.ParseBytes(strings.ReplaceAll(string(text), "_", ""))
	return err
}

func (s *largeSize) UnmarshalText(text []byte) (err error) {
	s.value, err = units.ParseLargeBytes(strings.ReplaceAll(string(text), "_", ""))
	return err
}

func (s size) MarshalText() ([]byte, error) { return units.Bytes(s.value).MarshalText() }
