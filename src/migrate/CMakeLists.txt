snapshard_add_library(migrate backup sql_parser)
find_path(libpq_headers libpq-fe.h PATHS /usr/include/postgresql REQUIRED)
target_include_directories(migrate SYSTEM PRIVATE ${libpq_headers})
