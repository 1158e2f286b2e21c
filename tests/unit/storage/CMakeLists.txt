snapshard_add_test(storage_test memory_store external::rapidcheck)
set(suppressions_file ${PROJECT_SOURCE_DIR}/tests/support/tsan_suppressions.txt)
set_tests_properties(storage_test PROPERTIES ENVIRONMENT
                     "RC_PARAMS=seed=1;TSAN_OPTIONS=suppressions=${suppressions_file}")
