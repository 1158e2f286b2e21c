snapshard_add_library(memory_store storage)
target_include_directories(memory_store PUBLIC ${PROJECT_SOURCE_DIR}/tests)
