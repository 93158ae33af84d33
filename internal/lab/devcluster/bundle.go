package devcluster

import (
	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/provision"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// writeBundle provisions one more process, and lists it in the context file so
// that clients still find the cluster once the first members are gone.
func (c *Cluster) writeBundle(node config.Node, isWitness bool) error {
	clientContext, err := config.LoadContext(c.GetContextPath())
	if err != nil {
		return err
	}
	issuer, err := provision.OpenIssuer(clientContext)
	if err != nil {
		return err
	}
	role, endpoints := pki.RoleNode, &clientContext.Nodes
	if isWitness {
		role, endpoints = pki.RoleWitness, &clientContext.Witnesses
	}
	if _, err := issuer.AddProcess(role, node, clientContext.Witnesses); err != nil {
		return err
	}
	*endpoints = append(*endpoints, wire.Endpoint{Name: node.Name, Address: node.Address})
	return provision.WriteContext(c.GetContextPath(), clientContext)
}
