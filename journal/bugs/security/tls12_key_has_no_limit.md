# A TLS 1.2 connection uses its AES-GCM key beyond the safe limit

Found by a model that read the code.

- Severity: security
- Trigger: plain use
- Promise: S1
- Expected: No key protects more than 2^24.5 full records, which are 362 GiB.
- Got: A TLS 1.2 key was used without a limit.
- Cause: Only TLS 1.3 has a key update, and renegotiation is disabled.

Fix: A TLS 1.2 session ends once 256 GiB have passed in either direction. The client must then connect again. TLS 1.3, which all node links use, is
not affected.

Test: `TlsSessionTest.EndsOnlyATls12SessionAtTheByteLimitOfEitherKey`.
