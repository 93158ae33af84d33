package authority_test

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/provision"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestWitnessRefusesToRevokeACertificateInUse(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, nil)
	clientContext, err := config.LoadContext(c.GetContextPath())
	require.NoError(t, err)
	own, err := pki.Load(clientContext.TLS)
	require.NoError(t, err)
	for revocation, expected := range map[topology.Revocation]string{
		{Serial: strings.ToUpper(own.GetIdentity().Serial)}:            "the certificate that you are using",
		{Name: own.GetIdentity().Name}:                                 "the certificate that you are using",
		{Serial: copyCredentials(t, c, "main-1").GetIdentity().Serial}: "main-1 still uses that certificate",
	} {
		_, err := c.GetAdmin().PlanChange(c.NewContext(), topology.Change{Kind: topology.KindRevoke, Revocation: revocation})
		require.ErrorContains(t, err, expected)
	}
}

// issueWithClockAhead writes a reader's bundle to directory, by a clock that is 30 minutes ahead, and returns its context's path.
func issueWithClockAhead(t *testing.T, c *clustertest.Cluster, name, directory string) (path string) {
	clientContext, err := config.LoadContext(c.GetContextPath())
	require.NoError(t, err)
	issuer, err := provision.OpenIssuer(clientContext)
	require.NoError(t, err)
	issuedAt := time.Now().Add(30 * time.Minute).Round(0)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(issuedAt))
		bundle, err := issuer.AddClient(pki.RoleReader, name, cmp.Or(directory, issuer.GetBundleDirectory(name)))
		require.NoError(t, err)
		path = bundle.Path
	})
	return path
}

func TestRevocationByNameCoversACertificateFromAClockThatWasAhead(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, nil)
	for name, directory := range map[string]string{"inside": "", "outside": t.TempDir()} {
		path := issueWithClockAhead(t, c, name, directory)
		c.MustRun("", "--context", path, "history")
		c.MustRun("", "cert", "revoke", name, "--yes")
		awaitEpoch(t, c)
		if result := c.Run("", "--context", path, "history"); !strings.Contains(result.Stderr, "is revoked") {
			t.Fatalf("the revoked certificate got %v, expected a refusal", result)
		}
		c.MustRun("", "cert", "renew", name)
		c.MustRun("", "--context", path, "history")
	}
}

// Such a certificate is from a copy of the authority.
func TestRevocationByNameCoversACertificateThatIsNotListed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, nil)
	directory := t.TempDir()
	path := issueWithClockAhead(t, c, "reports", directory)
	// The second revocation is the latest by the clocks, so the third must not be taken for a repetition.
	for _, issuedBefore := range []time.Time{{}, time.Now().Add(24 * time.Hour), {}} {
		require.NoError(t, os.RemoveAll(filepath.Join(c.GetDirectory(), "authority", "external")))
		if issuedBefore.IsZero() {
			c.MustRun("", "cert", "revoke", "reports", "--yes")
		} else {
			_, err := c.GetAdmin().Submit(c.NewContext(), topology.Change{Kind: topology.KindRevoke, Revocation: topology.Revocation{Name: "reports", IssuedBefore: issuedBefore}})
			require.NoError(t, err)
		}
		awaitEpoch(t, c)
		if result := c.Run("", "--context", path, "history"); !strings.Contains(result.Stderr, "is revoked") {
			t.Fatalf("the revoked certificate got %v, expected a refusal", result)
		}
		c.MustRun("", "cert", "renew", directory)
		c.MustRun("", "--context", path, "history")
	}
}

func TestRevokedAdminRenewsItsCertificateWithAndWithoutTheCluster(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, nil)
	other := strings.TrimSpace(c.MustRun("", "cert", "issue", "--role", "admin", "other"))
	c.MustRun("", "--context", other, "cert", "revoke", provision.AdminName, "--yes", "--wait")
	c.MustRun("", "cert", "renew", provision.AdminName)
	c.MustRun("", "history")

	clientContext, err := config.LoadContext(c.GetContextPath())
	require.NoError(t, err)
	offline, err := provision.OpenIssuer(clientContext)
	require.NoError(t, err)
	_, err = offline.Renew(offline.GetBundleDirectory(provision.AdminName), nil)
	require.NoError(t, err)
	c.MustRun("", "history")
}

// The bound of an earlier release's certificate is its time of issue, which may be in the future.
func TestRenewalInheritsNoBoundThatTheClusterDoesNotConfirm(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, nil)
	clientContext, err := config.LoadContext(c.GetContextPath())
	require.NoError(t, err)
	issuer, err := provision.OpenIssuer(clientContext)
	require.NoError(t, err)
	issuer.Revocations = []topology.Revocation{{Name: "reports", IssuedBefore: time.Now().Add(30 * time.Minute)}}
	bundle, err := issuer.AddClient(pki.RoleReader, "reports", issuer.GetBundleDirectory("reports"))
	require.NoError(t, err)
	clustertest.WaitUntil(t, func() error {
		if result := c.Run("", "cert", "renew", "reports"); result.Status != 0 || strings.Contains(result.Stderr, "warning") {
			return errors.New(result.String())
		}
		return nil
	})
	_, err = c.GetAdmin().Submit(c.NewContext(), topology.Change{Kind: topology.KindRevoke, Revocation: topology.Revocation{Name: "reports"}})
	require.NoError(t, err)
	awaitEpoch(t, c)
	if result := c.Run("", "--context", bundle.Path, "history"); !strings.Contains(result.Stderr, "is revoked") {
		t.Fatalf("the revoked certificate got %v, expected a refusal", result)
	}
}

// Without a witness majority, 14876c23 copied a time of issue, which may be in the future, into the parameter "supersedes".
func TestRevocationByNameCoversACertificateThatSupersedesAFutureTime(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, nil)
	openOfflineIssuer := func() *provision.Issuer {
		clientContext, err := config.LoadContext(c.GetContextPath())
		require.NoError(t, err)
		issuer, err := provision.OpenIssuer(clientContext)
		require.NoError(t, err)
		return issuer
	}
	issuer := openOfflineIssuer()
	issuer.Revocations = []topology.Revocation{{Name: "reports", IssuedBefore: time.Now().Add(30 * time.Minute)}}
	bundle, err := issuer.AddClient(pki.RoleReader, "reports", issuer.GetBundleDirectory("reports"))
	require.NoError(t, err)
	// Each offline renewal inherits that time, and takes the generation from the context.
	for range 2 {
		_, err = c.GetAdmin().Submit(c.NewContext(), topology.Change{Kind: topology.KindRevoke, Revocation: topology.Revocation{Name: "reports"}})
		require.NoError(t, err)
		awaitEpoch(t, c)
		if result := c.Run("", "--context", bundle.Path, "history"); !strings.Contains(result.Stderr, "is revoked") {
			t.Fatalf("the revoked certificate got %v, expected a refusal", result)
		}
		c.MustRun("", "context", "refresh")
		_, err = openOfflineIssuer().Renew(bundle.Directory, nil)
		require.NoError(t, err)
		c.MustRun("", "--context", bundle.Path, "history")
	}
}
