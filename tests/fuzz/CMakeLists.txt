# libFuzzer links the static libstdc++ before ThreadSanitizer's runtime. Both define __cxa_guard_*.
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize=thread")
  add_link_options(LINKER:--allow-multiple-definition)
endif()

# Defines a libFuzzer executable, and a test that runs it for a fixed seed and `run_count` inputs.
function(snapshard_add_fuzzer name run_count)
  add_executable(${name} ${name}.cc)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_options(${name} PRIVATE -fsanitize=fuzzer)
  target_link_libraries(${name} PRIVATE ${ARGN} -fsanitize=fuzzer)
  add_test(NAME ${name} COMMAND ${name} -seed=1 -runs=${run_count} -len_control=0 -max_len=128)
endfunction()

snapshard_add_fuzzer(decoder_fuzzer 200000 replication sql_expression txn)
snapshard_add_fuzzer(function_fuzzer 200000 sql_expression)
snapshard_add_fuzzer(value_fuzzer 200000 sql_types)
