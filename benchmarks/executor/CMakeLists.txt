set(support ${PROJECT_SOURCE_DIR}/tests/unit/executor)
add_executable(executor_benchmark executor_benchmark.cc ${support}/memory_cluster.cc
                                  ${support}/test_database.cc)
target_include_directories(executor_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(executor_benchmark PRIVATE sql_planner sql_ddl storage external::jemalloc benchmark)
