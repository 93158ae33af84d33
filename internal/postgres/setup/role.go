package setup

import (
	"crypto/hmac"
	"crypto/md5" //nolint:gosec // See computeMD5Verifier.
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"regexp"
	"strconv"

	"github.com/epochlog/epochlog/internal/postgres/dsn"
)

const (
	// scramIterationCount is PostgreSQL's default.
	scramIterationCount = 4096
	// firstServerWithInheritedGrants is the server_version_num from which each grant, and not the role, says whether it is inherited.
	firstServerWithInheritedGrants = 160000
)

// verifierPattern matches the iteration count and the salt of a SCRAM verifier.
var verifierPattern = regexp.MustCompile(`^SCRAM-SHA-256\$(\d{1,7}):([^$]+)\$`)

func checkRole(s *state) *Finding {
	name := quoteIdentifier(s.options.Database.User)
	switch role := s.Role; {
	case role == nil:
		return s.newRoleFinding(fmt.Sprintf("the role %s does not exist", name), "CREATE ROLE "+name+" LOGIN REPLICATION IN ROLE pg_read_all_stats")
	case !role.CanLogIn || !role.CanReplicate || !role.CanReadStatistics:
		grant := "GRANT pg_read_all_stats TO " + name
		if s.getInteger("server_version_num") >= firstServerWithInheritedGrants {
			grant += " WITH INHERIT TRUE"
		}
		return s.newRoleFinding(fmt.Sprintf("the role %s lacks LOGIN, REPLICATION or the privileges of pg_read_all_stats", name),
			"ALTER ROLE "+name+" LOGIN REPLICATION INHERIT", grant)
	default:
		return nil
	}
}

// newRoleFinding commits without waiting for a receiver that cannot log in before that commit.
func (s *state) newRoleFinding(problem string, statements ...string) *Finding {
	if s.isReceiverRequired() && !s.isStreaming() {
		statements = append(append([]string{"BEGIN", "SET LOCAL synchronous_commit = local"}, statements...), "COMMIT")
	}
	return newSQLFinding(problem, statements...)
}

func checkPassword(s *state) *Finding {
	name, password, verifier := quoteIdentifier(s.options.Database.User), s.options.Password, ""
	if s.Role != nil {
		verifier = s.Role.Verifier
	}
	finding := &Finding{
		Problem: fmt.Sprintf("the role %s has no password", name), Advice: "Pass --password-file, or run in psql:", Lines: []string{`\password ` + name},
	}
	switch {
	case verifier == "" && password == "" && s.needsMethod(passwordMethods...):
		return finding
	case password == "" || isVerifierOf(verifier, password):
		return nil
	case verifier == computeMD5Verifier(password, s.options.Database.User):
		if !s.needsMethod(scramMethod) {
			return nil
		}
		finding.Problem = fmt.Sprintf("the password of the role %s is stored as MD5, which the method %s refuses", name, scramMethod)
	case verifier != "": // The nodes, or the operator's own standbys, may log in with the present password.
		finding.Problem = fmt.Sprintf("the role %s does not have the password of --password-file", name)
		finding.Advice = "A change locks out each node or standby that uses this role, which can block all commits. " +
			"Correct the file, or update them and run in psql:"
		return finding
	}
	// Only the verifier reaches the server and its statement log.
	verifier = computeVerifier(password, []byte(rand.Text()), scramIterationCount)
	finding.Advice = "Run in psql:"
	finding.statements = s.newRoleFinding("", "ALTER ROLE "+name+" PASSWORD "+quoteLiteral(verifier)).statements
	return finding
}

// computeVerifier returns the form in which pg_authid stores a password, following RFC 5802.
func computeVerifier(password string, salt []byte, iterationCount int) string {
	salted, _ := pbkdf2.Key(sha256.New, dsn.PrepareForSCRAM(password), salt, iterationCount, sha256.Size) // It fails only for other lengths.
	deriveKey := func(label string) []byte {
		mac := hmac.New(sha256.New, salted)
		mac.Write([]byte(label))
		return mac.Sum(nil)
	}
	storedKey, encode := sha256.Sum256(deriveKey("Client Key")), base64.StdEncoding.EncodeToString
	return fmt.Sprintf("SCRAM-SHA-256$%d:%s$%s:%s", iterationCount, encode(salt), encode(storedKey[:]), encode(deriveKey("Server Key")))
}

// computeMD5Verifier returns the form in which pg_authid stores a password under password_encryption = md5.
func computeMD5Verifier(password, role string) string {
	return fmt.Sprintf("md5%x", md5.Sum([]byte(password+role))) //nolint:gosec // It is only compared with the server's.
}

func isVerifierOf(verifier, password string) bool {
	match := verifierPattern.FindStringSubmatch(verifier)
	if match == nil {
		return false
	}
	iterationCount, _ := strconv.Atoi(match[1]) // It has at most 7 digits.
	salt, err := base64.StdEncoding.DecodeString(match[2])
	return err == nil && computeVerifier(password, salt, iterationCount) == verifier
}
