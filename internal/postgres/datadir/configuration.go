package datadir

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

// Names of the configuration files in a data directory.
const (
	ConfigurationName     = "postgresql.conf"
	AutoConfigurationName = "postgresql.auto.conf"
	// OptionsName holds the command line of the running server.
	OptionsName = "postmaster.opts"
	// maxIncludeDepth is PostgreSQL's limit.
	maxIncludeDepth = 10
	// unreadName is the name of an entry that stands for a file which could not be read. No parameter has it.
	unreadName = "(unread)"
)

var (
	// entryPattern matches a line's parameter, and its value with or without quotes.
	entryPattern  = regexp.MustCompile(`^\s*([\w.]+)\s*=?\s*(?:'((?:[^'\\]|\\.|'')*)'|([^\s#']+))`)
	escapePattern = regexp.MustCompile(`\\(.)|'(')`)
)

// ConfigurationEntry is one assignment to a parameter of a server.
type ConfigurationEntry struct {
	Name, Value string
	// Path and offset locate its line. path is empty for the server's command line.
	Path   string
	Offset int64
}

// Configuration lists assignments in the order in which each overrides the earlier ones.
type Configuration []ConfigurationEntry

// Find returns the assignment that is in effect, or the zero value.
func (c Configuration) Find(name string) ConfigurationEntry {
	for _, entry := range slices.Backward(c) {
		if entry.Name == name {
			return entry
		}
	}
	return ConfigurationEntry{}
}

// FindUnreadOverride returns the last file or directory that may override the result of Find, or "" if there is none. That is one which
// could not be read, unless it is absent from dataDirectory. Elsewhere it may exist for the server, but not in this process's container.
func (c Configuration) FindUnreadOverride(name, dataDirectory string) string {
	for _, entry := range slices.Backward(c) {
		if entry.Name == name {
			break
		} else if entry.Name != unreadName {
			continue
		}
		_, err := os.Lstat(entry.Value)
		isInside := strings.HasPrefix(ResolvePath(entry.Value), ResolvePath(dataDirectory)+string(filepath.Separator))
		if !isInside || !errors.Is(err, fs.ErrNotExist) {
			return entry.Value
		}
	}
	return ""
}

func newUnreadFile(path string) Configuration { return Configuration{{Name: unreadName, Value: path}} }

// ReadServerConfiguration returns the settings of the server that runs in dataDirectory.
func ReadServerConfiguration(dataDirectory string) (Configuration, error) {
	optionsPath := filepath.Join(dataDirectory, OptionsName)
	options, err := os.ReadFile(optionsPath)
	if err != nil {
		return newUnreadFile(optionsPath), err
	}
	automatic, automaticErr := ReadOptionalConfigurationFile(filepath.Join(dataDirectory, AutoConfigurationName), 0)
	commandLine, directory := parseServerOptions(string(options))
	path := filepath.Join(dataDirectory, ConfigurationName)
	// A relative path is relative to where the server was started, which is not recorded.
	if named := commandLine.Find("config_file").Value; filepath.IsAbs(named) {
		path = named
	} else if named != "" {
		return slices.Concat(automatic, commandLine), fmt.Errorf("the server's config_file %q is a relative path", named)
	} else if filepath.IsAbs(directory) && !IsSameFile(directory, dataDirectory) {
		path = filepath.Join(directory, ConfigurationName)
	}
	files, err := ReadConfigurationFile(path, 0)
	return slices.Concat(files, automatic, commandLine), errors.Join(err, automaticErr)
}

// parseServerOptions returns the settings in postmaster.opts, and the argument of -D.
// The file has each argument in double quotes, without escapes.
func parseServerOptions(options string) (entries Configuration, directory string) {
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
			entries = append(entries, ConfigurationEntry{Name: strings.ToLower(strings.ReplaceAll(name, "-", "_")), Value: setting})
		} else if flag == "-D" {
			directory = value
		}
	}
	return entries, directory
}

// ReadOptionalConfigurationFile treats a missing file as an empty one.
func ReadOptionalConfigurationFile(path string, depth int) (Configuration, error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return newUnreadFile(path), nil
	}
	return ReadConfigurationFile(path, depth)
}

// ReadConfigurationFile follows includes. With an error, it still returns the entries that it could read.
func ReadConfigurationFile(path string, depth int) (entries Configuration, err error) {
	if depth > maxIncludeDepth {
		return nil, fmt.Errorf("%s is included at a depth above %d", path, maxIncludeDepth)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return newUnreadFile(path), err
	}
	offset := int64(0)
	for line := range strings.Lines(string(content)) {
		if match := entryPattern.FindStringSubmatch(line); match != nil {
			entry := ConfigurationEntry{strings.ToLower(match[1]), escapePattern.ReplaceAllString(match[2], "$1$2") + match[3], path, offset}
			expanded, includeErr := entry.expandInclude(depth + 1)
			entries, err = append(entries, expanded...), errors.Join(err, includeErr)
		}
		offset += int64(len(line))
	}
	return entries, err
}

// expandInclude returns the entries of the files that e includes, or else e itself.
func (e ConfigurationEntry) expandInclude(depth int) (entries Configuration, err error) {
	path := e.Value
	if !filepath.IsAbs(path) {
		path = filepath.Join(filepath.Dir(e.Path), path)
	}
	switch e.Name {
	case "include":
		return ReadConfigurationFile(path, depth)
	case "include_if_exists":
		return ReadOptionalConfigurationFile(path, depth)
	case "include_dir":
		files, err := os.ReadDir(path)
		if err != nil {
			return newUnreadFile(path), err
		}
		for _, file := range files {
			if !file.IsDir() && strings.HasSuffix(file.Name(), ".conf") && !strings.HasPrefix(file.Name(), ".") {
				included, includeErr := ReadConfigurationFile(filepath.Join(path, file.Name()), depth)
				entries, err = append(entries, included...), errors.Join(err, includeErr)
			}
		}
		return entries, err
	default:
		return Configuration{e}, nil
	}
}

// IsSameFile reports whether both paths name one existing file.
func IsSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}
