snapshard_add_library(simulation replication)
target_include_directories(simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
