# Where the limits of a credential are stored

**Problem.** Any password could delete any application's keys. A limit must also hold in a rolling upgrade, on a node whose program knows none.

| Option | Why not |
| --- | --- |
| A second column in `passwords.sha256` | The previous release refuses to start with such a file. If it ignored the column, the password would be unlimited there |
| A second file | Safe, but every deployment must copy one more file, and it does nothing for certificates |
| The metadata service | `AUTH` would need a quorum, which is missing in the very outages that the product is for |
| A certificate extension | Unless it is critical, the previous release ignores it. If it is, every place that verifies a chain must handle it |
| The digest of a fixed string and the password | A client of an earlier node would send that concatenation |

**Chosen: the credential carries its limits.** A password's text ends with them, so its digest covers them. Such a password is hashed with SHA-512/256, so no text has
its digest under the SHA-256 of an earlier node. A certificate has them in its OU after the role, which an earlier node or member takes for an unknown role. Both fail closed, and no file or message changes.

The price: limits cannot change without a new credential, and the nodes' file does not show them.

A node checks a password's commands where it reads them, since it forwards them under its own certificate. It checks a certificate's requests before its protocol code sees them.
Filtering the keys of a scan is not enough: a page also names the key at which it resumes. That key is advanced to the next permitted prefix, which also skips other applications' keys without reading them.
