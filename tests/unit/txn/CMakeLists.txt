snapshard_add_test(txn_test txn external::rapidcheck)
set_tests_properties(txn_test PROPERTIES ENVIRONMENT "RC_PARAMS=seed=1")
