snapshard_add_test(storage_test storage external::rapidcheck)
set_tests_properties(storage_test PROPERTIES ENVIRONMENT "RC_PARAMS=seed=1")
