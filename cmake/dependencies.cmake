# Most libraries are linked statically, so that the binary runs on a minimal Debian 12.
set(CMAKE_FIND_LIBRARY_SUFFIXES .a)
find_package(Threads REQUIRED)
find_package(GTest REQUIRED)

# Defines the target external::<name> from static archives, given in link order.
function(snapshard_import_library name)
  add_library(external::${name} INTERFACE IMPORTED GLOBAL)
  foreach(archive ${ARGN})
    find_library(${archive}_archive ${archive} REQUIRED)
    target_link_libraries(external::${name} INTERFACE ${${archive}_archive})
  endforeach()
endfunction()

snapshard_import_library(absl_crash_report absl_failure_signal_handler absl_examine_stack
                         absl_symbolize absl_stacktrace absl_debugging_internal
                         absl_demangle_internal absl_malloc_internal)
snapshard_import_library(absl absl_time absl_civil_time absl_time_zone absl_strings
                         absl_strings_internal absl_int128 absl_base absl_spinlock_wait
                         absl_raw_logging_internal absl_throw_delegate)
snapshard_import_library(boost_context boost_context)
snapshard_import_library(boost_json boost_json boost_container)
# Shared, because its license (LGPL 3) requires that users can replace it. coreutils depends on it.
add_library(external::gmp INTERFACE IMPORTED GLOBAL)
target_link_libraries(external::gmp INTERFACE -lgmp)
# Shared for the same reason (LGPL 2.1). login depends on it.
add_library(external::crypt INTERFACE IMPORTED GLOBAL)
target_link_libraries(external::crypt INTERFACE -lcrypt)
# Shared, so that the distribution's security updates apply.
add_library(external::openssl INTERFACE IMPORTED GLOBAL)
target_link_libraries(external::openssl INTERFACE -lssl -lcrypto)
snapshard_import_library(jemalloc jemalloc_pic)
snapshard_import_library(lz4 lz4)
snapshard_import_library(pg_query pg_query)
snapshard_import_library(rapidcheck rapidcheck)
snapshard_import_library(re2 re2)
snapshard_import_library(zstd zstd)

add_compile_definitions(SPDLOG_FMT_EXTERNAL XXH_INLINE_ALL)

include(${CMAKE_CURRENT_LIST_DIR}/rocksdb.cmake)
