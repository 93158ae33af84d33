// Package dsn opens every connection to PostgreSQL. It follows libpq in its keywords, files, environment
// variables and certificate checks, and refuses by name what it lacks. pgconn supplies only the protocol.
package dsn
