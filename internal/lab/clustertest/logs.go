package clustertest

import (
	"slices"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

// CreateLogs runs `log create` with the given names and flags, which returns once the logs are writable.
func (c *Cluster) CreateLogs(arguments ...string) {
	c.t.Helper()
	c.MustRun("", slices.Concat([]string{"log", "create", "--yes", "--wait"}, arguments)...)
}

// DeleteLogs runs `log delete`.
func (c *Cluster) DeleteLogs(names ...string) {
	c.t.Helper()
	c.MustRun("", slices.Concat([]string{"log", "delete", "--yes"}, names)...)
}

// ForLog returns the cluster as a test of one log sees it: Run, NewClient, GetAdmin and every status and wait concern that log.
// Commands that concern the cluster are not affected. It never reaches a later log of that name through GetAdmin.
func (c *Cluster) ForLog(name string) *Cluster {
	return &Cluster{Cluster: c.Cluster, Host: c.Host, t: c.t, logName: name, admin: c.Cluster.GetAdmin().ForLog(name)}
}

// GetAdmin returns the administrator's client of the log.
func (c *Cluster) GetAdmin() *admin.Client {
	if c.admin == nil {
		return c.Cluster.GetAdmin()
	}
	return c.admin
}

// NewClient returns a client of the log, with the administrator's certificate.
func (c *Cluster) NewClient() *client.Client {
	c.t.Helper()
	options, err := client.LoadOptions(c.GetContextPath())
	c.Must(err)
	options.Log = c.logName
	created, err := client.New(options)
	c.Must(err)
	c.t.Cleanup(created.Close)
	return created
}
