package dsn

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"
	"os/user"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// DefaultConnectTimeout keeps a silent host from hiding the later ones of a DSN.
const DefaultConnectTimeout = 5 * time.Second

// defaultSocketDirectories holds the default host of the distributions' libpq, and that of PostgreSQL's own build.
var defaultSocketDirectories = []string{"/var/run/postgresql", "/tmp"}

// Host is how to connect to one server of a connection string. The caller may set the exported fields.
type Host struct {
	ApplicationName string
	// FallbackTimeout replaces DefaultConnectTimeout.
	FallbackTimeout time.Duration
	// ExpectedAddress, if set, is the GetAddress that a connection must have, whatever the server's role is by now.
	// One name can have the addresses of several servers.
	ExpectedAddress string
	WrapDialer      func(pgconn.DialFunc) pgconn.DialFunc
	BuildFrontend   pgconn.BuildFrontendFunc
	OnNotice        pgconn.NoticeHandler

	parameters parameters
	// name selects the password and the certificate, and address is dialed. They differ if both host and hostaddr are given.
	name, address string
	hasName       bool
	// port is as it was written, which is what the password file must have.
	port       string
	portNumber int
}

// Parse returns the hosts of a libpq connection string, to which the service files and the PG* environment variables apply.
// Neither its errors nor those of a connection contain a password.
func Parse(text string) ([]Host, error) {
	parsed, err := parseString(text)
	var hosts []Host
	if err == nil {
		hosts, err = parsed.resolveHosts()
	}
	if err != nil {
		return nil, fmt.Errorf("invalid connection parameters (the DSN is not shown, as it may hold a password): %w", err)
	}
	return hosts, nil
}

// ParsePrimaries is Parse for connections that a standby must not accept.
func ParsePrimaries(text string) ([]Host, error) {
	hosts, err := Parse(text)
	if err != nil {
		return nil, err
	}
	switch shared := hosts[0].parameters; shared["target_session_attrs"] {
	case "standby", "read-only":
		return nil, errors.New("target_session_attrs is standby or read-only, but only a primary's commits can wait for the log; " +
			"use primary or read-write")
	case "any", "prefer-standby":
		shared["target_session_attrs"] = "primary"
	}
	return hosts, nil
}

// resolveHosts completes and checks the parameters, which the hosts then share.
func (p parameters) resolveHosts() (hosts []Host, err error) {
	if err := p.addDefaults(); err != nil {
		return nil, err
	}
	if err := p.validate(); err != nil {
		return nil, err
	}
	if p["user"] == "" {
		account, err := user.Current()
		if err != nil {
			return nil, fmt.Errorf("user is not set: %w", err)
		}
		p["user"] = account.Username
	}
	names, addresses, ports := strings.Split(p["host"], ","), strings.Split(p["hostaddr"], ","), strings.Split(p["port"], ",")
	count := max(len(names), len(addresses))
	if p["host"] != "" && p["hostaddr"] != "" && len(names) != len(addresses) || len(ports) != 1 && len(ports) != count {
		return nil, errors.New("the lists of host, hostaddr and port differ in length")
	}
	for index := range count {
		host, err := p.newHost(names[index%len(names)], addresses[index%len(addresses)], ports[index%len(ports)])
		if err != nil {
			return nil, err
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

// newHost also reports the errors that every connection would have.
func (p parameters) newHost(name, address, port string) (Host, error) {
	if _, err := netip.ParseAddr(address); address != "" && err != nil {
		return Host{}, errors.New("invalid hostaddr, expected a numeric IP address")
	}
	host := Host{parameters: p, name: cmp.Or(name, address, findDefaultSocketDirectory()), hasName: name != "", port: cmp.Or(port, "5432")}
	host.address = cmp.Or(address, host.name)
	var err error
	if host.portNumber, err = parseInteger(host.port); err != nil || host.portNumber < 1 || host.portNumber > 65535 {
		return Host{}, errors.New("invalid port, expected 1 to 65535")
	}
	if _, err = host.newConfig("", nil); err == nil && p.isTLSRequired() && !isSocket(host.address) {
		_, err = host.loadTLSConfig()
	}
	return host, err
}

func findDefaultSocketDirectory() string {
	if _, err := os.Stat(defaultSocketDirectories[0]); err == nil {
		return defaultSocketDirectories[0]
	}
	return defaultSocketDirectories[1]
}

// String returns what is dialed, as HOST:PORT.
func (h Host) String() string { return net.JoinHostPort(h.address, strconv.Itoa(h.portNumber)) }

// IsLocal reports whether the address means another server on each machine.
func (h Host) IsLocal() bool {
	return h.address == "localhost" || isSocket(h.address) || net.ParseIP(h.address).IsLoopback()
}

// GetUser returns the role that logs in.
func (h Host) GetUser() string { return h.parameters["user"] }

// GetDatabase returns dbname, which may be empty.
func (h Host) GetDatabase() string { return h.parameters["dbname"] }

// GetConnectTimeout returns the bound of each attempt to log in. libpq's default is none.
func (h Host) GetConnectTimeout() time.Duration {
	return cmp.Or(time.Duration(h.parameters.getInteger("connect_timeout"))*time.Second, h.FallbackTimeout, DefaultConnectTimeout)
}

// SetAddress points a connection string at one server.
func SetAddress(text, name, port string) string {
	return SetParameter(SetParameter(SetParameter(text, "host", name), "port", port), "hostaddr", "")
}

// SetParameter overrides a parameter of a connection string in either syntax.
func SetParameter(text, name, value string) string {
	match := urlPattern.FindStringSubmatchIndex(text)
	if match == nil {
		return fmt.Sprintf("%s %s='%s'", text, name, strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace(value))
	}
	if queryIndex := match[10]; queryIndex < 0 {
		text += "?"
	} else if queryIndex < len(text) && !strings.HasSuffix(text, "&") {
		text += "&"
	}
	return text + name + "=" + strings.ReplaceAll(url.QueryEscape(value), "+", "%20")
}
