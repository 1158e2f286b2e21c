snapshard_add_test(storage_test memory_store external::rapidcheck external::rocksdb)
set_tests_properties(storage_test PROPERTIES ENVIRONMENT "RC_PARAMS=seed=1")
