# Identity, revocation and renewal

> **Partly replaced.** A revocation by name no longer compares times of issue: see [learned-revocations](learned-revocations.md).

## Where the identity lives

The subject (`O` for the cluster, `OU` for the role) is the easiest to type, but an organization's authority usually
dictates those fields. A URI name, `epochlog://CLUSTER/ROLE/NAME`, leaves them free. Servers also get DNS and IP names, which
only other programs check.

Go's standard verification checks a host name against fixed roots, and knows nothing of roles. Both sides use
`VerifyConnection` instead, which also lets the roots be reloaded and successful verifications be cached.

## Telling the peer why

A TLS alert says only "bad certificate". So `pki.Load` first verifies its own chain as a peer would, and names the file; a
dialer compares the clusters before the signatures; and a revoked or over-limit client completes the handshake and gets an
error frame or an HTTP status. The server then drains the socket for up to a second, because closing it with unread
pipelined requests resets the connection, and can discard that message.

## Revoking a name

"Every certificate of this name issued before now" was first meant to compare `NotBefore`. But certificates are backdated by an
hour for clock skew, so the replacement would be revoked too. The time of issue is therefore a parameter of the URI, and the
revocation's time comes from the operator's machine, whose clock also stamps the certificates. That missed the certificates of other
clocks, so a certificate now [names the revocation that it supersedes](bugs/bug-revocation-depends-on-clocks.md).

Revocations are part of the configuration, not a CRL file: that gives them the witnesses' distribution and history at no cost.

## Renewal

Reusing the key would change one file, atomically. It was rejected because renewing a revoked name would then restore the leaked
key. With a new key the two files disagree for a moment; a process keeps its previous pair until the files are consistent and name the
same identity. Files are compared by content, at most once a second and only when the credentials are used, so a client needs no goroutine for it.

The certificates are in `tls/`, apart from `data/`, and `install` replaces only `tls/` of an existing process. Otherwise copying a
renewed witness bundle would put its first-epoch data over the live data.

## Found by following the deployment page

- Repeating `standby add` to wait for the copy issued a second certificate, so `cert list` no longer showed the deployed serial.
  A repeat now keeps the certificate.
- After `systemctl` failed, repeating `install` reported a renewal and never started the service.
- Nothing stopped `cert revoke --serial` before the renewed bundle was installed, which cuts off a healthy member. It now asks
  each member which certificate it presents.

The units pass `systemd-analyze verify`, and their command lines ran as the service's user in a Debian root made for the
purpose. They have not run under a booted systemd.
