snapshard_add_library(simulation replication routing)
target_include_directories(simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
