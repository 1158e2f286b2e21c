file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(cli OBJECT ${sources})
target_compile_definitions(cli PRIVATE SNAPSHARD_VERSION="${PROJECT_VERSION}")
target_link_libraries(cli PUBLIC archive archive_s3 backup bench cluster coordinator_transaction
                                 datanode manager migrate routing session sql_executor standby verify
                                 external::absl_crash_report)
# The sanitizers replace malloc themselves.
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  target_link_libraries(cli PUBLIC external::jemalloc)
endif()

add_executable(snapshard)
target_link_libraries(snapshard PRIVATE cli)
