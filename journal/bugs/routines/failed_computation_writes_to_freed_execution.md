# A timeout in the trigger of a cascade writes to a freed execution

Found at 3f5e11b6 by ASan, in the model-run tests of the area `memory`. The release binary showed no symptom.
The coroutines of a computation that had failed at a checkpoint lived as long as its task, a temporary that outlived the execution which `PortalRows::FinishRead()` destroys.

Fix: a failed computation destroys its coroutines before it returns its error. No cost.

Test: `ComputationTest.FailedComputationDestroysItsCoroutinesBeforeItReturns`.
