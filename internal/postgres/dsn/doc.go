// Package dsn turns libpq connection strings into connection settings.
package dsn
