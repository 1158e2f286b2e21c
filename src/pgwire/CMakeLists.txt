snapshard_add_library(pgwire rpc external::absl)

# Generated at configuration, so that clang-tidy finds it without a build.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS generate_saslprep_tables.py)
execute_process(COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/generate_saslprep_tables.py
                        ${CMAKE_CURRENT_BINARY_DIR}/saslprep_tables.inc
                COMMAND_ERROR_IS_FATAL ANY)
target_include_directories(pgwire SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
