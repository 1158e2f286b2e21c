# Defaults for connections

A model-labelled review found that any database name opened the live data, that the tools ignored libpq's TLS variables, and that the printed URL
gave the password to a server with an unrelated certificate, and to `ps`.

## The database's name

It is a configuration key and not catalog state: a superuser's login then needs no manager, and a backup can be restored under another name.
A file without the key means `snapshard`, which every printed URL has. Letting such a file accept any name would have left existing clusters exposed.

## Verifying the server

| Parameters in the printed URL | Result |
|---|---|
| `channel_binding=require` | Needs no file, but only libpq knows it. Used if the certificate is not self-signed, because its root is then unknown. |
| `sslmode=verify-full` with `server.crt` | Fails for each added coordinator, whose host the generated certificate lacks. |
| **`sslmode=verify-ca` with `server.crt`** | A self-signed root admits only itself. psycopg 2 and 3, asyncpg, JDBC and node-postgres accept the URL. |

Plain `cluster url` keeps the password, because programs read it from there, and on loopback it keeps an empty query, because programs append their own.
`--passfile` is the form for arguments. `PGPASSWORD` would do without a file, but `sudo -u snapshard` drops it, and passing it through `sudo` makes it an argument again.

## Reload

Failing a reload after a changed password was the smaller change. Applying it also renews certificates without ending sessions. A login keeps one
`LoginPolicy`, since channel binding must use the certificate of its own handshake. The cluster key cannot change on a running node, so that still fails.
