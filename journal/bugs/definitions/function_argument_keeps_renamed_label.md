# A function's argument keeps a renamed label

Found by a model-run tester, on 3f5e11b6. A call that waited for `ALTER TYPE ... RENAME VALUE` stored the old text, and `cluster verify` failed.

Cause: an enum value holds its label's text, and only a client's parameters were converted after a wait.

Fix: The interpreter keeps the catalog of its variables, and carries them over before it binds anything under another one. A query whose catalog changes before
it starts is bound again. The parameters of a repeated run are converted too. Cost: none without DDL.

Test: `tests/regressions/definitions/function_argument_keeps_renamed_label.py`.
