# Who protects TLS records

## Problem

libpq uses TLS by default. It added 50 us of server CPU to a transaction of 205 us, which is 7 us for each of its
6.8 records of about 100 bytes. Encrypting such a record takes a fraction of a microsecond.

No OpenSSL function had more than 1.1% of a coordinator's profile, and the top ones do almost nothing:
`EVP_CIPHER_CTX_get_iv_length`, `SSL_is_init_finished`, `ssl_get_max_send_fragment`, `BIO_get_data`. Each is the first to
touch another part of a connection's state: the `SSL` object, its session, a BIO, and two cipher contexts with their provider
contexts. These are cold at every statement, and [a miss takes 180 ns or more](coordinator-cpu.md).

## Options

| Option | Verdict |
|---|---|
| Read-ahead | There is nothing to gain: one `recv` already serves all records of a turn. Not built. |
| Keeping the record buffers | A released buffer is reused by the next connection, so it is the one part that is cached. Not built. |
| AES-128 in place of AES-256, not clearing the error queue | The cipher's rounds are about 1% of the profile, and `ERR_clear_error` 0.1%. Not built. |
| Kernel TLS | The test machines' kernel lacks it, so it would be a second path that nothing here could test. |
| OpenSSL for the handshake and the ciphers, and our own framing of TLS 1.3 records | Added in 22e679b, and removed in 4de9bb7. |

The last one divides the work as kernel TLS does. A connection keeps two keys, two nonces and two counters, and frees its `SSL` object. Each
thread has one cipher context, which gets the connection's key for every record: expanding a key again costs less than
loading the expanded one from memory.

## Gain

Coordinator CPU per wallet transaction in us. The two coordinators of one cluster ran the two versions at the same time, each with 256
pgbench clients, on 11 reserved cores of a shared machine. Each cell has three intervals of 2 s.

| First coordinator | | Second coordinator | |
|---|---|---|---|
| OpenSSL's records | 176, 174, 172 | Own records | 155, 152, 156 |
| Own records | 145, 134, 131 | OpenSSL's records | 164, 155, 156 |
| No TLS | 125, 127, 123 | Own records | 146, 157, 153 |
| No TLS | 112, 119, 109 | Own records | 139, 138, 121 |

That is 20 us of about 46. The TLS functions then had about 7% of the profile, or 9 us; the largest is `strcmp`, with which OpenSSL 3
looks up a cipher's parameters. The rest of the difference is spread over all functions. The likely cause is that pgbench is slower
with TLS, so that a turn holds fewer statements. The gain on encrypted node links was not measured.

On an otherwise idle machine, with the compiler profile and 4 million accounts, the own records gave 87,174, 95,703 and 91,042 tps at
184, 172 and 177 us, against 103,051, 102,391 and 107,743 tps at 164, 164 and 157 us without TLS.

## Why it was removed

About 300 lines of a security protocol were ours: the framing, padding, nonces, alerts and key updates of RFC 8446. They passed tests
against OpenSSL with all three cipher suites, padding, key updates, input split at every byte, and each byte of a record changed. But they
were a second path, since TLS 1.2 stayed with OpenSSL, and they took the traffic secrets from a callback that is meant for debugging. A
payments firm cannot be asked to trust that for 20 us. So TLS costs what it did.

One finding stayed. RFC 8446 limits an AES-GCM key to 2^24.5 records, which a busy node link reaches within hours, and OpenSSL 3.0 does not
count them. A TLS 1.3 session now replaces its sending key after 2^22 records, which are at most 64 GiB. TLS 1.2 has no such update.
