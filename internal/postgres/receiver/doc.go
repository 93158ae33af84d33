// Package receiver streams a database's WAL into a log. It reaches the log through the public client, except
// when it runs in the log's primary; see [RunEmbedded].
package receiver
