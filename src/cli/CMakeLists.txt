file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(snapshard ${sources})
target_compile_definitions(snapshard PRIVATE SNAPSHARD_VERSION="${PROJECT_VERSION}")
target_link_libraries(snapshard PRIVATE backup bench cluster coordinator_transaction datanode manager
                                        routing session sql_executor verify
                                        external::absl_crash_report)
# The sanitizers replace malloc themselves.
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  target_link_libraries(snapshard PRIVATE external::jemalloc)
endif()
