# A corrupted plan fragment with a `jsonb` tag is read out of bounds

Found by the model-run address sanitizer suite: `FragmentTest.CorruptedFragmentsAreRefusedOrRun` failed a library assertion in
`JsonbView::GetKind()`.

- Cause: the decoder of values accepted any bytes as `jsonb`, whose readers trust its offsets. No client input reaches this.

Fix: the decoder checks the structure with `JsonbView::IsWellFormed()`, and gives XX001. Each read of a `jsonb` value visits its
nodes once more, which has not been timed.

Test: `EncodingTest.MalformedJsonbIsRefused`.
