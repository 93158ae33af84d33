package dsn

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// parameters holds values by libpq's keyword. As in libpq, an empty value hides that of a later source.
type parameters map[string]string

// keyword describes one connection parameter.
type keyword struct {
	// variable is the environment variable that supplies a default.
	variable string
	// values lists the valid values, unless any is valid. The first is the default.
	values    []string
	isInteger bool
	// isSecret exempts the value from the search for a misplaced password, since no message shows it.
	isSecret bool
	// isUnsupported refuses every value but the empty one.
	isUnsupported bool
}

// keywords has every parameter of PostgreSQL 18's libpq.
var keywords = map[string]keyword{
	"host":     {variable: "PGHOST"},
	"hostaddr": {variable: "PGHOSTADDR"},
	"port":     {variable: "PGPORT"},
	"dbname":   {variable: "PGDATABASE"},
	"user":     {variable: "PGUSER"},
	"password": {variable: "PGPASSWORD", isSecret: true},
	"passfile": {variable: "PGPASSFILE"},
	"service":  {variable: "PGSERVICE"},
	"options":  {variable: "PGOPTIONS"},

	"connect_timeout":     {variable: "PGCONNECT_TIMEOUT", isInteger: true},
	"keepalives":          {isInteger: true},
	"keepalives_idle":     {isInteger: true},
	"keepalives_interval": {isInteger: true},
	"keepalives_count":    {isInteger: true},
	"tcp_user_timeout":    {isInteger: true},

	"require_auth":         {variable: "PGREQUIREAUTH"},
	"requirepeer":          {variable: "PGREQUIREPEER"},
	"channel_binding":      {variable: "PGCHANNELBINDING", values: []string{"prefer", "disable", "require"}},
	"min_protocol_version": {variable: "PGMINPROTOCOLVERSION", values: []string{"3.0", "3.2", "latest"}},
	"max_protocol_version": {variable: "PGMAXPROTOCOLVERSION", values: []string{"3.0", "3.2", "latest"}},
	"target_session_attrs": {
		variable: "PGTARGETSESSIONATTRS", values: []string{"any", "read-write", "read-only", "primary", "standby", "prefer-standby"},
	},

	"sslmode":                  {variable: "PGSSLMODE", values: []string{"prefer", "disable", "allow", "require", "verify-ca", "verify-full"}},
	"sslnegotiation":           {variable: "PGSSLNEGOTIATION", values: []string{"postgres", "direct"}},
	"sslcertmode":              {variable: "PGSSLCERTMODE", values: []string{"allow", "disable", "require"}},
	"sslcert":                  {variable: "PGSSLCERT"},
	"sslkey":                   {variable: "PGSSLKEY"},
	"sslrootcert":              {variable: "PGSSLROOTCERT"},
	"sslcrl":                   {variable: "PGSSLCRL"},
	"sslcrldir":                {variable: "PGSSLCRLDIR"},
	"sslsni":                   {variable: "PGSSLSNI"},
	"ssl_min_protocol_version": {variable: "PGSSLMINPROTOCOLVERSION"},
	"ssl_max_protocol_version": {variable: "PGSSLMAXPROTOCOLVERSION"},
	// libpq has no variable for it, but an attached database has no DSN.
	"sslpassword": {variable: "PGSSLPASSWORD", isSecret: true},

	// These have no effect. The caller names the connection and its kind, only one host is the primary, no server since
	// PostgreSQL 14 compresses, and a server that demands GSSAPI authentication is refused when it does.
	"application_name":          {},
	"fallback_application_name": {},
	"replication":               {},
	"client_encoding":           {},
	"load_balance_hosts":        {variable: "PGLOADBALANCEHOSTS", values: []string{"disable", "random"}},
	"sslcompression":            {},
	"gssencmode":                {variable: "PGGSSENCMODE", values: []string{"prefer", "disable", "require"}},
	"krbsrvname":                {},
	"gsslib":                    {},
	"gssdelegation":             {},

	"scram_client_key":    {isUnsupported: true},
	"scram_server_key":    {isUnsupported: true},
	"oauth_issuer":        {isUnsupported: true},
	"oauth_client_id":     {isUnsupported: true},
	"oauth_client_secret": {isUnsupported: true},
	"oauth_scope":         {isUnsupported: true},
	"sslkeylogfile":       {isUnsupported: true},

	// These two are additions. The second is sent to the server.
	"servicefile":        {variable: "PGSERVICEFILE"},
	"wal_sender_timeout": {},
}

var (
	// printableKeywordPattern matches an unknown keyword that is unlikely to be the rest of a password.
	printableKeywordPattern = regexp.MustCompile(`^[A-Za-z_.]+$`)
	// misplacedPasswordPattern matches a value that swallowed a password, as in "user= password=x".
	misplacedPasswordPattern = regexp.MustCompile(`(?i)password\s*=|://`)
)

// set stores a value, and refuses an unknown keyword.
func (p parameters) set(name, value string) error {
	if name == "requiressl" { // The predecessor of sslmode.
		name, value = "sslmode", map[bool]string{true: "require", false: "prefer"}[strings.HasPrefix(value, "1")]
	}
	if _, isKnown := keywords[name]; isKnown {
		p[name] = value
		return nil
	}
	if printableKeywordPattern.MatchString(name) {
		return fmt.Errorf("%s is not a libpq keyword; pass a setting of the server as options='-c %[1]s=VALUE'", name)
	}
	return errors.New("it has a malformed keyword, and is not a postgresql:// URL")
}

func (p parameters) setDefault(name, value string) {
	if _, isSet := p[name]; !isSet {
		p[name] = value
	}
}

// addDefaults applies libpq's other sources in its order: the service file, the environment, and the built-in values.
func (p parameters) addDefaults() error {
	p.addVariable("service")
	p.addVariable("servicefile")
	if err := p.addService(); err != nil {
		return err
	}
	for name := range keywords {
		p.addVariable(name)
	}
	if strings.HasPrefix(os.Getenv("PGREQUIRESSL"), "1") {
		p.setDefault("sslmode", "require")
	}
	if p["sslrootcert"] == systemRoots {
		p.setDefault("sslmode", "verify-full")
	}
	p.setDefault("sslsni", "1")
	p.setDefault("keepalives", "1")
	p.setDefault("ssl_min_protocol_version", "TLSv1.2")
	if minimum, isSet := p["min_protocol_version"]; isSet {
		p.setDefault("max_protocol_version", minimum)
	}
	for name, described := range keywords {
		if described.values != nil {
			p.setDefault(name, described.values[0])
		}
	}
	return nil
}

func (p parameters) addVariable(name string) {
	if value, isSet := os.LookupEnv(keywords[name].variable); isSet {
		p.setDefault(name, value)
	}
}

// validate names the parameter that it refuses, but never its value.
func (p parameters) validate() error {
	for _, name := range slices.Sorted(maps.Keys(p)) {
		value, described := p[name], keywords[name]
		label := name
		if fromVariable, isSet := os.LookupEnv(described.variable); isSet && fromVariable == value {
			label += " (" + described.variable + ")"
		}
		_, integerErr := parseInteger(value)
		switch {
		case described.isUnsupported && value != "", name == "gssencmode" && value == "require":
			return fmt.Errorf("%s is not supported; log in with a password or a client certificate, and encrypt with TLS", label)
		case described.values != nil && !slices.Contains(described.values, value):
			return fmt.Errorf("invalid %s, expected one of %s", label, strings.Join(described.values, ", "))
		case described.isInteger && integerErr != nil:
			return fmt.Errorf("invalid %s, expected an integer", label)
		case !described.isSecret && misplacedPasswordPattern.MatchString(value):
			return errMisplacedPassword
		}
	}
	return p.validateTLS()
}

func parseInteger(value string) (int, error) {
	parsed, err := strconv.ParseInt(strings.Trim(value, whitespace), 10, 32)
	return int(parsed), err
}

// getInteger returns a validated parameter, or 0 if it is absent or negative.
func (p parameters) getInteger(name string) int {
	value, _ := parseInteger(p[name])
	return max(value, 0)
}
