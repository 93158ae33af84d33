package postgres

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const (
	configurationName, autoConfigurationName = "postgresql.conf", "postgresql.auto.conf"
	// optionsName holds the command line of the running server.
	optionsName = "postmaster.opts"
	// maxIncludeDepth is PostgreSQL's limit.
	maxIncludeDepth = 10
)

var (
	// entryPattern matches a line's parameter, and its value with or without quotes.
	entryPattern  = regexp.MustCompile(`^\s*([\w.]+)\s*=?\s*(?:'((?:[^'\\]|\\.|'')*)'|([^\s#']+))`)
	escapePattern = regexp.MustCompile(`\\(.)|'(')`)
)

// configurationEntry is one assignment to a parameter of a server.
type configurationEntry struct {
	name, value string
	// path and offset locate its line. path is empty for the server's command line.
	path   string
	offset int64
}

// configuration lists assignments in the order in which each overrides the earlier ones.
type configuration []configurationEntry

// find returns the assignment that is in effect, or the zero value.
func (c configuration) find(name string) configurationEntry {
	for _, entry := range slices.Backward(c) {
		if entry.name == name {
			return entry
		}
	}
	return configurationEntry{}
}

// readServerConfiguration returns the settings of the server that runs in dataDirectory.
func readServerConfiguration(dataDirectory string) (configuration, error) {
	options, err := os.ReadFile(filepath.Join(dataDirectory, optionsName))
	if err != nil {
		return nil, err
	}
	commandLine, directory := parseServerOptions(string(options))
	path := filepath.Join(dataDirectory, configurationName)
	// A relative path is relative to where the server was started, which is not recorded.
	if named := commandLine.find("config_file").value; filepath.IsAbs(named) {
		path = named
	} else if named != "" {
		return nil, fmt.Errorf("the server's config_file %q is a relative path", named)
	} else if filepath.IsAbs(directory) && !isSameFile(directory, dataDirectory) {
		path = filepath.Join(directory, configurationName)
	}
	files, err := readConfigurationFile(path, 0)
	automatic, automaticErr := readOptionalConfigurationFile(filepath.Join(dataDirectory, autoConfigurationName), 0)
	return slices.Concat(files, automatic, commandLine), errors.Join(err, automaticErr)
}

// parseServerOptions returns the settings in postmaster.opts, and the argument of -D.
// The file has each argument in double quotes, without escapes.
func parseServerOptions(options string) (entries configuration, directory string) {
	_, quoted, _ := strings.Cut(strings.TrimSuffix(options, "\"\n"), ` "`)
	for arguments := strings.Split(quoted, `" "`); len(arguments) > 0; arguments = arguments[1:] {
		if len(arguments[0]) < 2 {
			continue
		}
		flag, value := arguments[0][:2], arguments[0][2:]
		if value == "" && (flag == "-c" || flag == "-D") && len(arguments) > 1 {
			arguments = arguments[1:]
			value = arguments[0]
		}
		if name, setting, _ := strings.Cut(value, "="); flag == "-c" || flag == "--" {
			entries = append(entries, configurationEntry{name: strings.ToLower(strings.ReplaceAll(name, "-", "_")), value: setting})
		} else if flag == "-D" {
			directory = value
		}
	}
	return entries, directory
}

func readOptionalConfigurationFile(path string, depth int) (configuration, error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return readConfigurationFile(path, depth)
}

// readConfigurationFile follows includes. With an error, it still returns the entries that it could read.
func readConfigurationFile(path string, depth int) (entries configuration, err error) {
	if depth > maxIncludeDepth {
		return nil, fmt.Errorf("%s is included at a depth above %d", path, maxIncludeDepth)
	}
	content, err := os.ReadFile(path)
	offset := int64(0)
	for line := range strings.Lines(string(content)) {
		if match := entryPattern.FindStringSubmatch(line); match != nil {
			entry := configurationEntry{strings.ToLower(match[1]), escapePattern.ReplaceAllString(match[2], "$1$2") + match[3], path, offset}
			expanded, includeErr := entry.expandInclude(depth + 1)
			entries, err = append(entries, expanded...), errors.Join(err, includeErr)
		}
		offset += int64(len(line))
	}
	return entries, err
}

// expandInclude returns the entries of the files that e includes, or else e itself.
func (e configurationEntry) expandInclude(depth int) (entries configuration, err error) {
	path := e.value
	if !filepath.IsAbs(path) {
		path = filepath.Join(filepath.Dir(e.path), path)
	}
	switch e.name {
	case "include":
		return readConfigurationFile(path, depth)
	case "include_if_exists":
		return readOptionalConfigurationFile(path, depth)
	case "include_dir":
		files, err := os.ReadDir(path)
		for _, file := range files {
			if !file.IsDir() && strings.HasSuffix(file.Name(), ".conf") && !strings.HasPrefix(file.Name(), ".") {
				included, includeErr := readConfigurationFile(filepath.Join(path, file.Name()), depth)
				entries, err = append(entries, included...), errors.Join(err, includeErr)
			}
		}
		return entries, err
	default:
		return configuration{e}, nil
	}
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}
