package dsn

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

// debianConfigurationDirectory is the default of PGSYSCONFDIR in Debian's libpq.
const debianConfigurationDirectory = "/etc/postgresql-common"

// passwordLinePattern matches the five fields of a line of the password file.
var passwordLinePattern = regexp.MustCompile(`^` + strings.Repeat(`((?:[^:\\]|\\.)*):`, 4) + `((?:[^:\\]|\\.)*)(\\$)?`)

// getPath returns a parameter that names a file, or else homePath in the home directory.
func (p parameters) getPath(name, homePath string) string {
	if p[name] != "" {
		return p[name]
	}
	home := os.Getenv("HOME")
	if home == "" {
		account, err := user.Current()
		if err != nil {
			return "" // No file has this path.
		}
		home = account.HomeDir
	}
	return filepath.Join(home, homePath)
}

func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// addService adds the first section of that name in the user's service file, or else in the system's.
func (p parameters) addService() error {
	name, isSet := p["service"]
	if !isSet {
		return nil
	}
	paths := []string{
		p.getPath("servicefile", ".pg_service.conf"),
		filepath.Join(cmp.Or(os.Getenv("PGSYSCONFDIR"), debianConfigurationDirectory), "pg_service.conf"),
	}
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil && path != p["servicefile"] {
			continue
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return fmt.Errorf("cannot read the service file: %w", errors.Unwrap(err)) // The path may be a misplaced password.
		}
		isFound, err := p.addSection(string(content), name)
		if err != nil {
			return fmt.Errorf("service file %s: %w", path, err)
		}
		if isFound {
			p["servicefile"] = path
			return nil
		}
	}
	return errors.New("the service is defined neither in PGSERVICEFILE or ~/.pg_service.conf, nor in PGSYSCONFDIR's pg_service.conf")
}

// addSection takes the first value of each keyword, as libpq does. The package pgservicefile takes the last.
func (p parameters) addSection(content, name string) (isFound bool, err error) {
	for index, line := range strings.Split(content, "\n") {
		line = strings.Trim(line, whitespace)
		switch {
		case strings.HasPrefix(line, "[") && isFound:
			return true, nil
		case strings.HasPrefix(line, "["):
			isFound = strings.HasPrefix(line, "["+name+"]")
		case !isFound || line == "" || line[0] == '#':
		case strings.HasPrefix(line, "ldap"):
			return false, fmt.Errorf("line %d: an LDAP lookup is not supported", index+1)
		default:
			keyword, value, hasValue := strings.Cut(line, "=")
			parsed := parameters{}
			if !hasValue || keyword == "service" {
				return false, fmt.Errorf("line %d: expected keyword=value, and no nested service", index+1)
			}
			if err := parsed.set(keyword, value); err != nil {
				return false, fmt.Errorf("line %d: %w", index+1, err)
			}
			for keyword, value := range parsed {
				p.setDefault(keyword, value)
			}
		}
	}
	return isFound, nil
}

// findPassword returns the password parameter, or else that in the password file for the first of databases that has a line.
// A role has one password, so any of them serves. The error says why there is none.
func (h Host) findPassword(databases ...string) (string, error) {
	if password := h.parameters["password"]; password != "" {
		return password, nil
	}
	path := h.parameters.getPath("passfile", ".pgpass")
	content, err := readPrivateFile(path, false)
	if err != nil {
		return "", err
	}
	names := []string{h.name}
	if slices.Contains(defaultSocketDirectories, h.name) {
		names = append(names, "localhost")
	}
	for _, database := range databases {
		for line := range strings.Lines(string(content)) {
			fields := passwordLinePattern.FindStringSubmatch(strings.TrimRight(line, "\r\n"))
			if fields != nil && line[0] != '#' && matchField(fields[1], names...) && matchField(fields[2], h.port) &&
				matchField(fields[3], database) && matchField(fields[4], h.GetUser()) {
				return escapePattern.ReplaceAllString(fields[5], "$1") + fields[6], nil
			}
		}
	}
	return "", fmt.Errorf("%s has no line for %s:%s:%s:%s", path, h.name, h.port, databases[0], h.GetUser())
}

func matchField(field string, values ...string) bool {
	return field == "*" || slices.Contains(values, escapePattern.ReplaceAllString(field, "$1"))
}

// readPrivateFile refuses a file that others can access. With isKey, its group may read one that root owns.
func readPrivateFile(path string, isKey bool) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	forbidden := fs.FileMode(0o077)
	if isKey && info.Sys().(*syscall.Stat_t).Uid == 0 {
		forbidden = 0o037
	}
	if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file", path)
	}
	if info.Mode()&forbidden != 0 {
		return nil, fmt.Errorf("%s has group or world access (mode %04o); run chmod 600 on it", path, info.Mode().Perm())
	}
	return os.ReadFile(path)
}
