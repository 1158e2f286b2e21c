# A login waits for seconds behind sessions that plan large joins

Found by a failure of its test on an overloaded machine: a login beside 200 planning sessions took 6.2 s, and usually 2 to 3 s.

Cause: each step of a login yielded to the queue of long computations, and so waited for a whole round of them.

Fix: logins have their own queue. During a burst of logins, a turn can take 0.5 ms longer.

Test: `tests/regressions/resource_limits/logins_beside_planning.py`.
