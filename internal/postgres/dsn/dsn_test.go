package dsn

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestParseDSNErrorsNameTheCauseButNoPassword(t *testing.T) {
	const misplaced = "looks like a password"
	for dsn, expected := range map[string]string{
		"password = s3cret port=bad":                       "invalid port",
		"password='a\\' s3cret' port=bad":                  "invalid port",
		"host=a sslpassword\t=s3cret sslmode=bad":          "invalid sslmode",
		"password=a s3cret port=1":                         "missing = after",
		"password='s3cret":                                 "unterminated quoted string",
		"target_session_attrs= password=s3cret":            "invalid target_session_attrs",
		"connect_timeout= password=s3cret":                 "invalid connect_timeout",
		"host=127.0.0.1 sslrootcert= password=s3cret":      misplaced,
		"service= password=s3cret":                         "service",
		"user= password=s3cret":                            misplaced,
		"host=127.0.0.1;Password=s3cret":                   misplaced,
		"options= password=s3cret":                         misplaced,
		"dbname=postgres://u:s3cret@127.0.0.1":             misplaced,
		"postgres://u:s3cret@127.0.0.1:bad":                "invalid port",
		"postgres://u:s3cret/a@127.0.0.1":                  misplaced,
		"postgres://u:1/s3cret@127.0.0.1":                  misplaced,
		"postgres://u:a@s3cret@127.0.0.1":                  misplaced,
		"postgres://u:a@%s3cret@127.0.0.1":                 misplaced,
		"postgres://127.0.0.1?password=a&s3cret":           "URL",
		"postgress://u:s3cret@127.0.0.1?sslmode=disable":   "not a postgresql:// URL",
		"jdbc:postgresql://127.0.0.1/db?password=s3cret":   "not a postgresql:// URL",
		"password=s3cret target_session_attrs=standby":     "use primary",
		"password=s3cret target_session_attrs='read-only'": "use primary",
	} {
		if _, err := ParsePrimaries(dsn); err == nil || strings.Contains(err.Error(), "s3cret") || !strings.Contains(err.Error(), expected) {
			t.Errorf("DSN %q: error is %v, expected %q and no password", dsn, err, expected)
		}
	}
	for _, dsn := range []string{"user=a@b password='x://password=@'", "postgres://a%40b:x%40%2F@127.0.0.1:1,127.0.0.1:2/db", "host=/run/postgresql@15"} {
		if _, err := Parse(dsn); err != nil {
			t.Errorf("valid DSN %q: %v", dsn, err)
		}
	}
}

func TestUnsupportedParametersAreRefusedByName(t *testing.T) {
	for _, text := range []string{
		"gssencmode=require", "oauth_issuer=issuer", "scram_client_key=key", "sslkeylogfile=keys", "sslkey=pkcs11:token", "synchronous_commit=on",
	} {
		name, _, _ := strings.Cut(text, "=")
		_, err := Parse(text)
		require.ErrorContains(t, err, name)
	}
}

func TestDSNCannotHideTheServersCommitLevel(t *testing.T) {
	hosts, err := Parse("options='-c synchronous_commit=on -c work_mem=1MB --Synchronous-Commit=on'")
	require.NoError(t, err)
	config, err := hosts[0].newConfig("postgres", nil)
	require.NoError(t, err)
	require.Equal(t, "options", config.RuntimeParams["options"], " -c work_mem=1MB ")
}

func TestSetAddressOverridesEveryAddressOfADSN(t *testing.T) {
	for _, text := range []string{"host=a,b hostaddr=127.0.0.2,127.0.0.3", "postgres://a:1", "postgres://a?hostaddr=127.0.0.2&", "postgres://?"} {
		hosts, err := Parse(SetAddress(text, "/run/a b", "7"))
		require.NoError(t, err)
		require.Equal(t, text, fmt.Sprint(hosts), "[/run/a b:7]")
	}
}

func TestAnyByteFromTheServerIsAnAnswer(t *testing.T) {
	const tlsAlert = "S\x15\x03\x03\x00\x02\x02\x28"
	for reply, expected := range map[string]bool{"": true, "N": false, "S": false, tlsAlert: false} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go func() {
			if conn, err := listener.Accept(); err == nil {
				_, _ = io.ReadFull(conn, make([]byte, 8)) // The client reports a failure of either call.
				_, _ = io.WriteString(conn, reply)
				conn.Close()
			}
			listener.Close()
		}()
		hosts, err := Parse("postgres://" + listener.Addr().String() + "?sslmode=prefer")
		require.NoError(t, err)
		_, err = hosts[0].ConnectPhysical(t.Context())
		require.Equal(t, fmt.Sprintf("IsUnanswered(%v) after the reply %q", err, reply), IsUnanswered(err), expected)
	}
}
