# The role of an etcd peer

etcd's dialer takes a CA file, a server name and a list of common names, and no callback. So it accepted a wildcard or two-role certificate in a member's name, which every other link refuses.

| Option | Why or why not |
|---|---|
| A fork of etcd's transport, or a local proxy for each peer | Much code, and the stored peer addresses would change. |
| A second CA for controllers | Every installation would have to reissue them. |
| **A copy of the CA with name constraints that exclude the other roles** | Chosen. Go applies a trust anchor's constraints, also to wildcards, and does not verify its signature, so the CA's key is not needed. |

The copy is `etcd-ca.pem` in the data directory. Other DNS names in a controller's certificate stay valid.
