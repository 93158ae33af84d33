package dsn

import (
	"strings"
	"testing"
)

func TestParseDSNErrorsNameTheCauseButNoPassword(t *testing.T) {
	const misplaced = "looks like a password"
	for dsn, expected := range map[string]string{
		"password = s3cret port=bad":                       "invalid port",
		"password='a\\' s3cret' port=bad":                  "invalid port",
		"host=a sslpassword\t=s3cret sslmode=bad":          "sslmode is invalid",
		"password=a s3cret port=1":                         "missing = after",
		"password='s3cret":                                 "unterminated quoted string",
		"target_session_attrs= password=s3cret":            "unknown target_session_attrs",
		"connect_timeout= password=s3cret":                 "invalid connect_timeout",
		"host=127.0.0.1 sslrootcert= password=s3cret":      "no such file",
		"service= password=s3cret":                         "service",
		"user= password=s3cret":                            misplaced,
		"host=127.0.0.1;Password=s3cret":                   misplaced,
		"options= password=s3cret":                         misplaced,
		"dbname=postgres://u:s3cret@127.0.0.1":             misplaced,
		"postgres://u:s3cret@127.0.0.1:bad":                "invalid port",
		"postgres://u:s3cret/a@127.0.0.1":                  "invalid port",
		"postgres://u:1/s3cret@127.0.0.1":                  misplaced,
		"postgres://u:a@s3cret@127.0.0.1":                  misplaced,
		"postgres://u:a@%s3cret@127.0.0.1":                 "URL",
		"postgres://127.0.0.1?password=a&s3cret":           "URL",
		"postgress://u:s3cret@127.0.0.1?sslmode=disable":   misplaced,
		"jdbc:postgresql://127.0.0.1/db?password=s3cret":   misplaced,
		"password=s3cret target_session_attrs=standby":     "use primary",
		"password=s3cret target_session_attrs='read-only'": "use primary",
	} {
		if _, err := Parse(dsn); err == nil || strings.Contains(err.Error(), "s3cret") || !strings.Contains(err.Error(), expected) {
			t.Errorf("DSN %q: error is %v, expected %q and no password", dsn, err, expected)
		}
	}
	for _, dsn := range []string{"user=a@b password='x://password=@'", "postgres://a%40b:x%40%2F@127.0.0.1:1,127.0.0.1:2/db", "host=/run/postgresql@15"} {
		if _, err := Parse(dsn); err != nil {
			t.Errorf("valid DSN %q: %v", dsn, err)
		}
	}
}
