// Package logtest writes synthetic WAL to a log, for tests.
package logtest
