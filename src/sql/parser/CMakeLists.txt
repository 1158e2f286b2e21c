snapshard_add_library(sql_parser sql_types external::pg_query external::re2)
find_path(postgresql_server_headers nodes/parsenodes.h PATHS /usr/include/postgresql/15/server REQUIRED)
target_include_directories(sql_parser SYSTEM PRIVATE ${postgresql_server_headers})
