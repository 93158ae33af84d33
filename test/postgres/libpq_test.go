package postgres

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/dsn"
)

const (
	// withTLS and withoutTLS are the results of sslQuery. Any other expected outcome is a part of the refusal.
	withTLS, withoutTLS = "t", "f"
	sslQuery            = "SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()"

	// SASLprep maps its ligature, its combining accent and its space.
	unicodePassword = "\ufb01e\u0301\u00a0x"

	rootPath, listPath       = ".postgresql/root.crt", ".postgresql/root.crl"
	certificatePath, keyPath = ".postgresql/postgresql.crt", ".postgresql/postgresql.key"

	loginRules = `host all postgres 127.0.0.1/32 trust
local all scram scram-sha-256
local all all trust
host all scram 127.0.0.1/32 scram-sha-256
host all hashed 127.0.0.1/32 md5
host all unicode 127.0.0.1/32 scram-sha-256
host all kerberos 127.0.0.1/32 gss
host all cleartext 127.0.0.1/32 password
hostssl all,replication certified 127.0.0.1/32 cert
hostssl all encrypted 127.0.0.1/32 trust
hostssl all unencrypted 127.0.0.1/32 scram-sha-256
hostnossl all unencrypted 127.0.0.1/32 trust
`
)

// homeFiles holds contents by their paths in the home directory.
type homeFiles map[string]string

// loginCase is one login. In its strings, $HOME, $PORT and $SOCKETS are replaced.
type loginCase struct {
	name, dsn, expected string
	// environment holds space-separated assignments.
	environment string
	files       homeFiles
	// modes replaces the mode 0600 of files.
	modes map[string]os.FileMode
	// minVersion is the first version of PostgreSQL that has the feature.
	minVersion int
}

// loginFixture is a server with a role for each method of loginRules.
type loginFixture struct {
	*server
	version         int
	socketDirectory string
	root            testCertificate
}

func newLoginFixture(t *testing.T) *loginFixture {
	i := newInstallation(t)
	// The path of a socket is limited to 107 bytes, which that of t.TempDir can exceed.
	socketDirectory, err := os.MkdirTemp("", "sockets") //nolint:usetesting // See above.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(socketDirectory)) })
	i.grantAccess(socketDirectory)
	f := &loginFixture{socketDirectory: socketDirectory, root: newRootCertificate(t, "root")}
	i.initDatabase("primary", "--encoding=UTF8")
	i.installCertificate("primary")
	require.NoError(t, os.WriteFile(i.getPath("primary", "pg_hba.conf"), []byte(loginRules), 0o600))
	i.writeFile("primary/clients.crt", f.root.formatCertificate())
	f.server = i.startServer("primary", "ssl=on", "ssl_ca_file=clients.crt", "unix_socket_directories="+socketDirectory).awaitWritable()
	for _, role := range []string{"scram", "cleartext", "certified", "encrypted", "unencrypted"} {
		f.execute("CREATE ROLE " + role + ` LOGIN REPLICATION PASSWORD 's:e\c &ret '`)
	}
	f.execute("CREATE ROLE unicode LOGIN REPLICATION PASSWORD '"+unicodePassword+"'",
		"DO $$BEGIN SET LOCAL password_encryption = md5; CREATE ROLE hashed LOGIN REPLICATION PASSWORD 'µm²'; END$$")
	f.version, err = strconv.Atoi(f.getValue("SHOW server_version_num")[:2])
	require.NoError(t, err)
	return f
}

// presentChain makes the server send the certificates, of which the first is its own.
func (f *loginFixture) presentChain(chain ...testCertificate) {
	var content string
	for _, certificate := range chain {
		content += certificate.formatCertificate()
	}
	require.NoError(f.t, os.WriteFile(f.installation.getPath("primary", "server.crt"), []byte(content), 0o600))
	require.NoError(f.t, os.WriteFile(f.installation.getPath("primary", "server.key"), []byte(chain[0].formatKey()), 0o600))
	f.changeSetting("log_line_prefix", chain[0].certificate.SerialNumber.String())
}

// runCases expects the same outcome of psql and of package dsn.
func (f *loginFixture) runCases(t *testing.T, cases ...loginCase) {
	for _, current := range cases {
		if f.version < current.minVersion {
			continue
		}
		t.Run(current.name, func(t *testing.T) {
			home := t.TempDir()
			expand := strings.NewReplacer("$HOME", home, "$PORT", fmt.Sprint(f.getPort()), "$SOCKETS", f.socketDirectory).Replace
			for path, content := range current.files {
				require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(home, path)), 0o700))
				require.NoError(t, os.WriteFile(filepath.Join(home, path), []byte(expand(content)), 0o600))
				require.NoError(t, os.Chmod(filepath.Join(home, path), cmp.Or(current.modes[path], 0o600)))
			}
			defaults := "HOME=$HOME PGSYSCONFDIR=$HOME/etc PGHOST=127.0.0.1 PGPORT=$PORT PGUSER=postgres PGDATABASE=postgres "
			for assignment := range strings.FieldsSeq(defaults + current.environment) {
				name, value, _ := strings.Cut(assignment, "=")
				t.Setenv(name, expand(value))
			}
			text := expand(current.dsn)
			psql := filepath.Join(f.installation.binaryDirectory, "psql")
			output, psqlErr := exec.CommandContext(t.Context(), psql, "-wXAt", "-c", sslQuery, "-d", text).Output()
			actual, err := logIn(t, text)
			if current.expected == withTLS || current.expected == withoutTLS {
				require.NoError(t, psqlErr)
				require.Equal(t, "psql's use of TLS", strings.TrimSpace(string(output)), current.expected)
				require.NoError(t, err)
				require.Equal(t, "the use of TLS", actual, current.expected)
			} else {
				require.ErrorContains(t, psqlErr, "exit status 2")
				require.ErrorContains(t, err, current.expected)
			}
		})
	}
}

// logIn returns the result of sslQuery on the first host that accepts the login.
func logIn(t *testing.T, text string) (string, error) {
	hosts, err := dsn.Parse(text)
	for _, host := range hosts {
		conn, connectErr := host.ConnectSQL(t.Context(), host.GetDatabase())
		if err = connectErr; err == nil {
			results, err := conn.Exec(t.Context(), sslQuery).ReadAll()
			require.NoError(t, cmp.Or(err, conn.Close(t.Context())))
			return string(results[0].Rows[0][0]), nil
		}
	}
	return "", err
}

// It changes the process's environment, so it is not parallel.
func TestPostgresLoginsAgreeWithPsql(t *testing.T) {
	f := newLoginFixture(t)
	leaf := f.root.issue("database", x509.Certificate{IPAddresses: []net.IP{{127, 0, 0, 1}}, CRLDistributionPoints: []string{"urn:list:1"}})
	f.presentChain(leaf)
	f.runCases(t, listSyntaxCases()...)
	f.runCases(t, listPasswordCases()...)
	f.runCases(t, listServiceCases()...)
	f.runCases(t, f.listModeCases()...)
	f.runCases(t, f.listClientCertificateCases()...)
	f.runCases(t, f.listRevocationCases(leaf)...)
	f.checkHostNames(t)
	f.checkChains(t)
}

func TestPostgresReceiverAndFenceLogInWithAClientCertificate(t *testing.T) {
	t.Parallel()
	f, database := newFixture(t, nil), newLoginFixture(t)
	client, path := database.root.issue("certified", x509.Certificate{}), filepath.Join(t.TempDir(), "client.pem")
	require.NoError(t, os.WriteFile(path, []byte(client.formatCertificate()+client.formatKey()), 0o600))
	database.execute("GRANT pg_read_all_stats TO certified", "CREATE TABLE commits ()")
	database.changeSetting("synchronous_standby_names", "epochlog")
	text := fmt.Sprintf("%s user=certified sslmode=require sslcert='%s' sslkey='%[2]s' keepalives_idle=10 sslcompression=0", database.dsn, path)
	f.startReceiver(&server{dsn: text})
	database.execute("INSERT INTO commits DEFAULT VALUES")
	// The fence asks whether the server is a replica only once it has logged in.
	f.expectStatus(3, "not in recovery", "", "postgres", "fence", "--dsn", text, "--accept-async", "unverified")
}

// It changes the process's environment, so it is not parallel.
func TestPostgresLogsInWithRareFilesThatPsqlAccepts(t *testing.T) {
	f, home := newLoginFixture(t), t.TempDir()
	f.presentChain(f.root.issue("database", x509.Certificate{}))
	trustedRoot := runOpenSSL(t, f.root.formatCertificate(), "x509", "-addtrust", "serverAuth", "-trustout")
	f.runCases(t, loginCase{name: "trusted certificate", dsn: "sslmode=verify-ca", files: homeFiles{rootPath: trustedRoot}, expected: withTLS})
	trustedRoot = runOpenSSL(t, trustedRoot, "x509", "-addreject", "clientAuth", "-trustout")
	require.NoError(t, os.WriteFile(filepath.Join(home, "root"), []byte(trustedRoot), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(home, ".pg_service.conf"), []byte("[clinic] # comment\n"), 0o600))
	t.Setenv("HOME", home)
	expectLogin := func(text, failurePattern string) {
		psql := filepath.Join(f.installation.binaryDirectory, "psql")
		require.NoError(t, exec.CommandContext(t.Context(), psql, "-wX", "-c", sslQuery, "-d", text).Run())
		_, err := logIn(t, text)
		knownbug.ExpectFailure(t, "A few rare files that `psql` accepts fail here", failurePattern, err)
	}
	expectLogin(fmt.Sprintf("%s sslmode=verify-ca sslrootcert='%s/root'", f.dsn, home), "unknown authority")
	_, err := logIn(t, fmt.Sprintf("%s sslmode=prefer sslrootcert='%s/root'", f.dsn, home))
	require.ErrorContains(t, err, "has a TRUSTED CERTIFICATE that is not supported")
	require.ErrorContains(t, err, "sslmode=prefer does not continue without TLS")
	t.Setenv("PGSERVICE", "clinic")
	expectLogin(f.dsn, "failed to read service")
}

func listSyntaxCases() []loginCase {
	return []loginCase{
		{name: "quoting", dsn: ` user = 'scram'password=s:e\\c\ &ret\  sslmode	=disable`, expected: withoutTLS},
		{name: "URL", dsn: "postgresql://scram:s%3Ae%5Cc%20&ret%20@127.0.0.1:$PORT/postgres?ssl=true&", expected: withTLS},
		{name: "URL with two hosts", dsn: "postgres://%2Fmissing:1,127.0.0.1:$PORT?sslmode=disable", expected: withoutTLS},
		{name: "URL with a socket", dsn: "postgres:///postgres?host=$SOCKETS&sslmode=verify-full", expected: withoutTLS},
		{name: "last value", dsn: "sslmode=require sslmode=disable", environment: "PGSSLMODE=require", expected: withoutTLS},
		{name: "unknown keyword", dsn: "work_mem=1MB", expected: "work_mem"},
		{name: "unknown URL parameter", dsn: "postgres://?database=postgres", expected: "database"},
		{name: "empty sslmode", dsn: "sslmode=''", expected: "sslmode"},
		{name: "too many ports", dsn: "port=$PORT,$PORT", expected: "port"},
		{name: "hostaddr", dsn: "host=database.invalid hostaddr=127.0.0.1", expected: withTLS},
		{name: "PGHOSTADDR", dsn: "host=database.invalid", environment: "PGHOSTADDR=127.0.0.1", expected: withTLS},
		{name: "hostaddr with a name", dsn: "hostaddr=localhost", expected: "hostaddr"},
		{name: "TCP options", dsn: "keepalives=1 keepalives_idle=30 keepalives_interval=5 keepalives_count=3 tcp_user_timeout=9000", expected: withTLS},
		{name: "bad keepalives", dsn: "keepalives=yes", expected: "keepalives"},
		{name: "negative timeout", dsn: "connect_timeout=' -1 '", expected: withTLS},
		{name: "options", dsn: "options='-c work_mem=much'", expected: "work_mem"},
		{
			name: "keywords without effect", expected: withTLS,
			dsn: "sslcompression=0 gssencmode=prefer krbsrvname=postgres gsslib=gssapi fallback_application_name=x client_encoding=auto",
		},
		{name: "later keywords", dsn: "load_balance_hosts=random gssdelegation=0 sslcertmode=allow", minVersion: 16, expected: withTLS},
		{name: "gssencmode", dsn: "user=postgres", environment: "PGGSSENCMODE=require", expected: "PGGSSENCMODE"},
		{name: "protocol 3.2", dsn: "min_protocol_version=3.2", minVersion: 18, expected: withTLS},
		{name: "protocol range", dsn: "min_protocol_version=3.2 max_protocol_version=3.0", minVersion: 18, expected: "max_protocol_version"},
		{name: "requirepeer", dsn: "host=$SOCKETS requirepeer=somebody_else", expected: "requirepeer"},
		{name: "requirepeer over TCP", dsn: "requirepeer=somebody_else", expected: withTLS},
		{name: "standby", dsn: "target_session_attrs=standby", expected: "target_session_attrs"},
		{name: "prefer-standby", dsn: "target_session_attrs=prefer-standby", expected: withTLS},
		{name: "read-write", dsn: "target_session_attrs=read-write options=-cdefault_transaction_read_only=on", expected: "read-write"},
	}
}

func listPasswordCases() []loginCase {
	const password = `s\:e\\c &ret `
	const anyLogin = "*:*:*:*:" + password
	newCase := func(name, text, content, expected string) loginCase {
		return loginCase{name: name, dsn: "user=scram " + text, files: homeFiles{".pgpass": content}, expected: expected}
	}
	readable, named, overridden := newCase("readable", "", anyLogin, "chmod 600"), newCase("PGPASSFILE", "", "", withTLS),
		newCase("PGPASSWORD", "", anyLogin, "password authentication failed")
	readable.modes = map[string]os.FileMode{".pgpass": 0o640}
	named.files["other"], named.environment = anyLogin, "PGPASSFILE=$HOME/other"
	overridden.environment = "PGPASSWORD=wrong"
	cases := []loginCase{
		readable, named, overridden,
		newCase("password file", "", "#*:*:*:*:wrong\n*:1:*:*:wrong\n127.0.0.1:$PORT:postgres:scram:"+password+"\r\n*:*:*:*:wrong", withTLS),
		newCase("sixth field", "", anyLogin+":comment", withTLS),
		newCase("first line", "", "*:*:*:*:wrong\n"+anyLogin, "password authentication failed"),
		newCase("indented line", "", " "+anyLogin, "has no line"),
		newCase("escaped asterisk", "", `\*:*:*:*:`+password, "has no line"),
		newCase("empty password", "password=''", anyLogin, withTLS),
		newCase("second host", "host=/missing,127.0.0.1", "/missing:*:*:*:wrong\n127.0.0.1:*:*:*:"+password, withTLS),
		newCase("name before hostaddr", "host=database.invalid hostaddr=127.0.0.1", "database.invalid:*:*:*:"+password, withTLS),
		newCase("only hostaddr", "host='' hostaddr=127.0.0.1", "127.0.0.1:*:*:*:"+password, withTLS),
		newCase("socket directory", "host=$SOCKETS", "localhost:*:*:*:wrong\n$SOCKETS:*:*:*:"+password, withoutTLS),
		newCase("channel binding", "channel_binding=require", anyLogin, withTLS),
		newCase("channel binding without TLS", "channel_binding=require sslmode=disable", anyLogin, "channel binding"),
		newCase("channel binding with trust", "channel_binding=require user=postgres", anyLogin, "channel binding"),
		newCase("channel binding in clear text", "channel_binding=require user=cleartext", anyLogin, "channel binding"),
		newCase("MD5", "user=hashed password=µm²", "", withTLS),
		newCase("Unicode", "user=unicode password="+unicodePassword, "", withTLS),
		newCase("normalized Unicode", "user=unicode password='fi\u00e9 x'", "", withTLS),
		newCase("GSSAPI", "user=kerberos", "", "GSSAPI"),
		newCase("clear text", "user=cleartext", anyLogin, withTLS),
	}
	for _, later := range []loginCase{
		newCase("require_auth", "require_auth=md5,scram-sha-256", anyLogin, withTLS),
		newCase("require_auth with trust", "require_auth=scram-sha-256 user=postgres", anyLogin, "require_auth"),
		newCase("negated require_auth", "require_auth=!password user=cleartext", anyLogin, "require_auth"),
		newCase("mixed require_auth", "require_auth=!password,scram-sha-256", anyLogin, "require_auth"),
	} {
		later.minVersion = 16
		cases = append(cases, later)
	}
	return cases
}

func listServiceCases() []loginCase {
	const services = "[other]\nsslmode=require\n\n[clinic]\n# comment\n sslmode=disable\nsslmode=require\n[clinic]\nuser=nobody\n"
	own := homeFiles{".pg_service.conf": services}
	return []loginCase{
		{name: "service", dsn: "service=clinic", environment: "PGSSLMODE=require", files: own, expected: withoutTLS},
		{name: "DSN before service", dsn: "sslmode=require", environment: "PGSERVICE=clinic", files: own, expected: withTLS},
		{name: "service before PGSERVICE", dsn: "service=clinic", environment: "PGSERVICE=absent", files: own, expected: withoutTLS},
		{name: "absent service", dsn: "service=absent", files: own, expected: "service"},
		{name: "absent PGSERVICEFILE", dsn: "service=clinic", environment: "PGSERVICEFILE=$HOME/absent", files: own, expected: "service file"},
		{
			name: "system's service", dsn: "user=postgres", environment: "PGSERVICE=clinic", expected: withoutTLS,
			files: homeFiles{".pg_service.conf": "[other]\n", "etc/pg_service.conf": services},
		},
		{name: "unknown keyword of a service", dsn: "service=a", files: homeFiles{".pg_service.conf": "[a]\nsslmod=x"}, expected: "sslmod"},
	}
}

func (f *loginFixture) listModeCases() []loginCase {
	trusted, foreign := homeFiles{rootPath: f.root.formatCertificate()}, homeFiles{rootPath: newRootCertificate(f.t, "root").formatCertificate()}
	return []loginCase{
		{name: "allow", dsn: "sslmode=allow", expected: withoutTLS},
		{name: "allow falls back", dsn: "sslmode=allow user=encrypted", expected: withTLS},
		{name: "prefer falls back", dsn: "user=unencrypted password=wrong", expected: withoutTLS},
		{name: "disable", dsn: "sslmode=disable user=encrypted", expected: "pg_hba.conf"},
		{name: "PGREQUIRESSL", dsn: "user=unencrypted password=wrong", environment: "PGREQUIRESSL=1", expected: "password authentication"},
		{name: "requiressl", dsn: "requiressl=1 user=unencrypted password=wrong", expected: "password authentication"},
		{name: "prefer with a foreign root", dsn: "sslmode=prefer", files: foreign, expected: withoutTLS},
		{name: "prefer must verify", dsn: "user=encrypted", files: foreign, expected: "unknown authority"},
		{name: "require with a foreign root", dsn: "sslmode=require", files: foreign, expected: "unknown authority"},
		{name: "require with an absent root", dsn: "sslmode=require sslrootcert=$HOME/absent", files: foreign, expected: withTLS},
		{name: "empty sslrootcert", dsn: "sslmode=require sslrootcert=''", files: foreign, expected: "unknown authority"},
		{name: "malformed root", dsn: "sslmode=require", files: homeFiles{rootPath: "text"}, expected: "sslrootcert"},
		{name: "verify-ca without a root", dsn: "sslmode=verify-ca", expected: "root certificate"},
		{name: "verify-ca", dsn: "sslmode=verify-ca host=other.invalid hostaddr=127.0.0.1", files: trusted, expected: withTLS},
		{name: "verify-full", dsn: "sslmode=verify-full sslsni=0", files: trusted, expected: withTLS},
		{name: "verify-full without a name", dsn: "sslmode=verify-full host='' hostaddr=127.0.0.1", files: trusted, expected: "needs host"},
		{name: "system roots", dsn: "sslrootcert=system", files: trusted, minVersion: 16, expected: "unknown authority"},
		{name: "weak mode with system roots", dsn: "sslrootcert=system sslmode=require", minVersion: 16, expected: "verify-full"},
		{name: "TLS 1.3", dsn: "sslmode=require ssl_min_protocol_version=tlsv1.3", expected: withTLS},
		{name: "TLS 1.2", dsn: "sslmode=require ssl_max_protocol_version=TLSv1.2", expected: withTLS},
		{name: "TLS 1.1", dsn: "sslmode=require ssl_min_protocol_version=TLSv1 ssl_max_protocol_version=TLSv1.1", expected: "protocol version"},
		{name: "empty TLS range", dsn: "sslmode=require", environment: "PGSSLMAXPROTOCOLVERSION=TLSv1.1", expected: "ssl_max_protocol_version"},
		{name: "direct TLS", dsn: "sslmode=require sslnegotiation=direct", minVersion: 17, expected: withTLS},
		{name: "direct TLS with prefer", dsn: "sslnegotiation=direct", minVersion: 17, expected: "sslnegotiation"},
	}
}

func (f *loginFixture) listClientCertificateCases() []loginCase {
	const text = "user=certified sslmode=require "
	client, intermediate := f.root.issue("certified", x509.Certificate{}), f.root.issue("clients", x509.Certificate{IsCA: true})
	indirect, expired := intermediate.issue("certified", x509.Certificate{}), f.root.issue("certified", x509.Certificate{NotAfter: time.Now().Add(-time.Hour)})
	newFiles := func(key string) homeFiles {
		return homeFiles{certificatePath: client.formatCertificate(), keyPath: key}
	}
	convertKey := func(arguments ...string) homeFiles {
		return newFiles(runOpenSSL(f.t, client.formatKey(), arguments...))
	}
	plain, encrypted := newFiles(client.formatKey()), convertKey("pkcs8", "-topk8", "-passout", "pass:phrase")
	groupOutcome := "chmod 600"
	if os.Geteuid() == 0 {
		groupOutcome = withTLS
	}
	return []loginCase{
		{name: "client certificate", dsn: text, files: plain, expected: withTLS},
		{name: "client certificate with two hosts", dsn: "user=certified host=/missing,127.0.0.1", files: plain, expected: withTLS},
		{name: "no client certificate", dsn: text, expected: "valid client certificate"},
		{name: "absent sslcert", dsn: "sslmode=require sslcert=$HOME/absent", expected: withTLS},
		{name: "absent key", dsn: "sslmode=require", files: homeFiles{certificatePath: client.formatCertificate()}, expected: "sslkey"},
		{name: "other key", dsn: text, files: newFiles(indirect.formatKey()), expected: "does not match"},
		{name: "world-readable key", dsn: text, files: plain, modes: map[string]os.FileMode{keyPath: 0o604}, expected: "chmod 600"},
		{name: "group-readable key", dsn: text, files: plain, modes: map[string]os.FileMode{keyPath: 0o640}, expected: groupOutcome},
		{
			name: "byte order marks", dsn: text, expected: withTLS,
			files: homeFiles{certificatePath: "\ufeff" + client.formatCertificate(), keyPath: "\ufeff" + client.formatKey()},
		},
		{name: "DER key", dsn: text, files: convertKey("pkey", "-outform", "DER"), expected: withTLS},
		{name: "PKCS 8 key", dsn: text + "sslpassword=phrase", files: encrypted, expected: withTLS},
		{name: "wrong sslpassword", dsn: text + "sslpassword=other", files: encrypted, expected: "sslpassword"},
		{name: "legacy key", dsn: text + "sslpassword=phrase", files: convertKey("ec", "-aes256", "-passout", "pass:phrase"), expected: withTLS},
		{
			name: "one file", dsn: text + "sslcert=$HOME/both", environment: "PGSSLKEY=$HOME/both", expected: withTLS,
			files: homeFiles{"both": client.formatCertificate() + client.formatKey()},
		},
		{
			name: "only sslcert", dsn: text + "sslcert=$HOME/own", expected: withTLS,
			files: homeFiles{"own": client.formatCertificate(), keyPath: client.formatKey()},
		},
		{
			name: "client's chain", dsn: text, expected: withTLS,
			files: homeFiles{certificatePath: indirect.formatCertificate() + intermediate.formatCertificate(), keyPath: indirect.formatKey()},
		},
		{
			name: "client's chain from the root file", dsn: text, expected: withTLS,
			files: homeFiles{
				certificatePath: indirect.formatCertificate(), keyPath: indirect.formatKey(),
				rootPath: f.root.formatCertificate() + intermediate.formatCertificate(),
			},
		},
		{
			name: "expired client certificate", dsn: text + "ssl_max_protocol_version=TLSv1.2", expected: "expired",
			files: homeFiles{certificatePath: expired.formatCertificate(), keyPath: expired.formatKey()},
		},
		{name: "sslcertmode=disable", dsn: text + "sslcertmode=disable", files: plain, minVersion: 16, expected: "valid client certificate"},
		{name: "sslcertmode=require", dsn: text + "sslcertmode=require", files: plain, minVersion: 16, expected: withTLS},
		{name: "sslcertmode=require without one", dsn: "sslcertmode=require", minVersion: 16, expected: "sslcertmode"},
	}
}

func (f *loginFixture) listRevocationCases(leaf testCertificate) []loginCase {
	const uncovered = "no unexpired revocation list"
	clean, revoking := f.root.formatList(2*time.Hour, nil), f.root.formatList(time.Hour, nil, leaf)
	hashedPath := "lists/" + strings.TrimSpace(runOpenSSL(f.t, clean, "crl", "-hash", "-noout")) + ".r0"
	newCase := func(name, text, path, content, expected string) loginCase {
		files := homeFiles{rootPath: f.root.formatCertificate(), path: content}
		return loginCase{name: name, dsn: "sslmode=verify-full " + text, files: files, expected: expected}
	}
	variable := newCase("PGSSLCRL", "", "list", revoking, "is revoked")
	variable.environment = "PGSSLCRL=$HOME/list"
	return []loginCase{
		variable,
		newCase("unrevoked", "", listPath, clean, withTLS),
		newCase("revoked", "", listPath, revoking, "is revoked"),
		newCase("revoked with require", "sslmode=require", listPath, revoking, "is revoked"),
		newCase("list without a root", "sslmode=require sslrootcert=$HOME/absent", listPath, revoking, withTLS),
		newCase("list with a byte order mark", "", listPath, "\ufeff"+revoking, "is revoked"),
		newCase("root with a byte order mark", "", rootPath, "\ufeff"+f.root.formatCertificate(), withTLS),
		newCase("newer list", "", listPath, clean+revoking, "is revoked"),
		newCase("expired list", "", listPath, f.root.formatList(30*time.Hour, nil), uncovered),
		newCase("future list", "", listPath, f.root.formatList(-time.Hour, nil), uncovered),
		newCase("list of another key", "", listPath, newRootCertificate(f.t, "root").formatList(time.Hour, nil), uncovered),
		newCase("list of another scope", "", listPath, f.root.formatList(time.Hour, newDistributionPoint(f.t, "urn:list:2")), uncovered),
		newCase("list of its scope", "", listPath, clean+f.root.formatList(time.Hour, newDistributionPoint(f.t, "urn:list:1"), leaf), "is revoked"),
		newCase("malformed list", "", listPath, "text", withTLS),
		newCase("absent sslcrl", "sslcrl=$HOME/absent", listPath, revoking, withTLS),
		newCase("sslcrldir", "sslcrldir=$HOME/lists", hashedPath, clean, withTLS),
		newCase("revoked in sslcrldir", "sslcrldir=$HOME/lists", hashedPath, revoking, "is revoked"),
		newCase("sslcrldir without hashes", "sslcrldir=$HOME/lists", "lists/root.crl", clean, uncovered),
	}
}

func (f *loginFixture) checkHostNames(t *testing.T) {
	const mismatch = "does not match the host name"
	for index, current := range []struct {
		commonName string
		template   x509.Certificate
		outcomes   map[string]string
	}{
		{"DB.invalid", x509.Certificate{}, map[string]string{"db.invalid": withTLS, "127.0.0.1": mismatch}},
		{"127.0.0.1", x509.Certificate{DNSNames: []string{"*.db.invalid"}}, map[string]string{
			"127.0.0.1": withTLS, "one.db.invalid": withTLS, "db.invalid": mismatch, "one.two.db.invalid": mismatch,
		}},
		{"db.invalid", x509.Certificate{DNSNames: []string{"127.0.0.1"}}, map[string]string{"127.0.0.1": withTLS, "db.invalid": mismatch}},
		{"db.invalid", x509.Certificate{IPAddresses: []net.IP{{127, 0, 0, 2}}}, map[string]string{"db.invalid": withTLS, "127.0.0.1": mismatch}},
		{"db.invalid", x509.Certificate{NotAfter: time.Now().Add(-time.Hour)}, map[string]string{"db.invalid": "expired"}},
		{"db.invalid", x509.Certificate{ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}, map[string]string{"db.invalid": "key usage"}},
		{"db.invalid", x509.Certificate{ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}, map[string]string{"db.invalid": "key usage"}},
		{"db.invalid", x509.Certificate{ExtraExtensions: newNetscapeType(0x80)}, map[string]string{"db.invalid": "nsCertType"}},
		{"db.invalid", x509.Certificate{ExtraExtensions: newNetscapeType(0xc0)}, map[string]string{"db.invalid": withTLS}},
	} {
		f.presentChain(f.root.issue(current.commonName, current.template))
		for host, expected := range current.outcomes {
			f.runCases(t, loginCase{
				name: fmt.Sprint("certificate ", index, " for ", host), dsn: "sslmode=verify-full hostaddr=127.0.0.1 host=" + host,
				files: homeFiles{rootPath: f.root.formatCertificate()}, expected: expected,
			})
		}
	}
}

func (f *loginFixture) checkChains(t *testing.T) {
	newCase := func(name, roots, lists, expected string) loginCase {
		return loginCase{name: name, dsn: "sslmode=verify-ca", files: homeFiles{rootPath: roots, listPath: lists}, expected: expected}
	}
	intermediate := f.root.issue("servers", x509.Certificate{IsCA: true})
	leaf, root, ownList := intermediate.issue("database", x509.Certificate{}), f.root.formatCertificate(), intermediate.formatList(time.Hour, nil)
	f.presentChain(leaf, intermediate)
	f.runCases(t,
		newCase("chain", root, "", withTLS),
		newCase("intermediate as the root", intermediate.formatCertificate(), "", "unknown authority"),
		newCase("leaf as the root", leaf.formatCertificate(), "", "unknown authority"),
		newCase("both lists", root, ownList+f.root.formatList(time.Hour, nil), withTLS),
		newCase("one list", root, ownList, "no unexpired revocation list"),
		newCase("revoked intermediate", root, ownList+f.root.formatList(time.Hour, nil, intermediate), "is revoked"),
	)
	leaf = intermediate.issue("database", x509.Certificate{})
	f.presentChain(leaf)
	f.runCases(t,
		newCase("incomplete chain", root, "", "unknown authority"),
		newCase("chain from the root file", root+intermediate.formatCertificate(), "", withTLS),
	)
	constrained := f.root.issue("constrained", x509.Certificate{IsCA: true, PermittedDNSDomains: []string{"clinic.invalid"}})
	for name, expected := range map[string]string{"db.clinic.invalid": withTLS, "db.other.invalid": "not permitted"} {
		f.presentChain(constrained.issue(name, x509.Certificate{}), constrained)
		f.runCases(t, newCase("name constraint for "+name, root, "", expected))
	}
	leaf = testCertificate{t: t}.issue("database", x509.Certificate{})
	f.presentChain(leaf)
	f.runCases(t, newCase("self-signed", leaf.formatCertificate(), "", withTLS))
}
