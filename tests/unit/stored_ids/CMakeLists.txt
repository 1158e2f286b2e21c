snapshard_add_test(stored_ids_test session)
target_compile_definitions(stored_ids_test PRIVATE DATA_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}")
