# Defines external::rocksdb, built from source: Debian 12's RocksDB 7.8.3 loses rows from a scan after
# a failed read. Before changing the version, repeat the review in journal/rocksdb-version.md.
set(rocksdb_version 9.10.0)
set(rocksdb_checksum fdccab16133c9d927a183c2648bcea8d956fb41eb1df2aacaa73eb0b95e43724)
# All presets share the source. For a build without a network, put the archive here.
set(rocksdb_archive ${PROJECT_SOURCE_DIR}/build/external/rocksdb_${rocksdb_version}.orig.tar.gz)
set(rocksdb_directory ${PROJECT_SOURCE_DIR}/build/external/rocksdb-${rocksdb_version})

if(NOT EXISTS ${rocksdb_directory}/${rocksdb_checksum})
  execute_process(COMMAND ${PROJECT_SOURCE_DIR}/scripts/fetch-debian-source trixie rocksdb
                          ${rocksdb_checksum} ${rocksdb_archive} COMMAND_ERROR_IS_FATAL ANY)
  file(ARCHIVE_EXTRACT INPUT ${rocksdb_archive} DESTINATION ${PROJECT_SOURCE_DIR}/build/external)
  file(TOUCH ${rocksdb_directory}/${rocksdb_checksum})  # The extraction is complete.
endif()

block()
  # The library's own list of sources, without the features that Snapshard does not link.
  file(READ ${rocksdb_directory}/src.mk source_lists)
  string(REGEX MATCH "LIB_SOURCES =[^=]*" source_list "${source_lists}")
  string(REGEX MATCHALL "[a-z0-9_/]+\\.cc" sources "${source_list}")
  set(required_utilities checkpoint compaction_filters counted_fs env_timed merge_operators
      object_registry table_properties_collectors trace/replayer transactions wal_filter
      write_batch_with_index)
  set(excluded_names c build_version compacted_db_impl db_impl_follower db_impl_readonly
      db_impl_secondary experimental repair sst_file_dumper sst_file_reader)
  list(JOIN required_utilities | required_pattern)
  list(JOIN excluded_names | excluded_pattern)
  set(utility_sources ${sources})
  list(FILTER utility_sources INCLUDE REGEX "^utilities/(${required_pattern})")
  list(FILTER sources EXCLUDE REGEX "^(utilities|tools|test_util|port/win)/|/(${excluded_pattern})\\.cc")
  list(APPEND sources ${utility_sources} build_version.cc)

  set(output_directory ${PROJECT_BINARY_DIR}/rocksdb)
  set(GIT_MOD 0)
  set(GIT_TAG v${rocksdb_version})
  configure_file(${rocksdb_directory}/util/build_version.cc.in ${output_directory}/build_version.cc @ONLY)

  # If damage gives a manifest record a recyclable type, the reader returns that record forever.
  file(READ ${rocksdb_directory}/db/log_reader.cc original_text)
  string(REGEX REPLACE "(started with a recycled record\n +)return kBadRecord;"
         "\\1*drop_size = buffer_.size(); buffer_.clear(); return kBadRecordChecksum;"
         patched_text "${original_text}")
  # After a zeroed record header, the reader continues with the next block, and silently omits the
  # records in between. Ending there instead gives an earlier, consistent state.
  string(REGEX REPLACE "(mmap writes to manifest and log files\n +buffer_.clear\\(\\);\n +)return kBadRecord;"
         "\\1eof_ = true; return kEof;" patched_text "${patched_text}")
  file(CONFIGURE OUTPUT ${output_directory}/patched_log_reader.cc CONTENT "@patched_text@" @ONLY)
  list(TRANSFORM sources REPLACE "^db/log_reader" "patched_log_reader")

  # An atomic flush pairs the column families with memtable IDs in the order of a hash table. Beside
  # another flush it can then return early, and a checkpoint lacks the latest batches.
  file(READ ${rocksdb_directory}/db/db_impl/db_impl_compaction_flush.cc original_text)
  string(REGEX REPLACE "auto& iter : (flush_req.cfd_to_max_mem_id_to_persist)(\\) {\n +flush_memtable_ids.push_back\\(&)\\(iter.second\\)"
         "auto* cfd : cfds\\2\\1.at(cfd)" patched_text "${original_text}")
  if(patched_text STREQUAL original_text)
    message(FATAL_ERROR "The patch of db_impl_compaction_flush.cc no longer applies")
  endif()
  # The log macros skip the length of RocksDB's directory in __FILE__, and the copy's path is shorter.
  string(CONCAT patched_text "#include \"logging/logging.h\"\n"
         "#define RocksLogShorterFileName(path) \"db/db_impl/db_impl_compaction_flush.cc\"\n#line 1\n"
         "${patched_text}" "#undef RocksLogShorterFileName\n")
  file(CONFIGURE OUTPUT ${output_directory}/patched_flush.cc CONTENT "@patched_text@" @ONLY)
  list(TRANSFORM sources REPLACE "^db/db_impl/db_impl_compaction_flush" "patched_flush")

  # Most of the compile time is in the headers, so a translation unit includes 12 sources. CMake's
  # UNITY_BUILD includes them by absolute path, which keeps ccache from sharing between checkouts.
  set(translation_units)
  list(LENGTH sources source_count)
  math(EXPR last_index "${source_count} - 1")
  foreach(first_index RANGE 0 ${last_index} 12)
    list(SUBLIST sources ${first_index} 12 lines)
    list(TRANSFORM lines REPLACE ".+" "#include <\\0>\n")
    string(CONCAT content ${lines})
    file(CONFIGURE OUTPUT ${output_directory}/unit_${first_index}.cc CONTENT "${content}")
    list(APPEND translation_units ${output_directory}/unit_${first_index}.cc)
  endforeach()

  add_library(rocksdb STATIC ${translation_units})
  add_library(external::rocksdb ALIAS rocksdb)
  target_include_directories(rocksdb SYSTEM PUBLIC ${rocksdb_directory}/include
                             PRIVATE ${rocksdb_directory} ${output_directory})
  target_compile_options(rocksdb PRIVATE -w)
  target_compile_definitions(
    rocksdb PRIVATE LZ4 NIOSTATS_CONTEXT NPERF_CONTEXT OS_LINUX ROCKSDB_AUXV_GETAUXVAL_PRESENT
                    ROCKSDB_FALLOCATE_PRESENT ROCKSDB_LIB_IO_POSIX ROCKSDB_MALLOC_USABLE_SIZE
                    ROCKSDB_NO_DYNAMIC_EXTENSION ROCKSDB_PLATFORM_POSIX
                    ROCKSDB_PTHREAD_ADAPTIVE_MUTEX ROCKSDB_RANGESYNC_PRESENT
                    ROCKSDB_SCHED_GETCPU_PRESENT)
  if(CMAKE_CXX_FLAGS MATCHES "-fsanitize=[a-z,]*undefined")
    target_compile_definitions(rocksdb PRIVATE ROCKSDB_UBSAN_RUN)
  endif()
  target_link_libraries(rocksdb PRIVATE external::lz4 Threads::Threads)
endblock()
