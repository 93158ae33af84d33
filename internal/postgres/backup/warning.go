package backup

import (
	"fmt"
	"regexp"

	"github.com/jackc/pgx/v5/pgproto3"
)

// skippingRoutine is the function of PostgreSQL that warns of a symbolic link, which it leaves out of a backup.
const skippingRoutine = "sendDir"

// These match a path in that warning, whose other text depends on lc_messages. The path of a tablespace's file is absolute.
var (
	relativePathPattern = regexp.MustCompile(`(?:^|[^\w./])\./`)
	databasePathPattern = regexp.MustCompile(
		`(?:^|[^\w./])\./(?:base|global|pg_commit_ts|pg_logical|pg_multixact|pg_tblspc|pg_twophase|pg_xact|PG_VERSION)(?:$|[^\w.-])`)
)

// handleNotice passes a warning of the server on, or fails if that says that the backup lacks a file of the database.
func (r *response) handleNotice(notice *pgproto3.NoticeResponse) error {
	if notice.SeverityUnlocalized != "WARNING" {
		return nil
	}
	if notice.Routine == skippingRoutine && (databasePathPattern.MatchString(notice.Message) || !relativePathPattern.MatchString(notice.Message)) {
		return fmt.Errorf("the backup would lack files of the database: the server says: %s; "+
			"replace that symbolic link with the files, a mount or a tablespace", notice.Message)
	}
	r.onWarning("the server says: " + notice.Message)
	return nil
}
