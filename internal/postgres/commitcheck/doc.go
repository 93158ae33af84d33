// Package commitcheck finds what lets a COMMIT of a PostgreSQL server return before the log has saved it.
//
// A check reads the server at one moment. Two things extend its result to the time after it, when the server may be
// unreachable: a pinned server's own settings cannot change while it runs, and the log has the commit of each change of
// a default or a subscription before that change applies. journal/postgres-fence-proof.md has the argument.
package commitcheck
