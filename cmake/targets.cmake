# Defines a static library from the .cc files of the current directory.
# The remaining arguments are the targets that it depends on.
function(snapshard_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  if(sources)
    add_library(${name} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(${name} ${scope} ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(${name} ${scope} ${ARGN})
endfunction()

# Defines one GoogleTest executable from the .cc files of the current directory. The seeds of
# the test SHARD_BY_SEED are divided among several ctest entries, which can run in parallel.
function(snapshard_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" SHARD_BY_SEED "")
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name} ${sources})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${ARG_UNPARSED_ARGUMENTS} GTest::gmock GTest::gtest_main)
  if(NOT ARG_SHARD_BY_SEED)
    add_test(NAME ${name} COMMAND ${name})
    return()
  endif()
  add_test(NAME ${name} COMMAND ${name} --gtest_filter=-${ARG_SHARD_BY_SEED})
  set(shard_count 8)
  math(EXPR last_index "${shard_count} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}_shard_${index} COMMAND ${name} --gtest_filter=${ARG_SHARD_BY_SEED})
    set_tests_properties(${name}_shard_${index} PROPERTIES
      ENVIRONMENT SNAPSHARD_SEED_SHARD=${index}/${shard_count})
  endforeach()
endfunction()

# Also runs the tests of `filter` in the executable `name` at the lowest cluster version, which a
# cluster has until `raise-version`. `seeds` is a value of SNAPSHARD_SEEDS.
function(snapshard_add_lowest_version_test name filter seeds)
  add_test(NAME ${name}_version_5 COMMAND ${name} --gtest_filter=${filter})
  set_tests_properties(${name}_version_5 PROPERTIES
    ENVIRONMENT "SNAPSHARD_CLUSTER_VERSION=5;SNAPSHARD_SEEDS=${seeds}")
endfunction()
