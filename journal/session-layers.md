# The layers of a session

## Problem

17 of the 37 modules of `coordinator/session` formed one dependency cycle. A pipelined message was decoded up to three times: to predict the
commit, to start its statement early, and in its turn.

## The cycle

It had four causes. Removing them needed no abstract interface:

| Edge | Change |
|---|---|
| The host owned the sessions, and they used its caches | `SessionServer` owns them; the host has only what they share |
| The directory called the host to answer a request | It takes a callback |
| The session's state called the views, which read that state | It takes a function that reads a view |
| The statement runner called COPY and the utility statements, which started queries through it | Starting a query is its own module, below them |

## One queue of messages

A decoded message now keeps its parsed text, its prepared statement and its bound portal. A statement that starts early is that portal,
so the second list of early executions is gone, and with it an assertion that both lists were in step.

Decoding all buffered input at once would be simpler, but the bytes after an Execute may be COPY data, and an interactive client would pay
for entries that nothing looks at. The queue decodes on demand, and empties itself when the input has moved under it. A retry decodes again,
because its plans and parameters may differ.

It is no measurable gain. The pipelined wallet at 4,000/s on a busy machine, five alternating runs each, without profile-guided optimization:

| | Coordinator CPU per transaction, µs |
|---|---|
| Before (67b7b59) | 142, 133, 114, 120, 110 |
| After (dda5f58) | 121, 208, 133, 117, 112 |
