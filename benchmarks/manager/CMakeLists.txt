add_executable(manager_benchmark manager_benchmark.cc ${PROJECT_SOURCE_DIR}/src/cli/network_loop.cc
                                 ${PROJECT_SOURCE_DIR}/src/cli/node_link_policy.cc)
target_link_libraries(manager_benchmark PRIVATE cluster coordinator_transaction datanode routing
                                                sql_types external::jemalloc)
