add_executable(protocol_fuzzer EXCLUDE_FROM_ALL main.cc)
target_link_libraries(protocol_fuzzer PRIVATE session_harness -fsanitize=fuzzer)
