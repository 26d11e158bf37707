# A refused `revoke` blamed an older program

An independent test of the operator's tools ran `revoke` with a reader's certificate, and got "the process runs an older program".
`askProcess` took each status 403 for an unknown path. For `/v1/revoke` it now returns the server's message, which names the role.
Test: `TestForbiddenRevocationNamesRequiredRole`.
