# Failed attempts at a base backup keep their chunks until it expires

Found by a model from reading the code. On a nearly full store, they took the space that the log needs.

Fix: a member removes the chunks of its failed attempt before the next one, and the member that completes a part removes those of all other attempts.

Test: `BaseBackupTest.FailedAttemptsLeaveNoChunks`.
