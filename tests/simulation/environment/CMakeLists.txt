snapshard_add_library(simulation rpc)
target_include_directories(simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
